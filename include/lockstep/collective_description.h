// The type-erased description of one operation, for Communicator::run and Communicator::start.
#pragma once

#include "lockstep/data_type.h"
#include "lockstep/types.h"

namespace lockstep {

/// A block is one rank's part of a buffer; blocks are contiguous and in rank order.
enum class CollectiveKind : uint8_t {
  kBarrier,
  kAllreduce,      ///< `output` = the reduction of all `input`s. `input` may equal `output`.
  kReduce,         ///< The same, but only `root` has an `output`.
  kReduceScatter,  ///< `output` = this rank's block of the reduction. Blocks have equal sizes.
  kBroadcast,      ///< Copies the `output` of `root` to every other `output`. There is no `input`.
  kAllgather,      ///< Block r of `output` = the `input` of rank r. Blocks have equal sizes.
  kAllgatherV,     ///< The same, with the block sizes `output_counts`, which are equal on all ranks.
  kGather,         ///< As kAllgather, but only `root` has an `output`.
  kScatter,        ///< `output` = this rank's block of the `input` of `root`. Blocks have equal sizes.
  kAllToAll,       ///< Block r of `output` = this rank's block of the `input` of rank r.
  kAllToAllV,      ///< The same, with the block sizes `input_counts` and `output_counts`.
  kSend,           ///< Sends `input` to `peer`. It may not complete until `peer` receives.
  kReceive,        ///< Receives the next message with `tag` from `peer`. It must exactly fill `output`.
  // The values in between identify other operations in the status page.
  kGatherV = 20,    ///< As kGather, with the block sizes `output_counts`, which are equal on all ranks.
  kScatterV,        ///< As kScatter, with the block sizes `input_counts`, which are equal on all ranks.
  kReduceScatterV,  ///< As kReduceScatter, with the block sizes `input_counts`, which are equal on all ranks.
};

/// Fields that `kind` does not use on this rank are ignored. `input` and `output` must not overlap, except
/// where CollectiveKind says so, and are aligned for `type`.
struct Collective {
  CollectiveKind kind = CollectiveKind::kBarrier;
  ByteSpan input;
  MutableByteSpan output;
  DataType type = DataType::kByte;
  Reduction reduction = Reduction::kSum;
  uint32_t root = 0;
  std::span<const uint64_t> input_counts;   ///< Elements of `type`, for each rank.
  std::span<const uint64_t> output_counts;  ///< Elements of `type`, for each rank.
  uint32_t peer = 0;
  uint32_t tag = 0;
  /// With kByte, the get_type_digest of the elements. Ranks must agree on it, like on `type`. A message
  /// with kByte and 0 is untyped, and matches any type.
  uint16_t type_digest = 0;
};

}  // namespace lockstep
