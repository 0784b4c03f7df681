#include "scheduler/slot_ledger.h"

#include "lockstep/status.h"

namespace lockstep::scheduling {

namespace {

void erase_task(std::map<EffectivePriority, std::set<AllocationId>>& tasks, EffectivePriority priority,
                AllocationId allocation_id) {
  const auto level = tasks.find(priority);
  level->second.erase(allocation_id);
  if (level->second.empty()) tasks.erase(level);
}

}  // namespace

AllocationId SlotLedger::allocate_task(JobEntry& job, StageKey stage, WorkerId worker_id,
                                       Reservation* lender) {
  const AllocationId allocation_id{++allocation_count_};
  const bool is_guaranteed = job.guaranteed_waiting_task_count > 0;
  job.guaranteed_waiting_task_count -= is_guaranteed ? 1 : 0;
  processes_[allocation_id] = {
      .stage = stage, .job = &job, .worker_id = worker_id, .is_guaranteed = is_guaranteed};
  (is_guaranteed ? job.guaranteed_tasks : job.other_tasks).insert(allocation_id);
  add_used_slots(job, 1);
  attach_task(allocation_id, lender);
  reconcile_worker(workers_.get_worker(worker_id));
  return allocation_id;
}

AllocationId SlotLedger::allocate_service(JobEntry& job, StageKey stage, WorkerId worker_id) {
  WorkerEntry& worker = workers_.get_or_add_worker(worker_id);
  ++worker.service_count;
  workers_.reindex_worker(worker);
  const AllocationId allocation_id{++allocation_count_};
  processes_[allocation_id] = {stage, &job, worker_id};
  job.services.insert(allocation_id);
  return allocation_id;
}

AllocationId SlotLedger::allocate_gang(RunningGang gang) {
  for (const WorkerSlots& node : gang.nodes) {
    WorkerEntry& worker = workers_.get_or_add_worker(node.worker_id);
    worker.gang_slot_count += node.slot_count;
    worker.gang_devices += DeviceAmounts::for_slots(gang.rank_resources, node.slot_count);
    reconcile_worker(worker);
    gang.slot_count += node.slot_count;
  }
  gang.save_time = now_;
  const AllocationId allocation_id{++allocation_count_};
  gang.job->gangs.insert(allocation_id);
  add_used_slots(*gang.job, gang.slot_count);
  gangs_.emplace(allocation_id, std::move(gang));
  return allocation_id;
}

void SlotLedger::release_allocation(AllocationId allocation_id) {
  const auto entry = processes_.find(allocation_id);
  if (entry == processes_.end()) return release_gang(allocation_id);
  const Process& process = entry->second;
  JobEntry& job = *process.job;
  WorkerEntry& worker = workers_.get_worker(process.worker_id);
  if (job.services.erase(allocation_id) > 0) {
    --worker.service_count;
  } else {
    detach_task(allocation_id);
    (process.is_guaranteed ? job.guaranteed_tasks : job.other_tasks).erase(allocation_id);
    add_used_slots(job, -1);
  }
  workers_.reindex_worker(worker);
  freed_workers_.push_back(process.worker_id);
  job.last_release_time = now_;
  processes_.erase(entry);
}

void SlotLedger::release_gang(AllocationId allocation_id) {
  const auto entry = gangs_.extract(allocation_id);
  if (!entry) return;
  const RunningGang& gang = entry.mapped();
  for (const WorkerSlots& node : gang.nodes) {
    WorkerEntry& worker = workers_.get_worker(node.worker_id);
    worker.gang_slot_count -= node.slot_count;
    worker.gang_devices -= DeviceAmounts::for_slots(gang.rank_resources, node.slot_count);
    workers_.reindex_worker(worker);
    freed_workers_.push_back(node.worker_id);
  }
  gang.job->gangs.erase(allocation_id);
  gang.job->last_release_time = now_;
  add_used_slots(*gang.job, -int64_t{gang.slot_count});
}

ProcessPlacement SlotLedger::evict_task(AllocationId allocation_id) {
  const Process& task = processes_.at(allocation_id);
  const ProcessPlacement placement{allocation_id, task.stage, task.worker_id};
  release_allocation(allocation_id);
  return placement;
}

uint32_t SlotLedger::get_slot_count(AllocationId allocation_id) const {
  const auto entry = gangs_.find(allocation_id);
  return entry == gangs_.end() ? 0 : entry->second.slot_count;
}

void SlotLedger::record_checkpoint(RunningGang& gang) const {
  gang.progress = {.has_checkpoint = true, .is_last_attempt = gang.progress.is_last_attempt};
  gang.checkpoint_interval = now_ - std::exchange(gang.save_time, now_);
}

void SlotLedger::record_progress(RunningGang& gang, double completed_fraction) const {
  constexpr Duration kMinimumSampleDuration = std::chrono::milliseconds(200);
  constexpr double kMaximumRemainingSeconds = 1e7;
  if (!gang.first_progress) gang.first_progress = {now_, completed_fraction};
  const auto [first_time, first_fraction] = *gang.first_progress;
  if (now_ - first_time < kMinimumSampleDuration || completed_fraction <= first_fraction) return;
  const double seconds =
      to_seconds(now_ - first_time) * (1 - completed_fraction) / (completed_fraction - first_fraction);
  gang.expected_end_time = now_ + from_seconds(std::min(seconds, kMaximumRemainingSeconds));
}

void SlotLedger::set_guaranteed_task_count(JobEntry& job, uint32_t task_count) {
  while (job.guaranteed_tasks.size() > task_count) set_task_guaranteed(*job.guaranteed_tasks.rbegin(), false);
  while (job.guaranteed_tasks.size() < task_count) set_task_guaranteed(*job.other_tasks.begin(), true);
}

void SlotLedger::set_task_guaranteed(AllocationId allocation_id, bool is_guaranteed) {
  Process& task = processes_.at(allocation_id);
  JobEntry& job = *task.job;
  WorkerEntry& worker = workers_.get_worker(task.worker_id);
  Reservation* lender = task.lender;
  detach_task(allocation_id);
  if (is_guaranteed && lender != nullptr && (lender->job != &job || lender->is_ready))
    resize_reservation(*std::exchange(lender, nullptr), worker, -1);
  (task.is_guaranteed ? job.guaranteed_tasks : job.other_tasks).erase(allocation_id);
  task.is_guaranteed = is_guaranteed;
  (task.is_guaranteed ? job.guaranteed_tasks : job.other_tasks).insert(allocation_id);
  attach_task(allocation_id, lender);
  workers_.reindex_worker(worker);
}

std::map<StageKey, AllocationId> SlotLedger::list_gang_allocations() const {
  std::map<StageKey, AllocationId> gangs;
  for (const auto& [allocation_id, gang] : gangs_) gangs[gang.stage] = allocation_id;
  return gangs;
}

WorkerRanking SlotLedger::list_predecessor_slots(const JobEntry& job) const {
  WorkerRanking slots;
  for (const auto& [allocation_id, gang] : gangs_) {
    if (!gang.job->is_predecessor_of(job)) continue;
    for (const WorkerSlots& node : gang.nodes) slots.add_count(node.worker_id, node.slot_count);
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
  WorkerEntry& worker = workers_.get_worker(processes_.at(task).worker_id);
  resize_reservation(reservation, worker, 1);
  detach_task(task);
  attach_task(task, &reservation);
  workers_.reindex_worker(worker);
}

void SlotLedger::reserve_task_slots(Reservation& reservation, WorkerSlots slots, EffectivePriority priority) {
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
  for (const auto* tasks : {&reservation.job->guaranteed_tasks, &reservation.job->other_tasks}) {
    for (const AllocationId allocation_id : *tasks) {
      if (maximum_count == 0) return;
      const Process& task = processes_.at(allocation_id);
      if (task.lender != nullptr || !tier.contains(task.worker_id)) continue;
      reserve_task_slot(reservation, allocation_id);
      --maximum_count;
    }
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
    auto borrower = reservation.borrowers.lower_bound({slots.worker_id, AllocationId{}});
    if (reservation.lendable_slots.get_count(slots.worker_id) >
        reservation.idle_slots.get_count(slots.worker_id)) {
      while (!reservation.foreign_borrowers.contains(borrower->second)) ++borrower;
    }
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

void SlotLedger::add_used_slots(JobEntry& job, int64_t slot_count) {
  job.used_slot_count += slot_count;
  job.share->add_slots(slot_count, now_);
}

void SlotLedger::attach_task(AllocationId allocation_id, Reservation* lender) {
  Process& task = processes_.at(allocation_id);
  WorkerEntry& worker = workers_.get_or_add_worker(task.worker_id);
  task.lender = lender;
  if (lender != nullptr && lender->job != task.job && lender->priority == task.job->get_priority())
    task.owns_slot = false;
  if (!task.is_guaranteed) unguaranteed_tasks_[task.get_priority()].insert(allocation_id);
  if (lender == nullptr) {
    worker.tasks_by_priority[task.get_priority()].insert(allocation_id);
    return;
  }
  ++worker.borrowed_slot_count;
  lender->idle_slots.add_count(worker.worker_id, -1);
  lender->borrowers.emplace(worker.worker_id, allocation_id);
  if (lender->job != task.job) {
    lender->foreign_borrowers.insert(allocation_id);
  } else {
    lender->lendable_slots.add_count(worker.worker_id, -1);
  }
}

void SlotLedger::detach_task(AllocationId allocation_id) {
  const Process& task = processes_.at(allocation_id);
  WorkerEntry& worker = workers_.get_worker(task.worker_id);
  if (!task.is_guaranteed) erase_task(unguaranteed_tasks_, task.get_priority(), allocation_id);
  if (task.lender == nullptr) return erase_task(worker.tasks_by_priority, task.get_priority(), allocation_id);
  --worker.borrowed_slot_count;
  task.lender->idle_slots.add_count(worker.worker_id, 1);
  task.lender->borrowers.erase({worker.worker_id, allocation_id});
  if (task.lender->foreign_borrowers.erase(allocation_id) == 0)
    task.lender->lendable_slots.add_count(worker.worker_id, 1);
}

void SlotLedger::resize_reservation(Reservation& reservation, WorkerEntry& worker, int64_t difference) {
  reservation.slots.add_count(worker.worker_id, difference);
  reservation.idle_slots.add_count(worker.worker_id, difference);
  reservation.lendable_slots.add_count(worker.worker_id, difference);
  worker.reserved_slot_count += difference;
  std::erase(worker.reservations, &reservation);
  if (reservation.slots.get_count(worker.worker_id) > 0) worker.reservations.push_back(&reservation);
}

void SlotLedger::reconcile_worker(WorkerEntry& worker) {
  if (worker.count_unclaimed_slots() < 0) clear_reservations_on_worker(worker.worker_id);
  workers_.reindex_worker(worker);
}

}  // namespace lockstep::scheduling
