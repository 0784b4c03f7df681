#include "collectives/algorithms/two_level.h"

#include "collectives/algorithms/all_to_all.h"
#include "collectives/algorithms/eager_collectives.h"
#include "collectives/algorithms/pipeline.h"
#include "collectives/shared_memory/local_exchange.h"
#include "collectives/shared_memory/local_reduction.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

/// From this size of a node's block, relaying it over a tree costs one host more than the root's extra
/// messages.
constexpr size_t kMinimumUnrelayedBlockSizeBytes = 16 * kKibibyte;
/// Up to this size of a reduce-scatter's input, the message count determines an oversubscribed host's work.
constexpr size_t kMaximumTreeReduceScatterSizeBytes = 16 * kKibibyte;

/// Sends two messages per member instead of log2(size), but takes twice as many hops.
Task reduce_scatter_over_trees(Group group, ByteSpan input, Blocks blocks, ReductionKernel kernel) {
  const Operands operands(input, blocks.bytes);
  co_await reduce_between_nodes(group, operands, kernel, 0);
  co_await scatter_over_tree(group, blocks, 0);
}

/// Runs one collective through the node buffer: the node's single copy of the values or of all ranks' blocks.
class TwoLevelCollective {
 public:
  TwoLevelCollective(Context& context, const Operation& operation)
      : context_(context),
        topology_(context.topology),
        local_(context.local),
        operation_(operation),
        is_leader_(topology_.local_rank == 0),
        root_node_(topology_.find_node(operation.root)) {}

  /// Runs an allreduce, reduce or broadcast. The node fills later segments of the node buffer and empties
  /// earlier ones while others are in the network.
  Task run_pipeline() {
    co_await select_node_buffer(operation_.block_size_bytes);
    const Pipeline pipeline(topology_, operation_, buffer_);
    const size_t depth =
        std::min(pipeline.segment_count, pipeline.segments_per_driver * pipeline.driver_count);
    const bool is_driver = topology_.local_rank < std::min<size_t>(pipeline.driver_count, depth);
    std::vector<Task> transfers(depth);
    uint64_t barrier_count = 0;
    for (size_t index = 0; index < pipeline.segment_count + depth; ++index) {
      const MutableByteSpan segment = pipeline.get_segment(index);
      if (!segment.empty()) co_await fill_segment(segment);
      ++barrier_count;
      const bool is_idle_until_next_barrier =
          !is_driver && index + 1 >= pipeline.segment_count && index < depth;
      if (is_idle_until_next_barrier) continue;
      Task& transfer = transfers[index % depth];
      co_await transfer;
      co_await local_.synchronize(std::exchange(barrier_count, 0));
      if (index < pipeline.segment_count && index % pipeline.driver_count == topology_.local_rank) {
        transfer = transfer_segment(segment, index, pipeline);
      }
      if (index >= depth) copy_to_output(pipeline.get_segment(index - depth));
    }
  }

  /// Runs a reduce-scatter, allgather, gather or scatter.
  Task exchange_blocks() {
    std::vector<size_t> node_offsets;
    for (const uint32_t rank : topology_.first_ranks)
      node_offsets.push_back(operation_.get_output_offset(rank));
    co_await select_node_buffer(node_offsets.back());
    const size_t own_offset = operation_.get_output_offset(topology_.rank);
    if (operation_.kind == kReduceScatter) {
      co_await fill_segment(buffer_);
    } else if (is_input_sent_directly()) {
      const size_t end_offset = node_offsets[topology_.node_index + 1];
      copy_bytes(operation_.input.subspan(own_offset, end_offset - own_offset), buffer_.data() + own_offset);
    } else {
      copy_bytes(operation_.input, buffer_.data() + (is_scattered() ? 0 : own_offset));
    }
    if (is_leader_) {
      co_await local_.synchronize();
      co_await transfer_blocks(node_offsets);
    }
    co_await local_.synchronize(is_leader_ ? 1 : 2);
    copy_bytes(buffer_.subspan(is_scattered() ? own_offset : 0, operation_.output.size()),
               operation_.output.data());
  }

 private:
  /// Whether the input is already the node's reduction, which the schedule then reads without a copy.
  bool is_input_reduced() const { return operation_.kernel && topology_.local_rank_count == 1; }
  bool is_input_sent_directly() const {
    return operation_.kind == kScatter && operation_.root == topology_.rank && is_leader_;
  }
  bool is_scattered() const { return operation_.kind == kScatter || operation_.kind == kReduceScatter; }

  /// Announces the operation. The node buffer is the output if the node has only one, and otherwise scratch.
  Task select_node_buffer(size_t size_bytes) {
    co_await local_.announce_operation(operation_);
    std::byte* data =
        topology_.local_rank_count == 1 ? operation_.output.data() : local_.find_common_output();
    if (!data || is_scattered()) {
      co_await local_.reserve_scratch(size_bytes);
      data = local_.get_scratch();
    }
    buffer_ = {data, size_bytes};
  }

  Task fill_segment(MutableByteSpan segment) {
    const size_t offset = segment.data() - buffer_.data();
    if (is_input_reduced()) return {};
    if (operation_.kind != kBroadcast) return reduce_into_node_buffer(context_, operation_, offset, segment);
    copy_bytes(clip_span(operation_.input, offset, segment.size()), segment.data());
    return {};
  }

  void copy_to_output(ByteSpan segment) const {
    if (operation_.output.empty() || (operation_.kind == kBroadcast && operation_.root == topology_.rank))
      return;
    copy_bytes(segment, operation_.output.data() + (segment.data() - buffer_.data()));
  }

  Task transfer_segment(MutableByteSpan segment, size_t index, const Pipeline& pipeline) {
    const Group group = context_.make_group(operation_, index);
    if (operation_.kind == kBroadcast) return broadcast_between_nodes(group, segment, root_node_);
    const Operands operands{is_input_reduced()
                                ? operation_.input.subspan(segment.data() - buffer_.data(), segment.size())
                                : segment,
                            segment};
    if (operation_.kind == kReduce)
      return reduce_between_nodes(group, operands, operation_.kernel, root_node_);
    if (pipeline.uses_forest) return allreduce_over_forest(group, operands, operation_.kernel);
    return allreduce_between_nodes(group, operands, operation_.kernel, pipeline.schedule);
  }

  Task transfer_blocks(std::span<const size_t> node_offsets) {
    Group group = context_.make_group(operation_);
    Blocks blocks{buffer_, topology_.node_count, node_offsets};
    if (operation_.kind == kReduceScatter) {
      const ByteSpan input = is_input_reduced() ? operation_.input : buffer_;
      return topology_.is_oversubscribed() && input.size() <= kMaximumTreeReduceScatterSizeBytes
                 ? reduce_scatter_over_trees(group, input, blocks, operation_.kernel)
                 : reduce_scatter_blocks(group, input, blocks, operation_.kernel);
    }
    if (operation_.kind != kGather && operation_.kind != kScatter) return allgather_blocks(group, blocks);
    if (topology_.is_single_host && buffer_.size() / group.size >= kMinimumUnrelayedBlockSizeBytes)
      group.radix = group.size;
    if (operation_.kind == kGather) return gather_over_tree(group, blocks, root_node_);
    // The root of a scatter only reads its blocks.
    if (is_input_sent_directly())
      blocks.bytes = {const_cast<std::byte*>(operation_.input.data()), buffer_.size()};
    return scatter_over_tree(group, blocks, root_node_);
  }

  Context& context_;
  const Topology& topology_;
  LocalGroup& local_;
  const Operation& operation_;
  bool is_leader_;
  uint32_t root_node_;
  MutableByteSpan buffer_;
};

Task execute_between_nodes(Context& context, const Operation& operation) {
  TwoLevelCollective collective(context, operation);
  if (operation.kind == kAllreduce || operation.kind == kReduce || operation.kind == kBroadcast) {
    co_await collective.run_pipeline();
  } else {
    co_await collective.exchange_blocks();
  }
  context.local.trim_scratch();
}

}  // namespace

Task execute_collective(Context& context, const Operation& operation) {
  if (is_eager(context.topology, operation)) return execute_eagerly(context, operation);
  if (context.topology.node_count > 1) {
    const bool is_all_to_all = operation.kind == kAllToAll || operation.kind == kAllToAllV;
    return is_all_to_all ? exchange_all_to_all(context, operation)
                         : execute_between_nodes(context, operation);
  }
  return operation.kernel ? reduce_within_node(context, operation) : exchange_within_node(context, operation);
}

Task reduce_node_values(Context& context, const Operation& operation) {
  const Pipeline pipeline(context.topology, operation, operation.output);
  std::vector<Task> transfers(pipeline.segments_per_driver);
  for (size_t index = 0; index < pipeline.segment_count; ++index) {
    Task& transfer = transfers[index % transfers.size()];
    co_await transfer;
    Group group = context.make_group(operation, index);
    group.packs_integers = is_packed_type(DataType{operation.record.arguments.data_type}) &&
                           Reduction{operation.record.arguments.reduction} == Reduction::kSum;
    const MutableByteSpan segment = pipeline.get_segment(index);
    transfer = operation.record.arguments.kind == OperationKind::kNodeReduce
                   ? reduce_between_nodes(group, segment, operation.kernel, /*root=*/0)
                   : allreduce_between_nodes(group, segment, operation.kernel, pipeline.schedule);
  }
  for (const Task& transfer : transfers) co_await transfer;
}

}  // namespace lockstep::collectives
