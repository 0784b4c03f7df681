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

void SchedulingPass::serve_task_queue(const std::set<StageKey>& queue) {
  const StageKey stage = *queue.begin();
  WaitingProcesses& tasks = queues_.tasks.at(stage);
  const bool is_last_task = queue.size() == 1 && tasks.process_count == 1;
  if (!try_place_task(stage, tasks)) {
    blocked_task_jobs_.push_back(tasks.job);
  } else if (!is_last_task) {
    enqueue_tasks(queue);
  }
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
    if (tier.idle_reserved_slots.empty()) continue;
    const WorkerId worker_id = tier.idle_reserved_slots.find_best_fit(1).worker_id;
    if (may_use_reserved_slot(tasks, worker_id)) {
      place_task_on_reserved_slot(stage, *tasks.job, worker_id);
      return true;
    }
  }
  return false;
}

bool SchedulingPass::try_place_retry(StageKey stage, WaitingProcesses& tasks,
                                     std::span<const WorkerTier> tiers) {
  for (const WorkerTier& tier : tiers) {
    const auto free_worker = tier.free_slots.find_first_except(tasks.retries.avoided_workers);
    const auto reserved_worker = tier.idle_reserved_slots.find_first_except(tasks.retries.avoided_workers);
    if (!free_worker && !(reserved_worker && may_use_reserved_slot(tasks, *reserved_worker))) continue;
    --tasks.retries.task_count;
    if (free_worker) {
      place_task(stage, *free_worker, nullptr);
    } else {
      place_task_on_reserved_slot(stage, *tasks.job, *reserved_worker);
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

Reservation* SchedulingPass::find_lender(WorkerId worker_id) const {
  return *std::ranges::find_if(workers_.get_worker(worker_id).reservations, [&](const Reservation* other) {
    return other->idle_slots.get_count(worker_id) > 0;
  });
}

bool SchedulingPass::may_use_reserved_slot(const WaitingProcesses& tasks, WorkerId worker_id) const {
  const JobEntry* owner = find_lender(worker_id)->job;
  return tasks.process_count > tasks.retries.protected_task_count || owner == tasks.job ||
         owner->policy.priority < tasks.job->policy.priority;
}

void SchedulingPass::place_task_on_reserved_slot(StageKey stage, const JobEntry& job, WorkerId worker_id) {
  Reservation* lender = find_lender(worker_id);
  // A gang must not evict a task of higher priority, so such a task takes the slot instead of borrowing it.
  if (lender->job->policy.priority < job.policy.priority) {
    ledger_.unreserve_slots(*std::exchange(lender, nullptr), {worker_id, 1});
  }
  place_task(stage, worker_id, lender);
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
  const bool is_borrowed = lender != nullptr && lender->job != tasks.job;
  if (!is_borrowed && tasks.retries.protected_task_count > 0) --tasks.retries.protected_task_count;
  decisions_.processes.push_back(
      {ledger_.allocate_task(*tasks.job, stage, worker_id, lender), stage, worker_id, is_borrowed});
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
