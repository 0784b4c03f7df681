// The memory into which a detector's bytes are received, and in which its messages stay until they are
// compressed.
#pragma once

#include <memory>

#include "lockstep/types.h"

namespace lockstep::ptycho {

/// A byte queue in a sequence of reused chunks. Not thread-safe, but any thread may drop a chunk.
class ReceiveBuffer {
 public:
  ReceiveBuffer();

  ByteSpan get_pending_bytes() const { return pending_; }
  /// Returns the space that follows the pending bytes. With them it holds at least `message_size_bytes`,
  /// which must exceed their size. The pending bytes may move.
  MutableByteSpan prepare_space(size_t message_size_bytes);
  /// Adds the first `size_bytes` of that space to the pending bytes.
  void commit_bytes(size_t size_bytes) { pending_ = {pending_.data(), pending_.size() + size_bytes}; }
  void consume_bytes(size_t size_bytes) { pending_ = pending_.subspan(size_bytes); }
  /// The result keeps the bytes valid that have been pending since the last prepare_space.
  std::shared_ptr<const void> share_chunk() const { return chunk_; }

 private:
  struct Chunk;
  struct ChunkPool;

  std::shared_ptr<ChunkPool> pool_;
  std::shared_ptr<Chunk> chunk_;
  MutableByteSpan pending_;
};

}  // namespace lockstep::ptycho
