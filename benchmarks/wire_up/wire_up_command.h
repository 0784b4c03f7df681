// The options and output of `lockstep bench wire-up`.
#pragma once

#include "wire_up/wire_up_benchmark.h"

namespace CLI {
class App;
}

namespace lockstep::ptycho {

/// Adds all options but --cluster and --json, which the program's commands share.
void add_wire_up_options(CLI::App& command, WireUpOptions& options);

/// Measures, and prints the report to standard output.
Status run_wire_up_command(const WireUpOptions& options);

}  // namespace lockstep::ptycho
