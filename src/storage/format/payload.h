#pragma once

#include <memory>
#include <string>

#include "lockstep/types.h"

namespace lockstep::storage {

/// The largest payload of one request or response on the storage port. It is small enough that each
/// response shows progress even on a slow link, and that a payload stays in the CPU cache.
inline constexpr size_t kChunkSizeBytes = size_t{256} << 10;
/// Bounds the unsynced bytes of a durable block's replica, and so the duration of each sync.
inline constexpr size_t kSyncIntervalBytes = size_t{16} << 20;

/// Immutable bytes with shared ownership.
struct Payload {
  ByteSpan bytes;
  std::shared_ptr<const void> owner;
};

inline Payload make_payload(std::string bytes) {
  auto owner = std::make_shared<const std::string>(std::move(bytes));
  return {to_bytes(*owner), owner};
}

}  // namespace lockstep::storage
