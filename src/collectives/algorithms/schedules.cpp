#include "collectives/algorithms/schedules.h"

#include <bit>

#include "collectives/algorithms/network_radix.h"

namespace lockstep::collectives {
namespace {

/// The bytes that a link transfers in the time of one hop, roughly. It separates small from large messages.
constexpr size_t kHopSizeBytes = 64 * kKibibyte;

using Ranges = std::array<MutableByteSpan, 2>;

BufferList make_payload(const Ranges& ranges) {
  BufferList payload(ranges[0]);
  payload.append_bytes(ranges[1]);
  return payload;
}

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

/// In an allgather, member i receives `block_count` blocks from block i + `distance` on, from member i +
/// `distance`. A reduce-scatter runs the same exchanges backwards.
struct Exchange {
  uint32_t distance;
  uint32_t block_count;
};

/// Returns the steps of an allgather. The exchanges of one step are concurrent.
std::vector<std::vector<Exchange>> plan_steps(AllreduceSchedule schedule, const Group& group) {
  std::vector<std::vector<Exchange>> steps;
  const uint32_t radix = schedule == AllreduceSchedule::kTwoDimensional ? group.size : group.radix;
  for (uint32_t stride = 1; stride < group.size; stride *= radix) {
    std::vector<Exchange>& step = steps.emplace_back();
    for (uint32_t offset = stride; offset < std::min(stride * radix, group.size); offset += stride) {
      step.push_back({offset, std::min(stride, group.size - offset)});
    }
  }
  return steps;
}

/// Receives a term and reduces it with this member's into `accumulators`, which are parts of
/// `operands.output`. It reduces after `previous`, which fixes the order and must be done unless `operands`
/// is in place.
Task receive_and_reduce(Group group, uint32_t member, Operands operands, Ranges accumulators,
                        ReductionKernel kernel, Task previous) {
  if (group.packs_integers) {  // The order of integer additions has no effect.
    const Task receive = receive_packed(*group.messenger, group.make_envelope(member),
                                        make_payload(accumulators), UnpackMode::kAdd);
    co_await receive;
    co_await previous;
    co_return;
  }
  Ranges terms = accumulators;
  std::unique_ptr<std::byte[]> buffer;
  if (operands.is_in_place()) {
    buffer = std::make_unique_for_overwrite<std::byte[]>(terms[0].size() + terms[1].size());
    terms = {{{buffer.get(), terms[0].size()}, {buffer.get() + terms[0].size(), terms[1].size()}}};
  }
  const Task receive = group.receive_from(member, make_payload(terms));
  co_await receive;
  co_await previous;
  for (size_t index = 0; index < terms.size(); ++index) {
    reduce_pair(kernel, operands.get_input(accumulators[index]).data(), terms[index].data(),
                accumulators[index]);
  }
}

Task reduce_over_tree(Group group, Operands operands, ReductionKernel kernel, uint32_t root) {
  const Tree tree(group, root);
  const Ranges accumulators{operands.output, operands.output.first(0)};
  for (auto child = tree.children.rbegin(); child != tree.children.rend(); ++child) {
    const Task reduction = receive_and_reduce(group, child->root, operands, accumulators, kernel, Task());
    co_await reduction;
    operands.input = operands.output;
  }
  const Task send = tree.parent ? group.send_to(*tree.parent, BufferList(operands.input)) : Task();
  co_await send;
}

/// In each step, a member sends the block that it received in the step before. Partial results alternate
/// between two buffers that stay in the cache, so the input is read once and the output is written once.
Task allreduce_over_ring(Group group, Operands operands, ReductionKernel kernel) {
  const auto get_block = [&](uint32_t step) {
    return get_slice(operands.output, (group.index + 2 * group.size - step) % group.size, group.size);
  };
  const size_t capacity_bytes =
      round_up(divide_rounding_up(operands.output.size(), group.size), kCacheLineSizeBytes);
  const auto buffers = std::make_unique_for_overwrite<std::byte[]>(2 * capacity_bytes);
  ByteSpan outgoing = operands.get_input(get_block(0));
  for (uint32_t step = 1; step < 2 * group.size - 1; ++step) {
    const MutableByteSpan block = get_block(step);
    const MutableByteSpan buffer(buffers.get() + step % 2 * capacity_bytes, block.size());
    const bool is_partial = step < group.size;
    const Task send = group.send_to(group.index + 1, BufferList(outgoing));
    const Task receive =
        group.receive_from(group.index + group.size - 1, BufferList(is_partial ? buffer : block));
    co_await receive;
    const MutableByteSpan result = step + 1 < group.size ? buffer : block;
    if (is_partial) reduce_pair(kernel, buffer.data(), operands.get_input(block).data(), result);
    co_await send;
    outgoing = result;
  }
}

/// Takes ceil(log2 size) hops, half as many as the other schedules, but sends every operand to every member.
Task allreduce_by_allgather(Group group, Operands operands, ReductionKernel kernel) {
  const size_t size_bytes = operands.input.size();
  std::vector<std::byte> terms(size_bytes * group.size);
  std::vector<size_t> offsets(1);
  std::vector<const std::byte*> inputs;
  for (uint32_t member = 0; member < group.size; ++member) {
    inputs.push_back(terms.data() + offsets.back());
    offsets.push_back(offsets.back() + size_bytes);
  }
  copy_bytes(operands.input, terms.data() + offsets[group.index]);
  const Blocks blocks{terms, group.size, offsets};
  co_await allgather_blocks(group, blocks);
  if (size_bytes > 0) kernel(inputs, operands.output.data(), size_bytes);
}

/// Pairs of members exchange all their values, so each TCP acknowledgement travels with data. The members
/// beyond the largest power of two send their terms before these steps, and receive the result after them.
Task allreduce_by_recursive_doubling(Group group, Operands operands, ReductionKernel kernel) {
  const uint32_t paired_count = std::bit_floor(group.size);
  const uint32_t surplus_partner = group.index ^ paired_count;
  const MutableByteSpan values = operands.output;
  copy_bytes(operands.input, values.data());
  if (group.index >= paired_count) {
    Task transfer = group.send_to(surplus_partner, BufferList(values));
    co_await transfer;
    transfer = group.receive_from(surplus_partner, BufferList(values));
    co_await transfer;
    co_return;
  }
  const auto terms = std::make_unique_for_overwrite<std::byte[]>(values.size());
  for (uint32_t distance = paired_count; distance > 0; distance /= 2) {
    const uint32_t partner = group.index ^ distance;
    if (partner >= group.size) continue;
    const Task send = partner < paired_count ? group.send_to(partner, BufferList(values)) : Task();
    const Task receive = group.receive_from(partner, BufferList(ByteSpan(terms.get(), values.size())));
    co_await receive;
    co_await send;
    // Both partners use one order, because a minimum of zeros and a sum of NaNs depend on it.
    const bool is_first = group.index < partner;
    reduce_pair(kernel, is_first ? values.data() : terms.get(), is_first ? terms.get() : values.data(),
                values);
  }
  const Task send =
      surplus_partner < group.size ? group.send_to(surplus_partner, BufferList(values)) : Task();
  co_await send;
}

/// Arranges the members in the most nearly square grid. A prime number of members forms one column.
Task allreduce_over_grid(Group group, Operands operands, ReductionKernel kernel) {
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
  const Blocks row_blocks{operands.output, row.size};
  const Blocks column_blocks{get_slice(operands.output, row.index, row.size), column.size};
  co_await reduce_scatter_blocks(row, operands.input, row_blocks, kernel, kSchedule);
  co_await reduce_scatter_blocks(column, width > 1 ? column_blocks.bytes : operands.input, column_blocks,
                                 kernel, kSchedule);
  co_await allgather_blocks(column, column_blocks, kSchedule);
  co_await allgather_blocks(row, row_blocks, kSchedule);
}

/// A tree sends the same total of bytes as the other schedules in the fewest messages, but loads links
/// unevenly.
bool is_tree_faster(const Group& group, size_t size_bytes) {
  return size_bytes * (group.radix - 1) <=
         kHopSizeBytes * (group.topology->is_oversubscribed() ? group.size : 1);
}

/// Recursive doubling has the fewest hops, but every member sends all values in each of them.
bool is_recursive_doubling_faster(const Group& group, size_t size_bytes) {
  const size_t step_count = std::bit_width(group.size) - 1;
  return group.topology->is_single_host && !group.topology->is_oversubscribed() &&
         size_bytes <= kHopSizeBytes && size_bytes * step_count <= 4 * kHopSizeBytes;
}

}  // namespace

uint32_t select_radix(const Topology& topology) {
  return topology.is_single_host ? 2 : select_network_radix(topology.node_count);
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
  return make_payload(get_ranges(first, block_count));
}

Task broadcast_over_tree(Group group, MutableByteSpan values, uint32_t root) {
  const Tree tree(group, root);
  if (group.packs_integers) {
    std::vector<Envelope> children;
    for (const Tree::Subtree& child : tree.children) children.push_back(group.make_envelope(child.root));
    const auto parent = tree.parent ? std::optional(group.make_envelope(*tree.parent)) : std::nullopt;
    const Task transfer = forward_packed(*group.messenger, parent, std::move(children), values);
    co_await transfer;
    co_return;
  }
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

Task reduce_scatter_blocks(Group group, ByteSpan input, Blocks blocks, ReductionKernel kernel,
                           AllreduceSchedule schedule) {
  const auto steps = plan_steps(schedule, group);
  const Operands in_place(blocks.bytes);
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    const Operands operands = step == steps.rbegin() ? Operands{input, blocks.bytes} : in_place;
    std::vector<Task> sends;
    for (const Exchange& exchange : *step) {
      BufferList payload;
      for (const ByteSpan range : blocks.get_ranges(group.index + exchange.distance, exchange.block_count)) {
        payload.append_bytes(operands.get_input(range));
      }
      sends.push_back(group.send_to(group.index + exchange.distance, std::move(payload)));
    }
    // The first exchange initializes the blocks that it reduces. The other blocks that stay here are copied.
    const auto [kept_count, reduced_count] = step->front();
    for (const MutableByteSpan range :
         blocks.get_ranges(group.index + reduced_count, kept_count - reduced_count)) {
      copy_bytes(operands.get_input(range), range.data());
    }
    Task reduction;
    for (const Exchange& exchange : *step) {
      reduction = receive_and_reduce(group, group.index + group.size - exchange.distance,
                                     &exchange == &step->front() ? operands : in_place,
                                     blocks.get_ranges(group.index, exchange.block_count), kernel,
                                     std::move(reduction));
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
      transfers.push_back(group.send_to(destination, blocks.get_payload(group.index, exchange.block_count)));
      transfers.push_back(
          group.receive_from(group.index + exchange.distance,
                             blocks.get_payload(group.index + exchange.distance, exchange.block_count)));
    }
    for (const Task& transfer : transfers) co_await transfer;
  }
}

Task allreduce_between_nodes(Group group, Operands operands, ReductionKernel kernel,
                             AllreduceSchedule schedule) {
  const MutableByteSpan values = operands.output;
  if (schedule == AllreduceSchedule::kAutomatic) {
    if (is_recursive_doubling_faster(group, values.size())) {
      co_await allreduce_by_recursive_doubling(group, operands, kernel);
      co_return;
    }
    if (!group.topology->is_single_host && values.size() * group.size <= kHopSizeBytes) {
      co_await allreduce_by_allgather(group, operands, kernel);
      co_return;
    }
    schedule =
        is_tree_faster(group, values.size()) ? AllreduceSchedule::kTree : AllreduceSchedule::kCirculant;
  }
  if (schedule == AllreduceSchedule::kTree) {
    // The segments of one operation have consecutive tags, and so different roots.
    const auto root = static_cast<uint32_t>(group.tag % group.size);
    co_await reduce_over_tree(group, operands, kernel, root);
    co_await broadcast_over_tree(group, values, root);
  } else if (schedule == AllreduceSchedule::kTwoDimensional) {
    co_await allreduce_over_grid(group, operands, kernel);
  } else if (schedule == AllreduceSchedule::kRing) {
    co_await allreduce_over_ring(group, operands, kernel);
  } else {
    const Blocks blocks{values, group.size};
    co_await reduce_scatter_blocks(group, operands.input, blocks, kernel);
    co_await allgather_blocks(group, blocks);
  }
}

Task allreduce_over_forest(Group group, Operands operands, ReductionKernel kernel) {
  std::vector<Task> trees;
  group.tag *= group.radix;
  for (uint32_t index = 0; index < group.radix; ++index, ++group.tag) {
    const MutableByteSpan slice = get_slice(operands.output, index, group.radix);
    trees.push_back(
        allreduce_between_nodes(group, {operands.get_input(slice), slice}, kernel, AllreduceSchedule::kTree));
  }
  for (const Task& tree : trees) co_await tree;
}

Task reduce_between_nodes(Group group, Operands operands, ReductionKernel kernel, uint32_t root) {
  const MutableByteSpan values = operands.output;
  if (group.size == 2 || is_tree_faster(group, values.size())) {
    co_await reduce_over_tree(group, operands, kernel, root);
    co_return;
  }
  const Blocks blocks{values, group.size};
  co_await reduce_scatter_blocks(group, operands.input, blocks, kernel);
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
