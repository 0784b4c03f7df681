// The part of a SchedulingPass in which tasks take slots from running work.
#include <algorithm>
#include <functional>

#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {

const WaitingGang* SchedulingPass::find_gang_awaiting_input(JobId job_id) const {
  for (const auto& [stage, gang] : select_job_stages(queues_.gangs, job_id)) {
    if (gang.awaits_input()) return &gang;
  }
  return nullptr;
}

bool SchedulingPass::try_claim_slot(StageKey stage, WaitingProcesses& tasks) {
  const JobEntry& job = *tasks.job;
  const WaitingGang* consumer = find_gang_awaiting_input(stage.job_id);
  uint32_t slot_count = job.guaranteed_waiting_task_count;
  if (consumer != nullptr) {
    // Its tasks get the slots that it has reserved, or soon those of its predecessor.
    const auto is_predecessor = [&](const auto& entry) { return entry.second.job->is_predecessor_of(job); };
    const bool has_slots =
        !consumer->reservation.slots.empty() || (consumer->reservation.is_loading() && slot_count == 0 &&
                                                 std::ranges::any_of(ledger_.get_gangs(), is_predecessor));
    const bool was_served = consumer->admission_number || consumer->blocked_time;
    const uint32_t limit = has_slots || !was_served ? 0 : consumer->count_input_slots();
    slot_count = limit - std::min(limit, job.used_slot_count);
  }
  const auto tiers = select_task_tiers(*job.pool);
  if (slot_count == 0 || (tasks.retries.task_count > 0 && should_delay_retries(tasks, tiers))) {
    tasks.blocked_time.reset();
    return false;
  }
  if (try_replace_task(stage, tasks, tiers)) return true;

  // Tasks are often short, so a gang is not preempted for them at once unless gangs hold nearly all slots.
  if (!tasks.blocked_time) tasks.blocked_time = now_;
  const bool has_waited = now_ - *tasks.blocked_time >= options_.task_claim_timeout;
  if (!has_waited && (consumer == nullptr || job.pool->count_slots_without_gangs() >= slot_count))
    return false;
  WaitingGang claim;
  claim.job = tasks.job;
  claim.reservation.stage = stage;
  claim.reservation.priority = has_waited ? job.get_waiting_task_priority() : job.get_priority();
  const SlotSources sources{workers_, tiers};
  const uint64_t obtainable_count = count_slots_after_preemption(
      claim, sources, list_preemptible_gangs(job, claim.reservation.priority.is_guaranteed));
  preempt_gangs(claim, sources, std::min<uint64_t>({slot_count, tasks.process_count, obtainable_count}),
                tasks.preemption_start_time);
  return false;
}

bool SchedulingPass::try_replace_task(StageKey stage, const WaitingProcesses& tasks,
                                      std::span<const WorkerTier> tiers) {
  const EffectivePriority own_priority = tasks.job->get_waiting_task_priority();
  for (const auto& [priority, allocation_ids] : ledger_.get_unguaranteed_tasks()) {
    if (priority >= own_priority) break;
    for (auto task = allocation_ids.rbegin(); task != allocation_ids.rend(); ++task) {
      const auto [worker_id, lender] = ledger_.get_task_slot(*task);
      if (std::ranges::none_of(tiers, std::bind_front(is_in_tier, worker_id)) ||
          workers_.get_worker(worker_id).count_unclaimed_slots() < 0 ||
          (lender != nullptr && !may_use_reserved_slot(tasks, *lender)))
        continue;
      decisions_.evictions.push_back(ledger_.evict_task(*task));
      lender == nullptr ? place_task(stage, worker_id, nullptr)
                        : place_task_on_reserved_slot(stage, *lender, worker_id);
      return true;
    }
  }
  return false;
}

}  // namespace lockstep::scheduling
