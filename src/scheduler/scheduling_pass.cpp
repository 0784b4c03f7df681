#include "scheduler/scheduling_pass.h"

#include <algorithm>

namespace lockstep::scheduling {

SchedulingDecisions SchedulingPass::make_decisions() && {
  enqueue_gangs();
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
      serve_task_queue(*candidate.task_queue);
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

void SchedulingPass::enqueue_tasks(const std::set<StageKey>& queue) {
  const StageKey stage = *queue.begin();
  candidates_.push({.position = compute_position(*queues_.tasks.at(stage).job, stage), .task_queue = &queue});
}

void SchedulingPass::enqueue_gangs() {
  std::vector<Candidate> holders;
  for (auto& [stage, gang] : queues_.gangs) {
    Candidate candidate{.position = compute_position(*gang.job, stage), .gang = &gang};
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
