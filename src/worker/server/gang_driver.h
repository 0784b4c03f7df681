#pragma once

#include <memory>

#include "worker/core/gang_host.h"
#include "worker/server/worker_context.h"

namespace lockstep {

class GangMachine;
class GangPort;

/// Returns the host that runs `machine` on real processes, blocks and connections.
std::unique_ptr<GangHost> create_gang_driver(WorkerContext& context, GangPort& port, GangMachine& machine);

}  // namespace lockstep
