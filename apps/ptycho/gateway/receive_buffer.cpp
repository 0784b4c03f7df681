#include "ptycho/gateway/receive_buffer.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <mutex>
#include <vector>

namespace lockstep::ptycho {
namespace {

constexpr size_t kMinimumChunkSizeBytes = size_t{4} << 20;
/// A read extends this far beyond the current message. That bounds the copy into the next chunk.
constexpr size_t kReadAheadBytes = size_t{256} << 10;

}  // namespace

struct ReceiveBuffer::Chunk {
  explicit Chunk(size_t size) : bytes(std::make_unique_for_overwrite<std::byte[]>(size)), size_bytes(size) {}

  std::unique_ptr<std::byte[]> bytes;
  size_t size_bytes;
};

struct ReceiveBuffer::ChunkPool {
  /// Prefers the latest chunk, which is the most likely to be in the cache. Frees those that are too small.
  std::unique_ptr<Chunk> take_chunk(size_t size_bytes) {
    const std::lock_guard lock(mutex);
    while (!chunks.empty()) {
      std::unique_ptr<Chunk> chunk = std::move(chunks.back());
      chunks.pop_back();
      if (chunk->size_bytes >= size_bytes) return chunk;
    }
    return std::make_unique<Chunk>(std::max(kMinimumChunkSizeBytes, std::bit_ceil(size_bytes)));
  }

  void return_chunk(Chunk* chunk) {
    const std::lock_guard lock(mutex);
    chunks.emplace_back(chunk);
  }

  std::mutex mutex;
  std::vector<std::unique_ptr<Chunk>> chunks;
};

ReceiveBuffer::ReceiveBuffer() : pool_(std::make_shared<ChunkPool>()) {}

MutableByteSpan ReceiveBuffer::prepare_space(size_t message_size_bytes) {
  const auto get_capacity_bytes = [this] {
    return chunk_->size_bytes - (pending_.data() - chunk_->bytes.get());
  };
  if (!chunk_ || get_capacity_bytes() < message_size_bytes) {
    std::shared_ptr<Chunk> chunk(pool_->take_chunk(message_size_bytes).release(),
                                 std::bind_front(&ChunkPool::return_chunk, pool_));
    std::copy_n(pending_.data(), pending_.size(), chunk->bytes.get());
    pending_ = {chunk->bytes.get(), pending_.size()};
    chunk_ = std::move(chunk);
  }
  return MutableByteSpan(pending_.data(),
                         std::min(get_capacity_bytes(), message_size_bytes + kReadAheadBytes))
      .subspan(pending_.size());
}

}  // namespace lockstep::ptycho
