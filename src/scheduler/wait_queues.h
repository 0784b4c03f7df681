// The stages that wait for slots.
#pragma once

#include <algorithm>
#include <ranges>
#include <tuple>

#include "scheduler/slot_ledger.h"

namespace lockstep::scheduling {

struct WaitingStage {
  JobEntry* job = nullptr;
  /// Set by the first Scheduler::make_decisions that sees the demand.
  TimePoint request_time;
  std::optional<TimePoint> blocked_time;           ///< Since when it has lacked slots.
  std::optional<TimePoint> preemption_start_time;  ///< Since when it has had gangs to preempt.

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
  kExceedsSpareCapacity,  ///< It would leave no slot to the input of a gang that precedes it.
  kAccumulating,
  kReserved,
  kAwaitingPredecessor,
  kLoading,
};

struct WaitingGang : WaitingStage {
  static constexpr uint32_t kSlotsPerInputSlot = 16;

  GangRequest request;
  std::vector<WorkerSlots> previous_slots;  ///< request.previous_nodes, in slots.
  uint32_t slot_count = 0;    ///< The size of the next attempt, which each pass selects within the request.
  bool was_complete = false;  ///< Whether the reservation has ever been complete.
  Reservation reservation;
  GangWaitState state = GangWaitState::kQueued;
  /// Assigned when the gang first accumulates or reserves. From then on it replaces fair share in the order.
  std::optional<uint64_t> admission_number;
  uint32_t guaranteed_slot_count = 0;  ///< Its part of the account's guarantee: 0, or enough to start.
  std::vector<AllocationId> backfilled_gangs;
  TimePoint next_node_scan_time;  ///< Of a loading gang that lacks slots.

  uint32_t count_missing_slots() const {
    return slot_count - std::min<uint64_t>(slot_count, reservation.slots.get_total());
  }
  uint32_t convert_to_slots(uint32_t rank_count) const {
    return rank_count * request.rank_resources.core_count;
  }
  /// A gang that has had its slots does not wait for other jobs again, if it can shrink.
  bool starts_at_once() const {
    return request.is_ready && (request.is_retry || was_complete || request.shrinks_at_once);
  }
  /// Returns the fewest slots with which it starts on a cluster that other jobs use.
  uint32_t count_required_slots() const {
    const bool shrinks = request.minimum_rank_count > 0 && starts_at_once();
    return convert_to_slots(shrinks ? request.minimum_rank_count : request.rank_count);
  }
  bool awaits_input() const {
    return !request.is_ready && request.reserves_slots && state != GangWaitState::kInputUnavailable;
  }
  /// Returns the slots to which its job's tasks have a claim while it awaits their output.
  uint32_t count_input_slots() const { return (slot_count + kSlotsPerInputSlot - 1) / kSlotsPerInputSlot; }
  /// Whether each slot can run a rank, so that totals over the workers decide whether the gang fits.
  bool needs_only_slots() const { return request.rank_resources == RankResources(); }
};

struct WaitQueues {
  /// Priority, user and required labels. If one stage of such a queue finds no slot, neither do the others,
  /// unless its tasks are protected.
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

/// Returns the entries of the map `stages` that belong to `job_id`.
auto select_job_stages(auto& stages, JobId job_id) {
  return std::ranges::subrange(stages.lower_bound({job_id, 0}), stages.lower_bound({{job_id.value + 1}, 0}));
}

/// Returns their keys, which stay valid when `stages` changes.
template <typename Value>
std::vector<StageKey> list_job_stages(const std::map<StageKey, Value>& stages, JobId job_id) {
  std::vector<StageKey> keys;
  for (const auto& entry : select_job_stages(stages, job_id)) keys.push_back(entry.first);
  return keys;
}

}  // namespace lockstep::scheduling
