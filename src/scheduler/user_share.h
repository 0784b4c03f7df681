// The usage by which users of one priority are ordered.
#pragma once

#include <cmath>

#include "lockstep/types.h"

namespace lockstep::scheduling {

/// The slots that a user holds, plus their exponential moving average. The first term balances concurrent
/// tasks; the second accounts for gangs that have ended.
class UserShare {
 public:
  explicit UserShare(Duration half_life) : half_life_(half_life) {}

  void add_slots(int64_t slot_count, TimePoint now) {
    update_average(now);
    slot_count_ += static_cast<double>(slot_count);
  }

  double compute_usage(TimePoint now) {
    update_average(now);
    return slot_count_ + average_slot_count_;
  }

  double get_slot_count() const { return slot_count_; }

  /// Sets the average at `now` from its value of `age` ago, since when the user has held `slot_count` slots.
  void extrapolate_average(double average_slot_count, double slot_count, Duration age, TimePoint now) {
    const double weight = std::exp2(-to_seconds(age) / to_seconds(half_life_));
    average_slot_count_ = weight * average_slot_count + (1 - weight) * slot_count;
    update_time_ = now;
  }

 private:
  void update_average(TimePoint now) {
    if (now > update_time_) extrapolate_average(average_slot_count_, slot_count_, now - update_time_, now);
  }

  Duration half_life_;
  double slot_count_ = 0;
  double average_slot_count_ = 0;
  TimePoint update_time_;
};

}  // namespace lockstep::scheduling
