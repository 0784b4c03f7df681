// Predicts whether a running gang gains from a restart without its slow workers. Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "health/finding.h"
#include "proto/common.pb.h"

namespace lockstep {

/// Observes one attempt. Times are the leader's active time.
class StragglerDetector {
 public:
  explicit StragglerDetector(Duration launch_time) : launch_time_(launch_time) {}

  /// A defect that was known at the launch cannot explain a later slowdown.
  void record_initial_finding(const Finding& finding) {
    initial_findings_.emplace(finding.worker_id, finding.defect);
  }
  /// A `total_count` of 0 is unknown. Returns whether the call has completed a measurement of the rate.
  bool record_progress(uint64_t completed_count, uint64_t total_count, Duration now);
  void record_checkpoint() { checkpoint_count_ = completed_count_; }
  void record_work(WorkerId worker_id, const proto::WorkReport& report, bool shares_host = false);

  /// Returns the workers whose time per unit of work was far above the median in consecutive reports.
  std::vector<Finding> find_slow_processors();
  /// Returns whether the gang has slowed down or mostly waits, so that its links should be tested now.
  bool take_link_test_request(Duration now);
  /// `capacity_ratio` is the rank count after the restart divided by the current one.
  bool should_restart(std::span<const Finding> stragglers, double capacity_ratio, Duration now);

 private:
  struct NodeWork {
    double seconds_per_unit = 0;
    double busy_fraction = 0;
    bool is_evaluated = false;
    bool shares_host = false;  ///< With another node of the gang.
    uint32_t consecutive_slow_count = 0;
  };

  double find_maximum_busy_fraction(std::span<const Finding> excluded_workers = {}) const;
  /// Whether the work reports show that all nodes mostly wait.
  bool is_communication_bound() const;
  /// Returns the fraction of the current round time that the stragglers cause.
  double estimate_lost_fraction(std::span<const Finding> stragglers) const;

  Duration launch_time_;
  std::set<std::pair<WorkerId, proto::WorkerDefect>> initial_findings_;
  std::optional<Duration> first_progress_time_;
  uint64_t completed_count_ = 0;
  uint64_t total_count_ = 0;
  uint64_t checkpoint_count_ = 0;  ///< The completed count at the last acknowledged checkpoint.

  Duration window_start_time_{};
  uint64_t window_start_count_ = 0;
  double rate_ = 0;  ///< In completed units a second.
  double previous_rate_ = 0;
  double best_rate_ = 0;  ///< The highest that lasted for two measurements.

  std::map<WorkerId, NodeWork> node_work_;
  uint32_t consecutive_test_count_ = 0;
  std::optional<Duration> next_test_time_;
  std::optional<Duration> checkpoint_wait_start_time_;
};

}  // namespace lockstep
