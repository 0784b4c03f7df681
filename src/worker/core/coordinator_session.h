#pragma once

#include <optional>

#include "common/active_clock.h"
#include "worker/core/worker_host.h"

namespace lockstep {

inline constexpr Duration kCoordinatorHeartbeatInterval = std::chrono::milliseconds(500);
/// A worker leaves a coordinator that is silent for this long.
inline constexpr Duration kCoordinatorSilenceTimeout = std::chrono::seconds(3);

/// Finds the leading coordinator, exchanges heartbeats with it and rejects stale messages. It performs no
/// I/O.
class CoordinatorSession {
 public:
  CoordinatorSession(WorkerHost& host, size_t coordinator_count, uint64_t incarnation, TimePoint now);

  void start_connecting();
  void send_registration(proto::RegisterWorker registration);
  /// Returns whether the commands of `message` may be executed. Leaves a coordinator with an old epoch.
  bool admit_message(const proto::CoordinatorMessage& message);
  /// Handles WorkerAccepted. Returns false for a duplicate.
  bool complete_registration();
  void connect_to_next_coordinator();
  void handle_tick(TimePoint now);

  /// Requires is_registered().
  void send_event(proto::WorkerEvent event);
  bool is_registered() const { return state_ == State::kRegistered; }
  /// Whether a registration has been sent and not yet been answered.
  bool is_registering() const { return state_ == State::kRegistering; }

 private:
  enum class State { kConnecting, kRegistering, kRegistered };

  void connect_after(Duration delay);

  WorkerHost& host_;
  size_t coordinator_count_;
  uint64_t incarnation_;
  ActiveClock clock_;
  State state_ = State::kConnecting;
  size_t coordinator_index_ = 0;
  uint64_t highest_epoch_ = 0;
  Duration reconnect_delay_;
  Duration registration_timeout_;
  Duration deadline_{};
  Duration next_heartbeat_time_{};
  size_t silent_leader_index_ = 0;
  Duration silent_leader_retry_time_{};
};

}  // namespace lockstep
