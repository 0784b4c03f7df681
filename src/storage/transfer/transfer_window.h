// Bounds the bulk bytes in flight on one connection.
#pragma once

#include <algorithm>

#include "storage/format/payload.h"

namespace lockstep::storage {

/// Keeps about kTargetDelay of data in the network's queues, where it delays all other messages. TCP alone
/// fills a queue of any length.
class TransferWindow {
 public:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(250);
  static constexpr size_t kMinimumSizeBytes = 2 * kChunkSizeBytes;
  static constexpr size_t kMaximumSizeBytes = size_t{32} << 20;

  bool has_room(size_t size_bytes) const { return in_flight_bytes_ + size_bytes <= size_bytes_; }
  void add_request(size_t size_bytes) { in_flight_bytes_ += size_bytes; }

  /// `network_delay` excludes the time in the server. `is_limiting` says that other requests wait for room.
  void complete_request(size_t size_bytes, Duration network_delay, bool is_limiting) {
    in_flight_bytes_ -= size_bytes;
    if (network_delay > kTargetDelay) {
      const double excess_fraction = 1 - to_seconds(kTargetDelay) / to_seconds(network_delay);
      size_bytes_ -= static_cast<size_t>(excess_fraction * static_cast<double>(size_bytes));
    } else if (is_limiting) {
      size_bytes_ += size_bytes;
    }
    size_bytes_ = std::clamp(size_bytes_, kMinimumSizeBytes, kMaximumSizeBytes);
  }

 private:
  size_t size_bytes_ = kMinimumSizeBytes;
  size_t in_flight_bytes_ = 0;
};

}  // namespace lockstep::storage
