#include "coordinator/core/gangs/gang_attempts.h"

#include "common/rank_resources.h"
#include "coordinator/core/gangs/gang_retry_policy.h"
#include "coordinator/core/records/manifests.h"
#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

constexpr int kMaximumRecordedAttemptCount = 100;
constexpr size_t kMaximumReportSizeBytes = 4096;
/// A loading attempt has waited for a gang if it gets its slots within this time of that gang's end.
constexpr double kHandoverSeconds = 0.1;

std::optional<uint32_t> find_first_rank(const proto::AttemptRecord& attempt, uint32_t worker_id) {
  uint32_t rank = 0;
  for (int index = 0; index < attempt.node_worker_ids_size(); ++index) {
    if (attempt.node_worker_ids(index) == worker_id) return rank;
    rank += attempt.node_rank_counts(index);
  }
  return std::nullopt;
}

/// A retry that keeps the ranks per node also keeps the schedules, so that floating-point sums keep their
/// bits.
bool should_use_single_host_schedules(const proto::GangHistory& history, const Membership& membership) {
  const auto attempt = history.attempts().rbegin();
  if (const auto previous = std::next(attempt);
      previous != history.attempts().rend() && previous->has_uses_single_host_schedules() &&
      std::ranges::equal(previous->node_rank_counts(), attempt->node_rank_counts()))
    return previous->uses_single_host_schedules();
  const std::string& host = membership.get_address({attempt->node_worker_ids(0)}).host();
  return std::ranges::all_of(attempt->node_worker_ids(), [&](uint32_t worker_id) {
    return membership.get_address({worker_id}).host() == host;
  });
}

/// Returns the other job whose gang was the last to release slots of the attempt's workers after
/// `ready_time`.
JobId find_awaited_job(const CoreContext& context, const proto::AttemptRecord& attempt, JobId own_job_id,
                       double ready_time) {
  std::pair<double, JobId> latest{ready_time, {}};
  for (const uint32_t worker_id : attempt.node_worker_ids()) {
    const auto release = context.last_gang_releases.find({worker_id});
    if (release != context.last_gang_releases.end() && release->second.second != own_job_id &&
        release->second.first > latest.first)
      latest = release->second;
  }
  return latest.second;
}

void record_failure(const proto::Failure& failure, proto::AttemptRecord& attempt) {
  proto::AttemptInfo& info = *attempt.mutable_info();
  info.set_abort_reason(failure.error().message());
  info.set_log_tail(failure.log_tail());
  const uint32_t worker_id =
      failure.has_suspect_worker_id() ? failure.suspect_worker_id() : failure.reporting_worker_id();
  if (worker_id != 0) info.set_failed_worker_id(worker_id);
  const std::optional<uint32_t> rank =
      failure.has_process_index() ? failure.process_index() : find_first_rank(attempt, worker_id);
  if (rank) info.set_failed_rank(*rank);
}

}  // namespace

GangAttempts::~GangAttempts() {
  while (!processes_.empty()) unregister_attempt(processes_.begin()->first);
}

Status GangAttempts::restore_record(const RecordSnapshot& snapshot) {
  const std::string record_key = make_stage_key(key_.job_id, key_.stage_index);
  proto::GangRecord record;
  LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(record_key, record));
  if (record.history().attempts().empty()) {
    return make_error(ErrorCode::kDataLoss, "metadata record {} has no attempt", record_key);
  }
  durable_history_ = history_ = record.history();
  if (record.has_manifest()) exchange_last_commit(record.manifest());
  for (const proto::AttemptRecord& attempt : history_.attempts())
    register_attempt(attempt, /*has_processes=*/has_active_attempt() && &attempt == &get_last_attempt());
  if (has_active_attempt() && !is_awaiting_slots()) {
    const proto::Stage& spec = stage_.get_spec();
    allocation_id_ = context_.scheduler.adopt_gang(key_, list_nodes(), get_rank_resources(spec),
                                                   spec.defers_slots(), get_progress());
  }
  return {};
}

AttemptId GangAttempts::start_attempt(const GangPlacement& placement, Fingerprint input_fingerprint,
                                      double ready_time) {
  ++context_.counters.gang_attempt_count;
  allocation_id_ = placement.allocation_id;
  const uint32_t attempt_number =
      history_.attempts().empty() ? 1 : get_last_attempt().info().attempt_number() + 1;
  if (history_.attempts_size() == kMaximumRecordedAttemptCount) {
    unregister_attempt({history_.attempts(0).attempt_id()});
    history_.mutable_attempts()->DeleteSubrange(0, 1);
  }

  const AttemptId attempt_id = context_.generate_attempt_id();
  proto::AttemptRecord& attempt = *history_.add_attempts();
  attempt.set_attempt_id(attempt_id.value);
  attempt.set_input_fingerprint(input_fingerprint);
  for (const WorkerSlots& node : placement.workers) {
    attempt.add_node_worker_ids(node.worker_id.value);
    attempt.add_node_rank_counts(node.slot_count);
  }
  attempt.set_uses_single_host_schedules(should_use_single_host_schedules(history_, context_.membership));
  proto::AttemptInfo& info = *attempt.mutable_info();
  info.set_attempt_number(attempt_number);
  info.set_restored_round(history_.acknowledged_round());
  info.set_ready_time(ready_time);
  info.set_allocation_time(context_.clock.get_unix_time());
  attempt.set_lacks_slots(allocation_id_.value == 0);
  if (!attempt.lacks_slots()) info.set_slot_time(info.allocation_time());
  info.set_awaited_job_id(find_awaited_job(context_, attempt, key_.job_id, ready_time).value);
  register_attempt(attempt, /*has_processes=*/true);
  write_record();
  return attempt_id;
}

void GangAttempts::record_allocation(AllocationId allocation_id) {
  allocation_id_ = allocation_id;
  proto::AttemptRecord& attempt = get_active_attempt();
  attempt.clear_lacks_slots();
  proto::AttemptInfo& info = *attempt.mutable_info();
  info.set_slot_time(context_.clock.get_unix_time());
  info.set_awaited_job_id(
      find_awaited_job(context_, attempt, key_.job_id, info.slot_time() - kHandoverSeconds).value);
  if (info.state() == proto::ATTEMPT_STATE_LOADING) info.set_state(proto::ATTEMPT_STATE_RUNNING);
  write_record();
}

void GangAttempts::record_wire_up(const proto::GangWiredUp& wired_up) {
  proto::AttemptRecord& attempt = get_active_attempt();
  proto::AttemptInfo& info = *attempt.mutable_info();
  const bool is_repetition = wired_up.has_completed_barrier()
                                 ? attempt.has_completed_barrier()
                                 : info.state() != proto::ATTEMPT_STATE_LAUNCHING;
  if (is_repetition) return;
  attempt.set_has_completed_barrier(wired_up.has_completed_barrier());
  info.set_state(attempt.lacks_slots() ? proto::ATTEMPT_STATE_LOADING : proto::ATTEMPT_STATE_RUNNING);
  if (info.start_time() == 0) info.set_start_time(context_.clock.get_unix_time());
  info.set_wire_up_seconds(context_.clock.get_unix_time() - info.allocation_time());
  if (wired_up.ByteSizeLong() <= kMaximumReportSizeBytes) {
    for (const auto& [name, seconds] : wired_up.phase_seconds())
      (*info.mutable_wire_up_phase_seconds())[name] = seconds;
  }
  write_record();
}

void GangAttempts::record_commit(const proto::CommitGang& commit) {
  ++context_.counters.gang_commit_count;
  get_active_attempt().set_commit_count(commit.sequence_number());
  proto::Manifest manifest = make_commit_manifest(
      last_commit_ ? last_commit_->get_manifest() : proto::Manifest::default_instance(), commit);
  if (commit.is_output()) manifest.set_partition_count(stage_.get_output().get_partition_count());
  // It must outlive the update of the record that names it.
  const std::unique_ptr<RetainedManifest> previous_commit = exchange_last_commit(std::move(manifest));
  if (commit.is_output()) {
    if (commit.profile().ByteSizeLong() <= kMaximumReportSizeBytes)
      *get_active_attempt().mutable_info()->mutable_profile() = commit.profile();
    return end_attempt(proto::ATTEMPT_STATE_COMMITTED);
  }
  history_.set_acknowledged_round(commit.round());
  *history_.mutable_consumed_batch_counts() = commit.consumed_batch_counts();
  write_record();
}

void GangAttempts::fence_attempt(const proto::Failure& failure, bool is_replaced) {
  proto::AttemptRecord& attempt = get_active_attempt();
  attempt.mutable_info()->set_is_replaced(is_replaced);
  record_failure(failure, attempt);
  end_attempt(proto::ATTEMPT_STATE_FENCED);
  ++context_.counters.gang_fence_count;
  context_.outbox.add_log_line(
      fmt::format("attempt {}: job_id={} stage_index={} attempt_number={} reason={:?}",
                  is_replaced ? "replaced" : "fenced", key_.job_id, key_.stage_index,
                  attempt.info().attempt_number(), failure.error().message()));

  proto::Command command;
  command.mutable_abort_gang()->set_attempt_id(attempt.attempt_id());
  *command.mutable_abort_gang()->mutable_failure() = failure;
  command.mutable_abort_gang()->mutable_failure()->clear_log_tail();
  for (const WorkerId worker_id : processes_.at({attempt.attempt_id()}).unreleased_workers) {
    context_.membership.send_command(worker_id, command);
  }
}

void GangAttempts::record_pids(WorkerId worker_id, const proto::GangLaunched& launched) {
  processes_.at({launched.attempt_id()})
      .pids[worker_id]
      .assign(launched.pids().begin(), launched.pids().end());
}

bool GangAttempts::record_release(AttemptId attempt_id, WorkerId worker_id) {
  AttemptProcesses& processes = processes_.at(attempt_id);
  if (processes.unreleased_workers.erase(worker_id) == 0) return false;
  context_.attempts.remove_placement(attempt_id, worker_id);
  if (!processes.unreleased_workers.empty()) return false;
  processes.release_time = context_.clock.get_unix_time();
  return true;
}

std::vector<WorkerSlots> GangAttempts::list_nodes() const {
  if (history_.attempts().empty()) return {};
  const proto::AttemptRecord& attempt = get_last_attempt();
  std::vector<WorkerSlots> nodes(attempt.node_worker_ids_size());
  for (int index = 0; index < attempt.node_worker_ids_size(); ++index)
    nodes[index] = {{attempt.node_worker_ids(index)}, attempt.node_rank_counts(index)};
  return nodes;
}

std::set<uint32_t> GangAttempts::list_previous_workers() const {
  if (history_.attempts_size() < 2) return {};
  const auto& worker_ids = history_.attempts(history_.attempts_size() - 2).node_worker_ids();
  return {worker_ids.begin(), worker_ids.end()};
}

uint64_t GangAttempts::get_commit_count(AttemptId attempt_id) const {
  const auto attempt =
      std::ranges::find(history_.attempts(), attempt_id.value, &proto::AttemptRecord::attempt_id);
  LOCKSTEP_CHECK(attempt != history_.attempts().end());
  return attempt->commit_count();
}

GangProgress GangAttempts::get_progress() const {
  const auto has_lost_its_work = [&](const proto::AttemptRecord& attempt) {
    return attempt.info().is_preempted() && !attempt.lacks_slots() &&
           attempt.info().restored_round() == history_.acknowledged_round();
  };
  return {.has_checkpoint = last_commit_ != nullptr,
          .preemption_count =
              static_cast<uint32_t>(std::ranges::count_if(history_.attempts(), has_lost_its_work)),
          .is_last_attempt = count_used_attempts(history_) + (has_active_attempt() ? 0 : 1) ==
                             stage_.get_spec().max_attempts()};
}

bool GangAttempts::has_active_attempt() const {
  if (history_.attempts().empty()) return false;
  const proto::AttemptState state = history_.attempts().rbegin()->info().state();
  return state != proto::ATTEMPT_STATE_FENCED && state != proto::ATTEMPT_STATE_COMMITTED;
}

std::optional<WorkerId> GangAttempts::find_unlaunched_worker() const {
  for (const uint32_t worker_id : get_last_attempt().node_worker_ids()) {
    if (!processes_.at({get_last_attempt().attempt_id()}).pids.contains({worker_id}))
      return WorkerId{worker_id};
  }
  return std::nullopt;
}

void GangAttempts::register_attempt(const proto::AttemptRecord& attempt, bool has_processes) {
  const AttemptId attempt_id{attempt.attempt_id()};
  AttemptProcesses& processes = processes_[attempt_id];
  context_.attempts.add_attempt(attempt_id, stage_);
  if (!has_processes) return;
  context_.catalog->add_writer(attempt_id.value, stage_.get_output().get_policy());
  for (const uint32_t worker_id : attempt.node_worker_ids()) {
    processes.unreleased_workers.insert({worker_id});
    context_.attempts.add_placement(attempt_id, {worker_id});
  }
}

void GangAttempts::unregister_attempt(AttemptId attempt_id) {
  for (const WorkerId worker_id : processes_.at(attempt_id).unreleased_workers) {
    context_.attempts.remove_placement(attempt_id, worker_id);
  }
  context_.attempts.remove_attempt(attempt_id);
  processes_.erase(attempt_id);
}

void GangAttempts::end_attempt(proto::AttemptState state) {
  proto::AttemptRecord& attempt = get_active_attempt();
  attempt.mutable_info()->set_state(state);
  attempt.mutable_info()->set_end_time(context_.clock.get_unix_time());
  context_.scheduler.release_allocation(allocation_id_);
  for (const uint32_t worker_id : attempt.node_worker_ids())
    context_.last_gang_releases[{worker_id}] = {attempt.info().end_time(), key_.job_id};
  write_record();
  // Until then, a successor of this leader could still accept a commit of the attempt's blocks.
  context_.writer.call_when_durable(
      [&catalog = *context_.catalog, writer_id = attempt.attempt_id()] { catalog.remove_writer(writer_id); });
}

std::unique_ptr<RetainedManifest> GangAttempts::exchange_last_commit(proto::Manifest manifest) {
  const auto on_readability_changed = [this](bool /*is_readable*/) {
    context_.jobs_to_plan.insert(key_.job_id);
  };
  return std::exchange(last_commit_, std::make_unique<RetainedManifest>(context_, std::move(manifest),
                                                                        stage_.get_output().get_policy(),
                                                                        on_readability_changed));
}

void GangAttempts::write_record() {
  proto::GangRecord record;
  *record.mutable_history() = history_;
  if (last_commit_) *record.mutable_manifest() = last_commit_->get_manifest();
  context_.writer.put_record(make_stage_key(key_.job_id, key_.stage_index), record);
  context_.writer.call_when_durable([this, history = std::move(*record.mutable_history())]() mutable {
    durable_history_ = std::move(history);
  });
}

void GangAttempts::describe_attempts(StageController::DescriptionOptions options,
                                     proto::StageInfo& info) const {
  const proto::GangHistory& history = options.includes_queued_records ? history_ : durable_history_;
  info.set_acknowledged_round(history.acknowledged_round());
  for (const proto::AttemptRecord& attempt : history.attempts()) {
    proto::AttemptInfo& attempt_info = *info.add_attempts();
    attempt_info = attempt.info();
    const auto processes = processes_.find({attempt.attempt_id()});
    if (processes == processes_.end()) continue;
    attempt_info.set_release_time(processes->second.release_time);
    if (options.includes_processes) add_ranks(attempt, attempt_info);
  }
}

void GangAttempts::add_ranks(const proto::AttemptRecord& attempt, proto::AttemptInfo& info) const {
  const auto& pids_by_worker = processes_.at({attempt.attempt_id()}).pids;
  for (int node_index = 0; node_index < attempt.node_worker_ids_size(); ++node_index) {
    const auto pids = pids_by_worker.find({attempt.node_worker_ids(node_index)});
    for (uint32_t local_rank = 0; local_rank < attempt.node_rank_counts(node_index); ++local_rank) {
      proto::ProcessInfo& rank = *info.add_ranks();
      rank.set_index(info.ranks_size() - 1);
      rank.set_worker_id(attempt.node_worker_ids(node_index));
      if (pids != pids_by_worker.end() && local_rank < pids->second.size())
        rank.set_pid(pids->second[local_rank]);
    }
  }
}

}  // namespace lockstep::coordinator
