// Fetches byte ranges of blocks from their replicas in parallel, with requests batched for each holder.
#pragma once

#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

/// The three round trips of a new connection take about as long as the transfer of this many bytes.
inline constexpr uint64_t kConnectionCostBytes = uint64_t{512} << 10;

using RangeSink = std::function<Status(uint64_t offset, ByteSpan bytes)>;

/// `buffer` is valid while the operation exists.
RangeSink make_buffer_sink(std::byte* buffer);

struct FetchRange {
  size_t block_index = 0;  ///< In FetchPlan::blocks.
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  std::optional<uint32_t> crc32c;  ///< Without it, the caller verifies the bytes.
};

struct FetchPlan {
  std::vector<proto::BlockRef> blocks;               ///< Their worker_ids are in order of preference.
  std::map<uint32_t, proto::WorkerAddress> workers;  ///< The local worker needs no entry.
  std::vector<FetchRange> ranges;
  std::string program_sha256;  ///< See wire::ReadRanges.
  /// Stores bytes at `offset` in the concatenation of the ranges. Later calls can replace them.
  RangeSink store_bytes;
};

struct FetchResult {
  Status status;
  /// The worker that served or failed last, or the reader if it is cut off from several holders.
  proto::WorkerAddress last_holder;
};

/// Each range comes from one holder. It moves to another if that one fails, lags or has corrupt bytes,
/// and the catalog is asked for new locations when none is left. `on_fetched` may destroy the operation.
[[nodiscard]] PendingOperation fetch_ranges(TransferContext& context, FetchPlan plan,
                                            std::function<void(const FetchResult&)> on_fetched);

}  // namespace lockstep::storage
