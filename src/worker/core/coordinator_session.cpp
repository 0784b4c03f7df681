#include "worker/core/coordinator_session.h"

namespace lockstep {
namespace {

constexpr Duration kMinimumReconnectDelay = std::chrono::milliseconds(20);
constexpr Duration kMaximumReconnectDelay = std::chrono::milliseconds(500);
/// The registration timeout doubles up to this bound, so that an overloaded leader can work off its queue.
constexpr Duration kMaximumRegistrationTimeout = std::chrono::seconds(6);
/// A connection to a paused or unreachable leader fails only by timeout. Skipping it for this long lets the
/// worker reach its successor as soon as that is elected.
constexpr Duration kSilentLeaderSkipDuration = std::chrono::seconds(3);
/// Ticks are not exact, and a heartbeat that is almost due must not wait for the next one.
constexpr Duration kHeartbeatTolerance = std::chrono::milliseconds(100);
constexpr int64_t kJitterStepCount = 256;

}  // namespace

CoordinatorSession::CoordinatorSession(WorkerHost& host, size_t coordinator_count, uint64_t incarnation,
                                       TimePoint now)
    : host_(host),
      coordinator_count_(coordinator_count),
      incarnation_(incarnation),
      clock_(now, kCoordinatorHeartbeatInterval + kHeartbeatTolerance),
      reconnect_delay_(kMinimumReconnectDelay),
      registration_timeout_(kCoordinatorSilenceTimeout) {}

void CoordinatorSession::start_connecting() { connect_after({}); }

void CoordinatorSession::send_registration(proto::RegisterWorker registration) {
  state_ = State::kRegistering;
  proto::WorkerEvent event;
  *event.mutable_register_worker() = std::move(registration);
  send_event(std::move(event));
}

bool CoordinatorSession::admit_message(const proto::CoordinatorMessage& message) {
  if (state_ == State::kConnecting) return false;
  if (message.epoch() < highest_epoch_ ||
      std::ranges::any_of(message.commands(), &proto::Command::has_worker_rejected)) {
    connect_to_next_coordinator();
    return false;
  }
  if (message.incarnation() != incarnation_) return false;
  highest_epoch_ = message.epoch();
  deadline_ = clock_.get_active_time() + kCoordinatorSilenceTimeout;
  return true;
}

bool CoordinatorSession::complete_registration() {
  if (state_ != State::kRegistering) return false;
  state_ = State::kRegistered;
  reconnect_delay_ = kMinimumReconnectDelay;
  registration_timeout_ = kCoordinatorSilenceTimeout;
  host_.handle_registration_changed(true);
  return true;
}

void CoordinatorSession::connect_to_next_coordinator() {
  coordinator_index_ = (coordinator_index_ + 1) % coordinator_count_;
  if (coordinator_index_ == silent_leader_index_ && clock_.get_active_time() < silent_leader_retry_time_) {
    coordinator_index_ = (coordinator_index_ + 1) % coordinator_count_;
  }
  // The random incarnation spreads the workers' connections over the second half of the delay.
  const auto jitter_step = static_cast<int64_t>(incarnation_ % kJitterStepCount);
  connect_after(reconnect_delay_ / 2 + reconnect_delay_ / 2 * jitter_step / kJitterStepCount);
  reconnect_delay_ = std::min(2 * reconnect_delay_, kMaximumReconnectDelay);
}

void CoordinatorSession::handle_tick(TimePoint now) {
  clock_.advance_to(now);
  const Duration active_time = clock_.get_active_time();
  if (active_time >= deadline_) {
    if (is_registered()) {
      silent_leader_index_ = coordinator_index_;
      silent_leader_retry_time_ = active_time + kSilentLeaderSkipDuration;
    } else {
      registration_timeout_ = std::min(2 * registration_timeout_, kMaximumRegistrationTimeout);
    }
    connect_to_next_coordinator();
  } else if (is_registered() && active_time + kHeartbeatTolerance >= next_heartbeat_time_) {
    next_heartbeat_time_ = active_time + kCoordinatorHeartbeatInterval;
    proto::WorkerEvent event;
    event.mutable_heartbeat();
    send_event(std::move(event));
  }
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
  deadline_ = clock_.get_active_time() + delay + registration_timeout_;
  host_.connect_to_coordinator(coordinator_index_, delay);
}

}  // namespace lockstep
