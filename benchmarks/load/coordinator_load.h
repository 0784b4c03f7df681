// Measures the leading coordinator through its metrics.
#pragma once

#include <functional>

#include "lockstep/client.h"

namespace lockstep::load {

struct CoordinatorLoad {
  double task_starts_per_second = 0;
  double task_evictions_per_second = 0;
  double core_count = 0;  ///< CPU seconds per second.
  double peak_memory_bytes = 0;
  double longest_step_seconds = 0;  ///< Since the start of the leader's process.
};

std::string format_coordinator_load(const CoordinatorLoad& load);

/// Returns the value of a metric, or kNotFound.
Result<double> get_metric(const ClusterInfo& cluster, const std::string& name);

/// Returns the mean load while `run_workload` runs, or kAborted if the leader changes meanwhile.
Result<CoordinatorLoad> measure_coordinator_load(Client& client, const std::function<Status()>& run_workload);

/// Returns the load from the submission to the end of a job of `task_count` tasks that return immediately.
Result<CoordinatorLoad> measure_empty_tasks(Client& client, uint32_t task_count);

/// Returns the job once it has succeeded, and otherwise its error or kDeadlineExceeded.
Result<JobInfo> wait_for_success(Client& client, JobId job_id, Duration timeout);

}  // namespace lockstep::load
