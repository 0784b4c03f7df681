// The options that `reconstruct` shares with a pipeline's TOML file.
#pragma once

#include <CLI/CLI.hpp>

#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

/// Adds an option whose value is a key of `choices`.
template <typename Value>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Value& value,
                               const std::map<std::string, Value>& choices, const std::string& description) {
  CLI::Option* option = command.add_option_function<std::string>(
      name, [&value, choices](const std::string& key) { value = choices.at(key); }, description);
  for (const auto& [key, choice] : choices) {
    if (choice == value) option->default_str(key);
  }
  return option->transform(CLI::IsMember(choices, CLI::ignore_case));
}

CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, Duration& duration,
                                const std::string& description);

void add_socket_type_option(CLI::App& command, DetectorSocketType& socket_type);
void add_concurrent_scans_option(CLI::App& command, uint32_t& concurrent_scan_count);

/// Adds the options of the solver and its job.
void add_solver_options(CLI::App& command, ReconstructionOptions& options);

/// Adds those, and the options of the probe, geometry and filter.
void add_reconstruction_options(CLI::App& command, ReconstructionOptions& reconstruction);

/// Adds those, and the options of the positions and gateways.
void add_pipeline_options(CLI::App& command, PipelineOptions& options);

}  // namespace lockstep::ptycho
