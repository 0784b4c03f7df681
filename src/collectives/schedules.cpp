#include "collectives/schedules.h"

#include <bit>

namespace lockstep::collectives {
namespace {

/// The bytes that a link transfers in the time of one hop, roughly. It separates small from large messages.
constexpr size_t kHopSizeBytes = 64 * kKibibyte;

using Ranges = std::array<MutableByteSpan, 2>;

/// A member's view of the tree. The subtree of a member is a run of members that begins with it.
struct Tree {
  struct Subtree {
    uint32_t root;
    uint32_t size;
  };

  Tree(const Group& group, uint32_t root) {
    const uint32_t position = (group.index + group.size - root) % group.size;
    uint32_t extent = 1;
    while (extent < group.size && position % (extent * group.radix) == 0) extent *= group.radix;
    if (position != 0) parent = group.index + group.size - position % (extent * group.radix);
    size = std::min(extent, group.size - position);
    for (uint32_t stride = extent / group.radix; stride > 0; stride /= group.radix) {
      for (uint32_t distance = stride * (group.radix - 1); distance > 0; distance -= stride) {
        if (distance < size) children.push_back({group.index + distance, std::min(stride, size - distance)});
      }
    }
  }

  std::optional<uint32_t> parent;
  uint32_t size;
  std::vector<Subtree> children;  ///< The most distant first.
};

/// In an allgather, member i receives `block_count` blocks from block i + `block_offset` on, from member i +
/// `distance`. A reduce-scatter runs the same exchanges backwards.
struct Exchange {
  uint32_t distance;
  uint32_t block_offset;
  uint32_t block_count;
};

/// Returns the steps of an allgather. The exchanges of one step are concurrent.
std::vector<std::vector<Exchange>> plan_steps(AllreduceSchedule schedule, const Group& group) {
  std::vector<std::vector<Exchange>> steps;
  if (schedule == AllreduceSchedule::kRing) {
    for (uint32_t offset = 1; offset < group.size; ++offset) steps.push_back({{1, offset, 1}});
    return steps;
  }
  const uint32_t radix = schedule == AllreduceSchedule::kTwoDimensional ? group.size : group.radix;
  for (uint32_t stride = 1; stride < group.size; stride *= radix) {
    std::vector<Exchange>& step = steps.emplace_back();
    for (uint32_t offset = stride; offset < std::min(stride * radix, group.size); offset += stride) {
      step.push_back({offset, offset, std::min(stride, group.size - offset)});
    }
  }
  return steps;
}

/// Receives an operand and reduces it into `accumulators` after `previous`, which fixes the order.
Task receive_and_reduce(Group group, uint32_t member, Ranges accumulators, ReductionKernel kernel,
                        Task previous) {
  if (group.packs_integers) {  // The order of integer additions has no effect.
    BufferList values(accumulators[0]);
    values.append_bytes(accumulators[1]);
    const Task receive =
        receive_packed(*group.messenger, group.make_envelope(member), std::move(values), UnpackMode::kAdd);
    co_await receive;
    co_await previous;
    co_return;
  }
  const size_t size_bytes = accumulators[0].size() + accumulators[1].size();
  const auto operand = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
  const Task receive = group.receive_from(member, BufferList(ByteSpan(operand.get(), size_bytes)));
  co_await receive;
  co_await previous;
  if (size_bytes == 0) co_return;
  accumulate_bytes(kernel, accumulators[0], operand.get());
  accumulate_bytes(kernel, accumulators[1], operand.get() + accumulators[0].size());
}

/// Takes ceil(log2 size) hops, half as many as the other schedules, but sends every operand to every member.
Task allreduce_by_allgather(Group group, MutableByteSpan values, ReductionKernel kernel) {
  std::vector<std::byte> operands(values.size() * group.size);
  std::vector<size_t> offsets(1);
  std::vector<const std::byte*> inputs;
  for (uint32_t member = 0; member < group.size; ++member) {
    inputs.push_back(operands.data() + offsets.back());
    offsets.push_back(offsets.back() + values.size());
  }
  copy_bytes(values, operands.data() + offsets[group.index]);
  const Blocks blocks{operands, group.size, offsets};
  co_await allgather_blocks(group, blocks);
  if (!values.empty()) kernel(inputs, values.data(), values.size());
}

/// Arranges the members in the most nearly square grid. A prime number of members forms one column.
Task allreduce_over_grid(Group group, MutableByteSpan values, ReductionKernel kernel) {
  constexpr AllreduceSchedule kSchedule = AllreduceSchedule::kTwoDimensional;
  uint32_t width = 1;
  for (uint32_t divisor = 2; divisor * divisor <= group.size; ++divisor) {
    if (group.size % divisor == 0) width = divisor;
  }
  Group row = group;
  row.index = group.index % width;
  row.size = width;
  row.first_node = group.index - row.index;
  Group column = group;
  column.index = group.index / width;
  column.size = group.size / width;
  column.first_node = row.index;
  column.node_stride = width;
  const Blocks row_blocks{values, row.size};
  const Blocks column_blocks{get_slice(values, row.index, row.size), column.size};
  co_await reduce_scatter_blocks(row, row_blocks, kernel, kSchedule);
  co_await reduce_scatter_blocks(column, column_blocks, kernel, kSchedule);
  co_await allgather_blocks(column, column_blocks, kSchedule);
  co_await allgather_blocks(row, row_blocks, kSchedule);
}

/// A tree sends the same total of bytes as the other schedules in the fewest messages, but loads links
/// unevenly.
bool is_tree_faster(const Group& group, size_t size_bytes) {
  return size_bytes * (group.radix - 1) <=
         kHopSizeBytes * (group.topology->is_oversubscribed() ? group.size : 1);
}

uint32_t count_steps(uint32_t node_count, uint32_t radix) {
  uint32_t step_count = 0;
  for (uint64_t stride = 1; stride < node_count; stride *= radix) ++step_count;
  return step_count;
}

}  // namespace

uint32_t select_radix(const Topology& topology) {
  constexpr uint32_t kMaximumRadix = 32;
  if (topology.is_single_host) return 2;
  const uint32_t step_count = count_steps(topology.node_count, kMaximumRadix);
  uint32_t radix = 2;
  while (count_steps(topology.node_count, radix) > step_count) ++radix;
  return radix;
}

Ranges Blocks::get_ranges(uint32_t first, uint32_t block_count) const {
  const auto get_offset = [this](uint32_t index) {
    return offsets.empty() ? get_slice_offset(bytes.size(), index, count) : offsets[index];
  };
  first %= count;
  const uint32_t end = std::min(first + block_count, count);
  return {bytes.subspan(get_offset(first), get_offset(end) - get_offset(first)),
          bytes.first(get_offset(first + block_count - end))};
}

BufferList Blocks::get_payload(uint32_t first, uint32_t block_count) const {
  BufferList payload;
  for (const ByteSpan range : get_ranges(first, block_count)) payload.append_bytes(range);
  return payload;
}

Task reduce_over_tree(Group group, MutableByteSpan values, ReductionKernel kernel, uint32_t root) {
  const Tree tree(group, root);
  const Ranges accumulators{values};
  for (auto child = tree.children.rbegin(); child != tree.children.rend(); ++child) {
    const Task reduction = receive_and_reduce(group, child->root, accumulators, kernel, Task());
    co_await reduction;
  }
  const Task send = tree.parent ? group.send_to(*tree.parent, BufferList(values)) : Task();
  co_await send;
}

Task broadcast_over_tree(Group group, MutableByteSpan values, uint32_t root) {
  const Tree tree(group, root);
  const Task receive = tree.parent ? group.receive_from(*tree.parent, BufferList(values)) : Task();
  co_await receive;
  std::vector<Task> sends;
  for (const Tree::Subtree& child : tree.children)
    sends.push_back(group.send_to(child.root, BufferList(values)));
  for (const Task& send : sends) co_await send;
}

Task gather_over_tree(Group group, Blocks blocks, uint32_t root) {
  const Tree tree(group, root);
  std::vector<Task> receives;
  for (const Tree::Subtree& child : tree.children) {
    receives.push_back(group.receive_from(child.root, blocks.get_payload(child.root, child.size)));
  }
  for (const Task& receive : receives) co_await receive;
  const Task send =
      tree.parent ? group.send_to(*tree.parent, blocks.get_payload(group.index, tree.size)) : Task();
  co_await send;
}

Task scatter_over_tree(Group group, Blocks blocks, uint32_t root) {
  const Tree tree(group, root);
  const Task receive =
      tree.parent ? group.receive_from(*tree.parent, blocks.get_payload(group.index, tree.size)) : Task();
  co_await receive;
  std::vector<Task> sends;
  for (const Tree::Subtree& child : tree.children) {
    sends.push_back(group.send_to(child.root, blocks.get_payload(child.root, child.size)));
  }
  for (const Task& send : sends) co_await send;
}

Task reduce_scatter_blocks(Group group, Blocks blocks, ReductionKernel kernel, AllreduceSchedule schedule) {
  const auto steps = plan_steps(schedule, group);
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    std::vector<Task> sends;
    Task reduction;
    for (const Exchange& exchange : *step) {
      const uint32_t source = group.index + group.size - exchange.distance;
      sends.push_back(
          group.send_to(group.index + exchange.distance,
                        blocks.get_payload(group.index + exchange.block_offset, exchange.block_count)));
      reduction = receive_and_reduce(group, source,
                                     blocks.get_ranges(source + exchange.block_offset, exchange.block_count),
                                     kernel, std::move(reduction));
    }
    co_await reduction;
    for (const Task& send : sends) co_await send;
  }
}

Task allgather_blocks(Group group, Blocks blocks, AllreduceSchedule schedule) {
  const auto steps = plan_steps(schedule, group);
  for (const std::vector<Exchange>& step : steps) {
    std::vector<Task> transfers;
    for (const Exchange& exchange : step) {
      const uint32_t destination = group.index + group.size - exchange.distance;
      transfers.push_back(group.send_to(
          destination, blocks.get_payload(destination + exchange.block_offset, exchange.block_count)));
      transfers.push_back(
          group.receive_from(group.index + exchange.distance,
                             blocks.get_payload(group.index + exchange.block_offset, exchange.block_count)));
    }
    for (const Task& transfer : transfers) co_await transfer;
  }
}

Task allreduce_between_nodes(Group group, MutableByteSpan values, ReductionKernel kernel,
                             AllreduceSchedule schedule) {
  if (schedule == AllreduceSchedule::kAutomatic) {
    constexpr uint32_t kMaximumSingleHostAllgatherSize = 8;
    if (values.size() * group.size <= kHopSizeBytes &&
        (!group.topology->is_single_host || group.size <= kMaximumSingleHostAllgatherSize)) {
      co_await allreduce_by_allgather(group, values, kernel);
      co_return;
    }
    schedule =
        is_tree_faster(group, values.size()) ? AllreduceSchedule::kTree : AllreduceSchedule::kCirculant;
  }
  if (schedule == AllreduceSchedule::kTree) {
    // The segments of one operation have consecutive tags, and so different roots.
    const auto root = static_cast<uint32_t>(group.tag % group.size);
    co_await reduce_over_tree(group, values, kernel, root);
    co_await broadcast_over_tree(group, values, root);
  } else if (schedule == AllreduceSchedule::kTwoDimensional) {
    co_await allreduce_over_grid(group, values, kernel);
  } else {
    const Blocks blocks{values, group.size};
    co_await reduce_scatter_blocks(group, blocks, kernel, schedule);
    co_await allgather_blocks(group, blocks, schedule);
  }
}

Task reduce_between_nodes(Group group, MutableByteSpan values, ReductionKernel kernel, uint32_t root) {
  if (group.size == 2 || is_tree_faster(group, values.size())) {
    co_await reduce_over_tree(group, values, kernel, root);
    co_return;
  }
  const Blocks blocks{values, group.size};
  co_await reduce_scatter_blocks(group, blocks, kernel);
  co_await gather_over_tree(group, blocks, root);
}

Task broadcast_between_nodes(Group group, MutableByteSpan values, uint32_t root) {
  if (group.size == 2 || is_tree_faster(group, values.size())) {
    co_await broadcast_over_tree(group, values, root);
    co_return;
  }
  const Blocks blocks{values, group.size};
  co_await scatter_over_tree(group, blocks, root);
  co_await allgather_blocks(group, blocks);
}

}  // namespace lockstep::collectives
