// Replays a trace on a running cluster.
#pragma once

#include "load/coordinator_load.h"
#include "load/schedule_trace.h"

namespace lockstep::load {

struct ReplayReport {
  std::vector<QueueTimeSummary> queue_times;  ///< From each job's arrival_time, so a late submission counts.
  double utilization = 0;                     ///< The mean fraction of the slots in use, by any job.
  CoordinatorLoad coordinator_load;
};

/// Submits each job at its arrival_time, waits until all have started, and cancels those that still run.
/// Utilization and load cover the first `duration`.
Result<ReplayReport> replay_trace(std::span<const std::unique_ptr<Client>> users,
                                  const std::vector<TraceJob>& trace, Duration duration);

}  // namespace lockstep::load
