#include "scheduler/scheduling_pass.h"

#include <algorithm>

namespace lockstep::scheduling {

SchedulingDecisions SchedulingPass::make_decisions(bool grows_gangs) && {
  unserved_guaranteed_slot_count_ = accounts_.assign_guarantees(ledger_, queues_);
  enqueue_gangs();
  if (grows_gangs) grow_gang();
  for (auto& [stage, producers] : queues_.producers) {
    if (!queues_.gangs.contains(stage)) serve_running_producers(producers);
  }
  for (const auto& [key, queue] : queues_.task_queues) enqueue_tasks(queue);
  while (!candidates_.empty()) {
    const Candidate candidate = candidates_.top();
    candidates_.pop();
    if (candidate.gang != nullptr) {
      serve_gang(*candidate.gang);
    } else if (decisions_.processes.size() >= options_.maximum_pass_task_count) {
      decisions_.is_truncated = true;
      break;
    } else {
      serve_task_queue(*candidate.task_queue, candidate.position.stage);
    }
  }
  for (Reservation* reservation : unready_reservations_) serve_owner_tasks(*reservation);
  cancel_evicted_placements();
  serve_services();
  return std::move(decisions_);
}

QueuePosition SchedulingPass::compute_position(const JobEntry& job, StageKey stage) const {
  return {.negated_priority = -int64_t{job.policy.priority},
          .usage = job.share->compute_usage(now_),
          .stage = stage};
}

void SchedulingPass::enqueue_tasks(const std::set<StageKey>& queue, StageKey first_stage) {
  const auto entry = queue.lower_bound(first_stage);
  if (entry == queue.end()) return;
  const StageKey stage = *entry;
  const JobEntry& job = *queues_.tasks.at(stage).job;
  Candidate candidate{.position = compute_position(job, stage), .task_queue = &queue};
  if (job.guaranteed_waiting_task_count > 0) {
    // The tasks of a job with reserved slots run on those, so they follow its gang.
    const WaitingGang* consumer = find_gang_awaiting_input(stage.job_id);
    candidate.position.is_beyond_guarantee = consumer != nullptr && !consumer->reservation.slots.empty();
  }
  candidates_.push(candidate);
}

void SchedulingPass::enqueue_gangs() {
  std::vector<Candidate> holders;
  for (auto& [stage, gang] : queues_.gangs) {
    Candidate candidate{.position = compute_position(*gang.job, stage), .gang = &gang};
    gang.reservation.is_ready = gang.request.is_ready;
    if (gang.awaits_input()) {
      uint32_t& count =
          input_slot_counts_[{gang.job->pool.get(), gang.job->account, gang.job->policy.priority}];
      count = std::max(count, gang.count_input_slots());
    }
    candidate.position.is_beyond_guarantee = !gang.reservation.priority.is_guaranteed;
    candidate.position.is_unstarted = !gang.request.is_retry;
    if (gang.admission_number) candidate.position.admission_number = *gang.admission_number;
    candidates_.push(candidate);
    if (!gang.reservation.slots.empty() || gang.reservation.is_loading() || queues_.producers.contains(stage))
      holders.push_back(candidate);
  }
  std::sort(holders.begin(), holders.end(), std::greater());
  for (const Candidate& holder : holders) {
    if (WaitingGang* producers = queues_.find_producers(*holder.gang))
      later_reservations_.push_back(&producers->reservation);
    later_reservations_.push_back(&holder.gang->reservation);
  }
}

}  // namespace lockstep::scheduling
