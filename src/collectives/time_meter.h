// Divides the time that a rank spends in collectives (docs/explain.md).
#pragma once

#include <x86intrin.h>

#include <array>

#include "collectives/communicator_factory.h"

namespace lockstep::collectives {

/// Uses the processor's time-stamp counter, because the system's clock would slow a barrier within a node.
class TimeMeter {
 public:
  enum class Activity : uint8_t { kNone, kWorking, kPolling };

  /// Attributes the time since the previous call to `activity`.
  void end_activity(Activity activity) {
    const auto now = static_cast<int64_t>(__rdtsc());
    ticks_[static_cast<size_t>(activity)] += std::max<int64_t>(0, now - std::exchange(previous_tick_, now));
  }

  CollectiveTime get_time() {
    end_activity(Activity::kNone);
    const double tick_seconds = to_seconds(Clock::now() - start_time_) /
                                static_cast<double>(std::max<int64_t>(1, ticks_[0] + ticks_[1] + ticks_[2]));
    const auto get_duration = [&](Activity activity) {
      return from_seconds(tick_seconds * static_cast<double>(ticks_[static_cast<size_t>(activity)]));
    };
    return {get_duration(Activity::kWorking), get_duration(Activity::kPolling)};
  }

 private:
  TimePoint start_time_ = Clock::now();
  int64_t previous_tick_ = static_cast<int64_t>(__rdtsc());
  std::array<int64_t, 3> ticks_{};
};

}  // namespace lockstep::collectives
