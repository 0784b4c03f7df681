#include "worker/core/worker_machine.h"

#include "common/message_limits.h"
#include "worker/core/failure.h"

namespace lockstep {
namespace {

/// The number of recent attempts for which a late or repeated launch is refused.
constexpr size_t kRememberedAttemptCount = 4096;
/// The nodes of a gang that write each commit's position to disk. All nodes keep it in memory.
constexpr uint32_t kPositionPersistingNodeCount = 3;
constexpr size_t kFinishedTaskPageSizeBytes = size_t{256} << 10;

/// Returns the failure of an attempt whose result does not fit into a frame. A retry would have the same
/// size.
std::optional<proto::Failure> check_result_size(const google::protobuf::MessageLite& result) {
  const Status status =
      check_manifest_size("the attempt's output", result.ByteSizeLong(), kMaximumWorkerEventSizeBytes);
  if (status.ok()) return std::nullopt;
  proto::Failure failure = make_infrastructure_failure(status);
  failure.set_is_user_failure(true);
  return failure;
}

bool has_local_ranks(const proto::LaunchGang& launch) {
  if (launch.node_index() == 0) return !launch.nodes().empty() && launch.nodes(0).rank_count() > 0;
  const proto::TreePosition& position = launch.tree_position();
  const auto node = position.nodes().find(launch.node_index());
  return launch.node_index() < position.node_count() && node != position.nodes().end() &&
         node->second.rank_count() > 0;
}

}  // namespace

WorkerMachine::WorkerMachine(WorkerHost& host, LinkMonitor& monitor, WorkerMachineOptions options,
                             TimePoint now)
    : host_(host),
      monitor_(monitor),
      description_(std::move(options.description)),
      session_(host, {description_.address().worker_id()}, options.coordinator_count, options.incarnation,
               now),
      health_(host, monitor, description_.address(), now),
      isolation_(host, {description_.address().worker_id()}, options.incarnation, now) {}

void WorkerMachine::handle_tick(TimePoint now) {
  health_.handle_tick(now);
  if (session_.handle_tick(now) || (is_registered() && monitor_.has_new_silence())) {
    proto::WorkerEvent event;
    *event.mutable_heartbeat() = health_.make_heartbeat(now);
    event.mutable_heartbeat()->set_leader_seconds(leader_seconds_);
    session_.send_event(std::move(event));
  }
  std::erase_if(gangs_,
                [](const auto& entry) { return entry.second.state() == GangMachine::State::kReleased; });
  const bool has_active_gang =
      std::ranges::any_of(gangs_, [](const auto& entry) { return entry.second.is_active(); });
  if (has_active_gang) session_.send_beacon();
  isolation_.handle_tick(now, has_active_gang);
  if (isolation_.is_isolated()) abort_isolated_gangs();
  for (auto& [attempt_id, gang] : gangs_) gang.handle_tick(now);
}

Duration WorkerMachine::get_tick_interval() const {
  const bool is_idle = gangs_.empty() && monitor_.is_idle() && !session_.is_coordinator_silent();
  return is_idle ? kHeartbeatInterval : kProbeInterval;
}

void WorkerMachine::handle_connected() {
  proto::RegisterWorker registration = description_;
  for (const auto& [attempt_id, gang] : gangs_) {
    if (gang.state() != GangMachine::State::kReleased) *registration.add_gangs() = gang.get_launch_report();
  }
  for (const auto& [attempt_id, task] : running_tasks_) *registration.add_running_tasks() = task.attempt();
  for (const auto& [job_id, job] : jobs_) {
    registration.add_job_ids(job_id.value);
    for (const auto& [stage_index, report] : job.aborted_gangs) *registration.add_aborted_gangs() = report;
  }
  unreported_tasks_ = finished_task_order_;
  registration.set_has_more_finished_tasks(take_finished_tasks(*registration.mutable_finished_tasks()));
  events_since_registration_.clear();
  leader_seconds_ = 0;
  session_.send_registration(std::move(registration));
}

bool WorkerMachine::take_finished_tasks(google::protobuf::RepeatedPtrField<proto::TaskFinished>& tasks) {
  for (size_t size_bytes = 0; !unreported_tasks_.empty(); unreported_tasks_.pop_back()) {
    const auto job = jobs_.find(unreported_tasks_.back().first);
    if (job == jobs_.end()) continue;
    const auto task = job->second.finished_tasks.find(unreported_tasks_.back().second);
    if (task == job->second.finished_tasks.end()) continue;
    size_bytes += task->second.ByteSizeLong();
    if (size_bytes > kFinishedTaskPageSizeBytes && !tasks.empty()) return true;
    *tasks.Add() = task->second;
  }
  return false;
}

void WorkerMachine::handle_message(proto::CoordinatorMessage message, TimePoint now) {
  if (!session_.admit_message(message)) return;
  for (proto::Command& command : *message.mutable_commands()) {
    if (command.has_worker_accepted()) {
      handle_accepted(command.worker_accepted());
    } else if (is_registered()) {
      execute_command(command, now);
    }
  }
}

std::optional<proto::Datagram> WorkerMachine::handle_datagram(const proto::Datagram& datagram) {
  if (datagram.has_witness_probe() || datagram.has_witness_answer())
    return isolation_.handle_datagram(datagram);
  if (!datagram.has_leader_answer()) return health_.handle_datagram(datagram);
  session_.handle_leader_answer(datagram.leader_answer());
  return std::nullopt;
}

void WorkerMachine::handle_accepted(const proto::WorkerAccepted& acceptance) {
  HealthTimeouts timeouts;
  if (acceptance.worker_timeout_seconds() > 0) {
    timeouts = {.worker_timeout = from_seconds(acceptance.worker_timeout_seconds()),
                .link_timeout = from_seconds(acceptance.link_timeout_seconds())};
  }
  if (!session_.complete_registration(timeouts)) return;
  description_.clear_follows_planned_stop();
  monitor_.set_timeouts(timeouts);
  isolation_.record_leader_answer(from_seconds(acceptance.confirmation_age_seconds()));
  for (proto::WorkerEvent& event : std::exchange(events_since_registration_, {}))
    send_event(std::move(event));
  for (auto& [attempt_id, gang] : gangs_) gang.repeat_reports();
}

void WorkerMachine::send_event(proto::WorkerEvent event) {
  if (auto failure = check_result_size(event.commit_gang())) {
    const uint64_t attempt_id = event.commit_gang().attempt_id();
    event.mutable_gang_failed()->set_attempt_id(attempt_id);
    *event.mutable_gang_failed()->mutable_failure() = *std::move(failure);
  }
  if (session_.is_registered()) {
    session_.send_event(std::move(event));
  } else if (session_.is_registering()) {
    events_since_registration_.push_back(std::move(event));
  }
}

void WorkerMachine::execute_command(proto::Command& command, TimePoint now) {
  switch (command.command_case()) {
    case proto::Command::kHeartbeat:
      leader_seconds_ = command.heartbeat().leader_seconds();
      isolation_.record_leader_answer(from_seconds(command.heartbeat().confirmation_age_seconds()));
      for (const uint32_t peer_id : command.heartbeat().unreachable_worker_ids())
        monitor_.confirm_failure({peer_id});
      return;
    case proto::Command::kSetWitnesses:
      return isolation_.set_witnesses(std::move(*command.mutable_set_witnesses()));
    case proto::Command::kTestWorker:
      return health_.start_test(command.test_worker(), now);
    case proto::Command::kSilenceQuery:
      return answer_silence_query(command.silence_query());
    case proto::Command::kDefineStage:
      return define_stage(std::move(*command.mutable_define_stage()));
    case proto::Command::kPrefetchProgram:
      if (const auto definition =
              find_stage({command.prefetch_program().job_id()}, command.prefetch_program().stage_index());
          definition.ok())
        host_.prefetch_program(**definition);
      return;
    case proto::Command::kReleaseJob:
      return release_job({command.release_job().job_id()});
    case proto::Command::kLaunchGang:
      return launch_gang(std::move(*command.mutable_launch_gang()), now);
    case proto::Command::kAbortGang:
      return abort_gang(command.abort_gang());
    case proto::Command::kCommitResult:
      if (GangMachine* gang = find_gang({command.commit_result().attempt_id()})) {
        gang->handle_commit_result(command.commit_result());
      }
      return;
    case proto::Command::kGangInput:
      if (GangMachine* gang = find_gang({command.gang_input().attempt_id()}))
        gang->handle_input(std::move(*command.mutable_gang_input()));
      return;
    case proto::Command::kRecordPosition:
      return record_position(command.record_position(), /*is_persisted=*/true);
    case proto::Command::kLaunchTask:
      return launch_task(std::move(*command.mutable_launch_task()));
    case proto::Command::kKillTask:
      return kill_task(command.kill_task());
    case proto::Command::kRequestFinishedTasks: {
      proto::WorkerEvent event;
      proto::FinishedTaskPage& page = *event.mutable_finished_task_page();
      page.set_has_more(take_finished_tasks(*page.mutable_tasks()));
      return send_event(std::move(event));
    }
    case proto::Command::kStorage:
      return host_.handle_storage_command(command.storage());
    default:
      return;
  }
}

void WorkerMachine::answer_silence_query(const proto::SilenceQuery& query) {
  proto::WorkerEvent event;
  event.mutable_silence_answer()->set_query_number(query.query_number());
  for (const WorkerId worker_id : host_.find_signs_of_life(query))
    event.mutable_silence_answer()->add_running_worker_ids(worker_id.value);
  send_event(std::move(event));
}

void WorkerMachine::define_stage(proto::DefineStage definition) {
  auto& stage = jobs_[{definition.job_id()}].stages[definition.stage_index()];
  stage = std::make_shared<const proto::DefineStage>(std::move(definition));
  if (stage->stage().reserves_slots()) host_.prefetch_program(*stage);
}

void WorkerMachine::release_job(JobId job_id) {
  jobs_.erase(job_id);
  std::erase_if(finished_task_order_, [&](const auto& entry) { return entry.first == job_id; });
  for (auto& [attempt_id, gang] : gangs_) {
    if (gang.launch().job_id() != job_id.value) continue;
    gang.handle_abort_command(
        make_infrastructure_failure(make_error(ErrorCode::kAborted, "job {} has ended", job_id)));
  }
  for (const auto& [attempt_id, task] : running_tasks_) {
    if (task.attempt().job_id() == job_id.value) host_.kill_task(attempt_id);
  }
  host_.release_job(job_id);
}

void WorkerMachine::launch_gang(proto::LaunchGang launch, TimePoint now) {
  const AttemptId attempt_id{launch.attempt_id()};
  if (gangs_.contains(attempt_id)) return;
  if (!remember_attempt(attempt_id)) return report_gang_released(attempt_id);
  auto definition = find_stage({launch.job_id()}, launch.stage_index());
  if (!definition.ok()) return refuse_gang(attempt_id, definition.status());
  const uint32_t node_index = launch.node_index();
  if (!has_local_ranks(launch)) {
    return refuse_gang(attempt_id,
                       make_error(ErrorCode::kInvalidArgument, "node_index {} has no ranks", node_index));
  }
  const JobId job_id{launch.job_id()};
  jobs_.at(job_id).aborted_gangs.erase(launch.stage_index());
  GangMachine::Callbacks callbacks{
      .create_host = [this](GangMachine& gang) { return host_.create_gang_host(gang); },
      .send_to_coordinator = [this](proto::WorkerEvent event) { send_event(std::move(event)); },
      .record_commit =
          [this, node_index](const proto::WritePosition& position) {
            record_position(position, node_index < kPositionPersistingNodeCount);
          },
      .record_abort =
          [this, job_id, stage_index = launch.stage_index()](const proto::GangFailed& report) {
            if (const auto job = jobs_.find(job_id); job != jobs_.end())
              job->second.aborted_gangs.emplace(stage_index, report);
          }};
  gangs_
      .try_emplace(attempt_id, std::move(launch), std::move(*definition), std::move(callbacks), monitor_, now)
      .first->second.start_launch();
}

void WorkerMachine::refuse_gang(AttemptId attempt_id, const Status& reason) {
  proto::WorkerEvent event;
  proto::GangFailed& report = *event.mutable_gang_failed();
  report.set_attempt_id(attempt_id.value);
  *report.mutable_failure() = make_infrastructure_failure(reason);
  report.mutable_failure()->set_reporting_worker_id(description_.address().worker_id());
  send_event(std::move(event));
  report_gang_released(attempt_id);
}

void WorkerMachine::abort_gang(const proto::AbortGang& command) {
  const AttemptId attempt_id{command.attempt_id()};
  remember_attempt(attempt_id);
  GangMachine* gang = find_gang(attempt_id);
  if (gang == nullptr || gang->state() == GangMachine::State::kReleased)
    return report_gang_released(attempt_id);
  gang->handle_abort_command(command.failure());
}

void WorkerMachine::abort_isolated_gangs() {
  proto::Failure failure = make_infrastructure_failure(make_error(
      ErrorCode::kUnavailable,
      "worker {} had no leader for {} s, and most other workers confirmed no outage of the coordinators",
      description_.address().worker_id(), to_seconds(kWorkerLeaseDuration)));
  failure.mutable_cause()->set_kind(proto::AbortCause::KIND_WORKER_ISOLATED);
  for (auto& [attempt_id, gang] : gangs_) {
    // A launch follows a write to etcd, so it starts a lease for its attempt.
    if (gang.get_active_time() >= kWorkerLeaseDuration) gang.handle_failure(failure);
  }
}

void WorkerMachine::report_gang_released(AttemptId attempt_id) {
  proto::WorkerEvent event;
  event.mutable_gang_released()->set_attempt_id(attempt_id.value);
  send_event(std::move(event));
}

void WorkerMachine::record_position(const proto::WritePosition& position, bool is_persisted) {
  proto::WritePosition& latest = *description_.mutable_write_position();
  if (!latest.is_unverified() && std::pair(position.generation(), position.job_revision()) <
                                     std::pair(latest.generation(), latest.job_revision()))
    return;
  latest = position;
  if (is_persisted) host_.persist_write_position(position);
}

void WorkerMachine::launch_task(proto::LaunchTask launch) {
  const AttemptId attempt_id{launch.attempt().attempt_id()};
  if (running_tasks_.contains(attempt_id) || !remember_attempt(attempt_id)) return;
  forget_recorded_tasks(launch);
  proto::TaskFinished& report = running_tasks_[attempt_id];
  *report.mutable_attempt() = launch.attempt();
  report.set_input_fingerprint(launch.input_fingerprint());
  auto definition = find_stage({launch.attempt().job_id()}, launch.attempt().stage_index());
  if (definition.ok()) return host_.start_task(std::move(launch), std::move(*definition));
  proto::TaskFinished outcome;
  *outcome.mutable_failure() = make_infrastructure_failure(definition.status());
  handle_task_finished(attempt_id, std::move(outcome));
}

void WorkerMachine::forget_recorded_tasks(const proto::LaunchTask& launch) {
  const auto job = jobs_.find({launch.attempt().job_id()});
  if (job == jobs_.end()) return;
  const uint32_t stage_index = launch.attempt().stage_index();
  uint32_t& recorded_count = job->second.recorded_task_counts[stage_index];
  if (launch.recorded_task_count() <= recorded_count) return;
  recorded_count = launch.recorded_task_count();
  auto& tasks = job->second.finished_tasks;
  std::erase_if(tasks, [&](const auto& entry) {
    const proto::TaskAttempt& attempt = entry.second.attempt();
    return attempt.stage_index() == stage_index && attempt.task_index() < recorded_count;
  });
  std::erase_if(finished_task_order_, [&](const auto& entry) {
    return entry.first == job->first && !tasks.contains(entry.second);
  });
}

void WorkerMachine::add_restored_task(const proto::TaskAttempt& attempt) {
  remember_attempt({attempt.attempt_id()});
  jobs_.try_emplace(JobId{attempt.job_id()});
  *running_tasks_[{attempt.attempt_id()}].mutable_attempt() = attempt;
}

void WorkerMachine::kill_task(const proto::KillTask& command) {
  const AttemptId attempt_id{command.attempt_id()};
  if (running_tasks_.contains(attempt_id))
    return command.is_relocation() ? host_.relocate_service(attempt_id) : host_.kill_task(attempt_id);
  remember_attempt(attempt_id);
  proto::WorkerEvent event;
  proto::TaskFinished& report = *event.mutable_task_finished();
  report.mutable_attempt()->set_attempt_id(attempt_id.value);
  *report.mutable_failure() =
      make_infrastructure_failure({ErrorCode::kAborted, "the task was killed before its launch"});
  for (const auto& [job_id, job] : jobs_) {
    if (const auto task = job.finished_tasks.find(attempt_id); task != job.finished_tasks.end())
      report = task->second;
  }
  send_event(std::move(event));
}

void WorkerMachine::handle_task_started(AttemptId attempt_id, uint32_t pid, bool is_stopping) {
  proto::TaskAttempt& attempt = *running_tasks_.at(attempt_id).mutable_attempt();
  attempt.set_pid(pid);
  attempt.set_is_stopping(is_stopping);
  proto::WorkerEvent event;
  event.mutable_task_started()->set_attempt_id(attempt_id.value);
  event.mutable_task_started()->set_pid(pid);
  event.mutable_task_started()->set_is_stopping(is_stopping);
  send_event(std::move(event));
}

void WorkerMachine::handle_task_finished(AttemptId attempt_id, proto::TaskFinished outcome) {
  const auto task = running_tasks_.extract(attempt_id);
  LOCKSTEP_CHECK(!task.empty());
  if (auto failure = check_result_size(outcome)) {
    outcome = proto::TaskFinished();
    *outcome.mutable_failure() = *std::move(failure);
  }
  outcome.MergeFrom(task.mapped());
  if (outcome.has_failure()) {
    outcome.mutable_failure()->set_reporting_worker_id(description_.address().worker_id());
    outcome.mutable_failure()->set_process_index(outcome.attempt().task_index());
  }
  if (const auto job = jobs_.find({outcome.attempt().job_id()}); job != jobs_.end()) {
    job->second.finished_tasks[attempt_id] = outcome;
    finished_task_order_.emplace_back(job->first, attempt_id);
  }
  proto::WorkerEvent event;
  *event.mutable_task_finished() = std::move(outcome);
  send_event(std::move(event));
}

GangMachine* WorkerMachine::find_gang(AttemptId attempt_id) {
  const auto gang = gangs_.find(attempt_id);
  return gang == gangs_.end() ? nullptr : &gang->second;
}

bool WorkerMachine::has_attempt_ended(AttemptId attempt_id) const {
  const auto gang = gangs_.find(attempt_id);
  return gang == gangs_.end() ? known_attempts_.contains(attempt_id) : !gang->second.is_active();
}

Result<std::shared_ptr<const proto::DefineStage>> WorkerMachine::find_stage(JobId job_id,
                                                                            uint32_t stage_index) const {
  if (const auto job = jobs_.find(job_id); job != jobs_.end() && job->second.stages.contains(stage_index)) {
    return job->second.stages.at(stage_index);
  }
  return make_error(ErrorCode::kFailedPrecondition, "stage {} of job {} is not defined on worker {}",
                    stage_index, job_id, description_.address().worker_id());
}

bool WorkerMachine::remember_attempt(AttemptId attempt_id) {
  if (!known_attempts_.insert(attempt_id).second) return false;
  known_attempts_by_age_.push_back(attempt_id);
  if (known_attempts_by_age_.size() > kRememberedAttemptCount) {
    known_attempts_.erase(known_attempts_by_age_.front());
    known_attempts_by_age_.pop_front();
  }
  return true;
}

}  // namespace lockstep
