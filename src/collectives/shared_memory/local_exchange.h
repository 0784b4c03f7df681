#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// Copies the blocks of a broadcast, allgather, gather, scatter or all-to-all between the ranks of this node.
Task exchange_within_node(Context& context, const Operation& operation);

}  // namespace lockstep::collectives
