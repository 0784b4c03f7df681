// A seeded open-loop trace of gang and task jobs, and the statistics of its queue times.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lockstep/types.h"

namespace lockstep::load {

struct TraceOptions {
  uint64_t seed = 1;
  uint32_t slot_count = 0;
  uint32_t user_count = 30;
  Duration duration = std::chrono::seconds(60);
  Duration mean_process_duration = std::chrono::seconds(5);
  double offered_load = 0.7;        ///< The jobs' slot-seconds, as a fraction of the cluster's.
  double gang_work_fraction = 0.5;  ///< The part of those that belongs to gangs.
};

struct TraceJob {
  Duration arrival_time{};
  uint32_t user_index = 0;
  uint32_t rank_count = 0;          ///< 0 for a task job.
  std::vector<Duration> durations;  ///< One for the gang, or one for each task.
};

/// Returns 2/7 of `slot_count`, which is 3,200 ranks on 11,200 slots.
uint32_t compute_largest_gang_size(uint32_t slot_count);

/// Returns the jobs in order of arrival. They come in bursts of one user, users follow Zipf's law, sizes a
/// power law, and durations a log-normal distribution.
std::vector<TraceJob> generate_trace(const TraceOptions& options);

struct QueueTimeSummary {
  std::string job_class;  ///< "tasks", or a range of gang sizes.
  size_t job_count = 0;
  double median_seconds = 0;
  double percentile_95_seconds = 0;
  double maximum_seconds = 0;
};

class QueueTimeStatistics {
 public:
  /// `rank_count` is 0 for a task job, whose queue time ends when its first task starts.
  void add_queue_time(uint32_t rank_count, double seconds);
  /// Returns the classes that have jobs, in order of size.
  std::vector<QueueTimeSummary> summarize_classes() const;

 private:
  std::map<size_t, std::vector<double>> seconds_by_class_;
};

std::string format_queue_times(const std::vector<QueueTimeSummary>& summaries);

}  // namespace lockstep::load
