// The DAG of one active job.
#pragma once

#include "coordinator/core/gangs/gang_stage.h"
#include "coordinator/core/jobs/job_sources.h"
#include "coordinator/core/jobs/stage_distributor.h"
#include "coordinator/core/jobs/stateful_service_stage.h"
#include "coordinator/core/jobs/task_stage.h"

namespace lockstep::coordinator {

/// A plan is one pass over all tasks of the job that derives what has to run from what data exists. It runs
/// when a stage completes or data is lost. The frequent events, a finished task and a new stream segment,
/// take constant time without one.
class JobController final : private StageOwner {
 public:
  /// Retains the job's sources. `record` is the result of validate_job.
  JobController(CoreContext& context, proto::JobRecord record);

  /// Loads the stage records of an earlier leader. Call it before start.
  Status restore_records(const RecordSnapshot& snapshot);
  /// Call once the job's record is durable.
  void start();
  /// As in TaskStage, for producers before their consumers.
  bool accept_reported_results(size_t& item_budget);
  void finish_recovery();
  void update_plan() override;
  void fail_job(Status error) override;
  void cancel_job(const std::string& user);
  void update_streams();
  /// Makes the reserved workers fetch the gang's program.
  void prepare_workers(const GangPlacement& reservation);
  void handle_save_result(uint32_t stage_index, const Status& status);
  void add_worker(WorkerId worker_id) { distributor_.add_worker(worker_id); }

  /// These return nullptr unless the job is running and has a stage of that index and kind.
  TaskStage* find_task_stage(uint32_t stage_index);
  GangStage* find_gang_stage(uint32_t stage_index);
  StatefulServiceStage* find_stateful_stage(uint32_t stage_index);

  JobId get_job_id() const { return {record_.job_id()}; }
  const proto::JobRecord& get_record() const override { return record_; }
  bool is_started() const { return is_started_; }
  /// Whether the outcome is decided. The JobTable then makes it durable.
  bool has_ended() const { return end_time_.has_value(); }
  /// Whether the ranks of the ended job have exited, or the time for that has passed.
  bool is_released() const;
  void release_workers() { distributor_.release_workers(); }

  /// These show only durable transitions, and therefore never the end of the job.
  proto::JobInfo summarize_job() const;
  proto::JobInfo describe_job(bool includes_processes) const;
  /// Returns nothing unless the stage has is_output and its commit is durable.
  std::optional<proto::Manifest> find_output(uint32_t stage_index);
  /// Returns nullptr unless the output is durably committed in pages, and no saved dataset will replace them.
  std::shared_ptr<JobDataset> find_paged_output(uint32_t stage_index) const;
  /// For an output of make_ended_record that has pages.
  std::shared_ptr<JobDataset> get_paged_output(uint32_t stage_index) const;
  /// Returns null unless the stage has is_output and a checkpoint.
  const proto::Manifest* find_output_checkpoint(uint32_t stage_index) const;

  /// These require has_ended.
  proto::JobInfo describe_ended_job() const;
  proto::EndedJobRecord make_ended_record();

 private:
  /// An input whose manifest is part of the job's record.
  struct UploadedInput {
    int stage_index = 0;
    int input_index = 0;
    JobDataset* dataset = nullptr;
  };

  size_t define_stage(WorkerId worker_id, uint32_t stage_index) override {
    return distributor_.define_stage(worker_id, stage_index, stages_[stage_index]->get_inputs());
  }
  void discard_recomputable_output(WorkerId holder_id) override {
    for (auto& [index, stage] : task_stages_) stage.discard_recomputable_output(holder_id);
  }
  bool is_waiting_for_lost_data() const override { return !lost_data_description_.empty(); }

  std::string describe_unreachable_replicas(uint32_t stage_index) const override;
  bool is_running() const { return is_started_ && !has_ended(); }
  std::vector<std::string> get_required_labels() const;
  ReplicationPolicy choose_output_policy(uint32_t stage_index, const std::set<uint32_t>& gang_inputs) const;
  StageInputs connect_inputs(proto::Stage& stage);
  void add_stage(uint32_t stage_index, ReplicationPolicy output_policy);

  /// Replaces the unreadable manifests of restored datasets whose compaction the catalog has found since.
  void update_saved_inputs();
  void plan_stages();
  void check_lost_data();
  /// Fails a job of an earlier generation whose blocks were deleted by the writes that the recovery lost.
  void check_restored_data();
  /// Returns whether every required stage is committed and every dataset is saved.
  bool commit_results();
  /// Starts or, without `output`, ends the wait for the replicas that a commit needs.
  void set_awaited_output(const JobDataset* output);
  /// `waited_duration` includes `delay`.
  void start_replica_timeout(Duration delay, Duration waited_duration);
  /// `last_parts` follow those that start_paged_save has passed to the catalog.
  void save_output(uint32_t stage_index, const proto::Manifest& last_parts);
  void start_paged_save(uint32_t stage_index);
  void end_job();
  proto::JobInfo make_job_info() const;

  CoreContext& context_;
  proto::JobRecord record_;
  JobSources sources_;
  StageDistributor distributor_;
  std::map<uint32_t, TaskStage> task_stages_;
  std::map<uint32_t, GangStage> gang_stages_;
  std::map<uint32_t, StatefulServiceStage> stateful_stages_;
  std::vector<StageController*> stages_;
  std::vector<UploadedInput> uploaded_inputs_;

  bool is_started_ = false;
  Status error_;
  proto::JobState failure_state_ = proto::JOB_STATE_FAILED;
  std::optional<double> end_time_;
  std::set<uint32_t> requested_saves_;
  /// For the backlog, until the job ends.
  std::shared_ptr<JobController*> save_observer_ = std::make_shared<JobController*>(this);
  std::set<uint32_t> completed_saves_;
  std::string lost_data_description_;
  ScheduledCall lost_data_timeout_;
  ScheduledCall release_timeout_;
  ScheduledCall restored_data_check_{context_.clock};
  const JobDataset* awaited_output_ = nullptr;
  std::string replica_wait_reason_;
  ScheduledCall replica_timeout_{context_.clock};
};

/// Converts between a stage and the `source_id` of StorageCatalog::save_dataset.
uint64_t to_save_source_id(StageKey stage);
StageKey to_stage_key(uint64_t save_source_id);

}  // namespace lockstep::coordinator
