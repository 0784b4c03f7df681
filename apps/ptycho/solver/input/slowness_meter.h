// Predicts a machine's speed in the first rounds. See journal/decisions/warm-start.md.
#pragma once

#include <utility>

#include "lockstep/types.h"
#include "utilities/machine_ticks.h"

namespace lockstep::ptycho {

/// A hypervisor that starves a busy machine also withholds much of the little time that an idle one requests.
class SlownessMeter {
 public:
  SlownessMeter() : SlownessMeter(Clock::now(), read_machine_ticks()) {}
  SlownessMeter(TimePoint now, MachineTicks ticks) : sample_time_(now), previous_(ticks), latest_(ticks) {}

  /// Call it several times a second.
  void advance_window(TimePoint now = Clock::now(), MachineTicks (*read_ticks)() = read_machine_ticks) {
    if (now - sample_time_ < kSampleInterval) return;
    sample_time_ = now;
    previous_ = std::exchange(latest_, read_ticks());
  }

  /// Returns the wall time that a second of CPU time has needed, over the last one to two sample intervals.
  double compute_slowness(MachineTicks ticks = read_machine_ticks()) const {
    return 1 + (ticks.stolen - previous_.stolen) / (ticks.busy - previous_.busy + kPriorBusyTicks);
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(1500);
  /// A few ticks are no evidence.
  static constexpr double kPriorBusyTicks = 5;

  TimePoint sample_time_;
  MachineTicks previous_;
  MachineTicks latest_;
};

}  // namespace lockstep::ptycho
