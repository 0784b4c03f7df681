// The core's notion of time, and calls that are scheduled on it.
#pragma once

#include <functional>
#include <map>

#include "common/active_clock.h"

namespace lockstep::coordinator {

/// Advances only through set_time.
class LogicalClock {
 public:
  LogicalClock(TimePoint now, double unix_time_seconds);

  void set_time(TimePoint now);
  /// Records a periodic call of the driver. A late one means that this process was paused, or that it has a
  /// backlog of events which may include heartbeats. Both count as a pause.
  void record_tick() { active_clock_.advance_to(now_); }
  /// Runs the ScheduledCalls whose delay has elapsed.
  void run_due_calls();

  TimePoint get_time() const { return now_; }
  double get_unix_time() const { return start_unix_time_seconds_ + to_seconds(now_ - start_time_); }
  /// Returns the time since construction without the pauses of this process. All timeouts use it.
  Duration get_active_time() const { return active_clock_.get_active_time(now_); }
  /// Returns whether the last pause of this process ended within `duration`.
  bool has_paused_within(Duration duration) const { return active_clock_.has_paused_within(duration, now_); }

 private:
  friend class ScheduledCall;
  using CallKey = std::pair<Duration, uint64_t>;

  TimePoint start_time_;
  TimePoint now_;
  double start_unix_time_seconds_;
  ActiveClock active_clock_;
  uint64_t scheduled_call_count_ = 0;
  std::map<CallKey, std::function<void()>> calls_;
};

/// A timer on a LogicalClock. Destruction cancels it, and may occur inside its callback.
class ScheduledCall {
 public:
  explicit ScheduledCall(LogicalClock& clock) : clock_(clock) {}
  ScheduledCall(const ScheduledCall&) = delete;
  ~ScheduledCall() { cancel(); }

  /// Replaces the pending callback.
  void start(Duration delay, std::function<void()> callback);
  void cancel() { clock_.calls_.erase(key_); }
  bool is_pending() const { return clock_.calls_.contains(key_); }

 private:
  LogicalClock& clock_;
  LogicalClock::CallKey key_{};
};

/// Returns the delay after the `failure_count`-th consecutive failure: none for the first, then exponential.
Duration compute_retry_delay(uint32_t failure_count);

}  // namespace lockstep::coordinator
