#pragma once

#include "cluster/configuration.h"

namespace lockstep {

/// Runs a worker until SIGTERM or SIGINT, waits for its stateful services, and kills its tasks and ranks.
/// Fails only if it cannot start.
/// Call it while the process has one thread: it blocks signals, and reaps every child of the process.
Status run_worker(const WorkerConfiguration& configuration);

}  // namespace lockstep
