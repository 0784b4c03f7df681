#include "collectives/algorithms/eager_collectives.h"

#include "collectives/shared_memory/local_reduction.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

/// A sender that runs ahead saves more than a barrier, so this exceeds LocalGroup::kMaximumEagerSizeBytes.
constexpr size_t kMaximumRootedBlockSizeBytes = 4 * kKibibyte;

bool has_block_per_receiver(CollectiveKind kind) {
  return kind == kReduceScatter || kind == kScatter || kind == kAllToAll;
}

/// Returns the input size of every rank that has an input.
size_t get_input_size(const Topology& topology, const Operation& operation) {
  return operation.block_size_bytes * (has_block_per_receiver(operation.kind) ? topology.rank_count : 1);
}

/// Computes this rank's output from the payloads of the current announcement.
void write_output(const Context& context, const Operation& operation) {
  const Topology& topology = context.topology;
  const size_t input_size_bytes = get_input_size(topology, operation);
  const size_t offset =
      has_block_per_receiver(operation.kind) ? operation.get_input_offset(topology.rank) : 0;
  const auto get_block = [&](uint32_t sender) {
    return ByteSpan(context.ring.get_payload(sender, input_size_bytes) + offset, operation.block_size_bytes);
  };
  if (operation.kernel) {
    std::array<const std::byte*, kMaximumLocalRankCount> inputs;
    for (uint32_t sender = 0; sender < topology.rank_count; ++sender)
      inputs[sender] = get_block(sender).data();
    operation.kernel({inputs.data(), topology.rank_count}, operation.output.data(), operation.output.size());
  } else if (operation.kind == kBroadcast || operation.kind == kScatter) {
    copy_bytes(get_block(operation.root), operation.output.data());
  } else {
    for (uint32_t sender = 0; sender < topology.rank_count; ++sender) {
      copy_bytes(get_block(sender), operation.output.data() + operation.get_output_offset(sender));
    }
  }
}

Task execute_within_node(Context& context, const Operation& operation) {
  AnnouncementRing& ring = context.ring;
  const Announcement own = context.local.make_announcement(operation);
  co_await ring.publish_announcement(own, operation.input);
  const bool is_root = operation.root == context.topology.rank;
  if (operation.kind == kBroadcast || operation.kind == kScatter) {
    if (!is_root) co_await ring.wait_for_rank(operation.root);
    const bool is_node_output = context.memory->may_be_node_buffer(own.output_offset);
    if (operation.kind == kBroadcast &&
        (is_root ||
         (is_node_output && ring.get_announcement(operation.root).output_offset == own.output_offset))) {
      co_return;
    }
    // A rank that has not entered the collective may still read a node buffer.
    if (is_node_output) co_await ring.wait_for_all_ranks();
  } else if (operation.kind == kReduce || operation.kind == kGather) {
    if (!is_root) co_return;
    co_await ring.wait_for_all_ranks();
  } else {
    co_await ring.wait_for_all_ranks();
    if ((operation.kind == kAllreduce || operation.kind == kAllgather) &&
        context.local.find_common_output()) {
      if (context.topology.rank == 0) write_output(context, operation);
      co_await ring.publish_announcement(own, {});
      co_await ring.wait_for_rank(0);
      co_return;
    }
  }
  if (!operation.output.empty()) write_output(context, operation);
}

/// The first local rank reduces the node's inputs, transfers the result and announces it. The other ranks
/// wait only for that second announcement, so they are woken once.
Task reduce_through_first_rank(Context& context, const Operation& operation) {
  AnnouncementRing& ring = context.ring;
  LocalGroup& local = context.local;
  copy_bytes(operation.input, local.begin_round());
  const MutableByteSpan result(local.get_slot(0), operation.input.size());
  Announcement own = local.make_announcement(operation);
  co_await ring.publish_announcement(own, {});
  if (context.topology.local_rank == 0) {
    co_await ring.wait_for_all_ranks();
    reduce_slots(context, operation.kernel, 0, result);
    const Group group = context.make_group(operation);
    const Task transfer =
        operation.kind == kReduce
            ? reduce_between_nodes(group, result, operation.kernel,
                                   context.topology.find_node(operation.root))
            : allreduce_between_nodes(group, result, operation.kernel, operation.tuning.schedule);
    co_await transfer;
    std::byte* common_output = local.find_common_output();
    if (common_output) copy_bytes(result, common_output);
    own.parameter = common_output != nullptr;
  }
  co_await ring.publish_announcement(own, {});
  co_await ring.wait_for_rank(0);
  const bool is_output_written = ring.get_announcement(0).parameter != 0;
  if (!is_output_written) copy_bytes(result.first(operation.output.size()), operation.output.data());
}

}  // namespace

bool is_eager(const Topology& topology, const Operation& operation) {
  if (!operation.output_offsets.empty()) return false;
  const CollectiveKind kind = operation.kind;
  const size_t input_size_bytes = get_input_size(topology, operation);
  const bool is_small = input_size_bytes <= LocalGroup::kMaximumEagerSizeBytes;
  if (topology.node_count > 1) return is_small && (kind == kBarrier || kind == kAllreduce || kind == kReduce);
  if (kind == kReduce || kind == kBroadcast || kind == kGather || kind == kScatter) {
    return operation.block_size_bytes <= kMaximumRootedBlockSizeBytes &&
           input_size_bytes <= kPayloadSlotSizeBytes;
  }
  return is_small;
}

Task execute_eagerly(Context& context, const Operation& operation) {
  return context.topology.node_count > 1 ? reduce_through_first_rank(context, operation)
                                         : execute_within_node(context, operation);
}

}  // namespace lockstep::collectives
