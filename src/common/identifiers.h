// Identifiers that are private to the engine.
#pragma once

#include "lockstep/types.h"

namespace lockstep {

/// Configured per worker, and stable across its restarts.
using WorkerId = Identifier<struct WorkerTag, uint32_t>;
/// Random. Identifies one attempt of a gang, a task or a service instance.
using AttemptId = Identifier<struct AttemptTag>;
/// Random.
using StreamId = Identifier<struct StreamTag>;

}  // namespace lockstep
