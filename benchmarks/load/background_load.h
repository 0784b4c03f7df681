// Other users' jobs, which keep a cluster busy during a benchmark. Link lockstep_load.
#pragma once

#include "lockstep/client.h"

namespace lockstep::load {

struct BackgroundLoadOptions {
  std::filesystem::path cluster_file;  ///< As in ClientOptions. Its user must be an administrator.
  uint64_t seed = 1;
  uint32_t user_count = 30;
  /// The fraction of all live workers' slots to hold. Occupancy varies by about 0.01 below it.
  double occupancy = 0.70;
  Duration mean_task_duration = std::chrono::seconds(20);
  std::vector<std::string> required_labels;
  Duration request_timeout = ClientOptions().request_timeout;
};

/// The tasks that gave up their slots for a gang. A failover loses the last seconds of the leader's counts.
struct EvictionReport {
  uint64_t count = 0;
  double lost_task_seconds = 0;
  uint32_t maximum_count_of_one_task = 0;  ///< Includes the leader's time before the load started.
};

/// Fractions of the cluster's slots that the coordinator reported as used by the load's jobs.
struct OccupancyReport {
  double minimum = 0;
  double mean = 0;
  double maximum = 0;
  uint32_t sample_count = 0;
  double task_starts_per_second = 0;
  EvictionReport evictions;
};

/// Submits jobs of one-slot tasks from its own thread. Each task is a process that sleeps for a log-normal
/// duration.
class BackgroundLoad {
 public:
  /// Returns once the tasks hold their slots.
  static Result<std::unique_ptr<BackgroundLoad>> start(const BackgroundLoadOptions& options);
  /// Stops the load if stop was not called.
  virtual ~BackgroundLoad() = default;

  /// Cancels the jobs. Returns the occupancy since start, or the error that ended the load early.
  virtual Result<OccupancyReport> stop() = 0;
};

}  // namespace lockstep::load
