#include "coordinator/core/jobs/stateful_service_stage.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error_message.h"
#include "common/stateful_service.h"
#include "coordinator/core/jobs/failure_counts.h"

namespace lockstep::coordinator {
namespace {

/// After this time without a failure, the failure counts start again.
constexpr Duration kFailureResetDuration = std::chrono::seconds(60);
constexpr Duration kMaximumReturnTimeout = std::chrono::hours(1);
/// A max_user_failures from this value on declares that the job does not depend on every instance.
constexpr uint32_t kUnlimitedFailureCount = 1'000'000;

}  // namespace

StatefulServiceStage::StatefulServiceStage(const StageDefinition& definition, const proto::JobRecord& job)
    : StageController(definition, std::nullopt),
      state_directory_name_(make_state_directory_name(job.user(), spec_.stateful_service().state_name())),
      required_labels_(spec_.stateful_service().required_labels().begin(),
                       spec_.stateful_service().required_labels().end()),
      return_timeout_(std::min(from_seconds(job.spec().queue_timeout_seconds()), kMaximumReturnTimeout)) {
  const double timeout_seconds = job.spec().queue_timeout_seconds();
  queue_timeout_.start(from_seconds(timeout_seconds), [this, timeout_seconds] {
    owner_.fail_job(make_error(ErrorCode::kDeadlineExceeded,
                               "stage \"{}\" exceeded the queue_timeout of {} s: {}", spec_.name(),
                               timeout_seconds, get_wait_reason()));
  });
}

void StatefulServiceStage::plan_work() {
  inputs_.request_partitions(kAllPartitions);
  update_placement();
  if (is_finishing_ && !is_committed_) record_finished_instances();
}

void StatefulServiceStage::record_finished_instances() {
  std::set<WorkerId> unfinished_worker_ids;
  for (const auto& [worker_id, loss_time] : unfinished_loss_times_) unfinished_worker_ids.insert(worker_id);
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (!attempt.is_stopping) unfinished_worker_ids.insert(attempt.worker_id);
  }
  proto::TaskStageRecord record;
  record.set_is_uncommitted(true);
  for (const WorkerId worker_id : finished_workers_) record.add_finished_worker_ids(worker_id.value);
  for (const WorkerId worker_id : unfinished_worker_ids) record.add_unfinished_worker_ids(worker_id.value);
  const std::string content = record.SerializeAsString();
  if (std::exchange(stored_record_, content) != content) context_.writer.put_record(get_record_key(), record);
}

void StatefulServiceStage::update_placement() {
  if (is_committed_) return;
  placement_call_.start(kServicePlacementInterval, [this] {
    if (const Status status = check_lost_instances(); !status.ok()) return owner_.fail_job(status);
    update_placement();
  });
  stop_drained_instances();
  stop_surplus_replacements();
  if (!inputs_.are_readable(kAllPartitions)) return;
  if (!is_finishing_) launch_missing_instances();
  for (const WorkerId worker_id : list_workers_with_unused_state())
    launch_attempt({.worker_id = worker_id, .is_stopping = true});
}

Status StatefulServiceStage::check_lost_instances() {
  for (const auto& [worker_id, loss_time] : unfinished_loss_times_) {
    if (context_.membership.is_live(worker_id)) {
      request_plan();
    } else if (context_.clock.get_active_time() - loss_time > return_timeout_) {
      return make_error(ErrorCode::kUnavailable,
                        "worker {} was lost before its instance of stage \"{}\" returned", worker_id,
                        spec_.name());
    }
  }
  return {};
}

void StatefulServiceStage::launch_missing_instances() {
  std::vector<uint32_t> missing_indices;
  for (uint32_t index = 0; index < spec_.process_count(); ++index) {
    if (!is_instance_placed(index)) missing_indices.push_back(index);
  }
  if (missing_indices.empty()) return;
  std::vector<WorkerId> worker_ids = context_.scheduler.rank_service_workers(required_labels_);
  std::erase_if(worker_ids, [this](WorkerId worker_id) { return !can_launch_on(worker_id); });
  const std::vector<WorkerId> state_holders = list_workers_with_unused_state();
  std::ranges::stable_partition(
      worker_ids, [&](WorkerId worker_id) { return std::ranges::binary_search(state_holders, worker_id); });
  for (size_t index = 0; index < std::min(missing_indices.size(), worker_ids.size()); ++index)
    launch_attempt({.instance_index = missing_indices[index], .worker_id = worker_ids[index]});
}

void StatefulServiceStage::stop_drained_instances() {
  // The last running instance stays, because the service would otherwise be interrupted.
  const bool runs_elsewhere = std::ranges::any_of(attempts_, [this](const auto& entry) {
    return !entry.second.is_stopping && entry.second.pid != 0 && !is_worker_draining(entry.second.worker_id);
  });
  if (!runs_elsewhere) return;
  for (auto& [attempt_id, attempt] : attempts_) {
    // A finishing stage starts no replacement, so this instance must finish its work.
    if (is_finishing_ && !is_instance_placed(attempt.instance_index)) continue;
    if (is_worker_draining(attempt.worker_id) && !std::exchange(attempt.is_stopping, true))
      send_kill_command(attempt_id, /*is_relocation=*/true);
  }
}

void StatefulServiceStage::stop_surplus_replacements() {
  std::set<uint32_t> placed_indices;
  for (const bool has_process : {true, false}) {
    for (auto& [attempt_id, attempt] : attempts_) {
      if ((attempt.pid != 0) != has_process || attempt.is_stopping || is_worker_draining(attempt.worker_id))
        continue;
      attempt.is_stopping = !placed_indices.insert(attempt.instance_index).second;
      if (attempt.is_stopping) send_kill_command(attempt_id, /*is_relocation=*/true);
    }
  }
}

std::vector<WorkerId> StatefulServiceStage::list_workers_with_unused_state() const {
  const auto holders = context_.unused_state_directories.find(state_directory_name_);
  if (holders == context_.unused_state_directories.end()) return {};
  std::vector<WorkerId> worker_ids;
  std::ranges::copy_if(holders->second, std::back_inserter(worker_ids), [this](WorkerId worker_id) {
    return can_launch_on(worker_id) && !finished_workers_.contains(worker_id);
  });
  return worker_ids;
}

bool StatefulServiceStage::can_launch_on(WorkerId worker_id) const {
  const auto retry_time = retry_times_.find(worker_id);
  if (retry_time != retry_times_.end() && context_.clock.get_active_time() < retry_time->second) return false;
  return context_.membership.is_live(worker_id) && std::ranges::none_of(attempts_, [&](const auto& entry) {
           return entry.second.worker_id == worker_id;
         });
}

bool StatefulServiceStage::is_instance_placed(uint32_t instance_index) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    const Attempt& attempt = entry.second;
    return attempt.instance_index == instance_index && !attempt.is_stopping &&
           !is_worker_draining(attempt.worker_id);
  });
}

void StatefulServiceStage::launch_attempt(Attempt attempt) {
  const AttemptId attempt_id = context_.generate_attempt_id();
  proto::Command command;
  command.mutable_launch_task()->set_task_count(spec_.process_count());
  proto::TaskAttempt& message = *command.mutable_launch_task()->mutable_attempt();
  message.set_attempt_id(attempt_id.value);
  message.set_job_id(key_.job_id.value);
  message.set_stage_index(key_.stage_index);
  message.set_task_index(attempt.instance_index);
  message.set_attempt_number(++attempt_counts_[attempt.instance_index]);
  message.set_is_stopping(attempt.is_stopping);
  ++context_.counters.task_start_count;
  owner_.define_stage(attempt.worker_id, key_.stage_index);
  context_.membership.send_command(attempt.worker_id, command);
  add_attempt(attempt_id, std::move(attempt));
}

void StatefulServiceStage::adopt_instance(WorkerId worker_id, const proto::TaskAttempt& report) {
  const AttemptId attempt_id{report.attempt_id()};
  if (!attempts_.contains(attempt_id)) {
    const uint32_t index = report.task_index();
    attempt_counts_[index] = std::max(attempt_counts_[index], report.attempt_number());
    // An instance without a process was restored by its worker, and counts as a replacement unless awaited.
    const bool is_replacement = report.pid() == 0 && !unfinished_loss_times_.contains(worker_id);
    const bool is_surplus = is_instance_placed(index) || (is_replacement && (is_finishing_ || is_committed_));
    add_attempt(attempt_id, {.instance_index = index, .worker_id = worker_id, .is_stopping = is_surplus});
  }
  Attempt& attempt = attempts_.at(attempt_id);
  attempt.pid = report.pid();
  attempt.is_stopping |= report.is_stopping();
  if (attempt.is_stopping && !report.is_stopping()) send_kill_command(attempt_id, /*is_relocation=*/true);
}

void StatefulServiceStage::add_attempt(AttemptId attempt_id, Attempt attempt) {
  record_start();
  queue_timeout_.cancel();
  finished_workers_.erase(attempt.worker_id);
  attempt.allocation_id = context_.scheduler.adopt_service(key_, attempt.worker_id);
  context_.attempts.add_attempt(attempt_id, *this);
  context_.attempts.add_placement(attempt_id, attempt.worker_id);
  attempts_[attempt_id] = std::move(attempt);
}

void StatefulServiceStage::remove_attempt(AttemptId attempt_id) {
  const Attempt& attempt = attempts_.at(attempt_id);
  context_.attempts.remove_attempt(attempt_id);
  context_.attempts.remove_placement(attempt_id, attempt.worker_id);
  context_.scheduler.release_allocation(attempt.allocation_id);
  attempts_.erase(attempt_id);
  request_plan();
}

void StatefulServiceStage::send_kill_command(AttemptId attempt_id, bool is_relocation) {
  proto::Command command;
  command.mutable_kill_task()->set_attempt_id(attempt_id.value);
  command.mutable_kill_task()->set_is_relocation(is_relocation);
  context_.membership.send_command(attempts_.at(attempt_id).worker_id, command);
}

void StatefulServiceStage::handle_instance_started(const proto::TaskStarted& started) {
  Attempt& attempt = attempts_.at({started.attempt_id()});
  attempt.pid = started.pid();
  // An instance that its worker's shutdown interrupts is replaced or, in a finishing stage, awaited.
  attempt.is_stopping |= started.is_stopping() && !is_finishing_;
  request_plan();
}

void StatefulServiceStage::handle_progress(AttemptId attempt_id, const proto::Progress& progress) {
  attempts_.at(attempt_id).progress = progress;
}

void StatefulServiceStage::handle_instance_finished(const proto::TaskFinished& finished) {
  is_finishing_ |= !finished.has_failure() && !finished.attempt().is_stopping();
  request_plan();
  const AttemptId attempt_id{finished.attempt().attempt_id()};
  if (!attempts_.contains(attempt_id)) return;
  if (finished.has_failure()) {
    handle_failure(finished);
  } else {
    finished_workers_.insert(attempts_.at(attempt_id).worker_id);
  }
  remove_attempt(attempt_id);
}

void StatefulServiceStage::handle_failure(const proto::TaskFinished& finished) {
  ++context_.counters.task_failure_count;
  const Duration now = context_.clock.get_active_time();
  if (now - std::exchange(last_failure_time_, now) > kFailureResetDuration)
    user_failure_count_ = infrastructure_failure_count_ = 0;
  const proto::Failure failure = truncate_failure(finished.failure());
  const uint32_t failure_count =
      failure.is_user_failure() ? ++user_failure_count_ : ++infrastructure_failure_count_;
  const Attempt& attempt = attempts_.at({finished.attempt().attempt_id()});
  // A finishing stage replaces no instance, so this one's work stays unfinished.
  const bool is_final =
      is_finishing_ && !attempt.is_stopping && spec_.max_user_failures() < kUnlimitedFailureCount;
  retry_times_[attempt.worker_id] = now + compute_retry_delay(failure_count + 1);
  last_error_ = to_status(failure.error())
                    .with_context(fmt::format("instance {} of stage \"{}\" failed in attempt {} on worker {}",
                                              attempt.instance_index, spec_.name(),
                                              finished.attempt().attempt_number(), attempt.worker_id));
  if (is_final || failure.is_permanent() ||
      !FailureCounts{user_failure_count_, infrastructure_failure_count_}.allows_retry(spec_))
    return owner_.fail_job(last_error_);
  ++retry_count_;
}

// The instance may still run on a worker that is cut off, so this does not count as a failure.
void StatefulServiceStage::handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id,
                                               const Status& /*cause*/) {
  if (is_finishing_ && !attempts_.at(attempt_id).is_stopping)
    unfinished_loss_times_[worker_id] = context_.clock.get_active_time();
  remove_attempt(attempt_id);
}

void StatefulServiceStage::commit_output() {
  // A worker's registration reports its instance again.
  std::erase_if(unfinished_loss_times_,
                [this](const auto& entry) { return context_.membership.is_live(entry.first); });
  if (is_committed_ || !is_finishing_ || !attempts_.empty() || !unfinished_loss_times_.empty()) return;
  end_time_ = context_.clock.get_unix_time();
  context_.writer.put_record(get_record_key(), proto::TaskStageRecord());
  mark_committed();
}

Status StatefulServiceStage::restore_record(const RecordSnapshot& snapshot) {
  proto::TaskStageRecord record;
  LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(get_record_key(), record));
  is_finishing_ = true;
  is_committed_ = is_commit_durable_ = !record.is_uncommitted();
  if (!is_committed_) record_start();
  for (const uint32_t worker_id : record.finished_worker_ids()) finished_workers_.insert({worker_id});
  for (const uint32_t worker_id : record.unfinished_worker_ids())
    unfinished_loss_times_[{worker_id}] = context_.clock.get_active_time();
  queue_timeout_.cancel();
  return {};
}

void StatefulServiceStage::stop_processes(const Status& /*cause*/) {
  while (!attempts_.empty()) {
    send_kill_command(attempts_.begin()->first, /*is_relocation=*/false);
    remove_attempt(attempts_.begin()->first);
  }
  placement_call_.cancel();
  queue_timeout_.cancel();
}

std::string StatefulServiceStage::describe_retry() const {
  const bool is_placed = std::ranges::any_of(
      attempts_, [this](const auto& entry) { return is_instance_placed(entry.second.instance_index); });
  if (is_placed || is_finishing_ || is_committed_) return {};
  if (std::ranges::any_of(retry_times_, [this](const auto& entry) {
        return context_.clock.get_active_time() < entry.second;
      }))
    return last_error_.message();
  if (required_labels_.empty()) return "waiting for a live worker";
  return fmt::format("waiting for a live worker with labels '{}'", fmt::join(required_labels_, "', '"));
}

void StatefulServiceStage::add_details(DescriptionOptions options, proto::StageInfo& info) const {
  info.set_process_count(spec_.process_count());
  info.set_retried_task_count(retry_count_);
  info.set_guards_cancellation(spec_.stateful_service().guards_cancellation());
  for (const auto& [attempt_id, attempt] : attempts_) {
    accumulate_progress(attempt.progress, *info.mutable_progress());
    if (!options.includes_processes) continue;
    proto::ProcessInfo& process = *info.add_running_tasks();
    process.set_index(attempt.instance_index);
    process.set_worker_id(attempt.worker_id.value);
    process.set_pid(attempt.pid);
  }
}

}  // namespace lockstep::coordinator
