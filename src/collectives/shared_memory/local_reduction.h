// Reductions over the ranks of one node.
#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// Runs an allreduce, reduce or reduce-scatter of a gang that has one node.
Task reduce_within_node(Context& context, const Operation& operation);

/// Collective over the node, after announce_operation. Sets `result`, which is the same shared memory on all
/// ranks, to the reduction of their inputs from `offset` on. It is complete after the next barrier.
Task reduce_into_node_buffer(Context& context, const Operation& operation, size_t offset,
                             MutableByteSpan result);

/// Sets `result` to the reduction of the current round's staging slots from `offset` on.
void reduce_slots(Context& context, ReductionKernel kernel, size_t offset, MutableByteSpan result);

}  // namespace lockstep::collectives
