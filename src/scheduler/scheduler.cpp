#include "scheduler/scheduler.h"

#include "scheduler/gang_packing.h"
#include "scheduler/loading_placement.h"
#include "scheduler/node_layout.h"
#include "scheduler/rank_packing.h"
#include "scheduler/scheduling_pass.h"
#include "scheduler/service_placement.h"
#include "scheduler/stage_reference.h"
#include "scheduler/stored_reservations.h"

namespace lockstep {
namespace {

using scheduling::GangWaitState;
using scheduling::JobEntry;
using scheduling::WaitingGang;
using scheduling::WaitingStage;
using scheduling::WorkerEntry;
using scheduling::WorkerPool;

// Time alone changes decisions through timeouts and the decay of usage.
constexpr Duration kTimerInterval = std::chrono::milliseconds(100);
// A QueueRecord omits shorter waits, and users with a lower usage in slots.
constexpr Duration kMinimumStoredWait = std::chrono::milliseconds(500);
constexpr double kMinimumStoredUsage = 1e-6;

/// The state of an earlier leader, until the first pass.
struct RestoredState {
  proto::ReservationsRecord reservations;
  proto::QueueRecord queue;
  Duration usage_age{};
  std::set<AllocationId> borrowers;
};

std::string describe_labels(const std::vector<std::string>& labels) {
  std::string text;
  for (const std::string& label : labels)
    text += fmt::format("{}'{}'", text.empty() ? " with labels " : ", ", label);
  return text;
}

std::string describe_unreachable_workers(const WorkerPool& pool) {
  const size_t count = pool.tiers[WorkerPool::kUnreachableTier].total_slots.get_entries().size();
  return count == 0
             ? ""
             : fmt::format("; quarantined workers that are defective or that their peers cannot reach: {}",
                           count);
}

std::string describe_gang_wait(const WaitingGang& gang, const scheduling::WorkerTable& workers) {
  const RankResources& resources = gang.request.rank_resources;
  const std::string demand = gang.needs_only_slots()
                                 ? fmt::format("{} slots", gang.slot_count)
                                 : fmt::format("{} ranks with {} each",
                                               gang.slot_count / resources.core_count, to_string(resources));
  switch (gang.state) {
    case GangWaitState::kInputUnavailable:
      return "waiting for its input or checkpoint to be readable";
    case GangWaitState::kExceedsLiveCapacity:
      return fmt::format(
          "needs {}, but the live workers{} {} {}{}", demand,
          describe_labels(gang.job->policy.required_labels), gang.needs_only_slots() ? "have" : "can hold",
          count_capacity_slots(gang, workers, gang.job->pool->get_live_tiers()) / resources.core_count,
          describe_unreachable_workers(*gang.job->pool));
    case GangWaitState::kExceedsSpareCapacity:
      return fmt::format("needs {}, which would leave none to the input of a gang that precedes it", demand);
    case GangWaitState::kAccumulating: {
      uint64_t slot_count = 0;
      for (const auto& [count, worker_id] : gang.reservation.slots.get_entries())
        slot_count += count_obtainable_slots(gang, {workers}, worker_id);
      return fmt::format("first in the queue; has accumulated {} of {}", slot_count / resources.core_count,
                         demand);
    }
    case GangWaitState::kReserved:
      return fmt::format("has reserved {}; waiting for its input or checkpoint to be readable", demand);
    case GangWaitState::kAwaitingPredecessor:
      return "waiting for its input, or for an earlier loading gang of its user to take its slots";
    case GangWaitState::kLoading:
      return fmt::format("loading; has reserved {} of {} slots{}", gang.reservation.slots.get_total(),
                         gang.slot_count, gang.request.is_ready ? "" : "; waiting for the rest of its input");
    case GangWaitState::kQueued:
      break;
  }
  return fmt::format("waiting for {} behind jobs that precede it by priority, fair share or age", demand);
}

scheduling::DeviceAmounts get_free_devices(const WorkerEntry* worker) {
  if (worker == nullptr) return {};
  return scheduling::DeviceAmounts(worker->devices) -= scheduling::sum_held_devices(*worker);
}

}  // namespace

struct Scheduler::State {
  SchedulerOptions options;
  scheduling::WorkerTable workers;
  scheduling::SlotLedger ledger{workers};
  scheduling::WaitQueues queues;
  scheduling::AccountTable accounts;
  std::unordered_map<JobId, JobEntry> jobs;
  std::unordered_map<std::string, scheduling::UserShare> shares;
  std::vector<StageKey> new_stages;  ///< Their request_time is not set yet.
  bool has_changed = false;
  TimePoint next_timer_time = TimePoint::min();
  std::unique_ptr<RestoredState> restored_state;

  JobEntry& get_job(JobId job_id) {
    const auto entry = jobs.find(job_id);
    LOCKSTEP_CHECK(entry != jobs.end());
    return entry->second;
  }

  scheduling::RunningGang* find_running_gang(StageKey stage) {
    for (const AllocationId allocation_id : get_job(stage.job_id).gangs) {
      if (scheduling::RunningGang& gang = ledger.get_gang(allocation_id); gang.stage == stage) return &gang;
    }
    return nullptr;
  }

  scheduling::UserShare& get_or_add_share(const std::string& user) {
    return shares.try_emplace(user, options.usage_half_life).first->second;
  }

  /// A reservation that loses slots here replaces them in the next pass.
  void apply_worker_change(const WorkerEntry& worker, bool keeps_reservations) {
    if (!keeps_reservations) ledger.clear_reservations_on_worker(worker.worker_id);
    workers.reindex_worker(worker);
    has_changed = true;
  }

  /// Calls `visit(stage, waiting, lacks_input)` for each stage to which the queue_timeout applies.
  template <typename Visit>
  void visit_timed_stages(Visit visit) {
    for (auto& [stage, tasks] : queues.tasks) visit(stage, tasks, false);
    for (auto& [stage, instances] : queues.services) visit(stage, instances, false);
    for (auto& [stage, gang] : queues.gangs) {
      // The job's service instances, which use no slots, may be producing the input.
      if (gang.request.is_ready || !gang.job->has_allocations()) visit(stage, gang, !gang.request.is_ready);
    }
  }

  std::vector<StageKey> list_expired_stages(TimePoint now) {
    std::vector<StageKey> stages;
    visit_timed_stages([&](StageKey stage, const WaitingStage& waiting, bool /*lacks_input*/) {
      if (waiting.get_stalled_duration(now) > waiting.job->policy.queue_timeout) stages.push_back(stage);
    });
    return stages;
  }

  void restore_waits(const proto::QueueRecord& record, TimePoint now) {
    std::map<std::pair<StageKey, bool>, Duration> durations;
    for (const proto::QueueRecord::Wait& wait : record.waits()) {
      durations[{decode_stage_key(wait.stage()), wait.lacks_input()}] =
          std::chrono::milliseconds(wait.elapsed_milliseconds());
    }
    visit_timed_stages([&](StageKey stage, WaitingStage& waiting, bool lacks_input) {
      const auto entry = durations.find({stage, lacks_input});
      // A release during the recovery has restarted the job's timeouts.
      if (entry != durations.end() && waiting.job->last_release_time == TimePoint::min())
        waiting.request_time = now - entry->second;
    });
  }

  void apply_restored_state(const RestoredState& restored, TimePoint now) {
    restore_reservations(restored.reservations, restored.borrowers, workers, ledger, queues);
    restore_waits(restored.queue, now);
    for (const proto::QueueRecord::Usage& usage : restored.queue.usages()) {
      get_or_add_share(usage.user())
          .extrapolate_average(usage.average_slot_count(), usage.slot_count(), restored.usage_age, now);
    }
  }
};

Scheduler::Scheduler(const SchedulerOptions& options) : state_(std::make_unique<State>()) {
  state_->options = options;
}

Scheduler::~Scheduler() = default;

void Scheduler::set_worker(WorkerId worker_id, const WorkerResources& resources) {
  WorkerEntry& worker = state_->workers.get_or_add_worker(worker_id);
  std::set<std::string> labels(resources.labels.begin(), resources.labels.end());
  const scheduling::DeviceAmounts devices{resources.gpu_count, resources.memory_bytes};
  if (worker.slot_count == resources.slot_count && worker.devices == devices && worker.labels == labels)
    return;
  worker.devices = devices;
  worker.slot_count = resources.slot_count;
  worker.labels = std::move(labels);
  state_->apply_worker_change(worker, /*keeps_reservations=*/false);
}

void Scheduler::set_worker_live(WorkerId worker_id, bool is_live) {
  WorkerEntry& worker = state_->workers.get_or_add_worker(worker_id);
  worker.is_live = is_live;
  state_->apply_worker_change(worker, worker.accepts_work());
}

void Scheduler::set_worker_draining(WorkerId worker_id, bool is_draining) {
  WorkerEntry& worker = state_->workers.get_or_add_worker(worker_id);
  worker.is_draining = is_draining;
  state_->apply_worker_change(worker, worker.accepts_work());
}

void Scheduler::set_worker_condition(WorkerId worker_id, WorkerCondition condition) {
  WorkerEntry& worker = state_->workers.get_or_add_worker(worker_id);
  const WorkerCondition previous_condition = std::exchange(worker.condition, condition);
  state_->apply_worker_change(worker, /*keeps_reservations=*/condition <= previous_condition);
}

uint32_t Scheduler::get_free_slot_count(WorkerId worker_id) const {
  const WorkerEntry* worker = state_->workers.find_worker(worker_id);
  if (worker == nullptr) return 0;
  return std::max<int64_t>(worker->count_unclaimed_slots(), 0) + worker->reserved_slot_count -
         worker->borrowed_slot_count;
}

uint32_t Scheduler::get_free_gpu_count(WorkerId worker_id) const {
  return get_free_devices(state_->workers.find_worker(worker_id)).gpu_count;
}

uint64_t Scheduler::get_free_memory_bytes(WorkerId worker_id) const {
  return get_free_devices(state_->workers.find_worker(worker_id)).memory_bytes;
}

Status Scheduler::check_gang_size(uint32_t rank_count, const std::vector<std::string>& required_labels,
                                  const RankResources& resources, uint32_t producer_slot_count) const {
  const std::vector<const WorkerEntry*> workers = state_->workers.list_workers(required_labels);
  uint64_t fitting_count = 0;
  uint64_t slot_count = 0;
  RankResources largest{.core_count = 0};
  for (const WorkerEntry* worker : workers) {
    slot_count += worker->slot_count;
    const auto [gpu_count, memory_bytes] = worker->devices;
    fitting_count += resources.count_fitting_ranks(worker->slot_count, gpu_count, memory_bytes);
    largest = {std::max(largest.core_count, worker->slot_count),
               std::max<uint32_t>(largest.gpu_count, gpu_count),
               std::max(largest.memory_bytes, memory_bytes)};
  }
  if (rank_count <= fitting_count) {
    const uint64_t rank_slot_count = uint64_t{rank_count} * resources.core_count;
    if (rank_slot_count + producer_slot_count <= slot_count) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "the ranks' {} slots and producer_slot_count {} exceed the {} slots of the cluster's workers{}",
        rank_slot_count, producer_slot_count, slot_count, describe_labels(required_labels));
  }
  if (resources == RankResources()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "rank_count {} exceeds the {} slots of the cluster's workers{}", rank_count,
                      fitting_count, describe_labels(required_labels));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "rank_count {} exceeds the {} ranks with {} each that fit on the cluster's {} workers{}, "
                    "each of which has at most {}",
                    rank_count, fitting_count, to_string(resources), workers.size(),
                    describe_labels(required_labels), to_string(largest));
}

uint64_t Scheduler::count_known_slots() const {
  uint64_t count = 0;
  for (const WorkerEntry* worker : state_->workers.list_workers({})) count += worker->slot_count;
  return count;
}

void Scheduler::set_accounts(const proto::AccountsRecord& record) {
  for (auto& [job_id, job] : state_->jobs) {
    if (job.account != nullptr) revoke_guarantee(job_id, job, state_->ledger, state_->queues);
    state_->accounts.remove_job(job_id, job);
  }
  state_->accounts.set_accounts(record);
  for (auto& [job_id, job] : state_->jobs) state_->accounts.add_job(job_id, job);
  state_->has_changed = true;
}

const proto::Account* Scheduler::find_account(const std::string& user) const {
  const scheduling::AccountEntry* account = state_->accounts.find_account(user);
  return account == nullptr ? nullptr : &account->definition;
}

std::vector<uint32_t> Scheduler::list_account_slot_counts() const {
  std::vector<uint32_t> counts;
  for (const scheduling::AccountEntry& account : state_->accounts.get_accounts()) {
    uint32_t& count = counts.emplace_back();
    for (const auto& [key, job] : account.jobs) count += job->used_slot_count;
  }
  return counts;
}

void Scheduler::add_job(JobId job_id, const JobPolicy& policy) {
  auto& share = state_->get_or_add_share(policy.user);
  JobEntry job{
      .policy = policy, .pool = state_->workers.acquire_pool(policy.required_labels), .share = &share};
  const auto [entry, is_new] = state_->jobs.emplace(job_id, std::move(job));
  LOCKSTEP_CHECK(is_new);
  state_->accounts.add_job(job_id, entry->second);
}

void Scheduler::remove_job(JobId job_id) {
  const auto entry = state_->jobs.find(job_id);
  if (entry == state_->jobs.end()) return;
  for (const StageKey stage : list_job_stages(state_->queues.tasks, job_id)) set_task_demand(stage, 0);
  for (const StageKey stage : list_job_stages(state_->queues.services, job_id)) set_service_demand(stage, 0);
  for (const StageKey stage : list_job_stages(state_->queues.gangs, job_id)) withdraw_gang(stage);
  for (const StageKey stage : list_job_stages(state_->queues.producers, job_id))
    set_producer_slot_count(stage, 0);
  JobEntry& job = entry->second;
  for (const auto* allocations : {&job.gangs, &job.guaranteed_tasks, &job.other_tasks, &job.services}) {
    while (!allocations->empty()) release_allocation(*allocations->begin());
  }
  state_->accounts.remove_job(job_id, job);
  state_->jobs.erase(entry);
}

uint32_t Scheduler::get_used_slot_count(JobId job_id) const {
  const auto entry = state_->jobs.find(job_id);
  return entry == state_->jobs.end() ? 0 : entry->second.used_slot_count;
}

uint64_t Scheduler::count_spare_ranks(JobId job_id, const RankResources& resources) const {
  WaitingGang gang;
  gang.job = &state_->get_job(job_id);
  gang.reservation.priority = gang.job->get_priority();
  gang.request.rank_resources = resources;
  return count_obtainable_slots(gang, {state_->workers, std::span(gang.job->pool->tiers).first(1)}) /
         resources.core_count;
}

std::set<WorkerId> Scheduler::select_spare_workers(JobId job_id, std::span<const WorkerSlots> nodes,
                                                   const RankResources& resources,
                                                   const std::set<WorkerId>& previous_ids,
                                                   size_t count) const {
  WaitingGang gang;
  gang.job = &state_->get_job(job_id);
  gang.reservation.priority = gang.job->get_priority();
  gang.request.rank_resources = resources;
  gang.request.spare_workers = previous_ids;
  gang.previous_slots = scheduling::convert_to_slots({nodes.begin(), nodes.end()}, resources);
  return scheduling::select_spare_workers(gang, state_->workers, count);
}

bool Scheduler::accepts_work(WorkerId worker_id) const {
  const WorkerEntry* worker = state_->workers.find_worker(worker_id);
  return worker != nullptr && worker->accepts_work();
}

bool Scheduler::has_demand_before_retry(JobId job_id, std::span<const WorkerId> worker_ids) const {
  const int32_t priority = state_->get_job(job_id).policy.priority;
  const auto precedes_retry = [&](const JobEntry& job, bool is_retry) {
    if (job.policy.priority < priority || (job.policy.priority == priority && !is_retry)) return false;
    return std::ranges::any_of(worker_ids, [&](WorkerId worker_id) {
      return job.pool->tiers[WorkerPool::kHealthyTier].contains(worker_id);
    });
  };
  const auto is_preceding_gang = [&](const auto& entry) {
    const WaitingGang& gang = entry.second;
    return (gang.state == GangWaitState::kQueued || gang.state == GangWaitState::kAccumulating) &&
           precedes_retry(*gang.job, gang.request.is_retry);
  };
  return std::ranges::any_of(state_->queues.gangs, is_preceding_gang) ||
         std::ranges::any_of(state_->queues.tasks, [&](const auto& entry) {
           return precedes_retry(*entry.second.job, /*is_retry=*/false);
         });
}

void Scheduler::set_task_demand(StageKey stage, uint32_t task_count) {
  if (!state_->queues.tasks.contains(stage)) {
    if (task_count == 0) return;
    state_->new_stages.push_back(stage);
  }
  state_->queues.set_task_demand(state_->get_job(stage.job_id), stage, task_count);
  state_->has_changed = true;
}

void Scheduler::set_task_retries(StageKey stage, TaskRetries retries) {
  auto& stages = state_->queues.services.contains(stage) ? state_->queues.services : state_->queues.tasks;
  const auto entry = stages.find(stage);
  if (entry == stages.end()) return;
  if (retries.task_count == 0) entry->second.avoidance_start_time.reset();
  entry->second.retries = std::move(retries);
}

void Scheduler::set_service_demand(StageKey stage, uint32_t instance_count) {
  if (instance_count == 0) {
    state_->queues.services.erase(stage);
    return;
  }
  const auto [entry, is_new] = state_->queues.services.try_emplace(stage);
  if (is_new) state_->new_stages.push_back(stage);
  entry->second.job = &state_->get_job(stage.job_id);
  entry->second.process_count = instance_count;
  state_->has_changed = true;
}

std::vector<WorkerId> Scheduler::rank_service_workers(const std::vector<std::string>& required_labels) {
  return scheduling::rank_service_workers(state_->workers, *state_->workers.acquire_pool(required_labels));
}

void Scheduler::request_gang(StageKey stage, const GangRequest& request) {
  LOCKSTEP_CHECK(request.rank_count > 0);
  const auto [entry, is_new] = state_->queues.gangs.try_emplace(stage);
  WaitingGang& gang = entry->second;
  // The wait for slots and the wait for input each have the whole queue_timeout.
  if (is_new || request.is_ready != gang.request.is_ready) state_->new_stages.push_back(stage);
  if (request.rank_count != gang.request.rank_count) {
    state_->ledger.clear_reservation(gang.reservation);
    gang.slot_count = request.rank_count * request.rank_resources.core_count;
  }
  gang.job = gang.reservation.job = &state_->get_job(stage.job_id);
  gang.reservation.stage = stage;
  gang.reservation.rank_resources = request.rank_resources;
  gang.reservation.priority = gang.job->get_priority();
  gang.reservation.progress = request.progress;
  gang.job->defers_slots |= request.defers_slots;
  if (request.loading_nodes != gang.request.loading_nodes) {
    state_->ledger.set_loading_slots(
        gang.reservation, scheduling::convert_to_slots(request.loading_nodes, request.rank_resources));
    if (gang.reservation.is_loading()) gang.slot_count = gang.reservation.loading_slots.get_total();
  }
  gang.request = request;
  gang.previous_slots = scheduling::convert_to_slots(request.previous_nodes, request.rank_resources);
  state_->has_changed = true;
}

void Scheduler::set_producer_slot_count(StageKey stage, uint32_t slot_count) {
  auto& reservations = state_->queues.producers;
  if (const auto entry = reservations.find(stage); entry != reservations.end()) {
    if (entry->second.slot_count == slot_count) return;
    state_->ledger.clear_reservation(entry->second.reservation);
    reservations.erase(entry);
    state_->has_changed = true;
  }
  if (slot_count == 0) return;
  WaitingGang& producers = reservations[stage];
  producers.job = producers.reservation.job = &state_->get_job(stage.job_id);
  producers.reservation.stage = stage;
  producers.reservation.priority = producers.job->get_priority();
  producers.reservation.is_for_producers = true;
  producers.request = {.rank_count = slot_count, .is_ready = false, .reserves_slots = true};
  producers.slot_count = slot_count;
  state_->has_changed = true;
}

void Scheduler::withdraw_gang(StageKey stage) {
  const auto entry = state_->queues.gangs.find(stage);
  if (entry == state_->queues.gangs.end()) return;
  state_->ledger.clear_reservation(entry->second.reservation);
  state_->ledger.set_loading_slots(entry->second.reservation, {});
  state_->queues.gangs.erase(entry);
  state_->has_changed = true;
}

std::vector<WorkerId> Scheduler::list_reservation_workers(StageKey stage, size_t spare_count) const {
  const auto entry = state_->queues.gangs.find(stage);
  if (entry == state_->queues.gangs.end() || entry->second.reservation.slots.empty()) return {};
  const WaitingGang& gang = entry->second;
  std::vector<WorkerId> worker_ids;
  for (const auto& [count, worker_id] : gang.reservation.slots.get_entries()) worker_ids.push_back(worker_id);
  const size_t maximum_count = worker_ids.size() + spare_count;
  scheduling::WorkerRanking spares = gang.job->pool->tiers[WorkerPool::kHealthyTier].free_slots;
  while (!spares.empty() && worker_ids.size() < maximum_count) {
    const WorkerId worker_id = spares.find_largest(0);
    spares.set_count(worker_id, 0);
    if (gang.reservation.slots.get_count(worker_id) == 0) worker_ids.push_back(worker_id);
  }
  return worker_ids;
}

void Scheduler::record_gang_checkpoint(StageKey stage) {
  if (scheduling::RunningGang* gang = state_->find_running_gang(stage))
    state_->ledger.record_checkpoint(*gang);
  state_->has_changed |= !state_->queues.gangs.empty() || !state_->queues.tasks.empty();
}

void Scheduler::record_gang_progress(StageKey stage, double completed_fraction, uint32_t maximum_rank_count) {
  scheduling::RunningGang* gang = state_->find_running_gang(stage);
  if (gang == nullptr) return;
  gang->maximum_rank_count = maximum_rank_count;
  state_->ledger.record_progress(*gang, completed_fraction);
}

void Scheduler::release_allocation(AllocationId allocation_id) {
  state_->ledger.release_allocation(allocation_id);
  state_->has_changed = true;
}

AllocationId Scheduler::adopt_task(StageKey stage, WorkerId worker_id, bool is_borrowed) {
  state_->has_changed = true;
  const AllocationId task =
      state_->ledger.allocate_task(state_->get_job(stage.job_id), stage, worker_id, nullptr);
  if (is_borrowed && state_->restored_state) state_->restored_state->borrowers.insert(task);
  return task;
}

AllocationId Scheduler::adopt_service(StageKey stage, WorkerId worker_id) {
  return state_->ledger.allocate_service(state_->get_job(stage.job_id), stage, worker_id);
}

AllocationId Scheduler::adopt_gang(StageKey stage, const std::vector<WorkerSlots>& nodes,
                                   const RankResources& resources, bool defers_slots, GangProgress progress) {
  state_->has_changed = true;
  state_->get_job(stage.job_id).defers_slots |= defers_slots;
  return state_->ledger.allocate_gang({stage, &state_->get_job(stage.job_id),
                                       scheduling::convert_to_slots(nodes, resources), resources, progress});
}

proto::ReservationsRecord Scheduler::make_reservations_record() const {
  return scheduling::make_reservations_record(state_->queues, state_->ledger);
}

proto::QueueRecord Scheduler::make_queue_record(TimePoint now, double unix_time_seconds) {
  proto::QueueRecord record;
  state_->visit_timed_stages([&](StageKey stage, const WaitingStage& waiting, bool lacks_input) {
    const Duration duration = waiting.get_stalled_duration(now);
    if (duration < kMinimumStoredWait) return;
    proto::QueueRecord::Wait& wait = *record.add_waits();
    *wait.mutable_stage() = encode_stage_key(stage);
    wait.set_elapsed_milliseconds(duration / std::chrono::milliseconds(1));
    wait.set_lacks_input(lacks_input);
  });
  for (auto& [user, share] : state_->shares) {
    if (share.compute_usage(now) < kMinimumStoredUsage) continue;
    proto::QueueRecord::Usage& usage = *record.add_usages();
    usage.set_user(user);
    usage.set_slot_count(share.get_slot_count());
    usage.set_average_slot_count(share.compute_usage(now) - share.get_slot_count());
    record.set_unix_time_seconds(unix_time_seconds);
  }
  return record;
}

uint64_t Scheduler::get_usage_change_count() const { return state_->ledger.get_change_count(); }

void Scheduler::restore_records(const proto::ReservationsRecord& reservations,
                                const proto::QueueRecord& queue, double unix_time_seconds) {
  const Duration usage_age = from_seconds(std::max(0.0, unix_time_seconds - queue.unix_time_seconds()));
  state_->restored_state = std::make_unique<RestoredState>(RestoredState{reservations, queue, usage_age});
}

SchedulingDecisions Scheduler::make_decisions(TimePoint now) {
  State& state = *state_;
  state.ledger.set_time(now);
  const bool is_timer_due = now >= state.next_timer_time;
  if (!std::exchange(state.has_changed, false) && !is_timer_due) return {};

  for (const StageKey stage : std::exchange(state.new_stages, {})) {
    if (WaitingStage* waiting = state.queues.find_stage(stage)) waiting->request_time = now;
  }
  if (const auto restored = std::exchange(state.restored_state, nullptr))
    state.apply_restored_state(*restored, now);
  SchedulingDecisions decisions = scheduling::SchedulingPass(state.options, state.workers, state.ledger,
                                                             state.queues, state.accounts, now)
                                      .make_decisions(/*grows_gangs=*/is_timer_due);
  state.has_changed |= decisions.is_truncated;
  if (!is_timer_due) return decisions;

  state.next_timer_time = now + kTimerInterval;
  for (const StageKey stage : state.list_expired_stages(now)) {
    decisions.timeouts.push_back({stage, get_wait_reason(stage)});
    set_task_demand(stage, 0);
    set_service_demand(stage, 0);
    withdraw_gang(stage);
  }
  return decisions;
}

std::string Scheduler::get_wait_reason(StageKey stage) const {
  const scheduling::WaitQueues& queues = state_->queues;
  if (const auto gang = queues.gangs.find(stage); gang != queues.gangs.end()) {
    std::string reason = describe_gang_wait(gang->second, state_->workers);
    if (gang->second.preemption_start_time) reason += "; it preempts other gangs at their next checkpoint";
    if (const auto producers = queues.producers.find(stage); producers != queues.producers.end())
      reason += fmt::format("; it also needs {} slots for its producers", producers->second.slot_count);
    return reason;
  }
  const WaitingStage* waiting = state_->queues.find_stage(stage);
  if (waiting == nullptr) return {};
  const std::string labels = describe_labels(waiting->job->policy.required_labels);
  if (queues.services.contains(stage) || waiting->job->pool->get_live_slot_count() == 0) {
    return fmt::format("waiting for a live worker{}{}", labels,
                       describe_unreachable_workers(*waiting->job->pool));
  }
  return fmt::format("{} tasks are waiting for free slots{}", queues.tasks.at(stage).process_count, labels);
}

}  // namespace lockstep
