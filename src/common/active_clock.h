#pragma once

#include <algorithm>
#include <optional>

#include "lockstep/types.h"

namespace lockstep {

/// Measures the time during which this process was running, so that a failure detector does not attribute
/// its own pause or backlog to a peer. An interval between two ticks counts for at most `maximum_step`, and
/// its excess is a pause.
class ActiveClock {
 public:
  ActiveClock(TimePoint now, Duration maximum_step) : last_tick_time_(now), maximum_step_(maximum_step) {}

  /// Records a tick. Returns the pause that preceded it, or zero.
  Duration advance_to(TimePoint now) {
    const Duration pause = std::max(now - last_tick_time_ - maximum_step_, Duration{});
    active_time_ = get_active_time(now);
    last_tick_time_ = now;
    if (pause > Duration{}) pause_end_time_ = active_time_;
    return pause;
  }

  /// Returns the active time from construction to the latest tick.
  Duration get_active_time() const { return active_time_; }
  /// Returns the active time from construction to `now`, which lies between ticks.
  Duration get_active_time(TimePoint now) const {
    return active_time_ + std::min(now - last_tick_time_, maximum_step_);
  }

  /// Whether a pause ended within `duration` of active time before `now`, or the next tick is overdue.
  bool has_paused_within(Duration duration, TimePoint now) const {
    return now - last_tick_time_ > maximum_step_ ||
           (pause_end_time_ && get_active_time(now) - *pause_end_time_ <= duration);
  }

 private:
  TimePoint last_tick_time_;
  Duration maximum_step_;
  Duration active_time_{};
  std::optional<Duration> pause_end_time_;
};

}  // namespace lockstep
