#pragma once

#include <map>

#include "common/active_clock.h"
#include "health/timeouts.h"
#include "worker/core/worker_host.h"

namespace lockstep {

/// Tells a worker without a leader whether it is cut off, so that a leader may have fenced its gangs, or
/// whether most workers have no leader either (docs/failure-detection.md). It performs no I/O.
class IsolationDetector {
 public:
  IsolationDetector(WorkerHost& host, WorkerId worker_id, uint64_t incarnation, TimePoint now)
      : host_(host),
        worker_id_(worker_id),
        incarnation_(incarnation),
        clock_(now, kHeartbeatInterval + kTickTolerance) {}

  /// Takes effect in the first tick in which the lease does not depend on answers of the current witnesses.
  void set_witnesses(proto::WitnessList witnesses) { pending_witnesses_ = std::move(witnesses); }
  /// A coordinator has answered, and etcd had confirmed `confirmation_age` earlier that it was the leader.
  void record_leader_answer(Duration confirmation_age);
  /// Handles a witness_probe or witness_answer. Returns the datagram to send to the source address, if any.
  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram);
  /// Probes the witnesses only if `has_gangs`.
  void handle_tick(TimePoint now, bool has_gangs);

  bool has_leader() const;
  bool is_isolated() const;

 private:
  Duration get_leader_silence() const { return clock_.get_active_time() - leader_time_; }

  WorkerHost& host_;
  WorkerId worker_id_;
  uint64_t incarnation_;
  ActiveClock clock_;
  Duration leader_time_{};
  proto::WitnessList witnesses_;                       ///< The leader sends them before a launch.
  std::map<uint32_t, Duration> answered_probe_times_;  ///< By witness_id.
  std::optional<proto::WitnessList> pending_witnesses_;
};

}  // namespace lockstep
