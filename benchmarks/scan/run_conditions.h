// Checks that a benchmark ran under the conditions that it was asked to measure (docs/performance/scan.md).
#pragma once

#include "lockstep/job_info.h"

namespace lockstep::ptycho {

struct AttemptMeasurement {
  AttemptInfo info;
  /// The ranks that processed frames. Unknown if the attempt reported no round.
  std::optional<uint32_t> computing_rank_count;

  size_t count_workers() const;
};

/// Collects the attempts of a job's last stage while the job runs, because the coordinator keeps the ranks of
/// only the latest attempts.
class AttemptRecorder {
 public:
  void observe_job(const JobInfo& job);
  const std::vector<AttemptMeasurement>& get_attempts() const { return attempts_; }

 private:
  std::vector<AttemptMeasurement> attempts_;
  uint64_t observed_round_ = 0;
};

struct GangConditions {
  uint32_t rank_count = 0;
  std::optional<uint32_t> kill_round;
  std::optional<uint32_t> killed_worker_id;
  bool has_external_fault = false;
};

/// Returns an error if a requested kill aborted no attempt, or if an attempt had too few ranks.
Status check_gang_conditions(const GangConditions& conditions, std::span<const AttemptMeasurement> attempts);

/// Returns an error unless `mean_occupancy` is from 0.02 below `requested_occupancy` to 0.01 above it, with
/// both bounds rounded outward to whole slots.
Status check_occupancy(double requested_occupancy, double mean_occupancy, uint64_t slot_count);

}  // namespace lockstep::ptycho
