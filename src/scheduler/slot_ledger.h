// Records who holds each slot. It contains no policy.
#pragma once

#include <utility>

#include "scheduler/user_share.h"
#include "scheduler/worker_table.h"

namespace lockstep::scheduling {

struct AccountEntry;

struct JobEntry {
  JobPolicy policy;
  std::shared_ptr<const WorkerPool> pool;
  UserShare* share = nullptr;
  const AccountEntry* account = nullptr;
  std::set<AllocationId> gangs;
  std::set<AllocationId> guaranteed_tasks;
  std::set<AllocationId> other_tasks;
  std::set<AllocationId> services;
  uint32_t guaranteed_waiting_task_count = 0;
  uint32_t used_slot_count = 0;
  TimePoint last_release_time = TimePoint::min();
  bool defers_slots = false;  ///< Some gang of the job has requested that.

  bool has_allocations() const { return used_slot_count > 0 || !services.empty(); }
  /// Returns that of its work beyond the account's guarantee.
  EffectivePriority get_priority() const { return {.job_priority = policy.priority}; }
  EffectivePriority get_waiting_task_priority() const {
    return guaranteed_waiting_task_count > 0 ? kGuaranteedPriority : get_priority();
  }
  bool is_predecessor_of(const JobEntry& other) const {
    return defers_slots && has_user_and_priority_of(other);
  }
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
  WorkerRanking lendable_slots;  ///< Those that run no task of its own job.
  std::set<std::pair<WorkerId, AllocationId>> borrowers;
  std::set<AllocationId> foreign_borrowers;  ///< The borrowers that belong to other jobs.
  size_t owner_task_count = 0;               ///< The tasks of its own job that have started on it.
  /// The slots that the gang's loading attempt needs. It already holds their GPUs and memory.
  WorkerRanking loading_slots;
  EffectivePriority priority;
  GangProgress progress;
  bool is_ready = false;          ///< Its gang's input is complete.
  bool is_for_producers = false;  ///< It belongs to the tasks that produce its gang's batches.

  bool is_loading() const { return !loading_slots.empty(); }
  DeviceAmounts get_loading_devices(WorkerId worker_id) const {
    return DeviceAmounts::for_slots(rank_resources, loading_slots.get_count(worker_id));
  }
};

struct RunningGang {
  StageKey stage;
  JobEntry* job = nullptr;
  std::vector<WorkerSlots> nodes;
  RankResources rank_resources;
  GangProgress progress;
  bool is_guaranteed = false;
  uint32_t slot_count = 0;
  TimePoint save_time;                          ///< Of the attempt's last checkpoint, or else of its start.
  std::optional<Duration> checkpoint_interval;  ///< From the previous save_time to the current one.
  uint32_t maximum_rank_count = 0;              ///< If it is nonzero, a restart could have that many ranks.
  std::optional<std::pair<TimePoint, double>> first_progress;  ///< The completed fraction, and when.
  std::optional<TimePoint> expected_end_time;
};

class SlotLedger {
 public:
  explicit SlotLedger(WorkerTable& workers) : workers_(workers) {}

  /// Sets the time to which later changes of usage are attributed.
  void set_time(TimePoint now) { now_ = now; }

  /// Uses an idle slot of `lender`, or an unreserved slot if `lender` is null. Consumes one of the job's
  /// guaranteed_waiting_task_count.
  AllocationId allocate_task(JobEntry& job, StageKey stage, WorkerId worker_id, Reservation* lender);
  AllocationId allocate_service(JobEntry& job, StageKey stage, WorkerId worker_id);
  /// Sets the gang's slot_count and save_time.
  AllocationId allocate_gang(RunningGang gang);
  /// Ignores an unknown `allocation_id`.
  void release_allocation(AllocationId allocation_id);
  /// Releases a task and returns its placement.
  ProcessPlacement evict_task(AllocationId allocation_id);
  /// Returns 0 unless the allocation is that of a running gang.
  uint32_t get_slot_count(AllocationId allocation_id) const;
  const std::map<AllocationId, RunningGang>& get_gangs() const { return gangs_; }
  RunningGang& get_gang(AllocationId allocation_id) { return gangs_.at(allocation_id); }
  void record_checkpoint(RunningGang& gang) const;
  void record_progress(RunningGang& gang, double completed_fraction) const;
  /// Returns the task's worker, and the reservation that holds its slot, or nullptr.
  std::pair<WorkerId, Reservation*> get_task_slot(AllocationId task) const {
    return {processes_.at(task).worker_id, processes_.at(task).lender};
  }
  const std::map<EffectivePriority, std::set<AllocationId>>& get_unguaranteed_tasks() const {
    return unguaranteed_tasks_;
  }
  /// The job's oldest tasks gain the guarantee, and its youngest lose it.
  void set_guaranteed_task_count(JobEntry& job, uint32_t task_count);
  std::map<StageKey, AllocationId> list_gang_allocations() const;
  /// Returns the slots of the running gangs with `defers_slots` that have the user and the priority of `job`.
  WorkerRanking list_predecessor_slots(const JobEntry& job) const;
  /// Counts the allocations and the releases so far.
  uint64_t get_change_count() const { return 2 * allocation_count_ - processes_.size() - gangs_.size(); }

  void reserve_free_slots(Reservation& reservation, WorkerSlots slots);
  /// Reserves the unreserved slot of `task`, which becomes a borrower.
  void reserve_task_slot(Reservation& reservation, AllocationId task);
  /// Reserves the slots of the worker's youngest tasks of `priority`, which become borrowers.
  void reserve_task_slots(Reservation& reservation, WorkerSlots slots, EffectivePriority priority);
  /// Reserves up to `maximum_count` unreserved slots of `tier` that run tasks of the reservation's own job.
  void reserve_owner_task_slots(Reservation& reservation, const WorkerTier& tier, uint32_t maximum_count);
  /// Moves idle slots first, then slots with their borrowers, and those of the source's own job last.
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
  /// A task or a service instance.
  struct Process {
    StageKey stage;
    JobEntry* job = nullptr;
    WorkerId worker_id;
    Reservation* lender = nullptr;
    bool is_guaranteed = false;
    bool owns_slot = true;  ///< As in EffectivePriority.

    EffectivePriority get_priority() const {
      return is_guaranteed ? kGuaranteedPriority : EffectivePriority{false, job->policy.priority, owns_slot};
    }
  };

  void add_used_slots(JobEntry& job, int64_t slot_count);
  void release_gang(AllocationId allocation_id);
  void set_task_guaranteed(AllocationId allocation_id, bool is_guaranteed);
  // The callers of the next three functions reindex the worker.
  void attach_task(AllocationId allocation_id, Reservation* lender);
  void detach_task(AllocationId allocation_id);
  void resize_reservation(Reservation& reservation, WorkerEntry& worker, int64_t difference);
  /// Reindexes `worker`, after dropping its reservations if adopted work occupies their slots.
  void reconcile_worker(WorkerEntry& worker);

  WorkerTable& workers_;
  std::unordered_map<AllocationId, Process> processes_;
  std::map<AllocationId, RunningGang> gangs_;
  std::map<EffectivePriority, std::set<AllocationId>> unguaranteed_tasks_;
  std::vector<WorkerId> freed_workers_;
  uint64_t allocation_count_ = 0;
  TimePoint now_;
};

}  // namespace lockstep::scheduling
