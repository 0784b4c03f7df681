// Ended jobs and their committed outputs, until their retention expires.
#pragma once

#include <array>

#include "coordinator/core/jobs/job_dataset.h"

namespace lockstep::coordinator {

class JobArchive {
 public:
  using PagedOutputs = std::map<uint32_t, std::shared_ptr<JobDataset>>;  ///< By stage index.

  struct EndedJob {
    proto::EndedJobRecord record;  ///< Without the manifests of its outputs.
    proto::JobInfo summary;        ///< Without its stages.
    std::map<uint32_t, RetainedManifest> outputs;
    PagedOutputs paged_outputs;
    size_t record_size_bytes = 0;
  };

  explicit JobArchive(CoreContext& context) : context_(context) {}

  /// Adds a job whose `record` is durable, and retains its outputs.
  void add_job(proto::EndedJobRecord record, PagedOutputs paged_outputs = {});
  /// The same for a job of an earlier leader.
  Status restore_job(proto::EndedJobRecord record, const RecordSnapshot& snapshot);
  /// Replaces the description in memory with one that has the workers' last reports.
  void update_info(proto::JobInfo info);
  /// Deletes the oldest job that exceeds the JobRetentionOptions, and returns its record.
  std::optional<proto::EndedJobRecord> remove_expired_job();
  /// Call right after queueing the job's record without manifests.
  void release_outputs(JobId job_id) { add_job(extract_job(job_id)); }

  /// Returns nullptr for an unknown job.
  const EndedJob* find_job(JobId job_id) const;
  const std::map<JobId, EndedJob>& get_jobs() const { return jobs_; }
  /// Returns at most `maximum_count` jobs, the one that ended last first.
  std::vector<JobId> list_last_ended_jobs(size_t maximum_count) const;
  /// Returns how many commits of the attempt have applied; 0 for an unknown attempt.
  uint64_t get_commit_count(AttemptId attempt_id) const;

 private:
  struct RetentionQueue {
    std::set<std::pair<double, JobId>> jobs_by_end_time;
    size_t record_size_bytes = 0;
  };

  RetentionQueue& get_queue(const EndedJob& job) {
    return queues_[job.outputs.empty() && job.paged_outputs.empty() ? 0 : 1];
  }
  /// Deletes the job's pages, atomically with the update of its record that was queued last.
  proto::EndedJobRecord extract_job(JobId job_id);
  bool has_expired_job(const RetentionQueue& queue) const;

  CoreContext& context_;
  std::map<JobId, EndedJob> jobs_;
  std::unordered_map<AttemptId, uint64_t> commit_counts_;
  std::array<RetentionQueue, 2> queues_;  ///< Jobs without and with outputs.
};

}  // namespace lockstep::coordinator
