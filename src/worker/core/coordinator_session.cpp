#include "worker/core/coordinator_session.h"

namespace lockstep {
namespace {

constexpr Duration kMinimumReconnectDelay = std::chrono::milliseconds(20);
constexpr Duration kMaximumReconnectDelay = std::chrono::milliseconds(500);
constexpr Duration kCongestionDuration = std::chrono::seconds(20);
/// In one tick, so about 0.5 Mbit/s.
constexpr uint32_t kMaximumIdleSizeBytes = 16 << 10;
constexpr int64_t kJitterStepCount = 256;
constexpr Duration kLeaderSearchTimeout = std::chrono::seconds(4);

}  // namespace

CoordinatorSession::CoordinatorSession(WorkerHost& host, WorkerId worker_id, size_t coordinator_count,
                                       uint64_t incarnation, TimePoint now)
    : host_(host),
      worker_id_(worker_id),
      coordinator_count_(coordinator_count),
      incarnation_(incarnation),
      clock_(now, kHeartbeatInterval + kTickTolerance),
      reconnect_delay_(kMinimumReconnectDelay) {}

void CoordinatorSession::start_connecting() { connect_after({}); }

void CoordinatorSession::send_registration(proto::RegisterWorker registration) {
  state_ = State::kRegistering;
  proto::WorkerEvent event;
  *event.mutable_register_worker() = std::move(registration);
  send_event(std::move(event));
}

bool CoordinatorSession::admit_message(const proto::CoordinatorMessage& message) {
  if (state_ == State::kConnecting) return false;
  if (std::pair(message.generation(), message.epoch()) < std::pair(generation_, highest_epoch_) ||
      std::ranges::any_of(message.commands(), &proto::Command::has_worker_rejected)) {
    connect_to_next_coordinator();
    return false;
  }
  if (message.incarnation() != incarnation_) return false;
  generation_ = message.generation();
  highest_epoch_ = message.epoch();
  leader_contact_time_ = clock_.get_active_time();
  silence_start_time_ = clock_.get_active_time();
  // Other commands do not show that the leader receives this worker's messages.
  if (!is_registered() || std::ranges::any_of(message.commands(), &proto::Command::has_heartbeat))
    answer_time_ = silence_start_time_;
  return true;
}

bool CoordinatorSession::complete_registration(const HealthTimeouts& timeouts) {
  if (state_ != State::kRegistering) return false;
  state_ = State::kRegistered;
  reconnect_delay_ = kMinimumReconnectDelay;
  timeouts_ = timeouts;
  host_.handle_registration_changed(true);
  return true;
}

void CoordinatorSession::connect_to_next_coordinator() {
  coordinator_index_ = (coordinator_index_ + 1) % coordinator_count_;
  // The random incarnation spreads the workers' connections over the second half of the delay.
  const auto jitter_step = static_cast<int64_t>(incarnation_ % kJitterStepCount);
  connect_after(reconnect_delay_ / 2 + reconnect_delay_ / 2 * jitter_step / kJitterStepCount);
  reconnect_delay_ = std::min(2 * reconnect_delay_, kMaximumReconnectDelay);
}

void CoordinatorSession::handle_leader_answer(const proto::Datagram::LeaderAnswer& answer) {
  const proto::Datagram::LeaderProbe& probe = answer.probe();
  if (answer.epoch() < highest_epoch_ || probe.incarnation() != incarnation_ ||
      probe.connection_number() != connection_number_)
    return;
  leader_contact_time_ = receive_time_ = clock_.get_active_time();
  if (!answer.needs_registration() || (probe.coordinator_index() == coordinator_index_ && !is_registered()))
    return;
  coordinator_index_ = probe.coordinator_index() % coordinator_count_;
  connect_after({});
}

bool CoordinatorSession::handle_tick(TimePoint now) {
  clock_.advance_to(now);
  const Duration active_time = clock_.get_active_time();
  if (active_time - silence_start_time_ >= timeouts_.link_timeout) connect_to_next_coordinator();
  const bool is_heartbeat_due = is_registered() && active_time + kTickTolerance >= next_heartbeat_time_;
  if (is_heartbeat_due) next_heartbeat_time_ = active_time + kHeartbeatInterval;
  if (is_coordinator_silent() || has_no_leader()) {
    congestion_end_time_ = active_time + kCongestionDuration;
    const uint32_t previous_size_bytes = std::exchange(received_size_bytes_, host_.count_received_bytes());
    if (received_size_bytes_ - previous_size_bytes > kMaximumIdleSizeBytes) receive_time_ = active_time;
    for (size_t index = 0; index < coordinator_count_; ++index) send_probe(index);
  } else if (is_heartbeat_due && active_time < congestion_end_time_) {
    send_probe(coordinator_index_);
  } else if (state_ == State::kConnecting && highest_epoch_ > 0) {
    // Trying the coordinators in turn would take several reconnection delays to find a new leader.
    for (size_t index = 0; index < coordinator_count_; ++index) send_probe(index, /*may_be_cut_off=*/false);
  }
  return is_heartbeat_due;
}

bool CoordinatorSession::is_coordinator_silent() const {
  // The leader answers every second heartbeat.
  return clock_.get_active_time() - answer_time_ > 2 * kHeartbeatInterval + kTickTolerance;
}

bool CoordinatorSession::has_no_leader() const {
  return !is_registered() && clock_.get_active_time() - leader_contact_time_ > kLeaderSearchTimeout;
}

void CoordinatorSession::send_probe(size_t coordinator_index, bool may_be_cut_off) {
  proto::Datagram datagram;
  proto::Datagram::LeaderProbe& probe = *datagram.mutable_leader_probe();
  probe.set_worker_id(worker_id_.value);
  probe.set_incarnation(incarnation_);
  probe.set_connection_number(connection_number_);
  probe.set_coordinator_index(coordinator_index);
  probe.set_is_cut_off(
      may_be_cut_off &&
      (has_no_leader() || clock_.get_active_time() - std::max(receive_time_, silence_start_time_) >
                              timeouts_.get_suspicion_timeout()));
  host_.send_datagram_to_coordinator(coordinator_index, datagram);
}

void CoordinatorSession::send_beacon() {
  if (!is_registered()) return;
  proto::Datagram datagram;
  datagram.mutable_beacon()->set_worker_id(worker_id_.value);
  host_.send_datagram_to_coordinator(coordinator_index_, datagram);
}

void CoordinatorSession::send_event(proto::WorkerEvent event) {
  proto::WorkerMessage message;
  message.set_incarnation(incarnation_);
  message.mutable_events()->Add(std::move(event));
  host_.send_to_coordinator(message);
}

void CoordinatorSession::connect_after(Duration delay) {
  if (std::exchange(state_, State::kConnecting) == State::kRegistered)
    host_.handle_registration_changed(false);
  ++connection_number_;
  answer_time_ = silence_start_time_ = clock_.get_active_time() + delay;
  congestion_end_time_ = {};
  host_.connect_to_coordinator(coordinator_index_, delay);
}

}  // namespace lockstep
