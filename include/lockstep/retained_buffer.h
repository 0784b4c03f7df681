// Memory that a worker keeps for the next attempt of a gang.
#pragma once

#include <memory>

#include "lockstep/types.h"

namespace lockstep {

inline constexpr size_t kMaximumBufferKeySizeBytes = 1024;

enum class BufferScope {
  /// One rank's memory. A later attempt finds it only in the same rank of as many ranks.
  kRank,
  /// Memory that the ranks of a node share. A later attempt finds it on the same worker, even if the node has
  /// another index or rank count. So the key or the content must say which part of the input it holds.
  kNode,
};

/// Page-aligned memory that no process can change. Copies share it.
class RetainedBuffer {
 public:
  RetainedBuffer() = default;
  RetainedBuffer(std::shared_ptr<const void> owner, ByteSpan bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  ByteSpan bytes() const { return bytes_; }

  template <typename T>
  std::span<const T> as_span() const {
    return {reinterpret_cast<const T*>(bytes_.data()), bytes_.size() / sizeof(T)};
  }

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan bytes_;
};

}  // namespace lockstep
