// The cores on which a rank runs.
#pragma once

#include <cstdint>

namespace lockstep::collectives {

/// Moves the calling thread to core `index`, modulo their number, of the cores that it may use. The thread's
/// affinity is unchanged afterwards, because other jobs share the machine.
void move_to_core(uint64_t index);

}  // namespace lockstep::collectives
