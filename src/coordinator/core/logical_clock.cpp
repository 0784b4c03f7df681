#include "coordinator/core/logical_clock.h"

#include <algorithm>

#include "lockstep/status.h"

namespace lockstep::coordinator {
namespace {

// The excess of a longer interval between two ticks counts as a pause.
constexpr Duration kMaximumActiveInterval = std::chrono::milliseconds(400);
constexpr Duration kInitialRetryDelay = std::chrono::milliseconds(100);
constexpr uint32_t kMaximumRetryDoublingCount = 4;

}  // namespace

void LogicalClock::set_time(TimePoint now) {
  LOCKSTEP_CHECK(now >= now_);
  active_time_ += now - now_;
  now_ = now;
  const Duration limit = tick_active_time_ + kMaximumActiveInterval;
  if (active_time_ > limit) pause_end_time_ = active_time_ = limit;
}

void LogicalClock::run_due_calls() {
  while (!calls_.empty() && calls_.begin()->first.first <= active_time_) {
    calls_.extract(calls_.begin()).mapped()();
  }
}

bool LogicalClock::has_paused_within(Duration duration) const {
  return pause_end_time_ && active_time_ - *pause_end_time_ <= duration;
}

void ScheduledCall::start(Duration delay, std::function<void()> callback) {
  cancel();
  key_ = {clock_.active_time_ + delay, ++clock_.scheduled_call_count_};
  clock_.calls_.emplace(key_, std::move(callback));
}

Duration compute_retry_delay(uint32_t failure_count) {
  if (failure_count < 2) return {};
  return kInitialRetryDelay * (1 << std::min(failure_count - 2, kMaximumRetryDoublingCount));
}

}  // namespace lockstep::coordinator
