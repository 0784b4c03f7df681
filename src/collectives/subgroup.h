// The formation of a sub-communicator, and its check for mismatched calls. See
// journal/decisions/sub-communicators.md.
#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// The arguments of a sub-communicator's Context.
struct Subgroup {
  Topology topology;
  std::shared_ptr<NodeMemory> memory;
  uint64_t communicator_id;
};

/// What a rank passes to split.
struct SplitArguments {
  int64_t has_color;
  int64_t color;
  int64_t key;
};

/// Returns the ranks that have `color`, in their new order.
std::vector<uint32_t> list_split_members(std::span<const SplitArguments> arguments, int64_t color);

/// Fails unless `members` are distinct ranks of `parent` that include this rank.
Result<Topology> make_group_topology(const Topology& gang, const Topology& parent,
                                     std::span<const uint32_t> members);

/// Collective over the new node of this rank. Sets `group.memory`, with messages of `parent`.
Task share_group_memory(Endpoint& endpoint, Context& parent, std::span<const uint32_t> members,
                        Subgroup& group);

/// Runs a collective of a sub-communicator. On a node's first rank, it completes only if all ranks made the
/// same call, because neither the workers nor the votes compare these calls.
Task execute_verified_collective(Context& context, const Operation& operation);

}  // namespace lockstep::collectives
