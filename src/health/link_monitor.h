#pragma once

#include <map>
#include <mutex>

#include "common/active_clock.h"
#include "common/identifiers.h"
#include "health/timeouts.h"
#include "proto/health.pb.h"

namespace lockstep {

/// Knows which workers this worker reaches (docs/failure-detection.md). Performs no I/O. Thread-safe.
class LinkMonitor {
 public:
  /// `seed` is random for each process, so that a replayed answer is rejected.
  LinkMonitor(uint64_t seed, TimePoint now) : seed_(seed), clock_(now, kHeartbeatInterval + kTickTolerance) {}

  void set_timeouts(const HealthTimeouts& timeouts);
  HealthTimeouts get_timeouts() const;

  /// Returns the state of a peer that the caller has needed for `wait_duration`. Call it at least every
  /// kHeartbeatInterval during that time. A peer that failed earlier is only silent until `wait_duration`
  /// reaches the suspicion timeout, because it may have recovered.
  proto::LinkState watch_peer(const proto::WorkerAddress& peer, Duration wait_duration);
  /// Returns the time since the peer was last heard, or zero if no probe is unanswered.
  Duration get_silence(const proto::WorkerAddress& peer) const;
  /// The peer's process has sent bytes. TCP acknowledgements do not qualify: a paused worker sends them too.
  void record_message(const proto::WorkerAddress& peer);
  void record_answer(const proto::Datagram::Probe& answer);
  /// The leader has found that no delay explains the peer's silence.
  void confirm_failure(WorkerId peer_id);

  /// Returns the probes to send. Call every kProbeInterval, or every kHeartbeatInterval while is_idle().
  std::vector<proto::Datagram::Probe> handle_tick(TimePoint now);
  bool is_idle() const { return watched_link_count_ == 0; }  ///< Call on the thread of handle_tick.
  /// Lists the links that are not reachable, and those that have recovered since the previous call.
  proto::HealthReport take_report();
  /// Returns the silence of each watched peer that has answered before, and has now missed a probe.
  std::map<WorkerId, Duration> list_silences() const;
  /// Whether one of those silences has begun in the latest tick.
  bool has_new_silence() const { return has_new_silence_; }  ///< Call on the thread of handle_tick.

 private:
  /// All times are active times.
  struct Link {
    Duration watch_time{};
    Duration silence_start_time{};
    std::optional<Duration> first_probe_time;  ///< Of the unanswered probes.
    std::optional<Duration> late_answer_time;
    bool has_answered = false;
    bool is_failure_confirmed = false;
    bool needs_report = false;
    bool is_silence_known = false;
    proto::LinkState state = proto::LINK_STATE_REACHABLE;
  };

  /// Callers disagree about the address of a restarted worker, so each address has its own link.
  struct AddressOrder {
    bool operator()(const proto::WorkerAddress& left, const proto::WorkerAddress& right) const {
      return std::forward_as_tuple(left.worker_id(), left.gang_port(), left.host()) <
             std::forward_as_tuple(right.worker_id(), right.gang_port(), right.host());
    }
  };

  Duration get_age(Duration time) const { return clock_.get_active_time() - time; }
  bool has_elapsed(Duration time, Duration duration) const {
    return get_age(time) + kTickTolerance >= duration;
  }
  bool is_watched(const Link& link) const;
  bool has_missed_probe(const Link& link) const {
    return link.has_answered && is_watched(link) && link.first_probe_time &&
           has_elapsed(*link.first_probe_time, kProbeInterval);
  }
  proto::LinkState compute_state(const Link& link) const;

  const uint64_t seed_;
  mutable std::recursive_mutex mutex_;
  HealthTimeouts timeouts_;
  ActiveClock clock_;
  std::map<proto::WorkerAddress, Link, AddressOrder> links_;
  int64_t watched_link_count_ = 0;
  bool has_new_silence_ = false;
};

}  // namespace lockstep
