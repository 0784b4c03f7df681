// The cores on which a rank runs.
#pragma once

#include "collectives/node_memory.h"

namespace lockstep::collectives {

/// Moves the calling thread to a core without a local rank if another local rank last yielded on its core.
/// The kernel can leave two polling ranks on one core for a second while another core is idle. The thread's
/// affinity is unchanged afterwards, because other jobs share the machine.
void leave_shared_core(const Topology& topology, const NodeMemory& memory);

}  // namespace lockstep::collectives
