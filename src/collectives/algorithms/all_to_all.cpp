#include "collectives/algorithms/all_to_all.h"

#include "collectives/algorithms/node_exchange.h"
#include "collectives/shared_memory/local_exchange.h"
#include "collectives/shared_memory/local_reduction.h"

namespace lockstep::collectives {
namespace {

/// The most that the mean rank sends, and receives, in one pass.
constexpr size_t kPassSizeBytes = 16 * kMebibyte;
/// Every pass visits every rank pair. So once skew has caused this many passes, the busiest rank's share of a
/// pass grows instead, up to kLargestPassSizeBytes, apart from the rounding of pieces to cache lines.
constexpr size_t kSkewPassCount = 8;
constexpr size_t kLargestPassSizeBytes = std::min(128 * kMebibyte, kNodeMemorySizeBytes / 128);

/// Up to this size, a gang may have a connection between every pair of nodes.
constexpr uint32_t kMaximumFullMeshNodeCount = 32;
/// Above this mean size of a node pair's block, the grid's second copy costs more than its fewer messages
/// save.
constexpr size_t kMaximumRelayedBlockSizeBytes = 8 * kKibibyte;
/// The most that all ranks send in one pass if they share one host's memory and socket buffers.
constexpr size_t kHostPassSizeBytes = 1024 * kMebibyte;

/// Bruck's schedule forwards a block up to log2(rank_count) times (journal/decisions/collective-profiles.md).
constexpr size_t kMaximumBruckBlockSizeBytes = 256;
/// The allreduce of the buffer sizes has tag 0.
constexpr uint64_t kFirstPassTag = 1;

struct BufferSizes {
  uint64_t largest_size_bytes;  ///< Of any input or output.
  uint64_t total_size_bytes;    ///< Of the inputs.
};

/// A ReductionKernel for one BufferSizes, which no schedule divides because it is smaller than a cache line.
void reduce_buffer_sizes(std::span<const std::byte* const> inputs, std::byte* output, size_t /*size_bytes*/) {
  BufferSizes result{};
  for (const std::byte* input : inputs) {
    BufferSizes sizes{};
    std::memcpy(&sizes, input, sizeof(sizes));
    result.largest_size_bytes = std::max(result.largest_size_bytes, sizes.largest_size_bytes);
    result.total_size_bytes += sizes.total_size_bytes;
  }
  std::memcpy(output, &result, sizeof(result));
}

enum Direction : uint8_t { kOutgoing, kIncoming };

/// The part of a block that moves in the current pass.
struct Piece {
  uint64_t offset;  ///< In the node's memory.
  uint64_t size_bytes;
};

/// A rank's all_to_all_buffer holds a Piece for each direction and rank, then a staging area for each
/// direction.
class AllToAll {
 public:
  AllToAll(Context& context, const Operation& operation)
      : context_(context),
        topology_(context.topology),
        memory_(*context.memory),
        operation_(operation),
        table_size_bytes_(round_up(2 * sizeof(Piece) * topology_.rank_count, kCacheLineSizeBytes)),
        staging_size_bytes_(kLargestPassSizeBytes + 2 * kCacheLineSizeBytes * topology_.rank_count) {}

  Status allocate_buffer() {
    if (!context_.all_to_all_buffer.bytes().empty()) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(context_.all_to_all_buffer,
                              memory_.allocate_buffer(table_size_bytes_ + 2 * staging_size_bytes_));
    return {};
  }

  Task plan_passes() {
    BufferSizes sizes{std::max(operation_.input.size(), operation_.output.size()), operation_.input.size()};
    if (operation_.kind == CollectiveKind::kAllToAllV) {
      co_await allreduce_sizes(sizes);
    } else {
      sizes.total_size_bytes *= topology_.rank_count;
    }
    const auto [largest_size_bytes, total_size_bytes] = sizes;
    pass_count_ = std::max(
        {std::clamp<size_t>(divide_rounding_up(largest_size_bytes, kPassSizeBytes), 1, kSkewPassCount),
         divide_rounding_up(largest_size_bytes, kLargestPassSizeBytes),
         divide_rounding_up(total_size_bytes / topology_.rank_count, kPassSizeBytes)});
    if (topology_.is_single_host) {
      pass_count_ = std::max(pass_count_, divide_rounding_up(total_size_bytes, kHostPassSizeBytes));
    }
    const size_t block_count = pass_count_ * topology_.node_count * topology_.node_count;
    uses_grid_ = topology_.node_count > kMaximumFullMeshNodeCount &&
                 total_size_bytes / block_count <= kMaximumRelayedBlockSizeBytes;
  }

  Task run_passes() {
    LocalGroup& local = context_.local;
    for (pass_index_ = 0; pass_index_ < pass_count_; ++pass_index_) {
      publish_pieces(kOutgoing);
      publish_pieces(kIncoming);
      local.begin_round();
      co_await local.announce_operation(operation_, memory_.get_offset(get_own_buffer()));
      const std::vector<Task> transfers = start_transfers();
      for (const Task& transfer : transfers) co_await transfer;
      co_await local.synchronize();
      collect_pieces();
    }
  }

 private:
  /// Replaces this rank's sizes by those of the gang.
  Task allreduce_sizes(BufferSizes& sizes) {
    LocalGroup& local = context_.local;
    std::memcpy(local.begin_round(), &sizes, sizeof(sizes));
    co_await local.announce_operation(operation_);
    if (topology_.local_rank == 0) {
      const MutableByteSpan slot(local.get_slot(0), sizeof(sizes));
      reduce_slots(context_, reduce_buffer_sizes, 0, slot);
      const Task allreduce = allreduce_between_nodes(context_.make_group(operation_.record), slot,
                                                     reduce_buffer_sizes, AllreduceSchedule::kAutomatic);
      co_await allreduce;
    }
    co_await local.synchronize();
    std::memcpy(&sizes, local.get_slot(0), sizeof(sizes));
  }

  std::byte* get_own_buffer() const { return context_.all_to_all_buffer.bytes().data(); }

  Piece* get_table(std::byte* buffer, Direction direction) const {
    return reinterpret_cast<Piece*>(buffer) + size_t{direction} * topology_.rank_count;
  }

  void publish_pieces(Direction direction) const {
    std::byte* staging = get_own_buffer() + table_size_bytes_ + direction * staging_size_bytes_;
    for (uint32_t rank = 0; rank < topology_.rank_count; ++rank) {
      if (topology_.is_local(rank)) continue;
      const ByteSpan block =
          direction == kOutgoing ? operation_.get_input_block(rank) : operation_.get_output_block(rank);
      ByteSpan piece = get_slice(block, pass_index_, pass_count_);
      if (topology_.local_rank_count > 1 && !memory_.contains(piece.data())) {
        if (direction == kOutgoing) copy_bytes(piece, staging);
        piece = {staging, piece.size()};
        staging += piece.size();
      }
      get_table(get_own_buffer(), direction)[rank] = {memory_.get_offset(piece.data()), piece.size()};
    }
  }

  void collect_pieces() const {
    for (uint32_t rank = 0; rank < topology_.rank_count; ++rank) {
      if (topology_.is_local(rank)) continue;
      copy_bytes(get_piece(topology_.local_rank, kIncoming, rank),
                 get_slice(operation_.get_output_block(rank), pass_index_, pass_count_).data());
    }
  }

  ByteSpan get_piece(uint32_t local_rank, Direction direction, uint32_t remote_rank) const {
    std::byte* buffer = memory_.get_address(context_.local.get_announcement(local_rank).parameter);
    const Piece& piece = get_table(buffer, direction)[remote_rank];
    return {memory_.get_address(piece.offset), piece.size_bytes};
  }

  /// Returns the rank of `node` that has the connection to `other_node`.
  uint32_t get_driver(uint32_t node, uint32_t other_node) const {
    return topology_.first_ranks[node] + (node + other_node) % topology_.node_rank_counts[node];
  }

  std::vector<Task> start_transfers() const {
    Messenger& messenger = context_.messenger;
    const uint64_t tag = kFirstPassTag + pass_index_;
    std::vector<Task> transfers;
    if (uses_grid_) {
      if (topology_.local_rank != 0) return transfers;
      transfers.push_back(exchange_over_grid(messenger, topology_, operation_.record, tag,
                                             make_blocks(kOutgoing), make_blocks(kIncoming)));
      return transfers;
    }
    for (uint32_t distance = 1; distance < topology_.node_count; ++distance) {
      const uint32_t node = (topology_.node_index + distance) % topology_.node_count;
      if (get_driver(topology_.node_index, node) != topology_.rank) continue;
      const Envelope envelope{&operation_.record, get_driver(node, topology_.node_index), tag};
      transfers.push_back(receive_block(messenger, envelope, make_block(node, kIncoming)));
      transfers.push_back(send_block(messenger, envelope, make_block(node, kOutgoing)));
    }
    return transfers;
  }

  /// A block has the pieces in order of sender, then receiver.
  NodeBlock make_block(uint32_t node, Direction direction) const {
    const bool is_outgoing = direction == kOutgoing;
    const uint32_t sender_count = topology_.node_rank_counts[is_outgoing ? topology_.node_index : node];
    const uint32_t receiver_count = topology_.node_rank_counts[is_outgoing ? node : topology_.node_index];
    NodeBlock block;
    block.pieces.reserve(size_t{sender_count} * receiver_count);
    for (uint32_t sender = 0; sender < sender_count; ++sender) {
      for (uint32_t receiver = 0; receiver < receiver_count; ++receiver) {
        block.append_piece(get_piece(is_outgoing ? sender : receiver, direction,
                                     topology_.first_ranks[node] + (is_outgoing ? receiver : sender)));
      }
    }
    return block;
  }

  std::vector<NodeBlock> make_blocks(Direction direction) const {
    std::vector<NodeBlock> blocks(topology_.node_count);
    for (uint32_t node = 0; node < topology_.node_count; ++node) {
      if (node != topology_.node_index) blocks[node] = make_block(node, direction);
    }
    return blocks;
  }

  Context& context_;
  const Topology& topology_;
  NodeMemory& memory_;
  const Operation& operation_;
  size_t table_size_bytes_;
  size_t staging_size_bytes_;
  size_t pass_count_ = 0;
  size_t pass_index_ = 0;
  bool uses_grid_ = false;
};

/// Requires one rank per node. A block advances by each power of two in the distance from its sender to its
/// receiver. Between steps it is stored in the output, where the final block of the same distance belongs.
Task exchange_by_bruck(Context& context, const Operation& operation) {
  co_await context.local.announce_operation(operation);
  const Group group = context.make_group(operation.record, kFirstPassTag);
  const auto get_block = [&](uint32_t distance) {
    return operation.get_output_block((group.index + group.size - distance) % group.size);
  };
  for (uint32_t distance = 0; distance < group.size; ++distance) {
    copy_bytes(operation.get_input_block((group.index + distance) % group.size), get_block(distance).data());
  }
  for (uint32_t stride = 1; stride < group.size; stride *= 2) {
    NodeBlock incoming;
    std::vector<std::byte> outgoing;
    for (uint32_t distance = stride; distance < group.size; ++distance) {
      if ((distance & stride) == 0) continue;
      const ByteSpan block = get_block(distance);
      outgoing.insert(outgoing.end(), block.begin(), block.end());
      incoming.append_piece(block);
    }
    const Task send = send_block(context.messenger, group.make_envelope(group.index + stride),
                                 {{ByteSpan(outgoing)}, outgoing.size(), incoming.digest});
    const Task receive = receive_block(
        context.messenger, group.make_envelope(group.index + group.size - stride), std::move(incoming));
    co_await receive;
    co_await send;
  }
}

Task exchange_in_passes(Context& context, const Operation& operation) {
  AllToAll all_to_all(context, operation);
  if (const Status status = all_to_all.allocate_buffer(); !status.ok())
    co_await context.executor.report_error(status);
  co_await all_to_all.plan_passes();
  co_await all_to_all.run_passes();
  co_await exchange_within_node(context, operation);
}

}  // namespace

Task exchange_all_to_all(Context& context, const Operation& operation) {
  const Topology& topology = context.topology;
  const bool uses_bruck = operation.kind == CollectiveKind::kAllToAll && topology.is_single_host &&
                          topology.node_count == topology.rank_count &&
                          operation.block_size_bytes <= kMaximumBruckBlockSizeBytes;
  return uses_bruck ? exchange_by_bruck(context, operation) : exchange_in_passes(context, operation);
}

}  // namespace lockstep::collectives
