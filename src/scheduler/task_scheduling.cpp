// The part of a SchedulingPass that places tasks and service instances.
#include <algorithm>

#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {
namespace {

/// Each worker that runs a job's tasks has to fetch and start its program.
constexpr size_t kOwnerTaskWorkerCount = 32;

}  // namespace

std::span<const WorkerTier> SchedulingPass::select_task_tiers(const WorkerPool& pool) {
  constexpr size_t kPreferredTierCount = WorkerPool::kDegradedTier + 1;
  return pool.count_slots(kPreferredTierCount) > 0 ? std::span(pool.tiers).first(kPreferredTierCount)
                                                   : pool.get_live_tiers();
}

void SchedulingPass::serve_task_queue(const std::set<StageKey>& queue, StageKey stage) {
  WaitingProcesses& tasks = queues_.tasks.at(stage);
  const bool is_last_task = queue.size() == 1 && tasks.process_count == 1;
  if (try_place_task(stage, tasks) || try_claim_slot(stage, tasks)) {
    if (!is_last_task) enqueue_tasks(queue, stage);
    return;
  }
  blocked_task_jobs_.push_back(tasks.job);
  // The tasks of its user's later stages may borrow the slots that these may not.
  const auto has_idle_slots = [](const WorkerTier& tier) { return !tier.idle_reserved_slots.empty(); };
  if (tasks.process_count <= tasks.retries.protected_task_count &&
      std::ranges::any_of(select_task_tiers(*tasks.job->pool), has_idle_slots))
    enqueue_tasks(queue, {stage.job_id, stage.stage_index + 1});
}

bool SchedulingPass::try_place_task(StageKey stage, WaitingProcesses& tasks) {
  const auto tiers = select_task_tiers(*tasks.job->pool);
  if (tasks.retries.task_count > 0) {
    if (try_place_retry(stage, tasks, tiers)) return true;
    if (should_delay_retries(tasks, tiers)) return false;
  }
  for (Reservation* reservation : unready_reservations_) {
    if (reservation->job != tasks.job || reservation->idle_slots.empty()) continue;
    place_owner_task(stage, *reservation);
    return true;
  }
  for (const WorkerTier& tier : tiers) {
    if (!tier.free_slots.empty()) {
      place_task(stage, tier.free_slots.find_best_fit(1).worker_id, nullptr);
      return true;
    }
    for (const auto& [count, worker_id] : tier.idle_reserved_slots.get_entries()) {
      if (Reservation* lender = find_lender(tasks, worker_id)) {
        place_task_on_reserved_slot(stage, *lender, worker_id);
        return true;
      }
      // Only guaranteed tasks are worth a search, because they would evict others next.
      if (tasks.job->guaranteed_waiting_task_count == 0) break;
    }
  }
  return false;
}

bool SchedulingPass::try_place_retry(StageKey stage, WaitingProcesses& tasks,
                                     std::span<const WorkerTier> tiers) {
  for (const WorkerTier& tier : tiers) {
    const auto free_worker = tier.free_slots.find_first_except(tasks.retries.avoided_workers);
    const auto reserved_worker = tier.idle_reserved_slots.find_first_except(tasks.retries.avoided_workers);
    Reservation* lender = reserved_worker ? find_lender(tasks, *reserved_worker) : nullptr;
    if (!free_worker && lender == nullptr) continue;
    --tasks.retries.task_count;
    if (free_worker) {
      place_task(stage, *free_worker, nullptr);
    } else {
      place_task_on_reserved_slot(stage, *lender, *reserved_worker);
    }
    return true;
  }
  return false;
}

bool SchedulingPass::should_delay_retries(WaitingProcesses& tasks, std::span<const WorkerTier> tiers) const {
  if (tasks.process_count > tasks.retries.task_count) return false;
  if (!tasks.avoidance_start_time) tasks.avoidance_start_time = now_;
  return now_ - *tasks.avoidance_start_time < options_.avoidance_timeout &&
         std::ranges::any_of(tiers, [&](const WorkerTier& tier) {
           return tier.total_slots.find_first_except(tasks.retries.avoided_workers).has_value();
         });
}

Reservation* SchedulingPass::find_lender(const WaitingProcesses& tasks, WorkerId worker_id) const {
  for (Reservation* lender : workers_.get_worker(worker_id).reservations) {
    if (lender->idle_slots.get_count(worker_id) > 0 && may_use_reserved_slot(tasks, *lender)) return lender;
  }
  return nullptr;
}

bool SchedulingPass::may_use_reserved_slot(const WaitingProcesses& tasks, const Reservation& lender) {
  const EffectivePriority priority = tasks.job->get_waiting_task_priority();
  if (lender.priority < priority) return true;
  if (lender.job == tasks.job) return !(priority.is_guaranteed && lender.is_ready);
  if (priority.is_guaranteed) return false;
  // A protected task that no unreserved slot awaits would starve. A higher priority can evict it anywhere.
  const auto has_unreserved_tasks = [](const WorkerTier& tier) {
    return !tier.task_slots_by_priority.empty();
  };
  return tasks.process_count > tasks.retries.protected_task_count ||
         (lender.priority > priority &&
          std::ranges::none_of(tasks.job->pool->get_live_tiers(), has_unreserved_tasks));
}

void SchedulingPass::place_task_on_reserved_slot(StageKey stage, Reservation& lender, WorkerId worker_id) {
  const JobEntry& job = *queues_.tasks.at(stage).job;
  // A gang must not evict a task of higher priority, so such a task takes the slot instead of borrowing it.
  const bool takes_slot =
      (lender.job != &job || lender.is_ready) && lender.priority < job.get_waiting_task_priority();
  if (takes_slot) ledger_.unreserve_slots(lender, {worker_id, 1});
  place_task(stage, worker_id, takes_slot ? nullptr : &lender);
}

void SchedulingPass::place_owner_task(StageKey stage, Reservation& reservation) {
  const size_t index = reservation.owner_task_count++ % kOwnerTaskWorkerCount;
  WorkerId worker_id = reservation.slots.find_largest(index);
  if (2 * reservation.idle_slots.get_count(worker_id) <= reservation.slots.get_count(worker_id))
    worker_id = reservation.idle_slots.find_largest(index);
  place_task(stage, worker_id, &reservation);
}

void SchedulingPass::serve_owner_tasks(Reservation& reservation) {
  for (const StageKey stage : list_job_stages(queues_.tasks, reservation.stage.job_id)) {
    while (queues_.tasks.contains(stage)) {
      if (reservation.idle_slots.empty()) {
        if (reservation.foreign_borrowers.empty()) return;
        decisions_.evictions.push_back(ledger_.evict_task(*reservation.foreign_borrowers.rbegin()));
      }
      place_owner_task(stage, reservation);
    }
  }
}

void SchedulingPass::place_task(StageKey stage, WorkerId worker_id, Reservation* lender) {
  WaitingProcesses& tasks = queues_.tasks.at(stage);
  if (tasks.job->guaranteed_waiting_task_count > 0) --unserved_guaranteed_slot_count_;
  const bool is_borrowed = lender != nullptr && lender->job != tasks.job;
  if (!is_borrowed && tasks.retries.protected_task_count > 0) --tasks.retries.protected_task_count;
  decisions_.processes.push_back(
      {ledger_.allocate_task(*tasks.job, stage, worker_id, lender), stage, worker_id, is_borrowed});
  tasks.blocked_time.reset();
  tasks.preemption_start_time.reset();
  placed_task_jobs_.push_back(tasks.job);
  queues_.set_task_demand(*tasks.job, stage, tasks.process_count - 1);
}

void SchedulingPass::cancel_evicted_placements() {
  if (decisions_.evictions.empty()) return;
  std::set<AllocationId> evicted;
  for (const ProcessPlacement& eviction : decisions_.evictions) evicted.insert(eviction.allocation_id);
  const std::vector<ProcessPlacement> tasks = std::exchange(decisions_.processes, {});
  for (size_t index = 0; index < tasks.size(); ++index) {
    const ProcessPlacement& task = tasks[index];
    if (evicted.erase(task.allocation_id) == 0) {
      decisions_.processes.push_back(task);
      continue;
    }
    const auto demand = queues_.tasks.find(task.stage);
    const uint32_t task_count = demand == queues_.tasks.end() ? 1 : demand->second.process_count + 1;
    queues_.set_task_demand(*placed_task_jobs_[index], task.stage, task_count);
    queues_.tasks.at(task.stage).request_time = now_;
    try_place_task(task.stage, queues_.tasks.at(task.stage));
  }
  std::erase_if(decisions_.evictions,
                [&](const ProcessPlacement& eviction) { return !evicted.contains(eviction.allocation_id); });
}

void SchedulingPass::serve_services() {
  for (auto& [stage, instances] : queues_.services) {
    for (const WorkerTier& tier : instances.job->pool->tiers) {
      for (; instances.process_count > 0 && !tier.service_loads.empty(); --instances.process_count) {
        WorkerId worker_id = tier.service_loads.find_last_smallest().worker_id;
        if (const auto& avoided_workers = instances.retries.avoided_workers;
            avoided_workers.contains(worker_id))
          worker_id = tier.service_loads.find_first_except(avoided_workers).value_or(worker_id);
        decisions_.processes.push_back(
            {ledger_.allocate_service(*instances.job, stage, worker_id), stage, worker_id});
      }
    }
  }
  std::erase_if(queues_.services, [](const auto& entry) { return entry.second.process_count == 0; });
}

}  // namespace lockstep::scheduling
