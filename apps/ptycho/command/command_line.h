// The global options and the command dispatch of the ptychography programs.
#pragma once

#include <CLI/CLI.hpp>

#include "ptycho/command/commands.h"

namespace lockstep::ptycho {

class CommandLine {
 public:
  CommandLine();

  CLI::App& add_command(const std::string& name, const std::string& description) {
    return *application_.add_subcommand(name, description);
  }

  /// Returns the options that `function` receives if the arguments select `command`.
  template <typename Options, typename Function>
  Options& bind_command(CLI::App& command, Function function) {
    const auto options = std::make_shared<Options>();
    command.callback([this, options, function] {
      selected_command_ = [this, options, function] { return function(global_, *options); };
    });
    return *options;
  }

  /// Runs the command that `arguments` select, and returns the exit status.
  int run_command(int argument_count, char** arguments);

 private:
  CLI::App application_{"Ptychography on Lockstep", "lockstep"};
  GlobalOptions global_;
  std::function<Status()> selected_command_;
};

}  // namespace lockstep::ptycho
