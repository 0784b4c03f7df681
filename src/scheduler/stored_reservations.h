// Transfers the order and the slots of the admitted gangs from one leader to the next.
#pragma once

#include "proto/scheduling_records.pb.h"
#include "scheduler/wait_queues.h"

namespace lockstep::scheduling {

proto::ReservationsRecord make_reservations_record(const WaitQueues& queues, const SlotLedger& ledger);

/// Must precede the first pass. Ignores the gangs of `record` that do not wait, and the slots that are
/// unavailable. `borrowers` are the adopted tasks that started on a slot of another job's gang.
void restore_reservations(const proto::ReservationsRecord& record, const std::set<AllocationId>& borrowers,
                          const WorkerTable& workers, SlotLedger& ledger, WaitQueues& queues);

}  // namespace lockstep::scheduling
