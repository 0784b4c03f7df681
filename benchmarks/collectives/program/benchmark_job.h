#pragma once

#include "lockstep/collectives.h"

namespace lockstep::collective_benchmark {

struct RankOptions {
  bool uses_shared_buffers = true;
  CollectiveTuning tuning;
};

struct JobOptions {
  /// Without a cluster, the job runs on a temporary one whose workers have `slot_count` slots.
  std::string cluster_file;
  uint32_t slot_count = 8;
  uint32_t rank_count = 8;
  std::vector<std::string> required_labels;
  std::string plan;  ///< For run_plan.
  RankOptions rank_options;
};

/// Runs a rank and exits if a worker started this process.
void serve_benchmark_function();

/// Returns the reports of run_plan.
Result<std::vector<std::string>> run_benchmark_job(const JobOptions& options);

}  // namespace lockstep::collective_benchmark
