// One traversal of the waiting stages in their total order.
#pragma once

#include "scheduler/wait_queues.h"

namespace lockstep::scheduling {

/// Allocates and reserves what the policy of docs/scheduling.md allows, and removes the satisfied demand.
/// Its cost depends on the waiting gangs, the users with waiting tasks and the slots that it assigns.
SchedulingDecisions run_scheduling_pass(const SchedulerOptions& options, WorkerTable& workers,
                                        SlotLedger& ledger, WaitQueues& queues, TimePoint now);

}  // namespace lockstep::scheduling
