// The reactions of a GangStage to failures and to a failover.
#include "common/error_message.h"
#include "coordinator/core/gang_stage.h"

namespace lockstep::coordinator {
namespace {

// Exiting ranks have a low priority, so launching their successors would delay the release of their memory.
constexpr Duration kMaximumReleaseWait = std::chrono::milliseconds(250);

std::optional<uint32_t> find_first_rank(const proto::AttemptRecord& attempt, uint32_t worker_id) {
  uint32_t rank = 0;
  for (int index = 0; index < attempt.node_worker_ids_size(); ++index) {
    if (attempt.node_worker_ids(index) == worker_id) return rank;
    rank += attempt.node_rank_counts(index);
  }
  return std::nullopt;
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

proto::Failure make_worker_failure(WorkerId worker_id, const Status& error) {
  proto::Failure failure = make_infrastructure_failure(error);
  failure.set_suspect_worker_id(worker_id.value);
  return failure;
}

}  // namespace

void GangStage::handle_failed(const proto::GangFailed& failed) {
  if (is_active_attempt({failed.attempt_id()})) fail_attempt(truncate_failure(failed.failure()));
}

void GangStage::handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) {
  // A peer can notice a crash before the leader does.
  if (worker_id == last_suspect_ && worker_id != last_reporter_ &&
      context_.membership.is_known(last_reporter_))
    context_.scheduler.clear_worker_suspicion(last_reporter_);
  if (is_active_attempt(attempt_id)) fail_attempt(make_worker_failure(worker_id, cause));
  handle_released(attempt_id, worker_id);
}

void GangStage::handle_launch_timeout() {
  const proto::AttemptRecord& attempt = get_last_attempt();
  const double timeout_seconds = to_seconds(context_.options.launch_timeout);
  for (const uint32_t worker_id : attempt.node_worker_ids()) {
    if (processes_.at({attempt.attempt_id()}).pids.contains({worker_id})) continue;
    fail_attempt(make_worker_failure({worker_id}, make_error(ErrorCode::kDeadlineExceeded,
                                                             "worker {} did not launch its ranks within {} s",
                                                             worker_id, timeout_seconds)));
    return;
  }
  fail_attempt(make_infrastructure_failure(make_error(
      ErrorCode::kDeadlineExceeded, "the start fence did not complete within {} s", timeout_seconds)));
}

void GangStage::discard_stale_work() {
  if (!has_active_attempt() ||
      inputs_.compute_fingerprint(kAllPartitions) == get_last_attempt().input_fingerprint()) {
    return;
  }
  fail_attempt(
      make_infrastructure_failure({ErrorCode::kAborted, "the input was lost and has to be computed again"}));
}

void GangStage::stop_processes(const Status& cause) {
  if (has_active_attempt()) fence_attempt(truncate_failure(make_infrastructure_failure(cause)));
  retry_delay_.cancel();
  release_wait_.cancel();
}

void GangStage::fail_attempt(const proto::Failure& failure) {
  if (failure.is_user_failure()) {
    // Every attempt gets the same parameters and input.
    const bool is_permanent = to_status(failure.error()).code() == ErrorCode::kInvalidArgument;
    history_.set_user_failure_count(is_permanent ? spec_.max_user_failures()
                                                 : history_.user_failure_count() + 1);
  } else {
    history_.set_infrastructure_failure_count(history_.infrastructure_failure_count() + 1);
    mark_suspects(failure);
  }
  last_failure_code_ = to_status(failure.error()).code();
  fence_attempt(failure);
  retry_delay_.start(compute_retry_delay(++failure_count_since_commit_), [this] { request_plan(); });
  if (!failure.has_suspect_worker_id() &&
      !processes_.at({get_last_attempt().attempt_id()}).unreleased_workers.empty())
    release_wait_.start(kMaximumReleaseWait, [this] { request_plan(); });
  request_plan();
}

void GangStage::fence_attempt(const proto::Failure& failure) {
  proto::AttemptRecord& attempt = get_last_attempt();
  record_failure(failure, attempt);
  end_attempt(proto::ATTEMPT_STATE_FENCED);
  ++context_.counters.gang_fence_count;
  context_.outbox.add_log_line(
      fmt::format("attempt fenced: job_id={} stage_index={} attempt_number={} reason={:?}", key_.job_id,
                  key_.stage_index, attempt.info().attempt_number(), failure.error().message()));

  proto::Command command;
  command.mutable_abort_gang()->set_attempt_id(attempt.attempt_id());
  *command.mutable_abort_gang()->mutable_failure() = failure;
  command.mutable_abort_gang()->mutable_failure()->clear_log_tail();
  for (const WorkerId worker_id : processes_.at({attempt.attempt_id()}).unreleased_workers) {
    context_.membership.send_command(worker_id, command);
  }
}

void GangStage::mark_suspects(const proto::Failure& failure) {
  const WorkerId suspect{failure.suspect_worker_id()};
  const WorkerId reporter{failure.reporting_worker_id()};
  const TimePoint now = context_.clock.get_time();
  const bool has_suspect = context_.membership.is_known(suspect);
  const bool has_reporter = context_.membership.is_known(reporter);
  if (has_suspect && suspect == reporter) context_.membership.mark_worker_isolated(suspect);
  // If the leader still hears both workers, either may be the one that is cut off from its peers.
  if (has_reporter && has_suspect && context_.membership.is_live(suspect)) {
    context_.scheduler.mark_link_suspect(reporter, suspect, now);
  } else {
    if (has_suspect) context_.scheduler.mark_worker_suspect(suspect, now);
    const bool is_repetition = reporter == last_reporter_ || reporter == last_suspect_;
    if (has_reporter && is_repetition) context_.scheduler.mark_worker_suspect(reporter, now);
  }
  last_suspect_ = suspect;
  last_reporter_ = reporter;
}

Status GangStage::check_failure_limits() const {
  if (is_retry_allowed(history_.user_failure_count(), history_.infrastructure_failure_count())) return {};
  const proto::AttemptInfo& info = history_.attempts().rbegin()->info();
  return make_error(last_failure_code_, "gang stage \"{}\" failed in attempt {}: {}", spec_.name(),
                    info.attempt_number(), info.abort_reason());
}

Status GangStage::restore_record(const RecordSnapshot& snapshot) {
  proto::GangRecord record;
  LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(get_record_key(), record));
  if (record.history().attempts().empty()) {
    return make_error(ErrorCode::kDataLoss, "metadata record {} has no attempt", get_record_key());
  }
  durable_history_ = history_ = record.history();
  start_time_ = history_.attempts(0).info().allocation_time();
  if (record.has_manifest()) exchange_last_commit(record.manifest());
  for (const proto::AttemptRecord& attempt : history_.attempts()) {
    register_attempt(attempt, /*has_processes=*/is_active_attempt({attempt.attempt_id()}));
  }
  const proto::AttemptRecord& attempt = get_last_attempt();
  if (attempt.info().state() == proto::ATTEMPT_STATE_COMMITTED) {
    is_committed_ = is_commit_durable_ = true;
    end_time_ = attempt.info().end_time();
    publish_output();
  } else if (has_active_attempt()) {
    std::vector<WorkerSlots> workers;
    for (int index = 0; index < attempt.node_worker_ids_size(); ++index) {
      workers.push_back({{attempt.node_worker_ids(index)}, attempt.node_rank_counts(index)});
    }
    allocation_id_ = context_.scheduler.adopt_gang(key_, workers);
  }
  return {};
}

void GangStage::finish_recovery() {
  if (has_active_attempt() && get_last_attempt().info().state() == proto::ATTEMPT_STATE_LAUNCHING) {
    fail_attempt(make_infrastructure_failure(
        {ErrorCode::kAborted, "the leading coordinator changed during the launch"}));
  }
  if (has_active_attempt() && !are_producers_committed() && !inputs_.are_readable(kAllPartitions)) {
    fail_attempt(make_infrastructure_failure(
        {ErrorCode::kAborted, "the input could not be verified after the leading coordinator changed"}));
  }
}

void GangStage::handle_deferred_commit() {
  if (const auto deferred = std::exchange(deferred_commit_, {}))
    handle_commit(deferred->first, deferred->second);
}

}  // namespace lockstep::coordinator
