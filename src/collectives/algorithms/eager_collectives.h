// Collectives whose inputs are so small that a rank copies its whole input before it knows the others'
// buffers.
#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// Has the same result on all ranks that agree on the call.
bool is_eager(const Topology& topology, const Operation& operation);

Task execute_eagerly(Context& context, const Operation& operation);

}  // namespace lockstep::collectives
