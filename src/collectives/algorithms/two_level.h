// Collectives that combine shared memory within nodes and one copy per node between them.
#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// Runs any collective except a send or a receive. Only one may run at a time.
Task execute_collective(Context& context, const Operation& operation);

/// Allreduces `operation.output` in place between this rank and the same local rank of the other nodes.
Task reduce_node_values(Context& context, const Operation& operation);

}  // namespace lockstep::collectives
