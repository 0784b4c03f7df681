// The command-line options of the scan benchmarks.
#pragma once

#include "ptycho/command/shared_options.h"
#include "scan/program/benchmark_command.h"

namespace lockstep::ptycho {

/// Also sets the defaults of `kind`.
void add_benchmark_options(CLI::App& command, BenchmarkKind kind, BenchmarkOptions& options);

}  // namespace lockstep::ptycho
