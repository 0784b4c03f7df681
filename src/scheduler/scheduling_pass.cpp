#include "scheduler/scheduling_pass.h"

#include <algorithm>
#include <limits>
#include <queue>

#include "scheduler/gang_packing.h"
#include "scheduler/node_layout.h"
#include "scheduler/rank_packing.h"

namespace lockstep::scheduling {
namespace {

/// Each worker that runs a job's tasks has to fetch and start its program.
constexpr size_t kOwnerTaskWorkerCount = 32;

/// A waiting gang, or the oldest stage of a task queue. The smallest value is served first.
struct QueuePosition {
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

/// Whether the blocked gang `earlier` accumulates what `later` waits for. Otherwise gangs behind both could
/// keep taking it. A larger rank claims nothing on the workers that are too small for it.
bool claims_resources_of(const WaitingGang& earlier, const WaitingGang& later) {
  const RankResources& first = earlier.request.rank_resources;
  const RankResources& second = later.request.rank_resources;
  return earlier.job->pool == later.job->pool && first.core_count <= second.core_count &&
         first.gpu_count <= second.gpu_count && first.memory_bytes <= second.memory_bytes;
}

class SchedulingPass {
 public:
  SchedulingPass(const SchedulerOptions& options, WorkerTable& workers, SlotLedger& ledger,
                 WaitQueues& queues, TimePoint now)
      : options_(options),
        workers_(workers),
        ledger_(ledger),
        queues_(queues),
        now_(now),
        freed_workers_(ledger.take_freed_workers()) {}

  SchedulingDecisions make_decisions() && {
    enqueue_gangs();
    for (const auto& [key, queue] : queues_.task_queues) enqueue_tasks(queue);
    while (!candidates_.empty()) {
      const Candidate candidate = candidates_.top();
      candidates_.pop();
      if (candidate.gang != nullptr) {
        serve_gang(*candidate.gang);
      } else {
        serve_task_queue(*candidate.task_queue);
      }
    }
    for (Reservation* reservation : unready_reservations_) serve_owner_tasks(*reservation);
    cancel_evicted_placements();
    serve_services();
    return std::move(decisions_);
  }

 private:
  QueuePosition compute_position(const JobEntry& job, StageKey stage) const {
    return {.negated_priority = -int64_t{job.policy.priority},
            .usage = job.share->compute_usage(now_),
            .stage = stage};
  }

  void enqueue_tasks(const std::set<StageKey>& queue) {
    const StageKey stage = *queue.begin();
    candidates_.push(
        {.position = compute_position(*queues_.tasks.at(stage).job, stage), .task_queue = &queue});
  }

  void enqueue_gangs() {
    std::vector<Candidate> holders;
    for (auto& [stage, gang] : queues_.gangs) {
      Candidate candidate{.position = compute_position(*gang.job, stage), .gang = &gang};
      candidate.position.is_unstarted = !gang.request.is_retry;
      if (gang.admission_number) candidate.position.admission_number = *gang.admission_number;
      candidates_.push(candidate);
      if (!gang.reservation.slots.empty()) holders.push_back(candidate);
    }
    std::sort(holders.begin(), holders.end(), std::greater());
    for (const Candidate& holder : holders) later_reservations_.push_back(&holder.gang->reservation);
  }

  /// Adds a worse tier only if the better ones are too small for the gang even when they run nothing.
  std::span<const WorkerTier> select_tiers(const WaitingGang& gang, bool accepts_degraded) const {
    const std::span<const WorkerTier> tiers = gang.job->pool->tiers;
    size_t tier_count = accepts_degraded ? 2 : 1;
    while (tier_count < WorkerPool::kUnreachableTier &&
           count_capacity_slots(gang, workers_, tiers.first(tier_count)) < gang.slot_count)
      ++tier_count;
    return tiers.first(tier_count);
  }

  /// Tasks use quarantined workers only if their job has no others.
  static std::span<const WorkerTier> select_task_tiers(const WorkerPool& pool) {
    constexpr size_t kPreferredTierCount = WorkerPool::kDegradedTier + 1;
    return pool.count_slots(kPreferredTierCount) > 0 ? std::span(pool.tiers).first(kPreferredTierCount)
                                                     : pool.get_live_tiers();
  }

  /// Counts the slots that a gang with a minimum prefers to running with fewer ranks.
  uint64_t count_usable_slots(const WaitingGang& gang) const {
    const std::span<const WorkerTier> tiers = gang.job->pool->tiers;
    // A gang that has had its slots does not wait for other jobs again.
    const bool starts_at_once =
        gang.request.is_ready && (gang.request.is_retry || gang.was_complete || gang.request.shrinks_at_once);
    uint64_t count = starts_at_once
                         ? count_obtainable_slots(gang, {workers_, tiers.first(1), later_reservations_})
                         : count_capacity_slots(gang, workers_, tiers.first(1));
    for (const auto& [severity, worker_id] : tiers[WorkerPool::kDegradedTier].severities.get_entries()) {
      // A gang that needs a worker for its minimum gains nothing by using only some of its slots.
      if (severity >= gang.request.shrink_severity &&
          count >= gang.convert_to_slots(gang.request.minimum_rank_count))
        break;
      const WorkerEntry& worker = workers_.get_worker(worker_id);
      count += starts_at_once
                   ? count_obtainable_slots(gang, {workers_, tiers, later_reservations_}, worker_id)
                   : count_fitting_slots(gang.request.rank_resources, worker.slot_count, worker.devices);
    }
    return count;
  }

  /// Selects the gang's rank count, and gives up the slots on unhealthy workers that it does not need.
  void resize_gang(WaitingGang& gang) {
    const GangRequest& request = gang.request;
    if (request.minimum_rank_count > 0) {
      gang.slot_count =
          std::clamp<uint64_t>(count_usable_slots(gang), gang.convert_to_slots(request.minimum_rank_count),
                               gang.convert_to_slots(request.rank_count));
    }
    const std::vector<WorkerSlots> unhealthy_slots = list_unhealthy_slots(gang.reservation);
    if (unhealthy_slots.empty()) return;
    const SlotSources healthy_sources{workers_, std::span(gang.job->pool->tiers).first(1)};
    uint64_t obtainable_count = count_obtainable_slots(gang, healthy_sources);
    for (const WorkerSlots& slots : unhealthy_slots) obtainable_count += slots.slot_count;
    for (const WorkerSlots& slots : unhealthy_slots) {
      if (obtainable_count <= gang.slot_count) break;
      const uint32_t count = std::min<uint64_t>(slots.slot_count, obtainable_count - gang.slot_count);
      ledger_.unreserve_slots(gang.reservation, {slots.worker_id, count});
      obtainable_count -= count;
    }
  }

  /// Returns whether an earlier gang of the job, which may produce the input of `stage`, needs slots.
  bool has_waiting_producer_gang(StageKey stage) const {
    return std::any_of(queues_.gangs.lower_bound({stage.job_id, 0}), queues_.gangs.find(stage),
                       [](const auto& entry) {
                         return entry.second.request.is_ready || entry.second.request.reserves_slots;
                       });
  }

  /// Returns why `gang` may hold no slots at all.
  std::optional<GangWaitState> find_ineligibility(const WaitingGang& gang) const {
    const GangRequest& request = gang.request;
    if (!request.is_ready && (!request.reserves_slots || has_waiting_producer_gang(gang.reservation.stage))) {
      return GangWaitState::kInputUnavailable;
    }
    if (gang.slot_count > count_capacity_slots(gang, workers_, gang.job->pool->get_live_tiers()))
      return GangWaitState::kExceedsLiveCapacity;
    return std::nullopt;
  }

  void serve_gang(WaitingGang& gang) {
    std::erase(later_reservations_, &gang.reservation);
    resize_gang(gang);
    if (const std::optional<GangWaitState> state = find_ineligibility(gang)) {
      gang.state = *state;
      gang.blocked_time.reset();
      ledger_.clear_reservation(gang.reservation);
      return;
    }
    if (!gang.blocked_time) gang.blocked_time = now_;
    const SlotSources sources{workers_,
                              select_tiers(gang, now_ - *gang.blocked_time >= options_.avoidance_timeout),
                              later_reservations_};
    if (can_complete_reservation(gang, sources)) return complete_gang(gang, sources);
    if (try_overtake_reservations(gang, sources.tiers)) return;
    if (may_accumulate(gang)) {
      accumulate_slots(gang, sources);
    } else if (!try_backfill(gang, sources.tiers)) {
      gang.state = GangWaitState::kQueued;
      ledger_.clear_reservation(gang.reservation);
    }
  }

  /// Of one user's reserving gangs, one that has its input does not wait for one that lacks it. Destroys
  /// `gang` if it returns true.
  bool try_overtake_reservations(WaitingGang& gang, std::span<const WorkerTier> tiers) {
    if (!gang.request.is_ready || !gang.request.reserves_slots) return false;
    std::vector<Reservation*> donors = later_reservations_;
    std::ranges::copy_if(unready_reservations_, std::back_inserter(donors), [&](const Reservation* other) {
      // A job's own tasks have no protection against evictions from its reservation.
      return other->job->used_slot_count == 0 && other->job->share == gang.job->share &&
             other->job->policy.priority == gang.job->policy.priority;
    });
    if (donors.size() == later_reservations_.size() ||
        !can_complete_reservation(gang, {workers_, tiers, donors}))
      return false;
    complete_gang(gang, {workers_, tiers, donors});
    return true;
  }

  /// Destroys `gang` if it is ready.
  void complete_gang(WaitingGang& gang, const SlotSources& sources) {
    const bool held_slots = !gang.reservation.slots.empty();
    const bool lacked_slots = gang.count_missing_slots() > 0;
    std::vector<WorkerSlots> nodes;
    if (gang.request.is_ready || lacked_slots) nodes = match_previous_nodes(gang, sources);
    if (!nodes.empty()) move_reservation(ledger_, gang, sources, nodes);
    grow_reservation(ledger_, gang, sources);
    if (held_slots && gang.needs_only_slots() && !gang.request.is_retry)
      compact_reservation(ledger_, gang.reservation, freed_workers_);
    if (!gang.request.is_ready) {
      gang.blocked_time.reset();
      gang.was_complete = true;
      if (lacked_slots || gang.state != GangWaitState::kReserved)
        decisions_.reservations.push_back(
            {{},
             gang.reservation.stage,
             convert_to_ranks(gang.reservation.slots.list_descending(), gang.request.rank_resources)});
      admit_gang(gang, GangWaitState::kReserved);
      return;
    }
    allocate_reservation(ledger_, gang, nodes.empty() ? order_reserved_workers(gang) : std::move(nodes),
                         decisions_);
    queues_.gangs.erase(decisions_.gangs.back().stage);
  }

  void admit_gang(WaitingGang& gang, GangWaitState state) {
    gang.state = state;
    if (!gang.admission_number) gang.admission_number = ++queues_.admission_count;
    if (!gang.request.is_ready) unready_reservations_.push_back(&gang.reservation);
  }

  /// An admitted gang precedes all tasks of its priority. A user's successive gangs would therefore starve
  /// other users' tasks, unless admission waited for the tasks that precede the gang by fair share. Evicted
  /// tasks are among those from the next pass on.
  bool may_accumulate(const WaitingGang& gang) const {
    if (std::ranges::any_of(accumulations_, [&](const Accumulation& earlier) {
          return claims_resources_of(*earlier.gang, gang);
        }))
      return false;
    if (gang.admission_number || gang.request.is_retry) return true;
    return decisions_.evictions.empty() &&
           std::none_of(blocked_task_jobs_.begin(), blocked_task_jobs_.end(), [&](const JobEntry* job) {
             return job->pool == gang.job->pool && job->share != gang.job->share;
           });
  }

  void accumulate_slots(WaitingGang& gang, const SlotSources& sources) {
    grow_reservation(ledger_, gang, sources);
    admit_gang(gang, GangWaitState::kAccumulating);
    accumulations_.push_back({&gang, compute_backfill_budget(gang)});
  }

  /// Backfill ends once `gang` lacks only the slots of backfilled gangs, so it cannot starve. The limit
  /// leaves it enough slots even if the backfilled gangs never end.
  uint64_t compute_backfill_budget(WaitingGang& gang) const {
    if (gang.request.reserves_slots || gang.request.is_retry || !gang.needs_only_slots()) return 0;
    std::erase_if(gang.backfilled_gangs,
                  [&](AllocationId other) { return ledger_.get_slot_count(other) == 0; });
    uint64_t backfilled_slot_count = 0;
    for (const AllocationId other : gang.backfilled_gangs)
      backfilled_slot_count += ledger_.get_slot_count(other);
    if (backfilled_slot_count >= gang.count_missing_slots()) return 0;
    const uint64_t limit = std::min(static_cast<uint64_t>(options_.backfill_fraction * gang.slot_count),
                                    gang.job->pool->get_live_slot_count() - gang.slot_count);
    return limit - std::min(limit, backfilled_slot_count);
  }

  /// Starts `gang` on slots of an accumulating gang. Destroys `gang` if it returns true.
  bool try_backfill(WaitingGang& gang, std::span<const WorkerTier> tiers) {
    if (!gang.request.is_ready) return false;
    for (auto& [blocked_gang, backfill_slot_budget] : accumulations_) {
      const std::array donors{&blocked_gang->reservation};
      if (gang.slot_count > backfill_slot_budget ||
          gang.job->policy.priority < blocked_gang->job->policy.priority ||
          !can_complete_reservation(gang, {workers_, tiers, donors}))
        continue;
      backfill_slot_budget -= gang.slot_count;
      complete_gang(gang, {workers_, tiers, donors});
      blocked_gang->backfilled_gangs.push_back(decisions_.gangs.back().allocation_id);
      return true;
    }
    return false;
  }

  /// Places one task, because each placement changes the user's position.
  void serve_task_queue(const std::set<StageKey>& queue) {
    const StageKey stage = *queue.begin();
    WaitingProcesses& tasks = queues_.tasks.at(stage);
    const bool is_last_task = queue.size() == 1 && tasks.process_count == 1;
    if (!try_place_task(stage, tasks)) {
      blocked_task_jobs_.push_back(tasks.job);
    } else if (!is_last_task) {
      enqueue_tasks(queue);
    }
  }

  bool try_place_task(StageKey stage, WaitingProcesses& tasks) {
    const auto tiers = select_task_tiers(*tasks.job->pool);
    if (tasks.retries.task_count > 0) {
      if (try_place_retry(stage, tasks, tiers)) return true;
      if (should_delay_retries(tasks, tiers)) return false;
    }
    for (Reservation* reservation : unready_reservations_) {
      if (reservation->job != tasks.job || reservation->idle_slots.empty()) continue;
      place_owner_task(stage, *reservation);
      return true;
    }
    for (const WorkerTier& tier : tiers) {
      if (!tier.free_slots.empty()) {
        place_task(stage, tier.free_slots.find_best_fit(1).worker_id, nullptr);
        return true;
      }
      if (tier.idle_reserved_slots.empty()) continue;
      const WorkerId worker_id = tier.idle_reserved_slots.find_best_fit(1).worker_id;
      if (may_use_reserved_slot(tasks, worker_id)) {
        place_task_on_reserved_slot(stage, *tasks.job, worker_id);
        return true;
      }
    }
    return false;
  }

  bool try_place_retry(StageKey stage, WaitingProcesses& tasks, std::span<const WorkerTier> tiers) {
    for (const WorkerTier& tier : tiers) {
      const auto free_worker = tier.free_slots.find_first_except(tasks.retries.avoided_workers);
      const auto reserved_worker = tier.idle_reserved_slots.find_first_except(tasks.retries.avoided_workers);
      if (!free_worker && !(reserved_worker && may_use_reserved_slot(tasks, *reserved_worker))) continue;
      --tasks.retries.task_count;
      if (free_worker) {
        place_task(stage, *free_worker, nullptr);
      } else {
        place_task_on_reserved_slot(stage, *tasks.job, *reserved_worker);
      }
      return true;
    }
    return false;
  }

  /// Returns whether only retries remain, and they may still wait for a worker on which they have not failed.
  bool should_delay_retries(WaitingProcesses& tasks, std::span<const WorkerTier> tiers) const {
    if (tasks.process_count > tasks.retries.task_count) return false;
    if (!tasks.avoidance_start_time) tasks.avoidance_start_time = now_;
    return now_ - *tasks.avoidance_start_time < options_.avoidance_timeout &&
           std::ranges::any_of(tiers, [&](const WorkerTier& tier) {
             return tier.total_slots.find_first_except(tasks.retries.avoided_workers).has_value();
           });
  }

  Reservation* find_lender(WorkerId worker_id) const {
    return *std::ranges::find_if(workers_.get_worker(worker_id).reservations, [&](const Reservation* other) {
      return other->idle_slots.get_count(worker_id) > 0;
    });
  }

  bool may_use_reserved_slot(const WaitingProcesses& tasks, WorkerId worker_id) const {
    const JobEntry* owner = find_lender(worker_id)->job;
    return tasks.process_count > tasks.retries.protected_task_count || owner == tasks.job ||
           owner->policy.priority < tasks.job->policy.priority;
  }

  void place_task_on_reserved_slot(StageKey stage, const JobEntry& job, WorkerId worker_id) {
    Reservation* lender = find_lender(worker_id);
    // A gang must not evict a task of higher priority, so such a task takes the slot instead of borrowing it.
    if (lender->job->policy.priority < job.policy.priority) {
      ledger_.unreserve_slots(*std::exchange(lender, nullptr), {worker_id, 1});
    }
    place_task(stage, worker_id, lender);
  }

  /// Rotates over the same workers while they are mostly idle, because those have the tasks' program running
  /// and connections from the gang's other workers. Packing the tasks would free no worker, and the gang
  /// would read all their output through a few links.
  void place_owner_task(StageKey stage, Reservation& reservation) {
    const size_t index = reservation.owner_task_count++ % kOwnerTaskWorkerCount;
    WorkerId worker_id = reservation.slots.find_largest(index);
    if (2 * reservation.idle_slots.get_count(worker_id) <= reservation.slots.get_count(worker_id))
      worker_id = reservation.idle_slots.find_largest(index);
    place_task(stage, worker_id, &reservation);
  }

  /// Runs the job's remaining tasks on its reservation, evicting other jobs' tasks from it.
  void serve_owner_tasks(Reservation& reservation) {
    for (const StageKey stage : list_job_stages(queues_.tasks, reservation.stage.job_id)) {
      while (queues_.tasks.contains(stage)) {
        if (reservation.idle_slots.empty()) {
          if (reservation.foreign_borrowers.empty()) return;
          decisions_.evictions.push_back(ledger_.evict_task(*reservation.foreign_borrowers.rbegin()));
        }
        place_owner_task(stage, reservation);
      }
    }
  }

  void place_task(StageKey stage, WorkerId worker_id, Reservation* lender) {
    WaitingProcesses& tasks = queues_.tasks.at(stage);
    const bool is_borrowed = lender != nullptr && lender->job != tasks.job;
    if (!is_borrowed && tasks.retries.protected_task_count > 0) --tasks.retries.protected_task_count;
    decisions_.processes.push_back(
        {ledger_.allocate_task(*tasks.job, stage, worker_id, lender), stage, worker_id, is_borrowed});
    placed_task_jobs_.push_back(tasks.job);
    queues_.set_task_demand(*tasks.job, stage, tasks.process_count - 1);
  }

  /// Moves or requeues, unreported, each task that this pass has both placed and evicted.
  void cancel_evicted_placements() {
    if (decisions_.evictions.empty()) return;
    std::set<AllocationId> evicted;
    for (const ProcessPlacement& eviction : decisions_.evictions) evicted.insert(eviction.allocation_id);
    const std::vector<ProcessPlacement> tasks = std::exchange(decisions_.processes, {});
    for (size_t index = 0; index < tasks.size(); ++index) {
      const ProcessPlacement& task = tasks[index];
      if (evicted.erase(task.allocation_id) == 0) {
        decisions_.processes.push_back(task);
        continue;
      }
      const auto demand = queues_.tasks.find(task.stage);
      const uint32_t task_count = demand == queues_.tasks.end() ? 1 : demand->second.process_count + 1;
      queues_.set_task_demand(*placed_task_jobs_[index], task.stage, task_count);
      queues_.tasks.at(task.stage).request_time = now_;
      try_place_task(task.stage, queues_.tasks.at(task.stage));
    }
    std::erase_if(decisions_.evictions, [&](const ProcessPlacement& eviction) {
      return !evicted.contains(eviction.allocation_id);
    });
  }

  /// Ties go to the highest worker_id, because tasks and gangs fill the lowest first.
  void serve_services() {
    for (auto& [stage, instances] : queues_.services) {
      for (const WorkerTier& tier : instances.job->pool->tiers) {
        for (; instances.process_count > 0 && !tier.service_loads.empty(); --instances.process_count) {
          WorkerId worker_id = tier.service_loads.find_last_smallest().worker_id;
          if (const auto& avoided_workers = instances.retries.avoided_workers;
              avoided_workers.contains(worker_id))
            worker_id = tier.service_loads.find_first_except(avoided_workers).value_or(worker_id);
          decisions_.processes.push_back(
              {ledger_.allocate_service(*instances.job, stage, worker_id), stage, worker_id});
        }
      }
    }
    std::erase_if(queues_.services, [](const auto& entry) { return entry.second.process_count == 0; });
  }

  const SchedulerOptions& options_;
  WorkerTable& workers_;
  SlotLedger& ledger_;
  WaitQueues& queues_;
  const TimePoint now_;
  const std::vector<WorkerId> freed_workers_;

  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates_;
  std::vector<Reservation*> later_reservations_;    ///< Of gangs not yet served, the last in the order first.
  std::vector<Reservation*> unready_reservations_;  ///< Of served gangs that wait for their input.
  std::vector<const JobEntry*> blocked_task_jobs_;
  std::vector<JobEntry*> placed_task_jobs_;  ///< Parallel to the tasks in decisions_.processes.
  std::vector<Accumulation> accumulations_;  ///< Each gang can take the slots of the later ones.
  SchedulingDecisions decisions_;
};

}  // namespace

SchedulingDecisions run_scheduling_pass(const SchedulerOptions& options, WorkerTable& workers,
                                        SlotLedger& ledger, WaitQueues& queues, TimePoint now) {
  return SchedulingPass(options, workers, ledger, queues, now).make_decisions();
}

}  // namespace lockstep::scheduling
