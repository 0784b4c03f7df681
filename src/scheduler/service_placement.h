// Chooses the workers of service instances.
#pragma once

#include "scheduler/worker_table.h"

namespace lockstep::scheduling {

/// Orders the workers of `pool` by tier, then those without a reserved or running gang first, then by their
/// instance count. Ties go to the highest worker_id, because tasks and gangs fill the lowest first.
std::vector<WorkerId> rank_service_workers(const WorkerTable& workers, const WorkerPool& pool);

}  // namespace lockstep::scheduling
