#include "coordinator/core/membership/worker_service.h"

#include <algorithm>
#include <ranges>

#include "common/error_message.h"
#include "common/failure_message.h"

namespace lockstep::coordinator {
namespace {

// Bounds the step. The next tick, 50 ms later, continues with the others.
constexpr size_t kMaximumTickLossCount = 100;
// Recovery continues while awaited workers report at shorter intervals than this.
constexpr Duration kRecoveryIdleTimeout = std::chrono::milliseconds(1500);
// Within this time, a worker that is running has found a new leader.
constexpr Duration kLeaderDiscoveryDuration = kHeartbeatInterval + kTickTolerance;

Status make_planned_stop_cause(WorkerId worker_id) {
  return make_error(ErrorCode::kUnavailable, "worker {} was stopped on request", worker_id);
}

}  // namespace

WorkerService::WorkerService(CoreContext& context, JobTable& jobs) : context_(context), jobs_(jobs) {}

void WorkerService::start_recovery() {
  for (const WorkerId worker_id : context_.membership.list_suspect_workers())
    awaited_workers_.insert(worker_id);
  unregistered_workers_ = awaited_workers_;
}

void WorkerService::handle_message(ConnectionId connection_id, const proto::WorkerMessage& message) {
  if (!context_.membership.find_worker(connection_id)) {
    const bool is_registration = !message.events().empty() && message.events(0).has_register_worker();
    if (!is_registration ||
        !register_worker({connection_id, message.incarnation()}, message.events(0).register_worker())) {
      context_.outbox.close_connection(connection_id);
      return;
    }
  }
  const WorkerId worker_id = context_.membership.find_worker(connection_id).value();
  context_.membership.record_activity(worker_id);
  for (const proto::WorkerEvent& event : message.events()) handle_event(worker_id, event);
  if (std::ranges::any_of(message.events(), &proto::WorkerEvent::planned_stop))
    return handle_planned_stop(worker_id);

  if (!awaited_workers_.contains(worker_id)) return;
  last_report_time_ = context_.clock.get_active_time();
  if (context_.catalog->has_inventory(worker_id) && !paging_workers_.contains(worker_id))
    awaited_workers_.erase(worker_id);
}

bool WorkerService::register_worker(WorkerConnection connection, const proto::RegisterWorker& registration) {
  const WorkerId worker_id{registration.address().worker_id()};
  Status status = context_.membership.check_registration(registration, connection.incarnation);
  if (status.ok())
    status = context_.rollback_detector.check_position(worker_id, registration.write_position());
  if (!status.ok()) {
    proto::Command command;
    *command.mutable_worker_rejected()->mutable_error() = to_proto(status);
    context_.outbox.send_command(connection, command);
    return false;
  }
  context_.membership.accept_worker(connection, registration);
  if (context_.is_recovering) awaited_workers_.insert(worker_id);
  if (unregistered_workers_.erase(worker_id) > 0) last_registration_time_ = context_.clock.get_active_time();
  report_log_gaps(worker_id);
  reconcile_gangs(worker_id, registration);
  reconcile_tasks(worker_id, registration);
  reconcile_jobs(worker_id, registration);
  fail_unreported_attempts(worker_id, registration);
  return true;
}

void WorkerService::reconcile_gangs(WorkerId worker_id, const proto::RegisterWorker& registration) {
  for (const proto::GangFailed& report : registration.aborted_gangs()) {
    if (GangStage* stage = find_gang_stage(report.attempt_id())) stage->handle_failed(report);
  }
  for (const proto::GangLaunched& gang : registration.gangs()) {
    GangStage* stage = find_gang_stage(gang.attempt_id());
    if (stage != nullptr) stage->handle_launched(worker_id, gang);
    if (stage != nullptr && stage->is_active_attempt({gang.attempt_id()})) continue;
    proto::Command command;
    command.mutable_abort_gang()->set_attempt_id(gang.attempt_id());
    *command.mutable_abort_gang()->mutable_failure() =
        make_infrastructure_failure({ErrorCode::kAborted, "the attempt has ended"});
    context_.membership.send_command(worker_id, command);
  }
}

void WorkerService::reconcile_finished_tasks(
    WorkerId worker_id, const google::protobuf::RepeatedPtrField<proto::TaskFinished>& tasks, bool has_more) {
  for (const proto::TaskFinished& finished : tasks) {
    if (TaskStage* stage = find_task_stage(finished.attempt().attempt_id())) {
      stage->handle_task_finished(finished);
    } else if (StatefulServiceStage* service = find_stateful_stage(finished.attempt())) {
      service->handle_instance_finished(finished);
    } else if (TaskStage* recovering_stage = find_recovering_stage(finished.attempt())) {
      recovering_stage->add_reported_result(finished);
    }
  }
  paging_workers_.erase(worker_id);
  if (!has_more || !context_.is_recovering) return;
  paging_workers_.insert(worker_id);
  proto::Command command;
  command.set_request_finished_tasks(true);
  context_.membership.send_command(worker_id, command);
}

void WorkerService::reconcile_tasks(WorkerId worker_id, const proto::RegisterWorker& registration) {
  reconcile_finished_tasks(worker_id, registration.finished_tasks(), registration.has_more_finished_tasks());
  lost_job_attempts_.erase(worker_id);
  for (const proto::TaskAttempt& attempt : registration.running_tasks()) {
    if (TaskStage* stage = find_task_stage(attempt.attempt_id())) {
      stage->handle_task_started({attempt.attempt_id()}, attempt.pid());
      continue;
    }
    if (StatefulServiceStage* service = find_stateful_stage(attempt)) {
      service->adopt_instance(worker_id, attempt);
      continue;
    }
    TaskStage* stage = find_recovering_stage(attempt);
    if (stage != nullptr && stage->adopt_running_task(worker_id, attempt)) continue;
    proto::Command command;
    command.mutable_kill_task()->set_attempt_id(attempt.attempt_id());
    // An instance of a stateful service may be the only reader of a source that cannot repeat its data.
    if (is_job_lost({attempt.job_id()})) {
      command.mutable_kill_task()->set_is_relocation(true);
      lost_job_attempts_[worker_id][{attempt.job_id()}].insert({attempt.attempt_id()});
    }
    context_.membership.send_command(worker_id, command);
  }
}

void WorkerService::reconcile_jobs(WorkerId worker_id, const proto::RegisterWorker& registration) {
  for (const uint64_t job_id : registration.job_ids()) {
    if (JobController* job = jobs_.find_controller({job_id})) {
      job->add_worker(worker_id);
    } else if (!lost_job_attempts_[worker_id].contains({job_id})) {
      send_release_command(worker_id, {job_id});
    }
  }
}

bool WorkerService::is_job_lost(JobId job_id) const {
  // A generation is at least the ID of each earlier job.
  return job_id.value <= context_.rollback_detector.get_generation() &&
         jobs_.find_controller(job_id) == nullptr && jobs_.get_archive().find_job(job_id) == nullptr;
}

void WorkerService::release_lost_job(WorkerId worker_id, const proto::TaskAttempt& attempt) {
  auto& attempts_by_job = lost_job_attempts_[worker_id];
  const auto job = attempts_by_job.find({attempt.job_id()});
  if (job == attempts_by_job.end()) return;
  job->second.erase({attempt.attempt_id()});
  if (!job->second.empty()) return;
  send_release_command(worker_id, job->first);
  attempts_by_job.erase(job);
}

void WorkerService::send_release_command(WorkerId worker_id, JobId job_id) {
  proto::Command command;
  command.mutable_release_job()->set_job_id(job_id.value);
  context_.membership.send_command(worker_id, command);
}

void WorkerService::fail_unreported_attempts(WorkerId worker_id, const proto::RegisterWorker& registration) {
  std::set<AttemptId> reported;
  for (const proto::GangLaunched& gang : registration.gangs()) reported.insert({gang.attempt_id()});
  for (const proto::TaskAttempt& task : registration.running_tasks()) reported.insert({task.attempt_id()});
  const Status cause =
      make_error(ErrorCode::kUnavailable, "worker {} reconnected without the attempt's processes", worker_id);
  for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id)) {
    if (reported.contains(attempt_id)) continue;
    StageController& stage = *context_.attempts.find_stage(attempt_id);
    if (registration.follows_planned_stop()) {
      stage.handle_planned_stop(attempt_id, worker_id, make_planned_stop_cause(worker_id));
    } else {
      stage.handle_attempt_lost(attempt_id, worker_id, cause);
    }
  }
}

TaskStage* WorkerService::find_recovering_stage(const proto::TaskAttempt& attempt) const {
  JobController* job = context_.is_recovering ? jobs_.find_controller({attempt.job_id()}) : nullptr;
  return job == nullptr ? nullptr : job->find_task_stage(attempt.stage_index());
}

void WorkerService::handle_event(WorkerId worker_id, const proto::WorkerEvent& event) {
  switch (event.event_case()) {
    case proto::WorkerEvent::kHeartbeat:
      context_.membership.answer_heartbeat(worker_id, event.heartbeat());
      if (event.heartbeat().has_report())
        context_.health_service.handle_report(worker_id, event.heartbeat().report());
      for (const auto& [peer_id, seconds] : event.heartbeat().peer_silences())
        handle_peer_silence(worker_id, {peer_id}, from_seconds(seconds));
      break;
    case proto::WorkerEvent::kSilenceAnswer:
      for (const WorkerId running_id : silences_.record_answer(worker_id, event.silence_answer())) {
        context_.outbox.add_log_line(fmt::format(
            "silent worker still runs: worker_id={} reporting_worker_id={}", running_id, worker_id));
      }
      break;
    case proto::WorkerEvent::kGangLaunched:
      if (GangStage* stage = find_gang_stage(event.gang_launched().attempt_id())) {
        stage->handle_launched(worker_id, event.gang_launched());
      }
      break;
    case proto::WorkerEvent::kGangWiredUp:
      if (GangStage* stage = find_gang_stage(event.gang_wired_up().attempt_id())) {
        stage->handle_wired_up(event.gang_wired_up());
      }
      break;
    case proto::WorkerEvent::kGangFailed:
      if (GangStage* stage = find_gang_stage(event.gang_failed().attempt_id())) {
        stage->handle_failed(event.gang_failed());
      }
      break;
    case proto::WorkerEvent::kGangStalled:
      if (GangStage* stage = find_gang_stage(event.gang_stalled().attempt_id())) {
        stage->handle_stalled(event.gang_stalled());
      }
      break;
    case proto::WorkerEvent::kGangReleased:
      if (GangStage* stage = find_gang_stage(event.gang_released().attempt_id())) {
        stage->handle_released({event.gang_released().attempt_id()}, worker_id);
      }
      break;
    case proto::WorkerEvent::kRequestBatches:
      if (GangStage* stage = find_gang_stage(event.request_batches().attempt_id())) {
        stage->handle_batch_request(worker_id, event.request_batches());
      }
      break;
    case proto::WorkerEvent::kCommitGang:
      handle_commit(worker_id, event.commit_gang());
      break;
    case proto::WorkerEvent::kTaskStarted:
      if (TaskStage* stage = find_task_stage(event.task_started().attempt_id())) {
        stage->handle_task_started({event.task_started().attempt_id()}, event.task_started().pid());
      } else if (StatefulServiceStage* service = find_stateful_stage(event.task_started().attempt_id())) {
        service->handle_instance_started(event.task_started());
      }
      break;
    case proto::WorkerEvent::kTaskFinished:
      release_lost_job(worker_id, event.task_finished().attempt());
      if (TaskStage* stage = find_task_stage(event.task_finished().attempt().attempt_id())) {
        stage->handle_task_finished(event.task_finished());
      } else if (StatefulServiceStage* service = find_stateful_stage(event.task_finished().attempt())) {
        service->handle_instance_finished(event.task_finished());
      }
      break;
    case proto::WorkerEvent::kFinishedTaskPage:
      reconcile_finished_tasks(worker_id, event.finished_task_page().tasks(),
                               event.finished_task_page().has_more());
      break;
    case proto::WorkerEvent::kUnusedStateDirectories:
      for (auto& [name, worker_ids] : context_.unused_state_directories) worker_ids.erase(worker_id);
      for (const std::string& name : event.unused_state_directories().names())
        context_.unused_state_directories[name].insert(worker_id);
      break;
    case proto::WorkerEvent::kProcessOutput:
      handle_process_output(worker_id, event.process_output());
      break;
    case proto::WorkerEvent::kStorage:
      context_.catalog->handle_report(worker_id, event.storage());
      break;
    case proto::WorkerEvent::kPlannedStop:
    case proto::WorkerEvent::kRegisterWorker:
    case proto::WorkerEvent::EVENT_NOT_SET:
      break;
  }
}

void WorkerService::handle_commit(WorkerId worker_id, const proto::CommitGang& commit) {
  if (GangStage* stage = find_gang_stage(commit.attempt_id())) {
    stage->handle_commit(worker_id, commit);
  } else {
    answer_commit(context_, worker_id, commit, jobs_.get_archive().get_commit_count({commit.attempt_id()}));
  }
}

void WorkerService::handle_process_output(WorkerId worker_id, const proto::ProcessOutput& output) {
  const StageKey key{{output.job_id()}, output.stage_index()};
  if (jobs_.find_controller(key.job_id) == nullptr && jobs_.get_archive().find_job(key.job_id) == nullptr)
    return;
  for (const proto::LogChunk& chunk : output.logs()) jobs_.get_log_store().append_chunk(key.job_id, chunk);
  if (!output.logs().empty()) context_.updated_jobs.insert(key.job_id);
  if (output.has_span_batch()) jobs_.get_timeline_store().append_batch(key.job_id, output.span_batch());
  if (output.has_preview()) jobs_.get_telemetry_store().set_preview(key, output.preview());
  GangStage* gang = find_gang_stage(output.attempt_id());
  const bool is_active_gang = gang != nullptr && gang->is_active_attempt({output.attempt_id()});
  if (is_active_gang && output.has_work()) gang->handle_work(worker_id, output.work());
  if (!output.has_progress() || output.progress().ByteSizeLong() > kMaximumProgressSizeBytes) return;

  const AttemptId attempt_id{output.attempt_id()};
  if (TaskStage* stage = find_task_stage(attempt_id.value))
    stage->handle_progress(attempt_id, output.progress());
  if (StatefulServiceStage* service = find_stateful_stage(attempt_id.value))
    service->handle_progress(attempt_id, output.progress());
  if (is_active_gang) {
    gang->handle_progress(worker_id, output.progress());
    jobs_.get_telemetry_store().add_progress(key, output.progress());
  }
}

void WorkerService::handle_connection_closed(ConnectionId connection_id) {
  const std::optional<WorkerId> worker_id = context_.membership.find_worker(connection_id);
  if (!worker_id) return;
  // Healthy workers close their connections to a coordinator that is paused, overloaded or cut off, and
  // to one that has a successor without knowing it.
  if (context_.is_recovering || context_.clock.has_paused_within(context_.options.timeouts.worker_timeout) ||
      context_.options.get_confirmation_age() >= context_.options.timeouts.get_suspicion_timeout() ||
      context_.membership.has_recent_correlated_silence()) {
    context_.membership.disconnect_worker(*worker_id);
    if (context_.is_recovering) awaited_workers_.insert(*worker_id);
  } else {
    handle_worker_lost(*worker_id, "its connection was closed");
  }
}

void WorkerService::check_workers() {
  const std::vector<WorkerId> timed_out_workers = context_.membership.check_workers();
  if (context_.is_recovering) return;
  for (const WorkerId worker_id : timed_out_workers | std::views::take(kMaximumTickLossCount)) {
    handle_worker_lost(worker_id, fmt::format("it sent no heartbeat for at least {} s",
                                              to_seconds(context_.options.timeouts.worker_timeout)));
  }
  fence_silent_nodes();
}

void WorkerService::fence_silent_nodes() {
  const auto list_gangs = [this](WorkerId worker_id) {
    std::vector<GangStage*> stages;
    for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id)) {
      GangStage* stage = find_gang_stage(attempt_id.value);
      if (stage != nullptr && stage->allows_early_fence(attempt_id)) stages.push_back(stage);
    }
    return stages;
  };
  const std::vector<WorkerId> failed_ids =
      silences_.find_failed_workers([&](WorkerId worker_id) { return !list_gangs(worker_id).empty(); });
  // The retries must also avoid the workers that have failed at the same moment.
  if (!failed_ids.empty()) context_.membership.suspect_overdue_workers();
  for (const WorkerId worker_id : failed_ids) {
    for (GangStage* stage : list_gangs(worker_id)) stage->handle_silent_node(worker_id);
  }
}

void WorkerService::handle_peer_silence(WorkerId reporter_id, WorkerId worker_id, Duration silence) {
  if (!silences_.record_peer_silence(reporter_id, worker_id, silence)) return;
  for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id)) {
    if (GangStage* stage = find_gang_stage(attempt_id.value)) stage->handle_suspicion(attempt_id, worker_id);
  }
}

void WorkerService::report_log_gaps(WorkerId worker_id) {
  if (context_.is_recovering) return;  // Each log already starts with the notice of the failover.
  std::set<JobId> job_ids;
  for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id))
    job_ids.insert(context_.attempts.find_stage(attempt_id)->get_job_id());
  for (const JobId job_id : job_ids) {
    jobs_.get_log_store().append_gap_notice(job_id, fmt::format("worker {} was disconnected", worker_id));
    context_.updated_jobs.insert(job_id);
  }
}

void WorkerService::handle_planned_stop(WorkerId worker_id) {
  context_.outbox.add_log_line(fmt::format("worker stopped: worker_id={}", worker_id));
  context_.membership.mark_worker_lost(worker_id);
  awaited_workers_.erase(worker_id);
  context_.health_service.request_evaluation();
  report_log_gaps(worker_id);
  for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id))
    context_.attempts.find_stage(attempt_id)
        ->handle_planned_stop(attempt_id, worker_id, make_planned_stop_cause(worker_id));
}

void WorkerService::handle_worker_lost(WorkerId worker_id, std::string_view reason) {
  ++context_.counters.worker_loss_count;
  context_.outbox.add_log_line(fmt::format("worker lost: worker_id={} reason={:?}", worker_id, reason));
  context_.membership.mark_worker_lost(worker_id);
  // The restart of an idle worker has cost nothing, and a simultaneous loss has a common cause.
  if (!context_.attempts.list_attempts(worker_id).empty() &&
      !context_.membership.has_recent_correlated_silence())
    context_.health_service.record_worker_failure(worker_id, fmt::format("it was lost because {}", reason));
  context_.health_service.request_evaluation();
  report_log_gaps(worker_id);
  const Status cause = make_error(ErrorCode::kUnavailable, "worker {} is lost: {}", worker_id, reason);
  for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id)) {
    context_.attempts.find_stage(attempt_id)->handle_attempt_lost(attempt_id, worker_id, cause);
  }
}

bool WorkerService::check_recovery() {
  if (!context_.is_recovering) return false;
  const CoordinatorOptions& options = context_.options;
  // The silence of such a worker began under the previous leader, so its timeout does not start again.
  const size_t failed_count = std::ranges::count_if(silences_.list_missed_workers(), [&](WorkerId worker_id) {
    return awaited_workers_.contains(worker_id) && !context_.membership.is_live(worker_id) &&
           context_.clock.get_active_time() >= kLeaderDiscoveryDuration &&
           context_.membership.is_missed_by_peer(worker_id, options.timeouts.worker_timeout);
  });
  const size_t awaited_count = awaited_workers_.size() - failed_count;
  Duration deadline = options.maximum_recovery_duration;
  if (last_report_time_) {
    const Duration minimum = awaited_count >= options.correlated_suspect_count
                                 ? options.timeouts.link_timeout
                                 : options.minimum_recovery_duration;
    deadline = std::clamp(*last_report_time_ + kRecoveryIdleTimeout, minimum, deadline);
  }
  // The others may wait for this leader's CPU. Declaring them lost would restart their work as well.
  if (unregistered_workers_.size() >= options.correlated_suspect_count)
    deadline = std::max(deadline, last_registration_time_ + kRecoveryIdleTimeout);
  if (awaited_count > 0 && context_.clock.get_active_time() < deadline) return false;
  if (size_t item_budget = kStepItemCount; !jobs_.accept_reported_results(item_budget)) return true;
  finish_recovery();
  return false;
}

void WorkerService::finish_recovery() {
  context_.is_recovering = false;
  context_.outbox.add_log_line(fmt::format("recovery finished: seconds={:.3f} missing_worker_count={}",
                                           to_seconds(context_.clock.get_active_time()),
                                           awaited_workers_.size()));
  for (const WorkerId worker_id : std::exchange(awaited_workers_, {})) {
    if (!context_.membership.is_live(worker_id))
      handle_worker_lost(worker_id, "it did not report to the new leader");
  }
  jobs_.finish_recovery();
}

GangStage* WorkerService::find_gang_stage(uint64_t attempt_id) const {
  return dynamic_cast<GangStage*>(context_.attempts.find_stage({attempt_id}));
}

StatefulServiceStage* WorkerService::find_stateful_stage(uint64_t attempt_id) const {
  return dynamic_cast<StatefulServiceStage*>(context_.attempts.find_stage({attempt_id}));
}

StatefulServiceStage* WorkerService::find_stateful_stage(const proto::TaskAttempt& attempt) const {
  JobController* job = jobs_.find_controller({attempt.job_id()});
  return job == nullptr ? nullptr : job->find_stateful_stage(attempt.stage_index());
}

TaskStage* WorkerService::find_task_stage(uint64_t attempt_id) const {
  return dynamic_cast<TaskStage*>(context_.attempts.find_stage({attempt_id}));
}

}  // namespace lockstep::coordinator
