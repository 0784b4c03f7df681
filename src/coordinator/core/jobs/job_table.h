// All jobs of the cluster, from submission to expiry.
#pragma once

#include "coordinator/core/cluster_view.h"
#include "coordinator/core/jobs/account_service.h"
#include "coordinator/core/jobs/job_archive.h"
#include "coordinator/core/jobs/job_budget.h"
#include "coordinator/core/jobs/job_controller.h"
#include "coordinator/core/jobs/log_store.h"
#include "coordinator/core/jobs/telemetry_store.h"
#include "coordinator/core/jobs/timeline_store.h"

namespace lockstep::coordinator {

/// A job has a controller from its submission until its processes have exited, and is in the archive from
/// the time its end is durable.
class JobTable final : public ClusterView {
 public:
  explicit JobTable(CoreContext& context)
      : context_(context), archive_(context), logs_(context.options.epoch) {}

  Status load_records(const RecordSnapshot& snapshot);
  /// As in TaskStage, for all jobs.
  bool accept_reported_results(size_t& item_budget);
  void finish_recovery();

  /// Queues the job's record, or finds the user's job with the same submission_key.
  Result<JobId> submit_job(const Principal& principal, const proto::SubmitJob& submission);
  /// Plans the jobs in CoreContext::jobs_to_plan, and archives those that have ended.
  void update_plans();
  void apply_decisions(const SchedulingDecisions& decisions);
  void handle_dataset_changed(const std::string& name);
  void remove_expired_jobs();
  /// Queues the record of an ended job without its outputs. Saved datasets are unaffected.
  Status delete_outputs(JobId job_id);

  /// Returns nullptr if the job has no controller, or its record is not yet durable.
  JobController* find_controller(JobId job_id) const;
  proto::Logs read_logs(JobId job_id, uint64_t cursor) const;
  /// Returns the durably committed output, without locations, or kNotFound.
  /// Without a `cursor`, the page has all of it.
  Result<ManifestPage> get_output(StageKey stage, std::optional<uint32_t> cursor) const;
  /// Returns the output parts that a running gang's last checkpoint holds.
  Result<proto::Manifest> get_checkpointed_output(StageKey stage) const;
  const JobArchive& get_archive() const { return archive_; }
  AccountService& get_accounts() { return accounts_; }
  LogStore& get_log_store() { return logs_; }
  TelemetryStore& get_telemetry_store() { return telemetry_; }
  TimelineStore& get_timeline_store() { return timelines_; }
  void set_driver_info(proto::ClusterInfo info) { driver_info_ = std::move(info); }

  proto::ClusterInfo describe_cluster() const override;
  proto::JobList list_jobs(const Principal& principal, size_t maximum_ended_job_count) const override;
  Status check_access(const Principal& principal, JobId job_id) const override;
  Result<proto::JobInfo> describe_job(const Principal& principal, JobId job_id,
                                      bool includes_processes) const override;
  proto::Logs read_log_tail(JobId job_id, size_t size_bytes) const override {
    return logs_.read_tail(job_id, size_bytes);
  }
  std::map<uint32_t, StageTelemetry> get_telemetry(JobId job_id) const override {
    return telemetry_.get_job_telemetry(job_id);
  }
  const StorageCatalog& get_catalog() const override { return *context_.catalog; }

 private:
  using SubmissionKey = std::pair<std::string, std::string>;  ///< The user and the submission_key.

  JobController& add_controller(proto::JobRecord record);
  void set_datasets_pinned(const proto::JobRecord& record, bool is_pinned);
  /// Returns nullptr unless the output is in pages, and will stay there.
  std::shared_ptr<JobDataset> find_paged_output(StageKey stage) const;
  void write_ended_record(JobController& job);
  /// Keeps the pages of `paged_outputs`.
  void delete_active_records(const proto::JobRecord& record, const JobArchive::PagedOutputs& paged_outputs);
  void remove_controller(JobController& job);

  CoreContext& context_;
  AccountService accounts_{context_};
  JobBudget budget_{*context_.catalog};
  JobId last_job_id_;
  std::map<JobId, std::unique_ptr<JobController>> controllers_;
  std::set<JobId> ending_jobs_;  ///< Their ended record is queued but not yet durable.
  JobArchive archive_;
  std::map<SubmissionKey, JobId> job_ids_by_submission_key_;
  std::set<std::pair<std::string, JobId>> stream_readers_;
  LogStore logs_;
  TelemetryStore telemetry_;
  TimelineStore timelines_;
  proto::ClusterInfo driver_info_;
};

}  // namespace lockstep::coordinator
