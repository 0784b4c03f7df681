// Decides which stage gets which worker's slots. Performs no I/O. docs/scheduling.md has the policy.
#pragma once

#include <memory>

#include "lockstep/status.h"
#include "scheduler/scheduling_types.h"

namespace lockstep {
namespace proto {
class Account;
class AccountsRecord;
class QueueRecord;
class ReservationsRecord;
}  // namespace proto

/// Deterministic and not thread-safe. The mutators only record facts; make_decisions acts on them.
class Scheduler {
 public:
  explicit Scheduler(const SchedulerOptions& options = {});
  ~Scheduler();

  /// Adds or updates a worker. A new worker is not live.
  void set_worker(WorkerId worker_id, const WorkerResources& resources);
  /// Only a live worker that is not draining gets new work. Its allocations remain until they are released.
  void set_worker_live(WorkerId worker_id, bool is_live);
  void set_worker_draining(WorkerId worker_id, bool is_draining);
  /// A reservation leaves a worker whose condition gets worse.
  void set_worker_condition(WorkerId worker_id, WorkerCondition condition);
  /// Returns the slots that run nothing, reserved ones included.
  uint32_t get_free_slot_count(WorkerId worker_id) const;
  /// These return what no running or loading gang holds.
  uint32_t get_free_gpu_count(WorkerId worker_id) const;
  uint64_t get_free_memory_bytes(WorkerId worker_id) const;

  /// Returns kInvalidArgument if the workers with `required_labels`, live or not, cannot hold the ranks
  /// and `producer_slot_count` further slots.
  Status check_gang_size(uint32_t rank_count, const std::vector<std::string>& required_labels,
                         const RankResources& resources = {}, uint32_t producer_slot_count = 0) const;

  /// Counts the slots of all workers, live or not.
  uint64_t count_known_slots() const;

  /// Replaces all accounts. It also applies to existing jobs.
  void set_accounts(const proto::AccountsRecord& record);
  /// Returns nullptr for a user without an account. The result is valid until the next set_accounts.
  const proto::Account* find_account(const std::string& user) const;
  /// Returns the slots that each account's jobs use, in the order of the record.
  std::vector<uint32_t> list_account_slot_counts() const;

  /// Must precede every call for a stage of the job. A lower `job_id` is older.
  void add_job(JobId job_id, const JobPolicy& policy);
  /// Withdraws the job's demand and releases its allocations. Ignores an unknown job.
  void remove_job(JobId job_id);
  uint32_t get_used_slot_count(JobId job_id) const;
  /// Counts the further ranks of a gang of the job that healthy workers could take at once.
  uint64_t count_spare_ranks(JobId job_id, const RankResources& resources = {}) const;
  /// Selects up to `count` healthy workers outside `nodes` that could take over any of them at once. It keeps
  /// those of `previous_ids` that still can.
  std::set<WorkerId> select_spare_workers(JobId job_id, std::span<const WorkerSlots> nodes,
                                          const RankResources& resources,
                                          const std::set<WorkerId>& previous_ids, size_t count) const;
  /// Whether the worker is live and not draining.
  bool accepts_work(WorkerId worker_id) const;
  /// Whether a waiting stage would take free slots of `worker_ids` before a retry of the job's gang.
  bool has_demand_before_retry(JobId job_id, std::span<const WorkerId> worker_ids) const;

  /// Sets how many one-slot tasks could start now. Each ProcessPlacement decrements the count.
  void set_task_demand(StageKey stage, uint32_t task_count);
  /// Call after setting a demand. Placements on the avoided workers are meant for the stage's other tasks.
  void set_task_retries(StageKey stage, TaskRetries retries);
  /// Sets the demand for instances that use no slots. They are spread over the workers and never evicted.
  void set_service_demand(StageKey stage, uint32_t instance_count);
  /// Returns the workers with `required_labels` that accept work, the best for a service instance first. The
  /// caller records its choice with adopt_service.
  std::vector<WorkerId> rank_service_workers(const std::vector<std::string>& required_labels);
  /// Queues a gang, or updates its request without changing its position. A GangPlacement consumes the
  /// request. To keep a failed gang's slots, release and request it before the next make_decisions, with
  /// is_retry, and with reserves_slots until it is_ready.
  void request_gang(StageKey stage, const GangRequest& request);
  /// Reserves slots for the tasks of the job that produce the gang's input. A waiting gang starts only
  /// together with them. Once it runs, they precede all other demand, and it is preempted if gangs hold all
  /// other slots.
  void set_producer_slot_count(StageKey stage, uint32_t slot_count);
  /// Withdraws the stage's request and reservation, if it has one.
  void withdraw_gang(StageKey stage);
  /// Returns the workers of the stage's reservation, and up to `spare_count` that would replace them.
  std::vector<WorkerId> list_reservation_workers(StageKey stage, size_t spare_count) const;

  /// These two ignore a stage that has no running gang.
  void record_gang_checkpoint(StageKey stage);
  /// With a nonzero `maximum_rank_count`, the gang is preempted when it would end sooner with more ranks.
  void record_gang_progress(StageKey stage, double completed_fraction, uint32_t maximum_rank_count = 0);

  /// Frees the slots. Ignores an allocation that is already released or evicted.
  void release_allocation(AllocationId allocation_id);

  /// Record work that an earlier leader started on known workers. They succeed even if the slots are in use;
  /// such a worker gets no new work until it has a free slot again. `is_borrowed` is that of the task's
  /// placement.
  AllocationId adopt_task(StageKey stage, WorkerId worker_id, bool is_borrowed = false);
  AllocationId adopt_service(StageKey stage, WorkerId worker_id);
  AllocationId adopt_gang(StageKey stage, const std::vector<WorkerSlots>& nodes,
                          const RankResources& resources = {}, bool defers_slots = false,
                          GangProgress progress = {});

  /// These return the state that a later leader passes to restore_records. Call them directly after
  /// make_decisions.
  proto::ReservationsRecord make_reservations_record() const;
  proto::QueueRecord make_queue_record(TimePoint now, double unix_time_seconds);
  /// While this count is constant, the users' usage follows from an earlier QueueRecord.
  uint64_t get_usage_change_count() const;
  /// Takes effect in the first make_decisions, before which the caller adopts the work and repeats the
  /// demand.
  void restore_records(const proto::ReservationsRecord& reservations, const proto::QueueRecord& queue,
                       double unix_time_seconds);

  /// Call it after each batch of events, and a few times a second for timeouts. It is cheap when idle.
  SchedulingDecisions make_decisions(TimePoint now);

  /// Returns why the stage's demand is not met, or an empty string if it has none.
  std::string get_wait_reason(StageKey stage) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
