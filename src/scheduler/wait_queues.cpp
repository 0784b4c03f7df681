#include "scheduler/wait_queues.h"

namespace lockstep::scheduling {

void WaitQueues::set_task_demand(JobEntry& job, StageKey stage, uint32_t task_count) {
  const auto make_queue_key = [&] {
    return TaskQueueKey{job.policy.priority, job.policy.user, job.policy.required_labels};
  };
  if (task_count > 0) {
    const auto [entry, is_new] = tasks.try_emplace(stage);
    entry->second.job = &job;
    entry->second.process_count = task_count;
    if (is_new) task_queues[make_queue_key()].insert(stage);
  } else if (tasks.erase(stage) > 0) {
    const auto queue = task_queues.find(make_queue_key());
    queue->second.erase(stage);
    if (queue->second.empty()) task_queues.erase(queue);
  }
}

WaitingGang* WaitQueues::find_producers(const WaitingGang& gang) {
  const auto entry = producers.find(gang.reservation.stage);
  return entry == producers.end() ? nullptr : &entry->second;
}

WaitingStage* WaitQueues::find_stage(StageKey stage) {
  if (const auto entry = tasks.find(stage); entry != tasks.end()) return &entry->second;
  if (const auto entry = services.find(stage); entry != services.end()) return &entry->second;
  if (const auto entry = gangs.find(stage); entry != gangs.end()) return &entry->second;
  return nullptr;
}

}  // namespace lockstep::scheduling
