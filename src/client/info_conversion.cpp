#include "client/info_conversion.h"

#include "common/error_message.h"

namespace lockstep {
namespace {

template <typename Message, typename Value>
std::vector<Value> convert_each(const google::protobuf::RepeatedPtrField<Message>& messages,
                                Value (*convert)(const Message&)) {
  std::vector<Value> values;
  values.reserve(messages.size());
  for (const Message& message : messages) values.push_back(convert(message));
  return values;
}

std::map<std::string, double> convert_metrics(const google::protobuf::Map<std::string, double>& metrics) {
  return {metrics.begin(), metrics.end()};
}

ProcessInfo convert_process(const proto::ProcessInfo& process) {
  return {.index = process.index(), .worker_id = process.worker_id(), .pid = process.pid()};
}

GangProfile convert_profile(const proto::GangProfile& message) {
  GangProfile profile{.core_seconds = {message.compute_seconds(), message.communication_seconds(),
                                       message.disk_seconds(), message.wait_seconds()}};
  for (const proto::GangProfile::Phase& phase : message.phases())
    profile.phases.push_back(
        {phase.name(), phase.median_seconds(), phase.p90_seconds(), phase.last_seconds()});
  for (const proto::GangProfile::SlowWorker& worker : message.slowest_workers())
    profile.slowest_workers.push_back({worker.worker_id(), worker.reason()});
  return profile;
}

AttemptInfo convert_attempt(const proto::AttemptInfo& attempt) {
  return {
      .attempt_number = attempt.attempt_number(),
      .state = static_cast<AttemptState>(attempt.state()),
      .restored_round = attempt.restored_round(),
      .abort_reason = attempt.abort_reason(),
      .failed_rank = attempt.has_failed_rank() ? std::optional(attempt.failed_rank()) : std::nullopt,
      .failed_worker_id =
          attempt.has_failed_worker_id() ? std::optional(attempt.failed_worker_id()) : std::nullopt,
      .log_tail = attempt.log_tail(),
      .wire_up_seconds = attempt.wire_up_seconds(),
      .wire_up_phase_seconds = convert_metrics(attempt.wire_up_phase_seconds()),
      .ranks = convert_each(attempt.ranks(), convert_process),
      .ready_time = attempt.ready_time(),
      .allocation_time = attempt.allocation_time(),
      .slot_time = attempt.slot_time(),
      .end_time = attempt.end_time(),
      .release_time = attempt.release_time(),
      .start_time = attempt.start_time(),
      .awaited_job_id =
          attempt.awaited_job_id() > 0 ? std::optional(JobId{attempt.awaited_job_id()}) : std::nullopt,
      .profile = attempt.has_profile() ? std::optional(convert_profile(attempt.profile())) : std::nullopt,
      .is_preempted = attempt.is_preempted(),
  };
}

StageInfo convert_stage(const proto::StageInfo& stage) {
  const proto::Progress& progress = stage.progress();
  return {
      .name = stage.name(),
      .kind = static_cast<StageKind>(stage.kind()),
      .state = static_cast<JobState>(stage.state()),
      .wait_reason = stage.wait_reason(),
      .process_count = stage.process_count(),
      .succeeded_task_count = stage.succeeded_task_count(),
      .retried_task_count = stage.retried_task_count(),
      .running_tasks = convert_each(stage.running_tasks(), convert_process),
      .acknowledged_round = stage.acknowledged_round(),
      .attempts = convert_each(stage.attempts(), convert_attempt),
      .progress = {progress.completed_count(), progress.total_count(), convert_metrics(progress.metrics())},
      .start_time = stage.start_time(),
      .end_time = stage.end_time(),
      .median_end_time = stage.median_end_time(),
      .p90_end_time = stage.p90_end_time(),
      .guards_cancellation = stage.guards_cancellation(),
  };
}

LogChunk convert_log_chunk(const proto::LogChunk& chunk) {
  return {
      .stage_index = {chunk.stage_index()},
      .attempt_number = chunk.attempt_number(),
      .process_index = chunk.process_index(),
      .is_standard_error = chunk.is_standard_error(),
      .text = chunk.text(),
  };
}

CoordinatorInfo convert_coordinator(const proto::CoordinatorInfo& coordinator) {
  return {.address = coordinator.address(), .pid = coordinator.pid(), .is_leader = coordinator.is_leader()};
}

WorkerInfo convert_worker(const proto::WorkerInfo& worker) {
  return {
      .worker_id = worker.address().worker_id(),
      .host = worker.address().host(),
      .pid = worker.pid(),
      .data_directory = worker.data_directory(),
      .slot_count = worker.slot_count(),
      .free_slot_count = worker.free_slot_count(),
      .labels = {worker.labels().begin(), worker.labels().end()},
      .state = worker.state(),
      .rack = worker.address().rack(),
      .storage_used_bytes = worker.storage_used_bytes(),
      .storage_free_bytes = worker.storage_free_bytes(),
      .health = worker.health(),
      .health_reason = worker.health_reason(),
      .gpu_count = worker.gpu_count(),
      .free_gpu_count = worker.free_gpu_count(),
      .memory_bytes = worker.memory_bytes(),
      .free_memory_bytes = worker.free_memory_bytes(),
  };
}

AccountInfo convert_account(const proto::AccountInfo& info) {
  const proto::Account& message = info.account();
  Account account{.name = message.name(),
                  .users = {message.users().begin(), message.users().end()},
                  .guaranteed_slot_count = message.guaranteed_slot_count()};
  if (message.has_maximum_priority()) account.maximum_priority = message.maximum_priority();
  if (message.has_storage_quota_bytes()) account.storage_quota_bytes = message.storage_quota_bytes();
  return {std::move(account), info.used_slot_count(), info.stored_bytes()};
}

}  // namespace

proto::Account to_proto(const Account& account) {
  proto::Account message;
  message.set_name(account.name);
  message.mutable_users()->Assign(account.users.begin(), account.users.end());
  message.set_guaranteed_slot_count(account.guaranteed_slot_count);
  if (account.maximum_priority) message.set_maximum_priority(*account.maximum_priority);
  if (account.storage_quota_bytes) message.set_storage_quota_bytes(*account.storage_quota_bytes);
  return message;
}

JobInfo from_proto(const proto::JobInfo& job) {
  return {
      .job_id = {job.job_id()},
      .name = job.name(),
      .user = job.user(),
      .priority = job.priority(),
      .state = static_cast<JobState>(job.state()),
      .error = to_status(job.error()),
      .wait_reason = job.wait_reason(),
      .used_slot_count = job.used_slot_count(),
      .submit_time = job.submit_time(),
      .end_time = job.end_time(),
      .stages = convert_each(job.stages(), convert_stage),
  };
}

std::vector<JobInfo> from_proto(const proto::JobList& list) {
  return convert_each<proto::JobInfo, JobInfo>(list.jobs(), from_proto);
}

LogPage from_proto(const proto::Logs& logs) {
  return {.chunks = convert_each(logs.chunks(), convert_log_chunk),
          .next_cursor = logs.next_cursor(),
          .is_complete = logs.is_complete()};
}

ClusterInfo from_proto(const proto::ClusterInfo& cluster) {
  return {
      .coordinators = convert_each(cluster.coordinators(), convert_coordinator),
      .workers = convert_each(cluster.workers(), convert_worker),
      .replication_factor = cluster.replication_factor(),
      .stream_replication_factor = cluster.stream_replication_factor(),
      .dashboard_url = cluster.dashboard_url(),
      .metrics_token = cluster.metrics_token(),
      .metrics = convert_metrics(cluster.metrics()),
      .warnings = {cluster.warnings().begin(), cluster.warnings().end()},
      .accounts = convert_each(cluster.accounts(), convert_account),
      .account_name = cluster.account_name(),
  };
}

}  // namespace lockstep
