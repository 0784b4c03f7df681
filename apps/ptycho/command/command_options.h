// The command-line options of each command.
#pragma once

#include "ptycho/command/commands.h"
#include "ptycho/command/shared_options.h"
#include "ptycho/command/user_code_options.h"

namespace lockstep::ptycho {

void add_reconstruct_options(CLI::App& command, ReconstructOptions& options);
void add_simulate_options(CLI::App& command, SimulateOptions& options);

std::string get_setting_key(const CLI::Option& option);
/// Returns the given or default value of each option of a parsed `command`.
Settings collect_settings(const CLI::App& command);

}  // namespace lockstep::ptycho
