#include "coordinator/core/jobs/job_archive.h"

#include <algorithm>

#include "coordinator/core/jobs/task_pages.h"

namespace lockstep::coordinator {
namespace {

ReplicationPolicy make_output_policy(const CoreContext& context, const proto::EndedJobRecord& record) {
  return {context.options.replication_factor,
          {record.required_labels().begin(), record.required_labels().end()}};
}

}  // namespace

void JobArchive::add_job(proto::EndedJobRecord record, PagedOutputs paged_outputs) {
  const JobId job_id{record.info().job_id()};
  EndedJob& job = jobs_[job_id];
  job.record_size_bytes = record.ByteSizeLong();
  job.paged_outputs = std::move(paged_outputs);
  for (const auto& [stage_index, output] : job.paged_outputs)
    job.record_size_bytes += output->get_manifest_size_bytes();
  const ReplicationPolicy policy = make_output_policy(context_, record);
  for (proto::EndedJobRecord::Output& output : *record.mutable_outputs()) {
    if (output.has_pages()) output.clear_pages();
    if (!output.has_manifest()) continue;
    job.outputs.try_emplace(output.stage_index(), context_, std::move(*output.mutable_manifest()), policy);
    output.clear_manifest();
  }
  for (const auto& commits : record.commits())
    commit_counts_[{commits.attempt_id()}] = commits.commit_count();

  RetentionQueue& queue = get_queue(job);
  queue.jobs_by_end_time.emplace(record.info().end_time(), job_id);
  queue.record_size_bytes += job.record_size_bytes;
  auto stages = std::move(*record.mutable_info()->mutable_stages());
  job.summary = record.info();
  *record.mutable_info()->mutable_stages() = std::move(stages);
  job.record = std::move(record);
}

Status JobArchive::restore_job(proto::EndedJobRecord record, const RecordSnapshot& snapshot) {
  const JobId job_id{record.info().job_id()};
  PagedOutputs paged_outputs;
  for (const proto::EndedJobRecord::Output& output : record.outputs()) {
    if (!output.has_pages()) continue;
    const proto::EndedJobRecord::PagedOutput& pages = output.pages();
    const auto dataset = paged_outputs[output.stage_index()] = std::make_shared<JobDataset>(
        context_, job_id, "a job's output",
        pages.has_partition_count() ? std::optional(pages.partition_count()) : std::nullopt,
        make_output_policy(context_, record));
    LOCKSTEP_RETURN_IF_ERROR(
        restore_task_pages(snapshot, {job_id, output.stage_index()}, pages.task_count(), *dataset).status());
  }
  add_job(std::move(record), std::move(paged_outputs));
  return {};
}

void JobArchive::update_info(proto::JobInfo info) {
  const auto entry = jobs_.find({info.job_id()});
  if (entry != jobs_.end()) *entry->second.record.mutable_info() = std::move(info);
}

bool JobArchive::has_expired_job(const RetentionQueue& queue) const {
  if (queue.jobs_by_end_time.empty()) return false;
  const JobRetentionOptions& retention = context_.options.job_retention;
  const proto::EndedJobRecord& oldest = jobs_.at(queue.jobs_by_end_time.begin()->second).record;
  const double age_seconds = context_.catalog->compute_age_seconds(
      oldest.info().end_time(),
      oldest.has_end_running_seconds() ? std::optional(oldest.end_running_seconds()) : std::nullopt);
  if (age_seconds < to_seconds(retention.minimum_duration)) return false;
  return age_seconds > to_seconds(retention.duration) ||
         queue.jobs_by_end_time.size() > retention.maximum_job_count ||
         queue.record_size_bytes > retention.maximum_record_size_bytes;
}

std::optional<proto::EndedJobRecord> JobArchive::remove_expired_job() {
  for (RetentionQueue& queue : queues_) {
    if (!has_expired_job(queue)) continue;
    const JobId job_id = queue.jobs_by_end_time.begin()->second;
    context_.writer.delete_record(make_ended_job_key(job_id));
    return extract_job(job_id);
  }
  return std::nullopt;
}

proto::EndedJobRecord JobArchive::extract_job(JobId job_id) {
  auto entry = jobs_.extract(job_id);
  EndedJob& job = entry.mapped();
  if (!job.paged_outputs.empty()) context_.writer.add_deletion_to_last_update(make_stage_key_prefix(job_id));
  RetentionQueue& queue = get_queue(job);
  queue.jobs_by_end_time.erase({job.summary.end_time(), job_id});
  queue.record_size_bytes -= job.record_size_bytes;
  for (const auto& commits : job.record.commits()) commit_counts_.erase({commits.attempt_id()});
  return std::move(job.record);
}

const JobArchive::EndedJob* JobArchive::find_job(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

std::vector<JobId> JobArchive::list_last_ended_jobs(size_t maximum_count) const {
  std::vector<std::pair<double, JobId>> candidates;
  for (const RetentionQueue& queue : queues_) {
    std::copy_n(queue.jobs_by_end_time.rbegin(), std::min(maximum_count, queue.jobs_by_end_time.size()),
                std::back_inserter(candidates));
  }
  std::sort(candidates.rbegin(), candidates.rend());
  std::vector<JobId> job_ids(std::min(maximum_count, candidates.size()));
  for (size_t index = 0; index < job_ids.size(); ++index) job_ids[index] = candidates[index].second;
  return job_ids;
}

uint64_t JobArchive::get_commit_count(AttemptId attempt_id) const {
  const auto entry = commit_counts_.find(attempt_id);
  return entry == commit_counts_.end() ? 0 : entry->second;
}

}  // namespace lockstep::coordinator
