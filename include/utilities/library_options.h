// The options that adapt a gang to a program's own libraries (docs/mpi.md). Workers read them as variables.
#pragma once

#include <CLI/CLI.hpp>
#include <map>

namespace lockstep {

/// Each option that is given sets its variable in `environment`.
inline void add_library_options(CLI::App& command, std::map<std::string, std::string>& environment) {
  const auto add_option = [&](const char* name, const char* variable, std::vector<std::string> values,
                              const char* description) {
    const auto set_variable = [&environment, variable](const std::string& value) {
      environment[variable] = value;
    };
    command.add_option_function<std::string>(name, set_variable, description)->check(CLI::IsMember(values));
  };
  add_option("--gpu-visibility", "LOCKSTEP_GPU_VISIBILITY", {"rank", "node"},
             "A rank sees its own GPUs (the default), or those of all ranks of its worker");
  add_option("--collectives", "LOCKSTEP_COLLECTIVES", {"library", "lockstep"},
             "Who runs the collectives of an MPI program: its library (the default), or Lockstep");
}

}  // namespace lockstep
