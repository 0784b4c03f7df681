// Assigns a gang's ranks to workers. The sequence of the nodes' rank counts determines the order of every
// floating-point reduction, so a retry keeps it whenever it can.
#pragma once

#include "scheduler/gang_packing.h"

namespace lockstep::scheduling {

/// Finds a distinct worker with enough obtainable slots for each of GangRequest::previous_nodes. Returns an
/// empty vector if no such assignment exists.
std::vector<WorkerSlots> match_previous_nodes(const WaitingGang& gang, const SlotSources& sources);

/// Puts the reservation's new workers at the node indices of the lost ones, so that as many other workers as
/// possible keep their ranks and reuse their input.
std::vector<WorkerSlots> order_reserved_workers(const WaitingGang& gang);

/// Implements Scheduler::select_spare_workers for the gang's previous nodes and spares.
std::set<WorkerId> select_spare_workers(const WaitingGang& gang, const WorkerTable& workers, size_t count);

}  // namespace lockstep::scheduling
