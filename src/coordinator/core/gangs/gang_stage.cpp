#include "coordinator/core/gangs/gang_stage.h"

#include <algorithm>

#include "common/error_message.h"
#include "common/failure_message.h"
#include "common/gang_tree.h"
#include "common/message_limits.h"
#include "common/rank_resources.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kMaximumReleaseWait = std::chrono::milliseconds(250);

// An early fence saves 1.5 s, and discards this much work in vain if the worker was only paused.
constexpr Duration kMaximumEarlyFenceLoss = std::chrono::seconds(10);

// For the repair of the replicas that a commit lacks.
constexpr Duration kCommitTimeout = std::chrono::seconds(60);

uint32_t get_output_partition_count(const proto::Stage& spec) {
  return spec.output_partition_count() > 0 ? spec.output_partition_count() : spec.process_count();
}

using GangNodes = google::protobuf::RepeatedPtrField<proto::GangNode>;

proto::TreePosition make_tree_position(const GangNodes& nodes, uint32_t node_index, uint32_t first_rank) {
  proto::TreePosition position;
  position.set_node_count(nodes.size());
  position.set_first_rank(first_rank);
  const auto add_node = [&](uint32_t index) {
    (*position.mutable_nodes())[index] = nodes[static_cast<int>(index)];
  };
  const TreeNeighbours neighbours = find_tree_neighbours(node_index, nodes.size());
  add_node(node_index);
  add_node(neighbours.parent);
  std::ranges::for_each(neighbours.children, add_node);
  return position;
}

proto::Failure make_worker_failure(WorkerId worker_id, const Status& error) {
  proto::Failure failure = make_infrastructure_failure(error);
  failure.set_suspect_worker_id(worker_id.value);
  return failure;
}

proto::Failure make_interrupted_launch_failure() {
  return make_infrastructure_failure(
      {ErrorCode::kAborted, "the leading coordinator changed during the launch"});
}

}  // namespace

GangStage::GangStage(const StageDefinition& definition)
    : StageController(definition, get_output_partition_count(definition.spec)) {
  output_.set_fragment_count(1, /*is_final=*/true);
}

bool GangStage::is_active_attempt(AttemptId attempt_id) const {
  return attempts_.has_active_attempt() && attempts_.get_last_attempt().attempt_id() == attempt_id.value;
}

bool GangStage::is_released() const {
  return std::ranges::all_of(attempts_.get_history().attempts(), [this](const auto& attempt) {
    return attempts_.is_released({attempt.attempt_id()});
  });
}

void GangStage::plan_work() {
  if (is_committed_) return;
  if (!attempts_.has_active_attempt()) stop_attempt_services();
  batches_.plan_batches();
  if (attempts_.is_awaiting_slots()) return request_loading_slots();
  if (attempts_.has_active_attempt()) return reserve_producer_slots();
  if (Status status = retry_policy_.check_limits(attempts_.get_history()); !status.ok()) {
    owner_.fail_job(std::move(status));
    return;
  }
  inputs_.request_partitions(kAllPartitions);
  request_slots();
}

void GangStage::stop_attempt_services() {
  batches_.stop_attempt();
  spares_.stop_attempt();
}

void GangStage::handle_fragment_ready() {
  if (!batches_.has_batched_input() || is_committed_) return;
  batches_.schedule_send();
  if (batches_.is_sealed()) request_plan();
}

std::string GangStage::describe_retry() const {
  if (!deferred_commit_) return attempts_.has_active_attempt() ? stall_description_ : "";
  return awaits_input(deferred_commit_->commit)
             ? "the ranks have finished; the output commit waits for the end of the input"
             : "a commit waits for the replicas of its blocks";
}

std::string GangStage::describe_lost_data() const {
  if (is_committed_) return output_.describe_unreadable_request();
  if (attempts_.has_active_attempt() || !attempts_.get_last_commit() ||
      attempts_.get_last_commit()->is_readable())
    return {};
  return fmt::format("the checkpoint of round {} of stage \"{}\" is unreadable: {}",
                     attempts_.get_history().acknowledged_round(), spec_.name(),
                     attempts_.get_last_commit()->describe_unreadable_block());
}

void GangStage::handle_placement(const GangPlacement& placement) {
  if (!attempts_.is_awaiting_slots()) return launch_attempt(placement);
  attempts_.record_allocation(placement.allocation_id);
  health_monitor_.start_attempt(placement.workers);
  context_.writer.call_when_durable(
      [this, attempt_id = AttemptId{attempts_.get_last_attempt().attempt_id()}] {
        if (is_active_attempt(attempt_id)) batches_.grant_slots();
      });
  if (deferred_commit_) request_plan();
}

void GangStage::launch_attempt(const GangPlacement& placement) {
  LOCKSTEP_CHECK(!is_committed_ && !attempts_.has_active_attempt());
  record_start();
  record_uncommitted_inputs();
  unsaved_work_start_time_ = context_.clock.get_active_time();
  stall_description_.clear();
  const AttemptId attempt_id = attempts_.start_attempt(
      placement, inputs_.compute_fingerprint(kAllPartitions).value(), std::exchange(ready_time_, 0));
  health_monitor_.start_attempt(placement.workers);
  spares_.start_attempt(placement.workers);
  if (attempts_.is_awaiting_slots()) request_plan();

  proto::GangData data;
  data.set_is_loading(attempts_.is_awaiting_slots());
  batches_.start_attempt(data);
  inputs_.add_manifests(kAllPartitions, *context_.catalog, *data.mutable_inputs());
  if (attempts_.get_last_commit()) {
    const proto::Manifest& checkpoint = attempts_.get_last_commit()->get_manifest();
    *data.mutable_checkpoint() = select_checkpoint_state(checkpoint);
    data.set_has_checkpoint_output(data.checkpoint().parts_size() < checkpoint.parts_size());
    context_.catalog->fill_locations(*data.mutable_checkpoint());
    data.set_restored_round(attempts_.get_history().acknowledged_round());
  }
  const Status size_status = check_manifest_size("a gang's input and checkpoint", data.ByteSizeLong(),
                                                 kMaximumCoordinatorMessageSizeBytes);
  if (!size_status.ok()) return owner_.fail_job(size_status);
  context_.writer.call_when_durable([this, attempt_id, data = std::move(data)]() mutable {
    if (is_active_attempt(attempt_id)) send_launches(std::move(data));
  });
}

void GangStage::send_launches(proto::GangData data) {
  const proto::AttemptRecord& attempt = attempts_.get_last_attempt();
  proto::Command command;
  proto::LaunchGang& launch = *command.mutable_launch_gang();
  launch.set_job_id(key_.job_id.value);
  launch.set_stage_index(key_.stage_index);
  launch.set_attempt_id(attempt.attempt_id());
  launch.set_attempt_number(attempt.info().attempt_number());
  launch.set_uses_single_host_schedules(attempt.uses_single_host_schedules());
  launch.set_replication_factor(output_.get_policy().replication_factor);
  launch.mutable_data()->Swap(&data);
  for (int index = 0; index < attempt.node_worker_ids_size(); ++index) {
    proto::GangNode& node = *launch.add_nodes();
    *node.mutable_address() = context_.membership.get_address({attempt.node_worker_ids(index)});
    node.set_rank_count(attempt.node_rank_counts(index));
  }

  const GangNodes nodes = launch.nodes();
  const std::set<uint32_t> previous_worker_ids = attempts_.list_previous_workers();
  uint32_t first_rank = 0;
  for (int index = 0; index < nodes.size(); ++index) {
    if (index > 0) {
      launch.set_node_index(index);
      launch.clear_nodes();
      launch.clear_data();
      *launch.mutable_tree_position() = make_tree_position(nodes, index, first_rank);
    }
    const WorkerId worker_id{attempt.node_worker_ids(index)};
    launch.set_is_new_node(!previous_worker_ids.contains(worker_id.value));
    context_.membership.send_witnesses(worker_id);
    owner_.define_stage(worker_id, key_.stage_index);
    context_.membership.send_command(worker_id, command);
    first_rank += nodes[index].rank_count();
  }
  launch_timeout_.start(context_.options.launch_timeout,
                        [this, attempt_id = AttemptId{attempt.attempt_id()}] {
                          if (is_active_attempt(attempt_id)) handle_launch_timeout();
                        });
}

void GangStage::handle_wired_up(const proto::GangWiredUp& wired_up) {
  if (!is_active_attempt({wired_up.attempt_id()})) return;
  launch_timeout_.cancel();
  attempts_.record_wire_up(wired_up);
}

void GangStage::handle_progress(WorkerId worker_id, const proto::Progress& progress) {
  progress_ = progress;
  if (attempts_.is_awaiting_slots()) return;
  forward_progress();
  if (const auto straggler = health_monitor_.record_progress(worker_id, progress))
    replace_straggler(*straggler);
}

void GangStage::handle_stalled(const proto::GangStalled& stalled) {
  if (is_active_attempt({stalled.attempt_id()})) stall_description_ = stalled.description();
}

void GangStage::handle_batch_request(WorkerId worker_id, const proto::RequestBatches& request) {
  if (is_active_attempt({request.attempt_id()})) batches_.handle_request(worker_id, request);
}

void GangStage::handle_released(AttemptId attempt_id, WorkerId worker_id) {
  if (!attempts_.record_release(attempt_id, worker_id)) return;
  if (is_active_attempt(attempt_id)) {
    fail_attempt(
        make_infrastructure_failure({ErrorCode::kAborted, "all ranks ended without an output commit"}));
  }
  if (attempt_id.value == attempts_.get_last_attempt().attempt_id()) release_wait_.cancel();
  request_plan();
}

void GangStage::add_details(DescriptionOptions options, proto::StageInfo& info) const {
  info.set_process_count(spec_.process_count());
  *info.mutable_progress() = progress_;
  attempts_.describe_attempts(options, info);
}

void GangStage::handle_commit(WorkerId worker_id, const proto::CommitGang& commit) {
  const AttemptId attempt_id{commit.attempt_id()};
  const uint64_t commit_count = attempts_.get_commit_count(attempt_id);
  if (!accepts_commit(commit) || commit.sequence_number() <= commit_count)
    return answer_commit(context_, worker_id, commit, commit_count);
  if (deferred_commit_) {                              // A repetition.
    if (batches_.has_batched_input()) request_plan();  // Lost batches may have been computed again.
    return;
  }
  deferred_commit_ = {worker_id, commit, nullptr};
  commit_timeout_.start(kCommitTimeout, [this] { request_plan(); });
  owner_.update_plan();
}

void GangStage::handle_deferred_commit() {
  if (!deferred_commit_) return;
  if (accepts_commit(deferred_commit_->commit)) {
    const Result<bool> is_ready = check_deferred_commit();
    if (is_ready.ok() && !*is_ready) return;
    if (is_ready.ok()) {
      apply_commit(deferred_commit_->commit);
    } else {
      proto::Failure failure =
          make_infrastructure_failure(is_ready.status().with_context("the commit was rejected"));
      failure.set_is_user_failure(is_ready.status().code() == ErrorCode::kInvalidArgument);
      fail_attempt(failure);
    }
  }
  answer_deferred_commit();
}

Result<bool> GangStage::check_deferred_commit() {
  auto& [worker_id, commit, data] = *deferred_commit_;
  if (context_.is_recovering && !(are_producers_committed() && batches_.are_batches_committed(commit)))
    return false;
  LOCKSTEP_RETURN_IF_ERROR(validate_commit(commit));
  if (data == nullptr) {
    const RetainedManifest* previous = attempts_.get_last_commit();
    data = std::make_unique<RetainedManifest>(
        context_,
        make_commit_manifest(previous ? previous->get_manifest() : proto::Manifest::default_instance(),
                             commit),
        output_.get_policy(), [this](bool /*is_readable*/) { request_plan(); });
    LOCKSTEP_RETURN_IF_ERROR(check_manifest_size(
        output_.get_description(), data->get_manifest().ByteSizeLong(), kMaximumCoordinatorMessageSizeBytes));
  }
  if (!context_.is_recovering && !data->is_readable())
    return Status(ErrorCode::kUnavailable, data->describe_unreadable_block());
  if (awaits_input(commit)) {
    commit_timeout_.start(kCommitTimeout, [this] { request_plan(); });
    return false;
  }
  const bool is_durable = data->await_durability(key_.job_id) && batches_.await_durability(commit) &&
                          find_underreplicated_ancestor_output() == nullptr;
  if (is_durable || commit_timeout_.is_pending()) return is_durable;
  return make_error(ErrorCode::kUnavailable, "its blocks have lacked replicas for {} s",
                    to_seconds(kCommitTimeout));
}

void GangStage::answer_deferred_commit() {
  commit_timeout_.cancel();
  if (const auto deferred = std::exchange(deferred_commit_, std::nullopt)) {
    answer_commit(context_, deferred->worker_id, deferred->commit,
                  attempts_.get_commit_count({deferred->commit.attempt_id()}));
  }
}

bool GangStage::accepts_commit(const proto::CommitGang& commit) const {
  return is_active_attempt({commit.attempt_id()});
}

bool GangStage::are_producers_committed() const {
  return std::ranges::all_of(inputs_.edges, [](const StageInput& input) {
    return input.find_unbatched_producer() == nullptr || input.producer->is_committed();
  });
}

bool GangStage::awaits_input(const proto::CommitGang& commit) const {
  return commit.is_output() && (!batches_.is_sealed() || attempts_.is_awaiting_slots());
}

Status GangStage::validate_commit(const proto::CommitGang& commit) {
  const proto::AttemptRecord& attempt = attempts_.get_last_attempt();
  if (commit.sequence_number() != attempt.commit_count() + 1) {
    return make_error(ErrorCode::kInternal, "sequence_number is {}, but {} is next", commit.sequence_number(),
                      attempt.commit_count() + 1);
  }
  if (inputs_.compute_fingerprint(kAllPartitions) != attempt.input_fingerprint()) {
    return make_error(ErrorCode::kAborted, "the attempt's input has changed");
  }
  LOCKSTEP_RETURN_IF_ERROR(batches_.validate_commit(commit));
  if (!can_commit_producers()) {
    return make_error(ErrorCode::kUnavailable, "the output of an earlier stage has to be computed again");
  }
  if (commit.is_output())
    return validate_dataset_manifest(commit.manifest(), 0, output_.get_partition_count());
  if (attempts_.get_last_commit() && commit.round() <= attempts_.get_history().acknowledged_round()) {
    return make_error(ErrorCode::kInvalidArgument, "round {} does not exceed the acknowledged round {}",
                      commit.round(), attempts_.get_history().acknowledged_round());
  }
  if (!are_producers_committed() && !inputs_.are_readable(kAllPartitions)) {
    return make_error(ErrorCode::kUnavailable, "the input that a restored attempt would need is unreadable");
  }
  return validate_checkpoint_manifest(commit.manifest(), commit.expected_key_count(),
                                      output_.get_partition_count());
}

void GangStage::apply_commit(const proto::CommitGang& commit) {
  commit_producers();
  batches_.commit_batches(commit);
  stall_description_.clear();
  retry_policy_.record_checkpoint(attempts_.get_history());
  attempts_.record_commit(commit);
  unsaved_work_start_time_ = context_.clock.get_active_time();
  if (!commit.is_output()) {
    batches_.release_batches();
    if (attempts_.is_awaiting_slots()) return;
    context_.scheduler.record_gang_checkpoint(key_);
    if (const auto straggler = health_monitor_.record_checkpoint(commit.round()))
      replace_straggler(*straggler);
    return;
  }
  stop_attempt_services();
  context_.scheduler.set_producer_slot_count(key_, 0);
  retry_policy_.record_success(attempts_.list_nodes());
  end_time_ = context_.clock.get_unix_time();
  mark_committed();
  context_.writer.call_when_durable([this] { output_.set_fragment(0, make_output_manifest()); });
  request_plan();
}

void GangStage::add_commit_counts(proto::EndedJobRecord& record) const {
  for (const proto::AttemptRecord& attempt : attempts_.get_history().attempts()) {
    if (attempt.commit_count() == 0) continue;
    proto::EndedJobRecord::AttemptCommits& commits = *record.add_commits();
    commits.set_attempt_id(attempt.attempt_id());
    commits.set_commit_count(attempt.commit_count());
  }
}

void GangStage::handle_failed(const proto::GangFailed& failed) {
  const proto::Failure failure = truncate_failure(failed.failure());
  if (to_status(failure.error()).code() == ErrorCode::kDefectiveNode) return handle_defective_node(failure);
  if (!is_active_attempt({failed.attempt_id()})) return;
  failure.is_uncounted() ? fence_uncounted_attempt(failure) : fail_attempt(failure);
}

void GangStage::handle_defective_node(const proto::Failure& failure) {
  if (is_committed_ || std::exchange(has_defective_node_, true)) return;
  std::string message = fmt::format("gang stage \"{}\" failed: {}", spec_.name(), failure.error().message());
  if (failure.has_suspect_worker_id()) {
    // Its record precedes that of the job's end, so the user's next job already avoids the worker.
    const Status status = context_.health_service.quarantine_defective_worker(
        {failure.suspect_worker_id()}, owner_.get_record().user(),
        fmt::format("in job {}, {}", key_.job_id, failure.error().message()));
    message += status.ok() ? "; the worker is quarantined"
                           : fmt::format("; the worker is not quarantined, because {}", status.message());
  }
  if (attempts_.has_active_attempt()) attempts_.fence_attempt(failure);
  owner_.fail_job({ErrorCode::kDefectiveNode, std::move(message)});
}

bool GangStage::allows_early_fence(AttemptId attempt_id) const {
  return is_active_attempt(attempt_id) && attempts_.get_last_commit() != nullptr &&
         spec_.max_attempts() == 0 &&
         context_.clock.get_active_time() - unsaved_work_start_time_ <= kMaximumEarlyFenceLoss;
}

void GangStage::handle_silent_node(WorkerId worker_id) {
  fail_attempt(make_worker_failure(
      worker_id,
      make_error(ErrorCode::kUnavailable, "worker {} has answered neither the leader nor its peers for {} s",
                 worker_id, to_seconds(context_.options.timeouts.fence_timeout))));
}

void GangStage::handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) {
  if (is_active_attempt(attempt_id)) {
    // The previous leader may have failed before it sent this worker's launch.
    const bool may_lack_launch = context_.is_recovering && attempts_.get_last_attempt().info().state() ==
                                                               proto::ATTEMPT_STATE_LAUNCHING;
    fail_attempt(may_lack_launch ? make_interrupted_launch_failure() : make_worker_failure(worker_id, cause));
  }
  handle_released(attempt_id, worker_id);
}

void GangStage::handle_planned_stop(AttemptId attempt_id, WorkerId worker_id, const Status& cause) {
  if (is_active_attempt(attempt_id)) fence_uncounted_attempt(make_worker_failure(worker_id, cause));
  handle_released(attempt_id, worker_id);
}

void GangStage::fence_uncounted_attempt(proto::Failure failure) {
  failure.set_is_uncounted(true);
  proto::GangHistory& history = attempts_.get_history();
  history.set_uncounted_attempt_count(history.uncounted_attempt_count() + 1);
  attempts_.fence_attempt(failure);
  request_plan();
}

void GangStage::handle_launch_timeout() {
  const double timeout_seconds = to_seconds(context_.options.launch_timeout);
  if (const std::optional<WorkerId> worker_id = attempts_.find_unlaunched_worker()) {
    const Status error =
        make_error(ErrorCode::kDeadlineExceeded, "worker {} did not launch its ranks within {} s", *worker_id,
                   timeout_seconds);
    return fail_attempt(make_worker_failure(*worker_id, error));
  }
  fail_attempt(make_infrastructure_failure(make_error(
      ErrorCode::kDeadlineExceeded, "the start fence did not complete within {} s", timeout_seconds)));
}

void GangStage::discard_stale_work() {
  if (!attempts_.has_active_attempt() ||
      (inputs_.compute_fingerprint(kAllPartitions) == attempts_.get_last_attempt().input_fingerprint() &&
       batches_.has_unchanged_batches())) {
    return;
  }
  fail_attempt(
      make_infrastructure_failure({ErrorCode::kAborted, "the input was lost and has to be computed again"}));
}

void GangStage::stop_processes(const Status& cause) {
  if (attempts_.has_active_attempt())
    attempts_.fence_attempt(truncate_failure(make_infrastructure_failure(cause)));
  answer_deferred_commit();
  stop_attempt_services();
  health_monitor_.set_reservation_testing(false);
  retry_delay_.cancel();
  release_wait_.cancel();
}

void GangStage::fail_attempt(const proto::Failure& failure) {
  retry_policy_.count_failure(failure, attempts_.get_history());
  attempts_.fence_attempt(failure);
  retry_delay_.start(retry_policy_.get_retry_delay(), [this] { request_plan(); });
  if (should_await_release(failure)) release_wait_.start(kMaximumReleaseWait, [this] { request_plan(); });
  request_plan();
}

bool GangStage::should_await_release(const proto::Failure& failure) const {
  if (attempts_.is_released({attempts_.get_last_attempt().attempt_id()})) return false;
  // A silent suspect never reports its release. One that has closed a connection does, or is about to be
  // lost, and until then the reporter is degraded too.
  if (failure.has_suspect_worker_id())
    return failure.cause().kind() == proto::AbortCause::KIND_CONNECTION_FAILED;
  // Exiting ranks still hold their GPUs and memory. Any other failure may be the first sign of a worker's.
  const RankResources resources = get_rank_resources(spec_);
  return !failure.is_killed() || resources.gpu_count > 0 || resources.memory_bytes > 0;
}

void GangStage::replace_straggler(const Finding& straggler) {
  if (!retry_policy_.allows_replacement(attempts_.get_history())) return;
  const Status reason = make_error(ErrorCode::kAborted, "restarted to replace the straggler worker {}: {}",
                                   straggler.worker_id, straggler.reason);
  proto::Failure failure = make_worker_failure(straggler.worker_id, reason);
  failure.set_is_uncounted(true);
  attempts_.fence_attempt(failure, /*is_replaced=*/true);
  request_plan();
}

Status GangStage::restore_record(const RecordSnapshot& snapshot) {
  LOCKSTEP_RETURN_IF_ERROR(attempts_.restore_record(snapshot));
  start_time_ = attempts_.get_history().attempts(0).info().allocation_time();
  const proto::AttemptInfo& info = attempts_.get_last_attempt().info();
  if (info.state() == proto::ATTEMPT_STATE_COMMITTED) {
    is_committed_ = is_commit_durable_ = true;
    end_time_ = info.end_time();
    output_.set_fragment(0, make_output_manifest());
  } else if (attempts_.has_active_attempt()) {
    health_monitor_.start_attempt(attempts_.list_nodes());
    spares_.start_attempt(attempts_.list_nodes());
    if (!attempts_.is_awaiting_slots()) batches_.grant_slots();
  }
  return {};
}

void GangStage::finish_recovery() {
  // Node 0 repeats its GangWiredUp only after its inventory, which can end the recovery.
  proto::GangWiredUp wired_up;
  wired_up.set_attempt_id(started_attempt_id_.value);
  handle_wired_up(wired_up);
  if (attempts_.has_active_attempt() &&
      attempts_.get_last_attempt().info().state() == proto::ATTEMPT_STATE_LAUNCHING) {
    fail_attempt(make_interrupted_launch_failure());
  }
  if (attempts_.has_active_attempt() && !are_producers_committed() && !inputs_.are_readable(kAllPartitions)) {
    fail_attempt(make_infrastructure_failure(
        {ErrorCode::kAborted, "the input could not be verified after the leading coordinator changed"}));
  }
}

void answer_commit(CoreContext& context, WorkerId worker_id, const proto::CommitGang& commit,
                   uint64_t commit_count) {
  proto::Command command;
  proto::CommitResult& result = *command.mutable_commit_result();
  result.set_attempt_id(commit.attempt_id());
  result.set_sequence_number(commit.sequence_number());
  if (commit.sequence_number() == 0 || commit.sequence_number() > commit_count) {
    *result.mutable_error() = to_proto(make_error(ErrorCode::kAborted, "the attempt is fenced"));
  }
  context.writer.call_when_durable([&context, worker_id, command = std::move(command)]() mutable {
    *command.mutable_commit_result()->mutable_position() = context.rollback_detector.get_durable_position();
    context.membership.send_command(worker_id, command);
  });
}

}  // namespace lockstep::coordinator
