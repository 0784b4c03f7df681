#pragma once

#include <algorithm>

#include "lockstep/types.h"

namespace lockstep {

/// Measures the time during which this process was running, so that a failure detector does not attribute
/// its own pause to a peer. An interval between two ticks counts for at most `maximum_step`.
class ActiveClock {
 public:
  ActiveClock(TimePoint now, Duration maximum_step) : last_tick_time_(now), maximum_step_(maximum_step) {}

  void advance_to(TimePoint now) {
    active_time_ += std::min(now - last_tick_time_, maximum_step_);
    last_tick_time_ = now;
  }

  /// Returns the active time from construction to the latest tick.
  Duration get_active_time() const { return active_time_; }

 private:
  TimePoint last_tick_time_;
  Duration maximum_step_;
  Duration active_time_{};
};

}  // namespace lockstep
