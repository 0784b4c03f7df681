// The options that select a user's solver and filter (docs/own-solver.md).
#pragma once

#include <CLI/CLI.hpp>

#include "ptycho/job/user_code.h"

namespace lockstep::ptycho {

void add_user_code_options(CLI::App& command, UserCode& code);

/// Replaces each word of the command after --solver-command by --solver-command=WORD, because CLI11 would
/// take the program's options for its own. The command ends before the next option of `application` or of one
/// of its subcommands. If it begins with "--", it has all remaining arguments.
std::vector<std::string> expand_solver_command(const CLI::App& application,
                                               const std::vector<std::string>& arguments);

}  // namespace lockstep::ptycho
