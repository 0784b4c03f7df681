// Measures the age of stored data so that no single wrong clock can make it expire (docs/storage.md).
#pragma once

#include <algorithm>
#include <optional>

#include "proto/storage_records.pb.h"

namespace lockstep::storage {

/// Combines the leader's wall clock with the running time: the sum of all leaders' monotonic time.
class RetentionClock {
 public:
  explicit RetentionClock(double unix_time_seconds) : unix_time_seconds_(unix_time_seconds) {}

  void restore_record(const wire::ClockRecord& record) { record_ = record; }

  /// Starts the running time of a cluster without a record. `newest_unix_time` is the latest time that an
  /// earlier leader has stored, or 0.
  void start_running_time(double newest_unix_time) {
    record_.set_start_unix_time(std::min(newest_unix_time, unix_time_seconds_));
  }

  void advance_time(double elapsed_seconds) {
    unix_time_seconds_ += elapsed_seconds;
    record_.set_running_seconds(record_.running_seconds() + elapsed_seconds);
  }

  double get_unix_time() const { return unix_time_seconds_; }
  double get_running_seconds() const { return record_.running_seconds(); }
  const wire::ClockRecord& get_record() const { return record_; }

  /// Returns the smaller of the two clocks' times since an event. `running_seconds` is absent for an event
  /// that precedes the start of the running time.
  double compute_age_seconds(double unix_time, std::optional<double> running_seconds) const {
    const double event_seconds =
        running_seconds.value_or(std::min(0.0, unix_time - record_.start_unix_time()));
    return std::max(0.0, std::min(unix_time_seconds_ - unix_time, record_.running_seconds() - event_seconds));
  }

 private:
  double unix_time_seconds_;
  wire::ClockRecord record_;
};

}  // namespace lockstep::storage
