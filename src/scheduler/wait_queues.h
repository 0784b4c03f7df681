// The stages that wait for slots.
#pragma once

#include <algorithm>
#include <tuple>

#include "scheduler/slot_ledger.h"

namespace lockstep::scheduling {

struct WaitingStage {
  JobEntry* job = nullptr;
  /// Set by the first Scheduler::make_decisions that sees the demand.
  TimePoint request_time;

  /// Returns for how long the stage has waited while its job used no slots.
  Duration get_stalled_duration(TimePoint now) const {
    if (job->used_slot_count > 0) return {};
    return now - std::max(request_time, job->last_release_time);
  }
};

/// Tasks or service instances.
struct WaitingProcesses : WaitingStage {
  uint32_t process_count = 0;
  TaskRetries retries;
  std::optional<TimePoint> avoidance_start_time;  ///< Since when only retries have been waiting.
};

enum class GangWaitState {
  kQueued,
  kInputUnavailable,
  kExceedsLiveCapacity,
  kAccumulating,
  kReserved,
  kAwaitingPredecessor,
  kLoading,
};

struct WaitingGang : WaitingStage {
  GangRequest request;
  std::vector<WorkerSlots> previous_slots;  ///< request.previous_nodes, in slots.
  uint32_t slot_count = 0;    ///< The size of the next attempt, which each pass selects within the request.
  bool was_complete = false;  ///< Whether the reservation has ever been complete.
  Reservation reservation;
  GangWaitState state = GangWaitState::kQueued;
  /// Assigned when the gang first accumulates or reserves. From then on it replaces fair share in the order.
  std::optional<uint64_t> admission_number;
  std::optional<TimePoint> blocked_time;  ///< Since when the gang has lacked slots.
  std::vector<AllocationId> backfilled_gangs;
  TimePoint next_node_scan_time;  ///< Of a loading gang that lacks slots.

  uint32_t count_missing_slots() const {
    return slot_count - std::min<uint64_t>(slot_count, reservation.slots.get_total());
  }
  uint32_t convert_to_slots(uint32_t rank_count) const {
    return rank_count * request.rank_resources.core_count;
  }
  /// Whether each slot can run a rank, so that totals over the workers decide whether the gang fits.
  bool needs_only_slots() const { return request.rank_resources == RankResources(); }
};

struct WaitQueues {
  /// Priority, user and required labels. If one stage of such a queue finds no slot, neither do the others.
  using TaskQueueKey = std::tuple<int32_t, std::string, std::vector<std::string>>;

  std::map<StageKey, WaitingProcesses> tasks;
  std::map<TaskQueueKey, std::set<StageKey>> task_queues;  ///< Indexes `tasks`. No queue is empty.
  std::map<StageKey, WaitingProcesses> services;
  std::map<StageKey, WaitingGang> gangs;
  /// By the stage of a waiting or running gang: the slots of its producers, as a gang that is never ready.
  std::map<StageKey, WaitingGang> producers;
  uint64_t admission_count = 0;

  /// Updates `tasks` and `task_queues`. A `task_count` of 0 removes the stage.
  void set_task_demand(JobEntry& job, StageKey stage, uint32_t task_count);
  WaitingGang* find_producers(const WaitingGang& gang);
  /// Returns null if the stage has no demand.
  WaitingStage* find_stage(StageKey stage);
};

/// Returns the keys of `stages` that belong to `job_id`.
template <typename Value>
std::vector<StageKey> list_job_stages(const std::map<StageKey, Value>& stages, JobId job_id) {
  std::vector<StageKey> keys;
  for (auto entry = stages.lower_bound({job_id, 0}); entry != stages.end() && entry->first.job_id == job_id;
       ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

}  // namespace lockstep::scheduling
