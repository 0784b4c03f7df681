// Planning, launch and acceptance of tasks. Failures and failover are in task_stage_recovery.cpp.
#include "coordinator/core/jobs/task_stage.h"

#include <ranges>

#include "common/message_limits.h"

namespace lockstep::coordinator {
namespace {

/// Retries are at the front of the queue. This many of its entries tell the scheduler which workers to avoid.
constexpr size_t kRetryLookaheadCount = 16;
/// A task that has been evicted this often borrows no reserved slot. See
/// journal/decisions/repeated-evictions.md.
constexpr uint32_t kProtectingEvictionCount = 2;
// Building the launches of all slots from a large manifest at once would delay the leader's heartbeats.
constexpr size_t kLargeManifestSizeBytes = size_t{16} << 10;
constexpr size_t kPacedLaunchBytesPerTick = size_t{4} << 20;
constexpr Duration kLaunchRetryInterval = std::chrono::milliseconds(25);
/// The leader needs about six times this memory.
constexpr size_t kMaximumUnstoredManifestSizeBytes = size_t{1} << 30;

std::optional<uint32_t> get_shuffle_partition_count(const proto::Stage& spec) {
  if (spec.output_partition_count() == 0) return std::nullopt;
  return spec.output_partition_count();
}

}  // namespace

TaskStage::TaskStage(const StageDefinition& definition)
    : StageController(definition, get_shuffle_partition_count(definition.spec)),
      divergence_timeout_(context_.clock) {
  if (is_service()) evict_drained_instances();
}

void TaskStage::update_task_count() {
  if (output_.is_fragment_count_final()) return;
  uint32_t task_count = spec_.process_count();
  bool is_final = true;
  for (const StageInput& input : inputs_.edges) {
    if (input.is_broadcast) continue;
    task_count = input.dataset->get_partition_count();
    is_final = input.dataset->is_partition_count_final();
  }
  const uint32_t first_new_index = output_.get_fragment_count();
  if (task_count < first_new_index) return;  // The pages are restored, but the stream is not yet.
  output_.set_fragment_count(task_count, is_final);
  tasks_.resize(task_count);
  if (context_.is_recovering) return;  // A worker may yet report these tasks.
  for (uint32_t index = first_new_index; index < task_count; ++index) queue_task_if_ready(index);
  update_demand();
}

void TaskStage::discard_stale_work() {
  paged_commit_.reset();
  for (uint32_t index = 0; index < tasks_.size(); ++index) {
    const Task& task = tasks_[index];
    const std::optional<Fingerprint> input_fingerprint = inputs_.compute_fingerprint(index);
    if (!is_task_committed(index) && output_.get_fragment_fingerprint(index) &&
        input_fingerprint != task.input_fingerprint) {
      output_.reset_fragment(index, std::nullopt);
    }
    if (task.state != TaskState::kRunning) continue;
    const std::optional<Fingerprint> launch_fingerprint = attempts_.at(task.attempt_id).input_fingerprint;
    if (!input_fingerprint || (launch_fingerprint && launch_fingerprint != input_fingerprint)) {
      kill_attempt(task.attempt_id);
    }
  }
}

void TaskStage::plan_work() {
  for (const uint32_t index : std::exchange(queued_tasks_, {})) tasks_[index].state = TaskState::kIdle;
  for (uint32_t index = 0; index < tasks_.size(); ++index) {
    tasks_[index].is_needed = is_task_needed(index);
    if (tasks_[index].is_needed) inputs_.request_partitions(index);
    queue_task_if_ready(index);
  }
  // The seal of a stream or the end of a recovery can also complete the stage.
  if (end_time_ == 0 && output_.get_fingerprint(kAllPartitions)) end_time_ = context_.clock.get_unix_time();
  // The tasks that a stream will add need the broadcast inputs.
  if (!output_.is_fragment_count_final()) inputs_.request_partitions(output_.get_fragment_count());
  // A worker forgets the success of an instance when it restarts.
  if (is_service() && output_.get_fingerprint_count() > 0) record_uncommitted_output();
  update_demand();
}

bool TaskStage::is_task_needed(uint32_t task_index) const {
  if (output_.is_fragment_readable(task_index)) return false;
  if (output_.is_fragment_requested(task_index)) return true;
  return !is_committed_ && (spec_.is_output() || !output_.get_fragment_fingerprint(task_index));
}

void TaskStage::handle_partition_ready(uint32_t partition_index) {
  if (partition_index >= tasks_.size()) return;
  queue_task_if_ready(partition_index);
  update_demand();
}

void TaskStage::queue_task_if_ready(uint32_t task_index) {
  Task& task = tasks_[task_index];
  if (task.state != TaskState::kIdle || !task.is_needed || !inputs_.are_readable(task_index)) return;
  task.state = TaskState::kQueued;
  // Retries go first, so that a task that always fails ends its job early.
  queued_tasks_.insert(task.attempt_count > 0 ? queued_tasks_.begin() : queued_tasks_.end(), task_index);
}

void TaskStage::update_demand() {
  const auto count = static_cast<uint32_t>(queued_tasks_.size());
  if (is_service()) {
    context_.scheduler.set_service_demand(key_, count);
  } else {
    context_.scheduler.set_task_demand(key_, count);
  }
  TaskRetries retries;
  for (const uint32_t task_index : queued_tasks_ | std::views::take(kRetryLookaheadCount)) {
    const auto entry = failed_workers_.find(task_index);
    if (entry == failed_workers_.end()) continue;
    ++retries.task_count;
    retries.avoided_workers.insert(entry->second.begin(), entry->second.end());
  }
  retries.protected_task_count = count_queued_protected_tasks();
  context_.scheduler.set_task_retries(key_, std::move(retries));
}

uint32_t TaskStage::count_queued_protected_tasks() const {
  return static_cast<uint32_t>(std::ranges::count_if(
      protected_tasks_, [&](uint32_t task_index) { return tasks_[task_index].state == TaskState::kQueued; }));
}

uint32_t TaskStage::dequeue_task(const ProcessPlacement& placement) {
  LOCKSTEP_CHECK(!queued_tasks_.empty());
  const bool selects_protected_task = !placement.is_borrowed && count_queued_protected_tasks() > 0;
  const auto fits_slot = [&](uint32_t task_index) {
    return protected_tasks_.contains(task_index) == selects_protected_task;
  };
  auto entry = std::ranges::find_if(queued_tasks_, [&](uint32_t task_index) {
    return fits_slot(task_index) && (!failed_workers_.contains(task_index) ||
                                     !failed_workers_.at(task_index).contains(placement.worker_id));
  });
  if (entry == queued_tasks_.end()) entry = std::ranges::find_if(queued_tasks_, fits_slot);
  if (entry == queued_tasks_.end()) entry = queued_tasks_.begin();
  const uint32_t task_index = *entry;
  queued_tasks_.erase(entry);
  return task_index;
}

void TaskStage::launch_task(const ProcessPlacement& placement) {
  const uint32_t task_index = dequeue_task(placement);
  update_demand();
  const uint64_t random_bits =
      std::max<uint64_t>(context_.generate_attempt_id().value & ~kBorrowedSlotMask, 1);
  const AttemptId attempt_id{random_bits | (placement.is_borrowed ? kBorrowedSlotMask : 0)};
  const Fingerprint input_fingerprint = inputs_.compute_fingerprint(task_index).value();
  add_attempt(attempt_id, {task_index, placement.worker_id, placement.allocation_id, input_fingerprint});
  if (++tasks_[task_index].attempt_count > 1) ++retried_task_count_;
  ++context_.counters.task_start_count;
  const bool has_large_manifest = std::ranges::any_of(inputs_.edges, [](const StageInput& input) {
    return !input.is_narrow() && input.dataset->get_manifest_size_bytes() > kLargeManifestSizeBytes;
  });
  if (placement.is_borrowed) {
    // A new leader can evict the task only if the stored reservation includes its slot.
    context_.writer.call_when_durable([this, attempt_id] {
      if (attempts_.contains(attempt_id)) queue_launch(attempt_id);
    });
  } else if (has_large_manifest) {
    queue_launch(attempt_id);
  } else {
    send_launch(attempt_id);
  }
}

void TaskStage::queue_launch(AttemptId attempt_id) {
  unsent_attempt_ids_.push_back(attempt_id);
  launch_delay_.start({}, [this] { send_paced_launches(); });
}

void TaskStage::send_paced_launches() {
  for (; !unsent_attempt_ids_.empty(); unsent_attempt_ids_.pop_front()) {
    if (context_.paced_launch_size_bytes >= kPacedLaunchBytesPerTick)
      return launch_delay_.start(kLaunchRetryInterval, [this] { send_paced_launches(); });
    const AttemptId attempt_id = unsent_attempt_ids_.front();
    if (!attempts_.contains(attempt_id)) continue;
    const Attempt& attempt = attempts_.at(attempt_id);
    if (inputs_.are_readable(attempt.task_index) &&
        inputs_.compute_fingerprint(attempt.task_index) == attempt.input_fingerprint) {
      context_.paced_launch_size_bytes += send_launch(attempt_id);
    } else {
      kill_attempt(attempt_id);
      request_plan();
    }
  }
}

size_t TaskStage::send_launch(AttemptId attempt_id) {
  const Attempt& placement = attempts_.at(attempt_id);
  const uint32_t task_index = placement.task_index;

  proto::Command command;
  proto::LaunchTask& launch = *command.mutable_launch_task();
  proto::TaskAttempt& attempt = *launch.mutable_attempt();
  attempt.set_attempt_id(attempt_id.value);
  attempt.set_job_id(key_.job_id.value);
  attempt.set_stage_index(key_.stage_index);
  attempt.set_task_index(task_index);
  attempt.set_attempt_number(tasks_[task_index].attempt_count);
  inputs_.add_manifests(task_index, *context_.catalog, *launch.mutable_inputs());
  launch.set_input_fingerprint(placement.input_fingerprint.value());
  launch.set_task_count(output_.is_fragment_count_final() ? output_.get_fragment_count() : 0);
  launch.set_recorded_task_count(recorded_task_count_);
  launch.set_output_replication_factor(output_.get_policy().replication_factor);
  const size_t size_bytes = command.ByteSizeLong();
  if (Status status = check_manifest_size("a task's input", size_bytes + inputs_.get_shared_size_bytes(),
                                          kMaximumCoordinatorMessageSizeBytes);
      !status.ok()) {
    owner_.fail_job(std::move(status));
    return size_bytes;
  }
  const size_t definition_size_bytes = owner_.define_stage(placement.worker_id, key_.stage_index);
  context_.membership.send_command(placement.worker_id, command);
  return definition_size_bytes + size_bytes;
}

void TaskStage::evict_task(AllocationId allocation_id) {
  const AttemptId attempt_id = attempt_ids_by_allocation_.at(allocation_id);
  const Attempt attempt = attempts_.at(attempt_id);
  kill_attempt(attempt_id);
  CoreCounters& counters = context_.counters;
  ++counters.task_eviction_count;
  if (!is_service()) {
    counters.evicted_task_duration += context_.clock.get_active_time() - attempt.start_time;
    const uint32_t eviction_count = tasks_[attempt.task_index].eviction_count + 1;
    counters.maximum_task_eviction_count = std::max(counters.maximum_task_eviction_count, eviction_count);
    set_eviction_count(attempt.task_index, eviction_count);
    context_.scheduling_store.set_eviction_count(key_, attempt.task_index, eviction_count);
  }
  handle_partition_ready(attempt.task_index);
}

void TaskStage::set_eviction_count(uint32_t task_index, uint32_t eviction_count) {
  tasks_[task_index].eviction_count = eviction_count;
  if (eviction_count >= kProtectingEvictionCount) protected_tasks_.insert(task_index);
}

void TaskStage::add_attempt(AttemptId attempt_id, Attempt attempt) {
  record_start();
  attempt.start_time = context_.clock.get_active_time();
  tasks_[attempt.task_index].state = TaskState::kRunning;
  tasks_[attempt.task_index].attempt_id = attempt_id;
  attempt_ids_by_allocation_[attempt.allocation_id] = attempt_id;
  attempts_[attempt_id] = attempt;
  context_.attempts.add_attempt(attempt_id, *this);
  context_.attempts.add_placement(attempt_id, attempt.worker_id);
  context_.catalog->add_writer(attempt_id.value, output_.get_policy());
}

TaskStage::Attempt TaskStage::remove_attempt(AttemptId attempt_id) {
  const Attempt attempt = attempts_.at(attempt_id);
  attempts_.erase(attempt_id);
  tasks_[attempt.task_index].state = TaskState::kIdle;
  attempt_ids_by_allocation_.erase(attempt.allocation_id);
  context_.attempts.remove_attempt(attempt_id);
  context_.attempts.remove_placement(attempt_id, attempt.worker_id);
  context_.scheduler.release_allocation(attempt.allocation_id);
  return attempt;
}

void TaskStage::kill_attempt(AttemptId attempt_id) {
  proto::Command command;
  command.mutable_kill_task()->set_attempt_id(attempt_id.value);
  context_.membership.send_command(remove_attempt(attempt_id).worker_id, command);
  context_.catalog->remove_writer(attempt_id.value);
}

void TaskStage::handle_task_started(AttemptId attempt_id, uint32_t pid) {
  attempts_.at(attempt_id).pid = pid;
}

void TaskStage::handle_progress(AttemptId attempt_id, const proto::Progress& progress) {
  progress_by_task_[attempts_.at(attempt_id).task_index] = progress;
}

void TaskStage::handle_task_finished(const proto::TaskFinished& finished) {
  const AttemptId attempt_id{finished.attempt().attempt_id()};
  const Attempt attempt = remove_attempt(attempt_id);
  if (finished.has_failure()) {
    const proto::Failure failure = truncate_failure(finished.failure());
    if (!failure.has_suspect_worker_id()) failed_workers_[attempt.task_index].insert(attempt.worker_id);
    handle_read_failure(attempt, failure);
    handle_failure(attempt, failure);
  } else if (context_.is_recovering) {
    add_reported_result(finished);
    return;
  } else if (Result<proto::Manifest> manifest = make_task_manifest(finished, attempt.task_index);
             manifest.ok()) {
    record_success(attempt);
    accept_output(attempt, finished.input_fingerprint(), std::move(*manifest));
  } else {
    owner_.fail_job(manifest.status());
  }
  context_.catalog->remove_writer(attempt_id.value);
  handle_partition_ready(attempt.task_index);
}

Result<proto::Manifest> TaskStage::make_task_manifest(const proto::TaskFinished& finished,
                                                      uint32_t task_index) const {
  proto::Manifest manifest;
  *manifest.mutable_parts() = finished.parts();
  Status status;
  if (output_.is_narrow()) {
    status = validate_dataset_manifest(manifest, task_index, task_index + 1);
  } else if (output_.get_policy().replication_factor > 0) {
    status = validate_dataset_manifest(manifest, 0, output_.get_partition_count());
  } else {
    status = validate_unreplicated_shuffle_manifest(manifest, output_.get_partition_count());
  }
  if (status.ok()) return manifest;
  return status.with_context(fmt::format("the output of task {} of stage \"{}\"", task_index, spec_.name()));
}

bool TaskStage::is_result_current(uint32_t task_index, Fingerprint input_fingerprint) const {
  return task_index >= released_fragment_count_ && !output_.is_fragment_readable(task_index) &&
         inputs_.compute_fingerprint(task_index) == input_fingerprint;
}

void TaskStage::accept_output(const Attempt& attempt, Fingerprint input_fingerprint,
                              proto::Manifest manifest) {
  const uint32_t task_index = attempt.task_index;
  if (!is_result_current(task_index, input_fingerprint)) return;
  const std::optional<Fingerprint> previous = output_.get_fragment_fingerprint(task_index);
  const bool has_changed = previous && *previous != compute_fingerprint(manifest);
  if (has_changed && is_task_committed(task_index)) {
    handle_divergence(task_index);
    return;
  }
  tasks_[task_index].input_fingerprint = input_fingerprint;
  tasks_[task_index].is_needed = false;
  context_.scheduling_store.remove_eviction_count(key_, task_index);
  is_record_current_ = false;
  // It must outlive write_record, which replaces the record that names it.
  const std::unique_ptr<RetainedManifest> previous_data =
      output_.set_fragment(task_index, std::move(manifest));
  const bool is_stored = output_.get_policy().replication_factor > 0;
  if (is_stored && is_task_committed(task_index))
    is_committed_&& paged_task_count_ == 0 ? write_record() : write_pages(task_index, task_index + 1);
  const Status size_status =
      check_manifest_size(output_.get_description(), output_.get_manifest_size_bytes(),
                          is_stored && !is_stored_only_in_pages() ? kMaximumCoordinatorMessageSizeBytes
                                                                  : kMaximumUnstoredManifestSizeBytes);
  if (!size_status.ok()) owner_.fail_job(size_status);
  if (!attempt.input_fingerprint) verify_adopted_output(task_index);

  const bool is_complete = output_.get_fingerprint(kAllPartitions).has_value();
  if (!is_service() && end_time_ == 0) finish_times_.push_back(context_.clock.get_unix_time());
  if (is_complete && !previous) end_time_ = context_.clock.get_unix_time();
  if (is_service() || has_changed || (is_complete && !previous) || output_.is_readable(kAllPartitions) ||
      !output_.is_fragment_readable(task_index)) {
    request_plan();
  } else if (output_.is_narrow()) {
    for (StageController* consumer : consumers_) consumer->handle_partition_ready(task_index);
  }
  for (StageController* consumer : consumers_) consumer->handle_fragment_ready();
}

void TaskStage::commit_output() {
  if (is_committed_ || !output_.get_fingerprint(kAllPartitions)) return;
  commit_producers();
  if (needs_paged_commit()) {
    commit_fragments(paged_task_count_ = output_.get_fragment_count());
    proto::TaskStageRecord record;
    record.set_paged_task_count(paged_task_count_);
    context_.writer.put_record(get_record_key(), record, kPagedOutputFormatVersion);
  } else {
    write_record();
  }
  mark_committed();
}

void TaskStage::record_uncommitted_output() {
  if (is_committed_ || is_record_current_ || !output_.is_fragment_count_final()) return;
  if (!is_service() && !output_.get_fingerprint(kAllPartitions)) return;
  record_uncommitted_inputs();
  write_record(/*is_uncommitted=*/true);
  is_record_current_ = true;
}

bool TaskStage::stores_outputs(bool is_uncommitted) const {
  // After one consumer has committed, the others need exactly this content, which a task may not reproduce.
  return output_.get_policy().replication_factor > 0 ||
         (!is_uncommitted && consumers_.size() > 1 &&
          output_.get_manifest_size_bytes() <= kMaximumCoordinatorMessageSizeBytes);
}

void TaskStage::write_record(bool is_uncommitted) {
  proto::TaskStageRecord record;
  record.set_is_uncommitted(is_uncommitted);
  for (uint32_t index = 0; index < tasks_.size(); ++index) {
    const std::optional<Fingerprint> fingerprint = output_.get_fragment_fingerprint(index);
    if (!fingerprint) record.add_unfinished_task_indices(index);
    record.add_output_fingerprints(fingerprint.value_or(0));
    if (is_uncommitted) record.add_input_fingerprints(tasks_[index].input_fingerprint);
    if (!stores_outputs(is_uncommitted)) continue;
    const RetainedManifest* data = output_.get_fragment_data(index);
    *record.add_outputs() = data == nullptr ? proto::Manifest() : data->get_manifest();
  }
  context_.writer.put_record(get_record_key(), record);
}

void TaskStage::stop_processes(const Status& /*cause*/) {
  while (!attempts_.empty()) kill_attempt(attempts_.begin()->first);
  clear_reported_results();
  paged_commit_.reset();
  context_.scheduling_store.remove_eviction_counts(key_);
  retry_calls_.clear();
  divergence_timeout_.cancel();
  drain_check_.cancel();
  launch_delay_.cancel();
}

void TaskStage::add_details(DescriptionOptions options, proto::StageInfo& info) const {
  info.set_process_count(output_.get_fragment_count());
  info.set_succeeded_task_count(output_.get_fingerprint_count());
  info.set_retried_task_count(retried_task_count_);
  if (end_time_ > 0 && !finish_times_.empty()) {
    info.set_median_end_time(finish_times_[(finish_times_.size() - 1) / 2]);
    info.set_p90_end_time(finish_times_[(9 * finish_times_.size() - 1) / 10]);
  }
  if (!spec_.is_output() && output_.get_fingerprint(kAllPartitions))
    info.set_state(proto::JOB_STATE_SUCCEEDED);
  if (!attempts_.empty()) info.set_state(proto::JOB_STATE_RUNNING);
  for (const auto& [task_index, progress] : progress_by_task_)
    accumulate_progress(progress, *info.mutable_progress());
  if (!options.includes_processes) return;
  for (const auto& [attempt_id, attempt] : attempts_) {
    proto::ProcessInfo& process = *info.add_running_tasks();
    process.set_index(attempt.task_index);
    process.set_worker_id(attempt.worker_id.value);
    process.set_pid(attempt.pid);
  }
}

}  // namespace lockstep::coordinator
