#include "coordinator/core/jobs/job_table.h"

#include "common/message_limits.h"
#include "coordinator/core/jobs/job_validation.h"
#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumActiveJobCount = 50'000;
// A larger rank table is kept only in memory, so that a new leader has less to load.
constexpr int kMaximumStoredRankCount = 256;
// For the errors and wait reasons of a listing that might otherwise exceed a frame.
constexpr size_t kShortenedMessageSizeBytes = 256;
constexpr std::string_view kFailoverGapCause = "the leading coordinator changed or restarted";

Status make_unknown_job_error(JobId job_id) {
  return make_error(ErrorCode::kNotFound, "job {} does not exist, or its retention has expired", job_id);
}

void clear_large_rank_tables(proto::JobInfo& info) {
  for (proto::StageInfo& stage : *info.mutable_stages()) {
    for (proto::AttemptInfo& attempt : *stage.mutable_attempts()) {
      if (attempt.ranks_size() > kMaximumStoredRankCount) attempt.clear_ranks();
    }
  }
}

/// The text of a failure can quote the job's log, its records or the names of its datasets.
void remove_private_text(const Principal& principal, proto::JobInfo& info) {
  if (principal.has_access_to(info.user())) return;
  const std::string notice =
      fmt::format("the cause is visible only to user {} and administrators", info.user());
  if (info.state() == proto::JOB_STATE_FAILED) info.mutable_error()->set_message(notice);
  if (info.wait_reason().starts_with(kRetryWaitReasonPrefix))
    info.set_wait_reason(kRetryWaitReasonPrefix + notice);
  for (proto::StageInfo& stage : *info.mutable_stages()) {
    if (stage.wait_reason().starts_with(kRetryWaitReasonPrefix))
      stage.set_wait_reason(kRetryWaitReasonPrefix + notice);
    for (proto::AttemptInfo& attempt : *stage.mutable_attempts()) {
      attempt.clear_log_tail();
      if (!attempt.abort_reason().empty()) attempt.set_abort_reason(notice);
    }
  }
}

/// Adds the Progress::metrics of the job's services whose names Prometheus accepts.
void add_service_metrics(const JobController& job, proto::ClusterInfo& cluster) {
  if (!job.is_started() || job.has_ended() ||
      std::ranges::count(job.get_record().spec().stages(), proto::STAGE_KIND_SERVICE, &proto::Stage::kind) ==
          0) {
    return;
  }
  const proto::JobInfo info = job.describe_job(/*includes_processes=*/false);
  for (int index = 0; index < info.stages_size(); ++index) {
    if (info.stages(index).kind() != proto::STAGE_KIND_SERVICE) continue;
    for (const auto& [name, value] : info.stages(index).progress().metrics()) {
      if (name == "warnings" && value > 0)
        cluster.add_warnings(fmt::format("job {} ({}) needs attention: it reports {} warning(s)",
                                         info.job_id(), info.name(), value));
      if (name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) continue;
      (*cluster.mutable_metrics())[fmt::format(R"(lockstep_service_{}{{job_id="{}",stage_index="{}"}})", name,
                                               info.job_id(), index)] = value;
    }
  }
}

}  // namespace

Status JobTable::load_records(const RecordSnapshot& snapshot) {
  LOCKSTEP_RETURN_IF_ERROR(accounts_.load_records(snapshot));
  proto::JobCounterRecord counter;
  if (snapshot.bodies.contains(kJobCounterKey))
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kJobCounterKey, counter));
  // Spools, stored services and clients still know the IDs of the jobs that a recovery has lost.
  last_job_id_ = {std::max(counter.last_job_id(), context_.rollback_detector.get_generation())};
  for (const std::string& key : snapshot.list_keys(kEndedJobKeyPrefix)) {
    proto::EndedJobRecord record;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(key, record));
    job_ids_by_submission_key_[{record.info().user(), record.submission_key()}] = {record.info().job_id()};
    logs_.append_gap_notice({record.info().job_id()}, kFailoverGapCause);
    LOCKSTEP_RETURN_IF_ERROR(archive_.restore_job(std::move(record), snapshot));
  }
  for (const std::string& key : snapshot.list_keys(kJobKeyPrefix)) {
    proto::JobRecord record;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(key, record));
    if (const JobArchive::EndedJob* ended_job = archive_.find_job({record.job_id()})) {
      delete_active_records(record, ended_job->paged_outputs);
      continue;
    }
    JobController& job = add_controller(std::move(record));
    LOCKSTEP_RETURN_IF_ERROR(job.restore_records(snapshot));
    logs_.append_gap_notice(job.get_job_id(), kFailoverGapCause);
    job.start();
  }
  return {};
}

bool JobTable::accept_reported_results(size_t& item_budget) {
  return std::ranges::all_of(
      controllers_, [&](const auto& entry) { return entry.second->accept_reported_results(item_budget); });
}

void JobTable::finish_recovery() {
  for (const auto& [job_id, job] : controllers_) job->finish_recovery();
}

Result<JobId> JobTable::submit_job(const Principal& principal, const proto::SubmitJob& submission) {
  const std::string& user = principal.user;
  if (!submission.submission_key().empty()) {
    const auto existing = job_ids_by_submission_key_.find({user, submission.submission_key()});
    if (existing != job_ids_by_submission_key_.end()) return existing->second;
  }
  if (controllers_.size() >= kMaximumActiveJobCount) {
    return make_error(ErrorCode::kResourceExhausted, "the cluster has reached its limit of {} active jobs",
                      kMaximumActiveJobCount);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(proto::JobRecord record,
                            validate_job(submission, context_.scheduler, *context_.catalog));
  LOCKSTEP_RETURN_IF_ERROR(budget_.check_job(record));
  if (!principal.is_service) LOCKSTEP_RETURN_IF_ERROR(accounts_.check_job(user, record.spec()));
  const JobId job_id{++last_job_id_.value};
  if (const int32_t priority = accounts_.limit_priority(user, record.spec().priority());
      priority != record.spec().priority()) {
    logs_.append_notice(job_id,
                        fmt::format("priority {} exceeds the account's maximum, so the job has priority {}",
                                    record.spec().priority(), priority));
    record.mutable_spec()->set_priority(priority);
  }
  record.set_job_id(job_id.value);
  record.set_user(user);
  record.set_needs_sharing(!principal.is_administrator);
  record.set_submit_time(context_.clock.get_unix_time());

  proto::JobCounterRecord counter;
  counter.set_last_job_id(job_id.value);
  context_.writer.put_record(kJobCounterKey, counter);
  context_.writer.put_record(make_job_key(job_id), copy_without_locations(record));
  context_.writer.call_when_durable([&job = add_controller(std::move(record))] { job.start(); });
  return job_id;
}

JobController& JobTable::add_controller(proto::JobRecord record) {
  const JobId job_id{record.job_id()};
  job_ids_by_submission_key_[{record.user(), record.submission_key()}] = job_id;
  for (const proto::JobRecord::Stream& stream : record.streams())
    stream_readers_.emplace(stream.name(), job_id);
  for (const proto::JobRecord::SavedInput& input : record.saved_inputs())
    stream_readers_.emplace(input.name(), job_id);
  set_datasets_pinned(record, true);
  budget_.add_job(record);
  return *(controllers_[job_id] = std::make_unique<JobController>(context_, std::move(record)));
}

void JobTable::set_datasets_pinned(const proto::JobRecord& record, bool is_pinned) {
  for (const proto::JobRecord::Stream& stream : record.streams())
    context_.catalog->set_dataset_pinned(stream.name(), {record.job_id()}, is_pinned);
  for (const proto::Stage& stage : record.spec().stages()) {
    if (!stage.saved_name().empty())
      context_.catalog->set_dataset_pinned(stage.saved_name(), {record.job_id()}, is_pinned);
  }
}

void JobTable::update_plans() {
  while (!context_.jobs_to_plan.empty()) {
    const JobId job_id = context_.jobs_to_plan.extract(context_.jobs_to_plan.begin()).value();
    JobController* job = find_controller(job_id);
    if (job == nullptr || ending_jobs_.contains(job_id)) continue;
    if (!job->has_ended()) {
      job->update_plan();
    } else if (archive_.find_job(job_id) == nullptr) {
      write_ended_record(*job);
    } else if (job->is_released()) {
      remove_controller(*job);
    }
  }
}

void JobTable::write_ended_record(JobController& job) {
  const JobId job_id = job.get_job_id();
  ending_jobs_.insert(job_id);
  proto::EndedJobRecord record = job.make_ended_record();
  record.set_end_running_seconds(context_.catalog->get_running_seconds());
  clear_large_rank_tables(*record.mutable_info());
  if (record.info().state() == proto::JOB_STATE_FAILED) {
    context_.outbox.add_log_line(
        fmt::format("job failed: job_id={} reason={:?}", job_id, record.info().error().message()));
  }
  JobArchive::PagedOutputs paged_outputs;
  for (const proto::EndedJobRecord::Output& output : record.outputs()) {
    if (output.has_pages()) paged_outputs[output.stage_index()] = job.get_paged_output(output.stage_index());
  }
  context_.writer.put_record(make_ended_job_key(job_id), record,
                             paged_outputs.empty() ? kRecordFormatVersion : kPagedOutputFormatVersion);
  delete_active_records(job.get_record(), paged_outputs);
  context_.writer.call_when_durable(
      [this, &job, job_id, record = std::move(record), paged_outputs]() mutable {
        archive_.add_job(std::move(record), std::move(paged_outputs));
        archive_.update_info(job.describe_ended_job());
        ending_jobs_.erase(job_id);
        set_datasets_pinned(job.get_record(), false);
        context_.jobs_to_plan.insert(job_id);
        context_.updated_jobs.insert(job_id);
      });
}

void JobTable::delete_active_records(const proto::JobRecord& record,
                                     const JobArchive::PagedOutputs& paged_outputs) {
  const JobId job_id{record.job_id()};
  if (paged_outputs.empty()) context_.writer.delete_records(make_stage_key_prefix(job_id));
  for (int index = 0; !paged_outputs.empty() && index < record.spec().stages_size(); ++index) {
    const std::string key = make_stage_key(job_id, index);
    paged_outputs.contains(index) ? context_.writer.delete_record(key) : context_.writer.delete_records(key);
  }
  // The job's record goes last, so that a new leader can repeat an interrupted deletion.
  context_.writer.delete_record(make_job_key(job_id));
}

void JobTable::remove_controller(JobController& job) {
  const JobId job_id = job.get_job_id();
  archive_.update_info(job.describe_ended_job());
  job.release_workers();
  for (const proto::JobRecord::Stream& stream : job.get_record().streams())
    stream_readers_.erase({stream.name(), job_id});
  for (const proto::JobRecord::SavedInput& input : job.get_record().saved_inputs())
    stream_readers_.erase({input.name(), job_id});
  controllers_.erase(job_id);
  budget_.remove_job(job_id);
  context_.updated_jobs.insert(job_id);
}

void JobTable::apply_decisions(const SchedulingDecisions& decisions) {
  for (const ProcessPlacement& eviction : decisions.evictions) {
    controllers_.at(eviction.stage.job_id)
        ->find_task_stage(eviction.stage.stage_index)
        ->evict_task(eviction.allocation_id);
  }
  for (const GangPlacement& placement : decisions.gangs) {
    controllers_.at(placement.stage.job_id)
        ->find_gang_stage(placement.stage.stage_index)
        ->handle_placement(placement);
  }
  for (const auto& [stage, reason] : decisions.preemptions)
    controllers_.at(stage.job_id)->find_gang_stage(stage.stage_index)->preempt_attempt(reason);
  for (const ProcessPlacement& placement : decisions.processes) {
    controllers_.at(placement.stage.job_id)
        ->find_task_stage(placement.stage.stage_index)
        ->launch_task(placement);
  }
  for (const GangPlacement& reservation : decisions.reservations)
    controllers_.at(reservation.stage.job_id)->prepare_workers(reservation);
  for (const QueueTimeout& timeout : decisions.timeouts) {
    JobController& job = *controllers_.at(timeout.stage.job_id);
    const proto::JobSpec& spec = job.get_record().spec();
    job.fail_job(make_error(ErrorCode::kDeadlineExceeded,
                            "stage \"{}\" exceeded the queue_timeout of {} s: {}",
                            spec.stages(static_cast<int>(timeout.stage.stage_index)).name(),
                            spec.queue_timeout_seconds(), timeout.wait_reason));
  }
}

void JobTable::handle_dataset_changed(const std::string& name) {
  for (auto reader = stream_readers_.lower_bound({name, {}});
       reader != stream_readers_.end() && reader->first == name; ++reader) {
    controllers_.at(reader->second)->update_streams();
  }
}

void JobTable::remove_expired_jobs() {
  while (const std::optional<proto::EndedJobRecord> record = archive_.remove_expired_job()) {
    const JobId job_id{record->info().job_id()};
    if (JobController* job = find_controller(job_id)) remove_controller(*job);
    job_ids_by_submission_key_.erase({record->info().user(), record->submission_key()});
    logs_.remove_log(job_id);
  }
}

Status JobTable::delete_outputs(JobId job_id) {
  const JobArchive::EndedJob* ended_job = archive_.find_job(job_id);
  if (ended_job == nullptr) return make_error(ErrorCode::kFailedPrecondition, "job {} has not ended", job_id);
  proto::EndedJobRecord record = ended_job->record;
  clear_large_rank_tables(*record.mutable_info());
  context_.writer.put_record(make_ended_job_key(job_id), record);
  archive_.release_outputs(job_id);
  return {};
}

JobController* JobTable::find_controller(JobId job_id) const {
  const auto entry = controllers_.find(job_id);
  return entry != controllers_.end() && entry->second->is_started() ? entry->second.get() : nullptr;
}

Status JobTable::check_access(const Principal& principal, JobId job_id) const {
  const JobArchive::EndedJob* ended_job = archive_.find_job(job_id);
  const JobController* job = find_controller(job_id);
  if (ended_job == nullptr && job == nullptr) return make_unknown_job_error(job_id);
  const std::string& owner = ended_job != nullptr ? ended_job->summary.user() : job->get_record().user();
  if (principal.has_access_to(owner)) return {};
  return make_error(ErrorCode::kPermissionDenied, "job {} belongs to user {}, not to user {}", job_id, owner,
                    principal.user);
}

std::shared_ptr<JobDataset> JobTable::find_paged_output(StageKey stage) const {
  if (const JobArchive::EndedJob* ended_job = archive_.find_job(stage.job_id)) {
    const auto output = ended_job->paged_outputs.find(stage.stage_index);
    return output == ended_job->paged_outputs.end() ? nullptr : output->second;
  }
  const JobController* job = find_controller(stage.job_id);
  return job == nullptr ? nullptr : job->find_paged_output(stage.stage_index);
}

Result<ManifestPage> JobTable::get_output(StageKey stage, std::optional<uint32_t> cursor) const {
  if (const auto output = find_paged_output(stage))
    return cursor ? output->make_manifest_page(*cursor) : ManifestPage{output->make_manifest(kAllPartitions)};
  if (const JobArchive::EndedJob* ended_job = archive_.find_job(stage.job_id)) {
    const auto output = ended_job->outputs.find(stage.stage_index);
    if (output != ended_job->outputs.end()) return ManifestPage{output->second.get_manifest()};
    for (const proto::EndedJobRecord::Output& entry : ended_job->record.outputs()) {
      if (entry.stage_index() != stage.stage_index) continue;
      if (auto page =
              context_.catalog->read_saved_manifest(entry.saved_name(), to_save_source_id(stage), cursor))
        return *std::move(page);
      return make_error(ErrorCode::kNotFound, "the output of stage {} of job {} was deleted",
                        stage.stage_index, stage.job_id);
    }
  } else if (JobController* job = find_controller(stage.job_id)) {
    if (std::optional<proto::Manifest> output = job->find_output(stage.stage_index))
      return ManifestPage{std::move(*output)};
  }
  return make_error(ErrorCode::kNotFound, "stage {} of job {} has no committed output", stage.stage_index,
                    stage.job_id);
}

Result<proto::Manifest> JobTable::get_checkpointed_output(StageKey stage) const {
  const JobController* job = find_controller(stage.job_id);
  const proto::Manifest* checkpoint =
      job == nullptr ? nullptr : job->find_output_checkpoint(stage.stage_index);
  if (checkpoint == nullptr)
    return make_error(ErrorCode::kNotFound, "stage {} of job {} has no checkpoint", stage.stage_index,
                      stage.job_id);
  proto::Manifest manifest;
  for (const proto::Part& part : checkpoint->parts()) {
    if (part.role() == proto::Part::ROLE_OUTPUT) *manifest.add_parts() = part;
  }
  return manifest;
}

proto::ClusterInfo JobTable::describe_cluster() const {
  proto::ClusterInfo info = driver_info_;
  info.set_replication_factor(context_.options.replication_factor);
  info.set_stream_replication_factor(context_.options.stream_replication_factor);
  context_.membership.describe_workers(info);
  for (proto::WorkerInfo& worker : *info.mutable_workers()) {
    if (worker.state() == "drained" &&
        !context_.attempts.list_attempts({worker.address().worker_id()}).empty())
      worker.set_state("draining");
    for (const auto& [name, worker_ids] : context_.unused_state_directories) {
      if (!worker.state().starts_with("drain") || !worker_ids.contains({worker.address().worker_id()}))
        continue;
      worker.set_state("draining");
      info.add_warnings(
          fmt::format("worker {} cannot be drained: {:?} may have the only copy of a service's data, such as "
                      "spooled frames; "
                      "start that service or pipeline again",
                      worker.address().worker_id(), "state/" + name));
    }
  }
  for (const auto& [job_id, job] : controllers_) add_service_metrics(*job, info);
  accounts_.describe_accounts(info);
  const CoreCounters& counters = context_.counters;
  const std::pair<const char*, uint64_t> values[] = {
      {"lockstep_leader_epoch", context_.options.epoch},
      {"lockstep_leader_recovering", context_.is_recovering ? 1 : 0},
      {"lockstep_active_jobs", controllers_.size()},
      {"lockstep_job_submissions_total", last_job_id_.value - context_.rollback_detector.get_generation()},
      {"lockstep_task_starts_total", counters.task_start_count},
      {"lockstep_task_failures_total", counters.task_failure_count},
      {"lockstep_task_evictions_total", counters.task_eviction_count},
      {"lockstep_maximum_task_evictions", counters.maximum_task_eviction_count},
      {"lockstep_gang_attempts_total", counters.gang_attempt_count},
      {"lockstep_gang_fences_total", counters.gang_fence_count},
      {"lockstep_gang_preemptions_total", counters.gang_preemption_count},
      {"lockstep_gang_commits_total", counters.gang_commit_count},
      {"lockstep_worker_losses_total", counters.worker_loss_count},
      {"lockstep_record_transactions_total", context_.writer.get_transaction_count()}};
  for (const auto& [name, value] : values) (*info.mutable_metrics())[name] = static_cast<double>(value);
  (*info.mutable_metrics())["lockstep_evicted_task_seconds_total"] =
      to_seconds(counters.evicted_task_duration);
  for (const auto& [name, value] : context_.catalog->get_metrics()) (*info.mutable_metrics())[name] = value;
  return info;
}

proto::JobList JobTable::list_jobs(const Principal& principal, size_t maximum_ended_job_count) const {
  std::map<JobId, proto::JobInfo> jobs;
  const auto& ended_jobs = archive_.get_jobs();
  for (const JobId job_id : archive_.list_last_ended_jobs(maximum_ended_job_count))
    jobs.emplace(job_id, ended_jobs.at(job_id).summary);
  for (const auto& [job_id, job] : controllers_) {
    if (job->is_started() && !ended_jobs.contains(job_id)) jobs.emplace(job_id, job->summarize_job());
  }
  proto::JobList list;
  for (auto& [job_id, info] : jobs) remove_private_text(principal, *list.add_jobs() = std::move(info));
  if (list.ByteSizeLong() <= kMaximumCoordinatorMessageSizeBytes / 2) return list;
  for (proto::JobInfo& info : *list.mutable_jobs()) {
    info.set_wait_reason(info.wait_reason().substr(0, kShortenedMessageSizeBytes));
    info.mutable_error()->set_message(info.error().message().substr(0, kShortenedMessageSizeBytes));
  }
  return list;
}

Result<proto::JobInfo> JobTable::describe_job(const Principal& principal, JobId job_id,
                                              bool includes_processes) const {
  const JobArchive::EndedJob* ended_job = archive_.find_job(job_id);
  const JobController* job = find_controller(job_id);
  if (ended_job == nullptr && job == nullptr) return make_unknown_job_error(job_id);
  proto::JobInfo info =
      ended_job != nullptr ? ended_job->record.info() : job->describe_job(includes_processes);
  for (proto::StageInfo& stage : *info.mutable_stages()) {
    for (proto::AttemptInfo& attempt : *stage.mutable_attempts()) {
      if (!includes_processes) attempt.clear_ranks();
    }
  }
  remove_private_text(principal, info);
  return info;
}

proto::Logs JobTable::read_logs(JobId job_id, uint64_t cursor) const {
  proto::Logs page = logs_.read_page(job_id, cursor);
  if (controllers_.contains(job_id)) page.set_is_complete(false);
  return page;
}

}  // namespace lockstep::coordinator
