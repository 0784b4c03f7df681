// Planning, launch and description of gang attempts. Commits are in gang_stage_commit.cpp, and failures and
// failover in gang_stage_recovery.cpp.
#include "coordinator/core/gang_stage.h"

#include <algorithm>

namespace lockstep::coordinator {
namespace {

constexpr int kMaximumRecordedAttemptCount = 100;
constexpr size_t kMaximumWireUpReportSizeBytes = 4096;

uint32_t get_output_partition_count(const proto::Stage& spec) {
  return spec.output_partition_count() > 0 ? spec.output_partition_count() : spec.process_count();
}

}  // namespace

GangStage::GangStage(const StageDefinition& definition)
    : StageController(definition, get_output_partition_count(definition.spec)),
      launch_timeout_(context_.clock),
      retry_delay_(context_.clock),
      release_wait_(context_.clock) {
  output_.set_fragment_count(1, /*is_final=*/true);
}

GangStage::~GangStage() {
  while (!processes_.empty()) unregister_attempt(processes_.begin()->first);
}

bool GangStage::has_active_attempt() const {
  if (history_.attempts().empty()) return false;
  const proto::AttemptState state = history_.attempts().rbegin()->info().state();
  return state == proto::ATTEMPT_STATE_LAUNCHING || state == proto::ATTEMPT_STATE_RUNNING;
}

bool GangStage::is_active_attempt(AttemptId attempt_id) const {
  return has_active_attempt() && history_.attempts().rbegin()->attempt_id() == attempt_id.value;
}

proto::AttemptRecord& GangStage::get_attempt(AttemptId attempt_id) {
  auto& attempts = *history_.mutable_attempts();
  const auto attempt = std::find_if(
      attempts.begin(), attempts.end(),
      [&](const proto::AttemptRecord& record) { return record.attempt_id() == attempt_id.value; });
  LOCKSTEP_CHECK(attempt != attempts.end());
  return *attempt;
}

void GangStage::plan_work() {
  if (is_committed_ || has_active_attempt()) return;
  if (Status status = check_failure_limits(); !status.ok()) {
    owner_.fail_job(std::move(status));
    return;
  }
  inputs_.request_partitions(kAllPartitions);
  request_slots();
}

void GangStage::request_slots() {
  const bool is_retry = !history_.attempts().empty();
  const bool is_readable = inputs_.are_readable(kAllPartitions) && can_commit_producers() &&
                           (!last_commit_ || last_commit_->is_readable());
  if (!is_readable || ready_time_ == 0) ready_time_ = is_readable ? context_.clock.get_unix_time() : 0;
  GangRequest request{.rank_count = spec_.process_count(),
                      .is_ready = is_readable && !retry_delay_.is_pending() && !release_wait_.is_pending(),
                      .reserves_slots = (spec_.reserves_slots() && !owner_.is_waiting_for_lost_data()) ||
                                        (is_retry && is_readable),
                      .is_retry = is_retry};
  if (is_retry) {
    for (const uint32_t worker_id : get_last_attempt().node_worker_ids())
      request.previous_workers.push_back({worker_id});
  }
  if (request.is_ready || request.reserves_slots) {
    context_.scheduler.request_gang(key_, request);
  } else {
    context_.scheduler.withdraw_gang(key_);
  }
}

std::string GangStage::describe_lost_data() const {
  if (is_committed_) return output_.describe_unreadable_request();
  if (has_active_attempt() || !last_commit_ || last_commit_->is_readable()) return {};
  return fmt::format("the checkpoint of round {} of stage \"{}\" is unreadable: {}",
                     history_.acknowledged_round(), spec_.name(), last_commit_->describe_unreadable_block());
}

void GangStage::launch_attempt(const GangPlacement& placement) {
  LOCKSTEP_CHECK(!is_committed_ && !has_active_attempt());
  record_start();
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
  attempt.set_input_fingerprint(inputs_.compute_fingerprint(kAllPartitions).value());
  for (const WorkerSlots& node : placement.workers) {
    attempt.add_node_worker_ids(node.worker_id.value);
    attempt.add_node_rank_counts(node.slot_count);
  }
  proto::AttemptInfo& info = *attempt.mutable_info();
  info.set_attempt_number(attempt_number);
  info.set_restored_round(history_.acknowledged_round());
  info.set_ready_time(std::exchange(ready_time_, 0));
  info.set_allocation_time(context_.clock.get_unix_time());
  register_attempt(attempt, /*has_processes=*/true);

  proto::GangData data;
  inputs_.add_manifests(kAllPartitions, *context_.catalog, *data.mutable_inputs());
  if (last_commit_) {
    *data.mutable_checkpoint() = last_commit_->get_manifest();
    context_.catalog->fill_locations(*data.mutable_checkpoint());
    data.set_restored_round(history_.acknowledged_round());
  }
  write_record();
  context_.writer.call_when_durable([this, attempt_id, data = std::move(data)]() mutable {
    if (is_active_attempt(attempt_id)) send_launches(std::move(data));
  });
}

void GangStage::send_launches(proto::GangData data) {
  const proto::AttemptRecord& attempt = get_last_attempt();
  proto::Command shared_command;
  proto::LaunchGang& launch = *shared_command.mutable_launch_gang();
  launch.set_job_id(key_.job_id.value);
  launch.set_stage_index(key_.stage_index);
  launch.set_attempt_id(attempt.attempt_id());
  launch.set_attempt_number(attempt.info().attempt_number());
  launch.set_replication_factor(output_.get_policy().replication_factor);
  for (int index = 0; index < attempt.node_worker_ids_size(); ++index) {
    proto::GangNode& node = *launch.add_nodes();
    *node.mutable_address() = context_.membership.get_address({attempt.node_worker_ids(index)});
    node.set_rank_count(attempt.node_rank_counts(index));
  }
  const std::string shared_fields = shared_command.SerializeAsString();

  for (int index = 0; index < attempt.node_worker_ids_size(); ++index) {
    const WorkerId worker_id{attempt.node_worker_ids(index)};
    proto::Command command;
    command.mutable_launch_gang()->set_node_index(index);
    if (index == 0) command.mutable_launch_gang()->mutable_data()->Swap(&data);
    owner_.define_stage(worker_id, key_.stage_index);
    context_.membership.send_command(worker_id, command, shared_fields);
  }
  launch_timeout_.start(context_.options.launch_timeout, [this] { handle_launch_timeout(); });
}

void GangStage::register_attempt(const proto::AttemptRecord& attempt, bool has_processes) {
  const AttemptId attempt_id{attempt.attempt_id()};
  AttemptProcesses& processes = processes_[attempt_id];
  context_.attempts.add_attempt(attempt_id, *this);
  if (!has_processes) return;
  context_.catalog->add_writer(attempt_id.value);
  for (const uint32_t worker_id : attempt.node_worker_ids()) {
    processes.unreleased_workers.insert({worker_id});
    context_.attempts.add_placement(attempt_id, {worker_id});
  }
}

void GangStage::unregister_attempt(AttemptId attempt_id) {
  for (const WorkerId worker_id : processes_.at(attempt_id).unreleased_workers) {
    context_.attempts.remove_placement(attempt_id, worker_id);
  }
  context_.attempts.remove_attempt(attempt_id);
  processes_.erase(attempt_id);
}

void GangStage::write_record() {
  proto::GangRecord record;
  *record.mutable_history() = history_;
  if (last_commit_) *record.mutable_manifest() = last_commit_->get_manifest();
  context_.writer.put_record(get_record_key(), record);
  context_.writer.call_when_durable([this, history = std::move(*record.mutable_history())]() mutable {
    durable_history_ = std::move(history);
  });
}

void GangStage::end_attempt(proto::AttemptState state) {
  proto::AttemptRecord& attempt = get_last_attempt();
  attempt.mutable_info()->set_state(state);
  attempt.mutable_info()->set_end_time(context_.clock.get_unix_time());
  launch_timeout_.cancel();
  context_.scheduler.release_allocation(allocation_id_);
  write_record();
  // Until then, a successor of this leader could still accept a commit of the attempt's blocks.
  context_.writer.call_when_durable(
      [&catalog = *context_.catalog, writer_id = attempt.attempt_id()] { catalog.remove_writer(writer_id); });
}

void GangStage::handle_launched(WorkerId worker_id, const proto::GangLaunched& launched) {
  processes_.at({launched.attempt_id()})
      .pids[worker_id]
      .assign(launched.pids().begin(), launched.pids().end());
}

void GangStage::handle_wired_up(const proto::GangWiredUp& wired_up) {
  if (!is_active_attempt({wired_up.attempt_id()})) return;
  proto::AttemptRecord& attempt = get_last_attempt();
  proto::AttemptInfo& info = *attempt.mutable_info();
  const bool is_repetition = wired_up.has_completed_barrier() ? attempt.has_completed_barrier()
                                                              : info.state() == proto::ATTEMPT_STATE_RUNNING;
  if (is_repetition) return;
  launch_timeout_.cancel();
  attempt.set_has_completed_barrier(wired_up.has_completed_barrier());
  info.set_state(proto::ATTEMPT_STATE_RUNNING);
  info.set_wire_up_seconds(context_.clock.get_unix_time() - info.allocation_time());
  if (wired_up.ByteSizeLong() <= kMaximumWireUpReportSizeBytes) {
    for (const auto& [name, seconds] : wired_up.phase_seconds())
      (*info.mutable_wire_up_phase_seconds())[name] = seconds;
  }
  write_record();
}

void GangStage::handle_released(AttemptId attempt_id, WorkerId worker_id) {
  AttemptProcesses& processes = processes_.at(attempt_id);
  if (processes.unreleased_workers.erase(worker_id) == 0) return;
  context_.attempts.remove_placement(attempt_id, worker_id);
  if (!processes.unreleased_workers.empty()) return;
  if (is_active_attempt(attempt_id)) {
    fail_attempt(
        make_infrastructure_failure({ErrorCode::kAborted, "all ranks ended without an output commit"}));
  }
  processes.release_time = context_.clock.get_unix_time();
  if (attempt_id.value == get_last_attempt().attempt_id()) release_wait_.cancel();
  request_plan();
}

bool GangStage::is_released() const {
  return std::ranges::all_of(processes_,
                             [](const auto& entry) { return entry.second.unreleased_workers.empty(); });
}

void GangStage::add_details(DescriptionOptions options, proto::StageInfo& info) const {
  const proto::GangHistory& history = options.includes_queued_records ? history_ : durable_history_;
  info.set_process_count(spec_.process_count());
  info.set_acknowledged_round(history.acknowledged_round());
  *info.mutable_progress() = progress_;
  for (const proto::AttemptRecord& attempt : history.attempts()) {
    proto::AttemptInfo& attempt_info = *info.add_attempts();
    attempt_info = attempt.info();
    const auto processes = processes_.find({attempt.attempt_id()});
    if (processes == processes_.end()) continue;
    attempt_info.set_release_time(processes->second.release_time);
    if (options.includes_processes) add_ranks(attempt, attempt_info);
  }
}

void GangStage::add_ranks(const proto::AttemptRecord& attempt, proto::AttemptInfo& info) const {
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
