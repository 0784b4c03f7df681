#pragma once

#include "common/active_clock.h"
#include "health/timeouts.h"
#include "worker/core/worker_host.h"

namespace lockstep {

/// Finds the leading coordinator and rejects stale messages. While its coordinator is silent, it sends
/// datagrams to all coordinators: they show the leader that this worker runs, and reveal a new leader.
/// It performs no I/O.
class CoordinatorSession {
 public:
  CoordinatorSession(WorkerHost& host, WorkerId worker_id, size_t coordinator_count, uint64_t incarnation,
                     TimePoint now);

  void start_connecting();
  void send_registration(proto::RegisterWorker registration);
  /// Returns whether the commands of `message` may be executed. Leaves a coordinator with an old epoch.
  bool admit_message(const proto::CoordinatorMessage& message);
  /// Handles WorkerAccepted. Returns false for a duplicate.
  bool complete_registration(const HealthTimeouts& timeouts);
  void connect_to_next_coordinator();
  void handle_leader_answer(const proto::Datagram::LeaderAnswer& answer);
  /// Returns whether a heartbeat is due.
  bool handle_tick(TimePoint now);
  /// Whether the answer to a heartbeat or registration is overdue.
  bool is_coordinator_silent() const;

  /// Tells the leader that this worker runs, if it is registered.
  void send_beacon();
  /// Requires is_registered().
  void send_event(proto::WorkerEvent event);
  bool is_registered() const { return state_ == State::kRegistered; }
  /// Whether a registration has been sent and not yet been answered.
  bool is_registering() const { return state_ == State::kRegistering; }

 private:
  enum class State { kConnecting, kRegistering, kRegistered };

  void connect_after(Duration delay);
  /// Whether no leader has answered for longer than an election takes, even if connections fail at once.
  bool has_no_leader() const;
  void send_probe(size_t coordinator_index, bool may_be_cut_off = true);

  WorkerHost& host_;
  WorkerId worker_id_;
  size_t coordinator_count_;
  uint64_t incarnation_;
  ActiveClock clock_;
  HealthTimeouts timeouts_;
  State state_ = State::kConnecting;
  size_t coordinator_index_ = 0;
  uint64_t generation_ = 0;
  uint64_t highest_epoch_ = 0;  ///< In `generation_`.
  Duration reconnect_delay_;
  uint64_t connection_number_ = 0;
  Duration silence_start_time_{};
  Duration answer_time_{};  ///< Of the last answer to a heartbeat or registration, or of the connection.
  Duration leader_contact_time_{};
  Duration next_heartbeat_time_{};
  Duration congestion_end_time_{};  ///< Until then, a datagram accompanies each heartbeat.
  Duration receive_time_{};         ///< When a probe was last answered, or this machine received bulk data.
  uint32_t received_size_bytes_ = 0;
};

}  // namespace lockstep
