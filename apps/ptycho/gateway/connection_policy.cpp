#include "ptycho/gateway/connection_policy.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
constexpr Duration kHeartbeatCancelDelay = std::chrono::milliseconds(500);
/// After this time without a message, a PUSH socket's queue for the connection is empty.
constexpr Duration kMinimumCloseSilence = std::chrono::milliseconds(230);
/// A connection does not close this near to the time at which a periodic detector sends its next message.
constexpr Duration kNextMessageMargin = std::chrono::milliseconds(50);
/// How long after its deadline a closing connection still tries to catch up.
constexpr Duration kCatchUpTimeout = std::chrono::seconds(1);

}  // namespace

void ConnectionPolicy::merge_message_times(const MessageTimes& times) {
  if (times.latest_time >= message_times_.latest_time) message_times_ = times;
}

std::optional<Duration> ConnectionPolicy::take_due_ping(bool is_caught_up, TimePoint now) {
  if (!sends_heartbeats()) return std::nullopt;
  if (is_caught_up) {
    if (ping_time_ && now - *ping_time_ < kHeartbeatInterval) return std::nullopt;
    ping_time_ = now;
    return time_to_live_;
  }
  // A sender with a backlog may have closed its socket, and each PING could make its kernel discard that
  // backlog.
  if (!ping_time_ || now - *ping_time_ < kHeartbeatCancelDelay) return std::nullopt;
  ping_time_.reset();
  return Duration::zero();
}

bool ConnectionPolicy::should_close(bool is_caught_up, TimePoint deadline, TimePoint now) const {
  // A subscriber's backlog may be older than its successor's subscription.
  if (!is_caught_up) return !subscribes_ && now - kCatchUpTimeout >= deadline;
  if (now >= deadline) return true;
  const Duration silence = now - message_times_.latest_time;
  return silence >= kMinimumCloseSilence && now - overdue_time_ >= kMinimumCloseSilence &&
         std::chrono::abs(silence - message_times_.interval) > kNextMessageMargin;
}

}  // namespace lockstep::ptycho
