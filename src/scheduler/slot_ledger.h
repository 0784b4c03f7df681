// Records who holds each slot. It contains no policy.
#pragma once

#include <utility>

#include "scheduler/user_share.h"
#include "scheduler/worker_table.h"

namespace lockstep::scheduling {

struct JobEntry {
  JobPolicy policy;
  std::shared_ptr<const WorkerPool> pool;
  UserShare* share = nullptr;
  std::set<AllocationId> allocations;
  uint32_t used_slot_count = 0;
  TimePoint last_release_time = TimePoint::min();
  bool defers_slots = false;  ///< Some gang of the job has requested that.

  bool has_user_and_priority_of(const JobEntry& other) const {
    return share == other.share && policy.priority == other.policy.priority;
  }
};

/// The slots that a waiting gang holds. Tasks can borrow them until the gang starts.
struct Reservation {
  StageKey stage;
  JobEntry* job = nullptr;
  RankResources rank_resources;  ///< The slots of a rank also claim its GPUs and memory.
  WorkerRanking slots;
  WorkerRanking idle_slots;
  std::set<std::pair<WorkerId, AllocationId>> borrowers;
  std::set<AllocationId> foreign_borrowers;  ///< The borrowers that belong to other jobs.
  size_t owner_task_count = 0;               ///< The tasks of its own job that have started on it.
  /// The slots that the gang's loading attempt needs. It already holds their GPUs and memory.
  WorkerRanking loading_slots;
  bool defers_slots = false;

  bool is_loading() const { return !loading_slots.empty(); }
  DeviceAmounts get_loading_devices(WorkerId worker_id) const {
    return DeviceAmounts::for_slots(rank_resources, loading_slots.get_count(worker_id));
  }
};

class SlotLedger {
 public:
  explicit SlotLedger(WorkerTable& workers) : workers_(workers) {}

  /// Sets the time to which later changes of usage are attributed.
  void set_time(TimePoint now) { now_ = now; }

  /// Uses an idle slot of `lender`, or an unreserved slot if `lender` is null.
  AllocationId allocate_task(JobEntry& job, StageKey stage, WorkerId worker_id, Reservation* lender);
  AllocationId allocate_service(JobEntry& job, StageKey stage, WorkerId worker_id);
  AllocationId allocate_gang(JobEntry& job, StageKey stage, const std::vector<WorkerSlots>& workers,
                             const RankResources& rank_resources);
  /// Ignores an unknown `allocation_id`.
  void release_allocation(AllocationId allocation_id);
  /// Releases a task and returns its placement.
  ProcessPlacement evict_task(AllocationId allocation_id);
  /// Returns 0 for a released allocation.
  uint32_t get_slot_count(AllocationId allocation_id) const;
  StageKey get_stage(AllocationId allocation_id) const { return allocations_.at(allocation_id).stage; }
  std::map<StageKey, AllocationId> list_gang_allocations() const;
  /// Returns the slots of the running gangs with `defers_slots` that have the user and the priority of `job`.
  WorkerRanking list_predecessor_slots(const JobEntry& job) const;
  /// Counts the allocations and the releases so far.
  uint64_t get_change_count() const { return 2 * allocation_count_ - allocations_.size(); }

  void reserve_free_slots(Reservation& reservation, WorkerSlots slots);
  /// Reserves the unreserved slot of `task`, which becomes a borrower.
  void reserve_task_slot(Reservation& reservation, AllocationId task);
  /// Reserves the slots of the worker's youngest tasks of `priority`, which become borrowers.
  void reserve_task_slots(Reservation& reservation, WorkerSlots slots, int32_t priority);
  /// Reserves up to `maximum_count` unreserved slots of `tier` that run tasks of the reservation's own job.
  void reserve_owner_task_slots(Reservation& reservation, const WorkerTier& tier, uint32_t maximum_count);
  /// Moves idle slots first, then slots with their borrowers.
  void transfer_slots(Reservation& source, Reservation& target, WorkerSlots slots);
  /// Gives up idle slots first. Returns the borrowers of the others, which now own their slots.
  std::vector<AllocationId> unreserve_slots(Reservation& reservation, WorkerSlots slots);
  void clear_reservation(Reservation& reservation);
  void clear_reservations_on_worker(WorkerId worker_id);
  /// Replaces Reservation::loading_slots.
  void set_loading_slots(Reservation& reservation, std::span<const WorkerSlots> nodes);

  /// Returns the workers that may have gained free slots since the last call, possibly with duplicates.
  std::vector<WorkerId> take_freed_workers() { return std::exchange(freed_workers_, {}); }

 private:
  enum class AllocationKind { kTask, kService, kGang };

  struct Allocation {
    AllocationKind kind = AllocationKind::kTask;
    StageKey stage;
    JobEntry* job = nullptr;
    std::vector<WorkerSlots> workers;
    RankResources rank_resources;
    uint32_t slot_count = 0;
    Reservation* lender = nullptr;
  };

  AllocationId add_allocation(Allocation allocation);
  // The callers of the next three functions reindex the worker.
  void attach_task(AllocationId allocation_id, Reservation* lender);
  void detach_task(AllocationId allocation_id);
  void resize_reservation(Reservation& reservation, WorkerEntry& worker, int64_t difference);
  /// Reindexes `worker`, after dropping its reservations if adopted work occupies their slots.
  void reconcile_worker(WorkerEntry& worker);

  WorkerTable& workers_;
  std::unordered_map<AllocationId, Allocation> allocations_;
  std::set<AllocationId> gang_allocation_ids_;
  std::vector<WorkerId> freed_workers_;
  uint64_t allocation_count_ = 0;
  TimePoint now_;
};

}  // namespace lockstep::scheduling
