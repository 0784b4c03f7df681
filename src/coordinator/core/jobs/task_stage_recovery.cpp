// The reactions of a TaskStage to failed attempts, lost data and a failover.
#include <algorithm>

#include "common/error_message.h"
#include "common/failure_message.h"
#include "coordinator/core/jobs/task_pages.h"
#include "coordinator/core/jobs/task_stage.h"

namespace lockstep::coordinator {
namespace {

// After this many failed reads of one task, its unreplicated input counts as lost although its holders live.
// One failure suffices if it names the holder.
constexpr uint32_t kReadFailureLimit = 3;
// A service instance that has run for this long starts again with no failures counted.
constexpr Duration kServiceFailureResetDuration = std::chrono::seconds(60);
// The time for the catalog to confirm or replace the replicas of an adopted attempt.
constexpr Duration kVerificationTimeout = std::chrono::seconds(2);

bool has_replica_on(const StorageCatalog& catalog, proto::Manifest manifest, uint32_t worker_id) {
  catalog.fill_locations(manifest);
  return std::ranges::any_of(manifest.workers(),
                             [&](const auto& worker) { return worker.worker_id() == worker_id; });
}

}  // namespace

void TaskStage::handle_attempt_lost(AttemptId attempt_id, WorkerId /*worker_id*/, const Status& cause) {
  const Attempt attempt = remove_attempt(attempt_id);
  context_.catalog->remove_writer(attempt_id.value);
  handle_failure(attempt, make_infrastructure_failure(cause));
}

void TaskStage::handle_planned_stop(AttemptId attempt_id, WorkerId /*worker_id*/, const Status& /*cause*/) {
  const uint32_t task_index = attempts_.at(attempt_id).task_index;
  kill_attempt(attempt_id);
  retry_task_after(task_index, compute_retry_delay(1));
}

void TaskStage::abort_attempt(AttemptId attempt_id, const Status& cause) {
  const Attempt attempt = attempts_.at(attempt_id);
  kill_attempt(attempt_id);
  handle_failure(attempt, make_infrastructure_failure(cause));
}

void TaskStage::handle_failure(const Attempt& attempt, const proto::Failure& failure) {
  ++context_.counters.task_failure_count;
  Task& task = tasks_[attempt.task_index];
  if (is_service() && context_.clock.get_active_time() - attempt.start_time > kServiceFailureResetDuration) {
    task.failure_counts = {};
    task.kill_count = 0;
  }
  // A service uses the network itself, so its own error may mean that its worker is cut off.
  if (is_service()) failed_workers_[attempt.task_index] = {attempt.worker_id};
  const bool is_user_failure = failure.is_user_failure();
  task.failure_counts.add_failure(failure, task.kill_count);
  Status error = to_status(failure.error())
                     .with_context(fmt::format("{} {} of stage \"{}\" failed in attempt {} on worker {}",
                                               is_service() ? "instance" : "task", attempt.task_index,
                                               spec_.name(), task.attempt_count, attempt.worker_id));
  if (!failure.is_permanent() && task.failure_counts.allows_retry(spec_)) {
    if (!is_user_failure && !is_service()) last_retried_failure_ = {attempt.task_index, error.message()};
    retry_task_after(attempt.task_index,
                     compute_retry_delay(is_user_failure ? task.failure_counts.user_count
                                                         : task.failure_counts.infrastructure_count));
    return;
  }
  owner_.fail_job(std::move(error));
}

void TaskStage::record_success(const Attempt& attempt) {
  if (const auto failures = failed_workers_.extract(attempt.task_index); failures && !has_lacked_space_) {
    failures.mapped().erase(attempt.worker_id);
    for (const WorkerId worker_id : failures.mapped())
      context_.health.record_program_failure(worker_id, key_.job_id, context_.clock.get_active_time());
  }
  context_.health.record_program_success(attempt.worker_id);
}

void TaskStage::evict_drained_instances() {
  std::vector<AllocationId> allocation_ids;
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (is_worker_draining(attempt.worker_id)) allocation_ids.push_back(attempt.allocation_id);
  }
  if (!context_.is_recovering) {
    for (const AllocationId allocation_id : allocation_ids) evict_task(allocation_id);
  }
  drain_check_.start(kServicePlacementInterval, [this] { evict_drained_instances(); });
}

std::string TaskStage::describe_retry() const {
  if (!last_retried_failure_ || !tasks_[last_retried_failure_->first].is_needed) return {};
  return kRetryWaitReasonPrefix + last_retried_failure_->second;
}

void TaskStage::retry_task_after(uint32_t task_index, Duration delay) {
  tasks_[task_index].state = TaskState::kDelayed;
  retry_calls_.try_emplace(task_index, context_.clock).first->second.start(delay, [this, task_index] {
    retry_calls_.erase(task_index);
    tasks_[task_index].state = TaskState::kIdle;
    handle_partition_ready(task_index);
  });
}

void TaskStage::handle_read_failure(const Attempt& attempt, const proto::Failure& failure) {
  if (failure.is_user_failure()) return;
  context_.outbox.add_log_line(
      fmt::format("task failed: job_id={} stage_index={} task_index={} worker_id={} reason={:?}", key_.job_id,
                  key_.stage_index, attempt.task_index, attempt.worker_id, failure.error().message()));
  Task& task = tasks_[attempt.task_index];
  const ErrorCode code = to_status(failure.error()).code();
  const bool is_read_failure = code == ErrorCode::kDataLoss || code == ErrorCode::kUnavailable;
  context_.health_service.attribute_failure(failure, attempt.worker_id);
  if (code == ErrorCode::kResourceExhausted) {
    has_lacked_space_ = true;
    if (output_.get_policy().replication_factor == 0 ||
        context_.catalog->get_worker_space(attempt.worker_id).free_bytes == 0)
      context_.health_service.record_full_disk(attempt.worker_id);
  }
  if (!is_read_failure) return;
  const WorkerId suspect{failure.suspect_worker_id()};
  if (context_.membership.is_known(suspect)) owner_.discard_recomputable_output(suspect);
  if (++task.read_failure_count < kReadFailureLimit) return;

  for (Task& other_task : tasks_) other_task.read_failure_count = 0;
  for (const StageInput& input : inputs_.edges) {
    if (input.producer == nullptr || input.dataset->get_policy().replication_factor > 0) continue;
    const auto [first, end] = input.dataset->get_fragment_range(input.select_partitions(attempt.task_index));
    for (uint32_t index = first; index < end; ++index) {
      const RetainedManifest* data = input.dataset->get_fragment_data(index);
      if (data == nullptr) continue;
      if (suspect.value != 0 && !has_replica_on(*context_.catalog, data->get_manifest(), suspect.value))
        continue;
      input.dataset->reset_fragment(index, input.dataset->get_fragment_fingerprint(index));
      request_plan();
    }
  }
}

void TaskStage::discard_recomputable_output(WorkerId holder_id) {
  // Discarding committed output would fail the job if the stage is nondeterministic.
  if (is_committed_ || is_service() || output_.get_policy().replication_factor > 0) return;
  for (uint32_t index = 0; index < tasks_.size(); ++index) {
    const RetainedManifest* data = output_.get_fragment_data(index);
    if (data == nullptr || is_task_committed(index) ||
        !has_replica_on(*context_.catalog, data->get_manifest(), holder_id.value))
      continue;
    output_.reset_fragment(index, output_.get_fragment_fingerprint(index));
    request_plan();
  }
}

void TaskStage::handle_divergence(uint32_t task_index) {
  tasks_[task_index].state = TaskState::kDiverged;
  diverged_tasks_.push_back(task_index);
  request_plan();
  // Like all durable data, replicated output has the job's queue_timeout to become readable again.
  const bool is_durable =
      output_.get_policy().replication_factor > 0 && output_.get_fragment_data(task_index) != nullptr;
  if (!is_durable && !divergence_timeout_.is_pending()) start_divergence_timeout();
}

void TaskStage::start_divergence_timeout() {
  // The holder of the committed output may only be restarting.
  divergence_timeout_.start(context_.options.divergence_timeout, [this] {
    if (std::string reason = describe_lost_data(); !reason.empty()) {
      // The task is not needed if those replicas return, for which they have the job's queue_timeout.
      if (!owner_.describe_unreachable_replicas(key_.stage_index).empty()) return start_divergence_timeout();
      owner_.fail_job({ErrorCode::kDataLoss, std::move(reason)});
    }
    for (const uint32_t index : std::exchange(diverged_tasks_, {})) tasks_[index].state = TaskState::kIdle;
    request_plan();
  });
}

std::string TaskStage::describe_lost_data() const {
  const auto index =
      std::ranges::find_if(diverged_tasks_, [this](uint32_t task) { return is_task_needed(task); });
  if (index == diverged_tasks_.end()) return {};
  std::string description = owner_.describe_unreachable_replicas(key_.stage_index);
  if (!description.empty()) description += "; ";
  return description + fmt::format(
                           "stage \"{}\" is nondeterministic: the output of task {} is lost, an acknowledged "
                           "commit depends on "
                           "it, "
                           "and its recomputation gave different content",
                           spec_.name(), *index);
}

Status TaskStage::restore_record(const RecordSnapshot& snapshot) {
  proto::TaskStageRecord record;
  LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(get_record_key(), record));
  paged_task_count_ = record.paged_task_count();
  if (paged_task_count_ > 0) return {};
  const auto task_count = static_cast<uint32_t>(record.output_fingerprints_size());
  tasks_.resize(task_count);
  output_.set_fragment_count(task_count, /*is_final=*/true);
  for (int index = 0; index < record.output_fingerprints_size(); ++index) {
    if (std::ranges::binary_search(record.unfinished_task_indices(), static_cast<uint32_t>(index))) continue;
    if (index < record.input_fingerprints_size())
      tasks_[index].input_fingerprint = record.input_fingerprints(index);
    restore_fragment(output_, index, record.output_fingerprints(index),
                     index < record.outputs_size() ? record.mutable_outputs(index) : nullptr);
  }
  is_committed_ = is_commit_durable_ = !record.is_uncommitted();
  if (!is_committed_) record_start();
  return {};
}

bool TaskStage::adopt_running_task(WorkerId worker_id, const proto::TaskAttempt& attempt) {
  if (attempt.task_index() >= tasks_.size()) return false;
  Task& task = tasks_[attempt.task_index()];
  if (attempt.attempt_number() <= task.attempt_count) return false;
  if (task.state == TaskState::kRunning) kill_attempt(task.attempt_id);
  if (task.state != TaskState::kIdle) return false;
  task.attempt_count = attempt.attempt_number();
  const bool is_borrowed = (attempt.attempt_id() & kBorrowedSlotMask) != 0;
  const AllocationId allocation_id = is_service()
                                         ? context_.scheduler.adopt_service(key_, worker_id)
                                         : context_.scheduler.adopt_task(key_, worker_id, is_borrowed);
  add_attempt({attempt.attempt_id()}, {.task_index = attempt.task_index(),
                                       .worker_id = worker_id,
                                       .allocation_id = allocation_id,
                                       .pid = attempt.pid()});
  return true;
}

void TaskStage::add_reported_result(const proto::TaskFinished& finished) {
  if (finished.attempt().task_index() >= tasks_.size()) return;
  record_start();
  Task& task = tasks_[finished.attempt().task_index()];
  task.attempt_count = std::max(task.attempt_count, finished.attempt().attempt_number());
  // Any other failure may be a kill or an eviction that an earlier leader ordered.
  if (finished.failure().is_user_failure() && !finished.failure().is_killed() && !is_service()) {
    reported_failures_[{finished.attempt().task_index(), finished.attempt().attempt_number()}] =
        truncate_failure(finished.failure());
  }
  if (finished.has_failure()) return;
  context_.catalog->add_writer(finished.attempt().attempt_id(), output_.get_policy());
  reported_results_[finished.attempt().attempt_number()].push_back(finished);
}

bool TaskStage::accept_reported_results(size_t& item_budget) {
  for (; item_budget > 0 && !reported_results_.empty(); --item_budget) {
    std::deque<proto::TaskFinished>& results = reported_results_.begin()->second;
    accept_reported_result(results.front());
    context_.catalog->remove_writer(results.front().attempt().attempt_id());
    results.pop_front();
    if (results.empty()) reported_results_.erase(reported_results_.begin());
  }
  return reported_results_.empty();
}

void TaskStage::finish_recovery() {
  count_reported_failures();
  for (const auto& [task_index, eviction_count] : context_.scheduling_store.get_eviction_counts(key_)) {
    if (task_index < tasks_.size()) set_eviction_count(task_index, eviction_count);
  }
}

void TaskStage::count_reported_failures() {
  for (const auto& [key, failure] : std::exchange(reported_failures_, {})) {
    const auto [task_index, attempt_number] = key;
    Task& task = tasks_[task_index];
    if (attempt_number == task.attempt_count && task.state == TaskState::kIdle &&
        !output_.is_fragment_readable(task_index)) {
      handle_failure({.task_index = task_index, .worker_id = {failure.reporting_worker_id()}}, failure);
    } else {
      task.failure_counts.add_failure(failure, task.kill_count);
    }
  }
}

void TaskStage::accept_reported_result(const proto::TaskFinished& finished) {
  const uint32_t index = finished.attempt().task_index();
  const bool is_replicated = output_.get_policy().replication_factor > 0;
  Result<proto::Manifest> manifest = make_task_manifest(finished, index);
  if (!manifest.ok() || !is_result_current(index, finished.input_fingerprint())) return;
  const Fingerprint fingerprint = compute_fingerprint(*manifest);
  if (is_task_committed(index) && (is_replicated || output_.get_fragment_fingerprint(index) != fingerprint))
    return;

  // An earlier leader may have discarded this attempt and deleted replicas, so only the inventories count.
  clear_locations(*manifest);
  output_.set_fragment(index, std::move(*manifest));
  tasks_[index].input_fingerprint = finished.input_fingerprint();
  // Repair restores the replicas of a gang's input. A job's output is published only with all of them.
  const RetainedManifest& data = *output_.get_fragment_data(index);
  if (!(spec_.is_output() ? data.is_durable() : data.is_readable())) {
    output_.reset_fragment(index, fingerprint);
  } else if (tasks_[index].state == TaskState::kRunning) {
    kill_attempt(tasks_[index].attempt_id);
  }
}

// An earlier leader may have abandoned the attempt, and deleted replicas that it had already written.
void TaskStage::verify_adopted_output(uint32_t task_index) {
  output_.get_fragment_data(task_index)->require_verified_replicas();
  if (!output_.is_fragment_readable(task_index)) retry_task_after(task_index, kVerificationTimeout);
}

void TaskStage::clear_reported_results() {
  for (auto& [attempt_number, results] : std::exchange(reported_results_, {})) {
    context_.backlog.add_work(
        [&catalog = *context_.catalog, results = std::move(results)](size_t& item_budget) mutable {
          for (; item_budget > 0 && !results.empty(); --item_budget, results.pop_front())
            catalog.remove_writer(results.front().attempt().attempt_id());
          return results.empty();
        });
  }
}

}  // namespace lockstep::coordinator
