#include "scheduler/stored_reservations.h"

#include "scheduler/stage_reference.h"

namespace lockstep::scheduling {
namespace {

/// Reserves up to `slot_count` slots of `worker`: first those of `borrowers`, which no later pass could
/// take, then those of the job's own tasks, then free ones. Borrowers of high priority precede the others,
/// which more reservations can take.
void restore_node(Reservation& reservation, const WorkerEntry& worker, uint32_t slot_count,
                  const std::set<AllocationId>& borrowers, SlotLedger& ledger) {
  const auto count_missing_slots = [&] { return slot_count - reservation.slots.get_count(worker.worker_id); };
  std::vector<AllocationId> owner_tasks;
  std::vector<AllocationId> foreign_tasks;
  for (const auto& [priority, tasks] : worker.tasks_by_priority) {
    for (const AllocationId task : tasks) {
      if (reservation.job->other_tasks.contains(task)) {
        owner_tasks.push_back(task);
      } else if (borrowers.contains(task) && priority <= reservation.job->get_priority()) {
        foreign_tasks.push_back(task);
      }
    }
  }
  const auto reserve_last_tasks = [&](std::vector<AllocationId>& tasks) {
    for (; !tasks.empty() && count_missing_slots() > 0; tasks.pop_back())
      ledger.reserve_task_slot(reservation, tasks.back());
  };
  reserve_last_tasks(foreign_tasks);
  reserve_last_tasks(owner_tasks);
  const auto free_count = std::min<uint32_t>(count_missing_slots(), worker.count_unclaimed_slots());
  if (free_count > 0) ledger.reserve_free_slots(reservation, {worker.worker_id, free_count});
}

proto::ReservationsRecord::Gang& add_reservation(const WaitingGang& gang, const SlotLedger& ledger,
                                                 proto::ReservationsRecord& record) {
  proto::ReservationsRecord::Gang& entry = *record.add_gangs();
  *entry.mutable_stage() = encode_stage_key(gang.reservation.stage);
  entry.set_was_complete(gang.was_complete);
  for (const auto& [slot_count, worker_id] : gang.reservation.slots.get_entries()) {
    proto::ReservationsRecord::Gang::Node& node = *entry.add_nodes();
    node.set_worker_id(worker_id.value);
    node.set_slot_count(slot_count);
  }
  for (const AllocationId allocation_id : gang.backfilled_gangs) {
    if (ledger.get_slot_count(allocation_id) > 0)
      *entry.add_backfilled_stages() = encode_stage_key(ledger.get_gangs().at(allocation_id).stage);
  }
  return entry;
}

}  // namespace

proto::ReservationsRecord make_reservations_record(const WaitQueues& queues, const SlotLedger& ledger) {
  std::map<uint64_t, const WaitingGang*> admitted_gangs;
  for (const auto& [stage, gang] : queues.gangs) {
    if (gang.admission_number) admitted_gangs[*gang.admission_number] = &gang;
  }
  proto::ReservationsRecord record;
  for (const auto& [stage, producers] : queues.producers)
    add_reservation(producers, ledger, record).set_is_for_producers(true);
  for (const auto& [admission_number, gang] : admitted_gangs) add_reservation(*gang, ledger, record);
  return record;
}

void restore_reservations(const proto::ReservationsRecord& record, const std::set<AllocationId>& borrowers,
                          const WorkerTable& workers, SlotLedger& ledger, WaitQueues& queues) {
  const std::map<StageKey, AllocationId> running_gangs = ledger.list_gang_allocations();
  for (const proto::ReservationsRecord::Gang& entry : record.gangs()) {
    auto& gangs = entry.is_for_producers() ? queues.producers : queues.gangs;
    const auto waiting = gangs.find(decode_stage_key(entry.stage()));
    if (waiting == gangs.end()) continue;
    WaitingGang& gang = waiting->second;
    gang.admission_number = ++queues.admission_count;
    gang.was_complete = entry.was_complete();
    for (const proto::StageReference& stage : entry.backfilled_stages()) {
      if (const auto running = running_gangs.find(decode_stage_key(stage)); running != running_gangs.end())
        gang.backfilled_gangs.push_back(running->second);
    }
    for (const proto::ReservationsRecord::Gang::Node& node : entry.nodes()) {
      const WorkerId worker_id{node.worker_id()};
      const auto contains_worker = [&](const WorkerTier& tier) { return tier.contains(worker_id); };
      if (std::ranges::none_of(gang.job->pool->get_live_tiers(), contains_worker)) continue;
      const WorkerEntry& worker = *workers.find_worker(worker_id);
      if (worker.count_unclaimed_slots() < 0) continue;
      // pack_ranks reserves partial ranks on every worker, so its total can exceed gang.slot_count.
      uint32_t slot_limit = gang.needs_only_slots() ? gang.count_missing_slots() : node.slot_count();
      if (gang.reservation.is_loading()) slot_limit = gang.reservation.loading_slots.get_count(worker_id);
      restore_node(gang.reservation, worker, std::min(node.slot_count(), slot_limit), borrowers, ledger);
    }
  }
}

}  // namespace lockstep::scheduling
