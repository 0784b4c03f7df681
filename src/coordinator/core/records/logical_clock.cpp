#include "coordinator/core/records/logical_clock.h"

#include <algorithm>

#include "lockstep/status.h"

namespace lockstep::coordinator {
namespace {

// The excess of a longer interval between two ticks counts as a pause.
constexpr Duration kMaximumActiveInterval = std::chrono::milliseconds(400);
constexpr Duration kInitialRetryDelay = std::chrono::milliseconds(100);
constexpr uint32_t kMaximumRetryDoublingCount = 4;

}  // namespace

LogicalClock::LogicalClock(TimePoint now, double unix_time_seconds)
    : start_time_(now),
      now_(now),
      start_unix_time_seconds_(unix_time_seconds),
      active_clock_(now, kMaximumActiveInterval) {}

void LogicalClock::set_time(TimePoint now) {
  LOCKSTEP_CHECK(now >= now_);
  now_ = now;
}

void LogicalClock::run_due_calls() {
  while (!calls_.empty() && calls_.begin()->first.first <= get_active_time()) {
    calls_.extract(calls_.begin()).mapped()();
  }
}

void ScheduledCall::start(Duration delay, std::function<void()> callback) {
  cancel();
  key_ = {clock_.get_active_time() + delay, ++clock_.scheduled_call_count_};
  clock_.calls_.emplace(key_, std::move(callback));
}

Duration compute_retry_delay(uint32_t failure_count) {
  if (failure_count < 2) return {};
  return kInitialRetryDelay * (1 << std::min(failure_count - 2, kMaximumRetryDoublingCount));
}

}  // namespace lockstep::coordinator
