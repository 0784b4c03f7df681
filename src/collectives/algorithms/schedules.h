// Communication patterns between nodes. journal/decisions/collective-schedules.md compares them.
#pragma once

#include "collectives/algorithms/reduction_kernels.h"
#include "collectives/transport/packed_transfer.h"

namespace lockstep::collectives {

/// On one host, messages cost CPU time, so the radix is 2. Between machines, see select_network_radix.
uint32_t select_radix(const Topology& topology);

/// The ranks that run one schedule: those with this rank's local rank, on the nodes `first_node` + i
/// `node_stride` for each member i. Concurrent schedules of one operation have different tags.
struct Group {
  /// Returns the group that has one member on every node.
  static Group span_nodes(Messenger& messenger, const Topology& topology, const OperationRecord& record,
                          uint64_t tag = 0) {
    return {&messenger,
            &topology,
            &record,
            tag,
            topology.node_index,
            topology.node_count,
            select_radix(topology)};
  }

  /// Member indices are taken modulo `size`.
  Task send_to(uint32_t member, BufferList payload) const {
    if (packs_integers) return send_packed(*messenger, make_envelope(member), std::move(payload));
    return messenger->send_message(make_envelope(member), std::move(payload));
  }
  Task receive_from(uint32_t member, BufferList payload) const {
    if (packs_integers) {
      return receive_packed(*messenger, make_envelope(member), std::move(payload), UnpackMode::kReplace);
    }
    return messenger->receive_message(make_envelope(member), std::move(payload));
  }
  Envelope make_envelope(uint32_t member) const {
    const uint32_t node = first_node + member % size * node_stride;
    return {record, topology->first_ranks[node] + topology->local_rank, tag};
  }

  Messenger* messenger;
  const Topology* topology;
  const OperationRecord* record;
  uint64_t tag;
  uint32_t index;  ///< Of this rank.
  uint32_t size;
  uint32_t radix;  ///< A step of a tree or circulant schedule involves up to `radix` - 1 peers.
  uint32_t first_node = 0;
  uint32_t node_stride = 1;
  bool packs_integers = false;  ///< Only for a sum in place of a type for which is_packed_type holds.
};

/// A buffer with one block for each member of a group.
struct Blocks {
  /// Returns `block_count` blocks from block `first` modulo `count`: those up to the end, and the rest.
  std::array<MutableByteSpan, 2> get_ranges(uint32_t first, uint32_t block_count) const;
  BufferList get_payload(uint32_t first, uint32_t block_count) const;

  MutableByteSpan bytes;
  uint32_t count;
  std::span<const size_t> offsets;  ///< Of each block and of the end. Empty for nearly equal blocks.
};

/// A member's terms of a reduction, and the memory that receives partial and final results. They have equal
/// sizes, and are the same memory or do not overlap.
struct Operands {
  Operands(ByteSpan terms, MutableByteSpan results) : input(terms), output(results) {}
  Operands(MutableByteSpan values) : input(values), output(values) {}

  bool is_in_place() const { return input.data() == output.data(); }
  /// Returns the part of `input` that corresponds to a part of `output`.
  ByteSpan get_input(ByteSpan range) const {
    return input.subspan(range.data() - output.data(), range.size());
  }

  ByteSpan input;
  MutableByteSpan output;
};

// The trees are k-nomial with k = Group::radix, so that they use only connections of the circulant schedules.

Task broadcast_over_tree(Group group, MutableByteSpan values, uint32_t root);
Task gather_over_tree(Group group, Blocks blocks, uint32_t root);
Task scatter_over_tree(Group group, Blocks blocks, uint32_t root);

/// Reduces block i of every `input` into block i of member i, and overwrites the other blocks.
Task reduce_scatter_blocks(Group group, ByteSpan input, Blocks blocks, ReductionKernel kernel,
                           AllreduceSchedule schedule = AllreduceSchedule::kCirculant);
/// Copies block i from member i to all members.
Task allgather_blocks(Group group, Blocks blocks, AllreduceSchedule schedule = AllreduceSchedule::kCirculant);

/// Divides the operands among `group.radix` trees, whose roots continue those of the previous `group.tag`.
/// Over many tags, a member sends the bytes of the circulant schedule, but in messages of one size.
Task allreduce_over_forest(Group group, Operands operands, ReductionKernel kernel);

// These select a schedule by size and node count.

Task allreduce_between_nodes(Group group, Operands operands, ReductionKernel kernel,
                             AllreduceSchedule schedule);
Task reduce_between_nodes(Group group, Operands operands, ReductionKernel kernel, uint32_t root);
Task broadcast_between_nodes(Group group, MutableByteSpan values, uint32_t root);

}  // namespace lockstep::collectives
