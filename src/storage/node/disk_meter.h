// Derives a disk's speed from the appends that it executes anyway.
#pragma once

#include <algorithm>
#include <utility>

#include "lockstep/types.h"

namespace lockstep {

/// A value is zero if too few writes have measured it.
struct DiskSpeed {
  double write_bytes_per_second = 0;  ///< Of large writes, including their fsync.
  Duration sync_latency{};            ///< Of a small write with fsync.
};

/// Reports the best of several samples, because other work on the machine only makes a sample worse.
class DiskMeter {
 public:
  void record_write(size_t size_bytes, Duration duration, bool is_synced) {
    unsynced_bytes_ += size_bytes;
    unsynced_duration_ += duration;
    if (!is_synced) return;
    if (unsynced_bytes_ >= kLargeWriteSizeBytes) {
      best_.write_bytes_per_second =
          std::max(best_.write_bytes_per_second,
                   static_cast<double>(unsynced_bytes_) / to_seconds(unsynced_duration_));
      ++rate_sample_count_;
    } else if (unsynced_bytes_ <= kSmallWriteSizeBytes) {
      if (latency_sample_count_++ == 0 || duration < best_.sync_latency) best_.sync_latency = duration;
    }
    unsynced_bytes_ = 0;
    unsynced_duration_ = {};
  }

  DiskSpeed take_speed() {
    DiskSpeed speed;
    if (rate_sample_count_ >= kMinimumSampleCount) {
      speed.write_bytes_per_second = std::exchange(best_.write_bytes_per_second, 0);
      rate_sample_count_ = 0;
    }
    if (latency_sample_count_ >= kMinimumSampleCount) {
      speed.sync_latency = best_.sync_latency;
      latency_sample_count_ = 0;
    }
    return speed;
  }

 private:
  static constexpr size_t kSmallWriteSizeBytes = size_t{256} << 10;
  static constexpr size_t kLargeWriteSizeBytes = size_t{2} << 20;
  static constexpr uint64_t kMinimumSampleCount = 3;

  size_t unsynced_bytes_ = 0;
  Duration unsynced_duration_{};
  DiskSpeed best_;
  uint64_t rate_sample_count_ = 0;
  uint64_t latency_sample_count_ = 0;
};

}  // namespace lockstep
