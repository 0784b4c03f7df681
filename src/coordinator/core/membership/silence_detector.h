// Finds failed nodes of gangs before their workers are lost (docs/failure-detection.md).
#pragma once

#include <ranges>

#include "coordinator/core/membership/membership.h"

namespace lockstep::coordinator {

/// A worker counts as failed when the leader has not heard it for the fence timeout, a peer confirms that,
/// and no other worker has a sign of life. A full queue delays its messages, but delivers other data
/// meanwhile.
class SilenceDetector {
 public:
  SilenceDetector(const HealthTimeouts& timeouts, Membership& membership)
      : timeouts_(timeouts), membership_(membership) {}

  /// Records a heartbeat's report. Returns whether it is the first about this silence.
  bool record_peer_silence(WorkerId reporter_id, WorkerId worker_id, Duration silence);
  /// Returns the workers whose query it ends with a sign of life.
  std::vector<WorkerId> record_answer(WorkerId reporter_id, const proto::SilenceAnswer& answer);
  /// Call in each tick. Returns the workers that have just been found to have failed, among those for which
  /// `needs_decision` is true.
  std::vector<WorkerId> find_failed_workers(const std::function<bool(WorkerId)>& needs_decision);
  /// Returns the workers whose silence a peer has reported.
  auto list_missed_workers() const { return std::views::keys(silences_); }

 private:
  struct Query {
    uint64_t number = 0;
    WorkerId confirming_id;  ///< The peer that reported the silence.
    std::set<WorkerId> awaited_ids;
  };

  struct Silence {
    WorkerId reporter_id;  ///< The latest.
    std::optional<Query> query;
  };

  bool is_answered(const Query& query) const;
  void send_queries(const std::vector<WorkerId>& target_ids);

  const HealthTimeouts& timeouts_;
  Membership& membership_;
  std::map<WorkerId, Silence> silences_;
  uint64_t query_count_ = 0;
};

}  // namespace lockstep::coordinator
