// Decides which end of a bad link is at fault, from the reports of all workers.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "health/finding.h"
#include "proto/health.pb.h"

namespace lockstep {

/// The peers of each worker. Every link is listed at both ends.
using LinkGraph = std::map<WorkerId, std::set<WorkerId>>;

/// Times are the leader's active time.
class LinkEvidence {
 public:
  /// A link counts only while `is_live` holds for both ends: a worker that the leader does not hear explains
  /// all its bad links. A failure counts toward one end's quarantine only if `was_live_after` holds for the
  /// other end and the time of the failure.
  LinkEvidence(std::function<bool(WorkerId)> is_live, std::function<bool(WorkerId, Duration)> was_live_after)
      : is_live_(std::move(is_live)), was_live_after_(std::move(was_live_after)) {}

  void record_report(WorkerId reporter_id, const proto::LinkReport& report, Duration now);
  void record_measurement(WorkerId reporter_id, const proto::LinkMeasurement& measurement, Duration now);
  /// An attempt has failed because of the link. Probes may still be answered.
  void record_failure(WorkerId reporter_id, WorkerId peer_id, Duration now);
  void remove_worker(WorkerId worker_id);

  LinkGraph list_unreachable_links() const;
  /// Discards expired evidence and evaluates the rest. A worker can have several findings.
  std::vector<Finding> find_defects(Duration now);

 private:
  struct Rate {
    std::vector<double> samples;  ///< In bytes per second, the latest first.
    Duration time{};
  };

  struct Link {
    Duration report_time{};
    proto::LinkState state = proto::LINK_STATE_REACHABLE;
    std::optional<Duration> failure_time;
    Duration measurement_time{};
    double packet_count = 0;  ///< This and the next count decay exponentially.
    double lost_packet_count = 0;
    std::array<Rate, 2> rates;  ///< From the end with the lower identifier, and to it.

    bool has_failed() const { return failure_time || state == proto::LINK_STATE_UNREACHABLE; }
  };

  const Link& get_link(WorkerId worker_id, WorkerId peer_id) const;
  LinkGraph select_links(const std::function<bool(const Link&)>& predicate) const;
  void find_unanswered_links(size_t worker_count, Duration now, std::vector<Finding>& findings);
  void find_lossy_links(std::vector<Finding>& findings) const;
  void find_slow_links(std::vector<Finding>& findings) const;

  std::function<bool(WorkerId)> is_live_;
  std::function<bool(WorkerId, Duration)> was_live_after_;
  std::map<std::pair<WorkerId, WorkerId>, Link> links_;  ///< The lower identifier is first.
  /// When each worker was last the common end of several unanswered links.
  std::map<WorkerId, Duration> common_end_times_;
};

}  // namespace lockstep
