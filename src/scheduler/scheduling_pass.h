// The scheduling policy (docs/scheduling.md).
#pragma once

#include <limits>
#include <queue>

#include "scheduler/account_table.h"
#include "scheduler/victim_selection.h"

namespace lockstep::scheduling {

/// A waiting gang, or the oldest stage of a task queue. The smallest value is served first.
struct QueuePosition {
  bool is_beyond_guarantee = true;
  int64_t negated_priority = 0;
  bool is_unstarted = true;
  uint64_t admission_number = std::numeric_limits<uint64_t>::max();
  double usage = 0;
  StageKey stage;

  friend auto operator<=>(const QueuePosition&, const QueuePosition&) = default;
};

struct Candidate {
  QueuePosition position;
  WaitingGang* gang = nullptr;
  const std::set<StageKey>* task_queue = nullptr;

  bool operator>(const Candidate& other) const { return position > other.position; }
};

struct Accumulation {
  WaitingGang* gang = nullptr;
  uint64_t backfill_slot_budget = 0;
};

/// One traversal of the waiting stages in their total order. It allocates and reserves what the policy
/// allows, and removes the satisfied demand. Its cost depends on the waiting gangs, the users with waiting
/// tasks and the slots that it assigns.
class SchedulingPass {
 public:
  SchedulingPass(const SchedulerOptions& options, WorkerTable& workers, SlotLedger& ledger,
                 WaitQueues& queues, const AccountTable& accounts, TimePoint now)
      : options_(options),
        workers_(workers),
        ledger_(ledger),
        queues_(queues),
        accounts_(accounts),
        now_(now),
        freed_workers_(ledger.take_freed_workers()) {}

  SchedulingDecisions make_decisions(bool grows_gangs) &&;

 private:
  QueuePosition compute_position(const JobEntry& job, StageKey stage) const;
  void enqueue_tasks(const std::set<StageKey>& queue, StageKey first_stage = {});
  void enqueue_gangs();

  // gang_scheduling.cpp
  /// Adds a worse tier only if the better ones are too small for the gang even when they run nothing.
  std::span<const WorkerTier> select_tiers(const WaitingGang& gang, bool accepts_degraded) const;
  /// Returns whether an earlier gang of the job, which may produce the input of `stage`, needs slots.
  bool has_waiting_producer_gang(StageKey stage) const;
  /// Returns why `gang` may hold no slots at all.
  std::optional<GangWaitState> find_ineligibility(const WaitingGang& gang) const;
  void serve_gang(WaitingGang& gang);
  void suspend_gang(WaitingGang& gang, GangWaitState state);
  bool can_complete_gang(const WaitingGang& gang, const SlotSources& sources) const;
  /// Starts a ready gang on the slots of reservations that lack their input, and if necessary preempts their
  /// loading attempts. Destroys `gang` if it returns true.
  bool try_borrow_slots(WaitingGang& gang, SlotSources sources);
  /// Destroys `gang` if it is ready.
  void complete_gang(WaitingGang& gang, const SlotSources& sources);
  /// Destroys `gang`.
  void start_gang(WaitingGang& gang, std::vector<WorkerSlots> nodes);
  void admit_gang(WaitingGang& gang, GangWaitState state);
  /// An admitted gang precedes all tasks of its priority. A user's successive gangs would therefore starve
  /// other users' tasks, unless admission waited for the tasks that precede the gang by fair share. Evicted
  /// tasks are among those from the next pass on.
  bool may_admit(const WaitingGang& gang) const;
  bool may_accumulate(const WaitingGang& gang) const {
    return !has_earlier_accumulation(gang) && may_admit(gang);
  }
  void accumulate_slots(WaitingGang& gang, const SlotSources& sources);
  /// Backfill ends once `gang` lacks only the slots of backfilled gangs, so it cannot starve. The limit
  /// leaves it enough slots even if the backfilled gangs never end.
  uint64_t compute_backfill_budget(WaitingGang& gang) const;
  /// Starts `gang` on slots of an accumulating gang. Destroys `gang` if it returns true.
  bool try_backfill(WaitingGang& gang, std::span<const WorkerTier> tiers);

  // gang_sizing.cpp
  /// Counts the slots that a gang with a minimum prefers to running with fewer ranks.
  uint64_t count_usable_slots(const WaitingGang& gang, std::span<Reservation* const> donors) const;
  /// Includes the slots of the gangs that are worth preempting. The result can be below the gang's minimum.
  uint32_t select_slot_count(const WaitingGang& gang, uint32_t maximum_count);
  /// Gives the gang more slots than its guarantee if its own priority obtains them. It can then be preempted.
  bool try_exceed_guarantee(WaitingGang& gang);
  /// Selects the gang's rank count, and gives up the slots that it does not need, the unhealthy ones first.
  void resize_gang(WaitingGang& gang);
  void release_unhealthy_slots(WaitingGang& gang);
  /// Returns how much sooner the gang would end if it restarted now with the slots that it could get.
  Duration estimate_restart_gain(const RunningGang& gang);
  /// Preempts the running gang that gains most by a restart. Call it before any gang is served.
  void grow_gang();

  // reservation_lending.cpp
  /// Returns the reservations whose slots the gang may take: the later ones, and if it `borrows`, also those
  /// that lack their input. A lender does not take its slots back before it is ready.
  std::vector<Reservation*> list_donors(const WaitingGang& gang, bool borrows) const;
  bool has_earlier_accumulation(const WaitingGang& gang) const;
  /// Returns the slots that gangs must leave to tasks once this one starts. Otherwise the producers of
  /// another gang's input would preempt it again and again. `is_optional` includes those that could not.
  uint32_t count_input_slots(const WaitingGang& gang, bool is_optional = false) const;

  // gang_preemption.cpp
  /// Protected gangs are preempted only for a guarantee, and last. They have at most half of the slots, and
  /// only such as no account guarantees.
  const std::set<const RunningGang*>& get_protected_gangs();
  std::vector<Victim> list_preemptible_gangs(const JobEntry& claimant, bool is_guaranteed);
  /// Returns whether preemptions give `gang` `slot_count` slots. A victim that is about to save a checkpoint
  /// is preempted by a later call, at most checkpoint_timeout after the first, which sets `start_time`.
  bool preempt_gangs(const WaitingGang& gang, const SlotSources& sources, uint64_t slot_count,
                     std::optional<TimePoint>& start_time);
  void add_preemption(StageKey stage, std::string reason);

  // task_claims.cpp
  const WaitingGang* find_gang_awaiting_input(JobId job_id) const;
  /// For guaranteed tasks, and those of a job whose reservation is lent: places one by evicting another task,
  /// or else begins to preempt gangs.
  bool try_claim_slot(StageKey stage, WaitingProcesses& tasks);
  /// Places a task on the slot of the youngest of the tasks with the lowest priority.
  bool try_replace_task(StageKey stage, const WaitingProcesses& tasks, std::span<const WorkerTier> tiers);

  // open_input_scheduling.cpp
  /// A series of loading gangs of one user shares one set of slots, unless another set is free. Returns
  /// whether the gang loads on its predecessor's slots, or waits until it can.
  bool try_follow_predecessor(WaitingGang& gang, const SlotSources& sources);
  /// Loads on slots that other gangs hold now, but will probably have released or can be made to.
  bool try_load_on_used_slots(WaitingGang& gang, const SlotSources& sources);
  void start_loading(WaitingGang& gang, const SlotSources& sources, std::vector<WorkerSlots> nodes);
  /// Destroys `gang` if it takes its slots.
  void serve_loading_gang(WaitingGang& gang);
  /// A worker that is not live either returns, or is lost and thereby fails the attempt.
  std::optional<WorkerId> find_unusable_loading_worker(const WaitingGang& gang,
                                                       std::span<const WorkerTier> tiers) const;
  /// For a ready loading gang whose nodes lack slots.
  void preempt_or_relocate(WaitingGang& gang, const SlotSources& sources);
  void preempt_loading_donors(const GangPlacement& placement, std::span<Reservation* const> donors);
  /// The gang keeps its position and its slots, and starts nothing before its next request.
  void preempt_loading_gang(WaitingGang& gang, std::string reason);
  uint64_t count_producer_slots(const WaitingGang& gang) const;
  /// Returns whether the slots of the gang's producers are available besides its own.
  bool can_complete_producers(const WaitingGang& gang, std::span<Reservation* const> donors) const;
  void reserve_producer_slots(WaitingGang& producers, std::span<Reservation* const> donors);
  /// The gang waits for its producers, so it must yield if gangs hold every slot that they could use.
  void serve_running_producers(WaitingGang& producers);

  // task_scheduling.cpp
  /// Tasks use quarantined workers only if their job has no others.
  static std::span<const WorkerTier> select_task_tiers(const WorkerPool& pool);
  /// Places one task, because each placement changes the user's position.
  void serve_task_queue(const std::set<StageKey>& queue, StageKey stage);
  bool try_place_task(StageKey stage, WaitingProcesses& tasks);
  bool try_place_retry(StageKey stage, WaitingProcesses& tasks, std::span<const WorkerTier> tiers);
  /// Returns whether only retries remain, and they may still wait for a worker on which they have not failed.
  bool should_delay_retries(WaitingProcesses& tasks, std::span<const WorkerTier> tiers) const;
  /// Returns a reservation with an idle slot on the worker that `tasks` may use, or nullptr.
  Reservation* find_lender(const WaitingProcesses& tasks, WorkerId worker_id) const;
  static bool may_use_reserved_slot(const WaitingProcesses& tasks, const Reservation& lender);
  void place_task_on_reserved_slot(StageKey stage, Reservation& lender, WorkerId worker_id);
  /// Rotates over the same workers while they are mostly idle, because those have the tasks' program running
  /// and connections from the gang's other workers. Packing the tasks would free no worker, and the gang
  /// would read all their output through a few links.
  void place_owner_task(StageKey stage, Reservation& reservation);
  /// Runs the job's remaining tasks on its reservation, evicting other jobs' tasks from it.
  void serve_owner_tasks(Reservation& reservation);
  void place_task(StageKey stage, WorkerId worker_id, Reservation* lender);
  /// Moves or requeues, unreported, each task that this pass has both placed and evicted.
  void cancel_evicted_placements();
  /// Ties go to the highest worker_id, because tasks and gangs fill the lowest first.
  void serve_services();

  const SchedulerOptions& options_;
  WorkerTable& workers_;
  SlotLedger& ledger_;
  WaitQueues& queues_;
  const AccountTable& accounts_;
  const TimePoint now_;
  const std::vector<WorkerId> freed_workers_;

  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates_;
  std::vector<Reservation*> later_reservations_;    ///< Of gangs not yet served, the last in the order first.
  std::vector<Reservation*> unready_reservations_;  ///< Of served gangs that wait for their input.
  std::vector<const JobEntry*> blocked_task_jobs_;
  std::vector<JobEntry*> placed_task_jobs_;      ///< Parallel to the tasks in decisions_.processes.
  std::vector<Accumulation> accumulations_;      ///< Each gang can take the slots of the later ones.
  uint64_t unserved_guaranteed_slot_count_ = 0;  ///< Of the waiting gangs and tasks.
  /// The largest WaitingGang::count_input_slots of each pool, account and priority.
  std::map<std::tuple<const WorkerPool*, const AccountEntry*, int32_t>, uint32_t> input_slot_counts_;
  std::optional<std::set<const RunningGang*>> protected_gangs_;
  std::set<StageKey> preempted_stages_;
  SchedulingDecisions decisions_;
};

}  // namespace lockstep::scheduling
