// `lockstep bench scan`, `ingest` and `pipeline`.
#pragma once

#include "ptycho/command/commands.h"
#include "scan/roofline.h"

namespace lockstep::ptycho {

struct BenchmarkOptions {
  WorkloadOptions workload;
  RunOptions run;
  HardwareLimits limits;
  std::optional<uint32_t> sender_index;  ///< Runs one of RunOptions::sender_hosts instead of the benchmark.
  std::string sender_interface = "*";
};

Status run_benchmark_command(const GlobalOptions& global, BenchmarkOptions options);

}  // namespace lockstep::ptycho
