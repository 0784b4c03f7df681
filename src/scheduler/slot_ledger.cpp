#include "scheduler/slot_ledger.h"

#include "lockstep/status.h"

namespace lockstep::scheduling {

AllocationId SlotLedger::allocate_task(JobEntry& job, StageKey stage, WorkerId worker_id,
                                       Reservation* lender) {
  const AllocationId allocation_id = add_allocation({AllocationKind::kTask, stage, &job, {{worker_id, 1}}});
  attach_task(allocation_id, lender);
  reconcile_worker(workers_.get_worker(worker_id));
  return allocation_id;
}

AllocationId SlotLedger::allocate_service(JobEntry& job, StageKey stage, WorkerId worker_id) {
  WorkerEntry& worker = workers_.get_or_add_worker(worker_id);
  ++worker.service_count;
  workers_.reindex_worker(worker);
  return add_allocation({AllocationKind::kService, stage, &job, {{worker_id, 0}}});
}

AllocationId SlotLedger::allocate_gang(JobEntry& job, StageKey stage, const std::vector<WorkerSlots>& workers,
                                       const RankResources& rank_resources) {
  for (const WorkerSlots& slots : workers) {
    WorkerEntry& worker = workers_.get_or_add_worker(slots.worker_id);
    worker.gang_slot_count += slots.slot_count;
    worker.gang_devices += DeviceAmounts::for_slots(rank_resources, slots.slot_count);
    reconcile_worker(worker);
  }
  return *gang_allocation_ids_
              .insert(add_allocation({AllocationKind::kGang, stage, &job, workers, rank_resources}))
              .first;
}

void SlotLedger::release_allocation(AllocationId allocation_id) {
  const auto entry = allocations_.find(allocation_id);
  if (entry == allocations_.end()) return;
  const Allocation& allocation = entry->second;
  for (const WorkerSlots& slots : allocation.workers) {
    WorkerEntry& worker = workers_.get_worker(slots.worker_id);
    switch (allocation.kind) {
      case AllocationKind::kTask:
        detach_task(allocation_id);
        break;
      case AllocationKind::kService:
        --worker.service_count;
        break;
      case AllocationKind::kGang:
        worker.gang_slot_count -= slots.slot_count;
        worker.gang_devices -= DeviceAmounts::for_slots(allocation.rank_resources, slots.slot_count);
        break;
    }
    workers_.reindex_worker(worker);
    freed_workers_.push_back(slots.worker_id);
  }
  JobEntry& job = *allocation.job;
  job.allocations.erase(allocation_id);
  job.used_slot_count -= allocation.slot_count;
  job.last_release_time = now_;
  job.share->add_slots(-int64_t{allocation.slot_count}, now_);
  gang_allocation_ids_.erase(allocation_id);
  allocations_.erase(entry);
}

ProcessPlacement SlotLedger::evict_task(AllocationId allocation_id) {
  const Allocation& task = allocations_.at(allocation_id);
  const ProcessPlacement placement{allocation_id, task.stage, task.workers.front().worker_id};
  release_allocation(allocation_id);
  return placement;
}

uint32_t SlotLedger::get_slot_count(AllocationId allocation_id) const {
  const auto entry = allocations_.find(allocation_id);
  return entry == allocations_.end() ? 0 : entry->second.slot_count;
}

std::map<StageKey, AllocationId> SlotLedger::list_gang_allocations() const {
  std::map<StageKey, AllocationId> gangs;
  for (const AllocationId allocation_id : gang_allocation_ids_)
    gangs[get_stage(allocation_id)] = allocation_id;
  return gangs;
}

WorkerRanking SlotLedger::list_predecessor_slots(const JobEntry& job) const {
  WorkerRanking slots;
  for (const AllocationId allocation_id : gang_allocation_ids_) {
    const Allocation& gang = allocations_.at(allocation_id);
    if (!gang.job->defers_slots || !gang.job->has_user_and_priority_of(job)) continue;
    for (const WorkerSlots& node : gang.workers) slots.add_count(node.worker_id, node.slot_count);
  }
  return slots;
}

void SlotLedger::reserve_free_slots(Reservation& reservation, WorkerSlots slots) {
  WorkerEntry& worker = workers_.get_worker(slots.worker_id);
  LOCKSTEP_CHECK(slots.slot_count <= worker.count_unclaimed_slots());
  resize_reservation(reservation, worker, slots.slot_count);
  workers_.reindex_worker(worker);
}

void SlotLedger::reserve_task_slot(Reservation& reservation, AllocationId task) {
  WorkerEntry& worker = workers_.get_worker(allocations_.at(task).workers.front().worker_id);
  resize_reservation(reservation, worker, 1);
  detach_task(task);
  attach_task(task, &reservation);
  workers_.reindex_worker(worker);
}

void SlotLedger::reserve_task_slots(Reservation& reservation, WorkerSlots slots, int32_t priority) {
  WorkerEntry& worker = workers_.get_worker(slots.worker_id);
  resize_reservation(reservation, worker, slots.slot_count);
  for (uint32_t index = 0; index < slots.slot_count; ++index) {
    const AllocationId task = *worker.tasks_by_priority.at(priority).rbegin();
    detach_task(task);
    attach_task(task, &reservation);
  }
  workers_.reindex_worker(worker);
}

void SlotLedger::reserve_owner_task_slots(Reservation& reservation, const WorkerTier& tier,
                                          uint32_t maximum_count) {
  for (const AllocationId allocation_id : reservation.job->allocations) {
    if (maximum_count == 0) return;
    const Allocation& task = allocations_.at(allocation_id);
    if (task.kind != AllocationKind::kTask || task.lender != nullptr ||
        !tier.contains(task.workers.front().worker_id))
      continue;
    reserve_task_slot(reservation, allocation_id);
    --maximum_count;
  }
}

void SlotLedger::transfer_slots(Reservation& source, Reservation& target, WorkerSlots slots) {
  const std::vector<AllocationId> borrowers = unreserve_slots(source, slots);
  WorkerEntry& worker = workers_.get_worker(slots.worker_id);
  resize_reservation(target, worker, slots.slot_count);
  for (const AllocationId task : borrowers) {
    detach_task(task);
    attach_task(task, &target);
  }
  workers_.reindex_worker(worker);
}

std::vector<AllocationId> SlotLedger::unreserve_slots(Reservation& reservation, WorkerSlots slots) {
  std::vector<AllocationId> borrowers;
  while (reservation.idle_slots.get_count(slots.worker_id) < slots.slot_count) {
    const auto borrower = reservation.borrowers.lower_bound({slots.worker_id, AllocationId{}});
    LOCKSTEP_CHECK(borrower != reservation.borrowers.end() && borrower->first == slots.worker_id);
    borrowers.push_back(borrower->second);
    detach_task(borrowers.back());
    attach_task(borrowers.back(), nullptr);
  }
  WorkerEntry& worker = workers_.get_worker(slots.worker_id);
  resize_reservation(reservation, worker, -int64_t{slots.slot_count});
  workers_.reindex_worker(worker);
  freed_workers_.push_back(slots.worker_id);
  return borrowers;
}

void SlotLedger::clear_reservation(Reservation& reservation) {
  for (const WorkerSlots& slots : reservation.slots.list_descending()) unreserve_slots(reservation, slots);
}

void SlotLedger::clear_reservations_on_worker(WorkerId worker_id) {
  const WorkerEntry& worker = workers_.get_worker(worker_id);
  while (!worker.reservations.empty()) {
    Reservation& reservation = *worker.reservations.back();
    unreserve_slots(reservation, {worker_id, reservation.slots.get_count(worker_id)});
  }
}

void SlotLedger::set_loading_slots(Reservation& reservation, std::span<const WorkerSlots> nodes) {
  for (const auto& [count, worker_id] : reservation.loading_slots.get_entries())
    std::erase(workers_.get_worker(worker_id).loading_reservations, &reservation);
  reservation.loading_slots = {};
  for (const WorkerSlots& node : nodes) {
    reservation.loading_slots.set_count(node.worker_id, node.slot_count);
    workers_.get_or_add_worker(node.worker_id).loading_reservations.push_back(&reservation);
  }
}

AllocationId SlotLedger::add_allocation(Allocation allocation) {
  const AllocationId allocation_id{++allocation_count_};
  for (const WorkerSlots& slots : allocation.workers) allocation.slot_count += slots.slot_count;
  JobEntry& job = *allocation.job;
  job.allocations.insert(allocation_id);
  job.used_slot_count += allocation.slot_count;
  job.share->add_slots(allocation.slot_count, now_);
  allocations_.emplace(allocation_id, std::move(allocation));
  return allocation_id;
}

void SlotLedger::attach_task(AllocationId allocation_id, Reservation* lender) {
  Allocation& task = allocations_.at(allocation_id);
  WorkerEntry& worker = workers_.get_or_add_worker(task.workers.front().worker_id);
  task.lender = lender;
  if (lender == nullptr) {
    worker.tasks_by_priority[task.job->policy.priority].insert(allocation_id);
    return;
  }
  ++worker.borrowed_slot_count;
  lender->idle_slots.add_count(worker.worker_id, -1);
  lender->borrowers.emplace(worker.worker_id, allocation_id);
  if (lender->job != task.job) lender->foreign_borrowers.insert(allocation_id);
}

void SlotLedger::detach_task(AllocationId allocation_id) {
  const Allocation& task = allocations_.at(allocation_id);
  WorkerEntry& worker = workers_.get_worker(task.workers.front().worker_id);
  if (task.lender == nullptr) {
    const auto level = worker.tasks_by_priority.find(task.job->policy.priority);
    level->second.erase(allocation_id);
    if (level->second.empty()) worker.tasks_by_priority.erase(level);
    return;
  }
  --worker.borrowed_slot_count;
  task.lender->idle_slots.add_count(worker.worker_id, 1);
  task.lender->borrowers.erase({worker.worker_id, allocation_id});
  task.lender->foreign_borrowers.erase(allocation_id);
}

void SlotLedger::resize_reservation(Reservation& reservation, WorkerEntry& worker, int64_t difference) {
  reservation.slots.add_count(worker.worker_id, difference);
  reservation.idle_slots.add_count(worker.worker_id, difference);
  worker.reserved_slot_count += difference;
  std::erase(worker.reservations, &reservation);
  if (reservation.slots.get_count(worker.worker_id) > 0) worker.reservations.push_back(&reservation);
}

void SlotLedger::reconcile_worker(WorkerEntry& worker) {
  if (worker.count_unclaimed_slots() < 0) clear_reservations_on_worker(worker.worker_id);
  workers_.reindex_worker(worker);
}

}  // namespace lockstep::scheduling
