// A service whose instances keep data on their workers' disks (docs/services.md).
#pragma once

#include "coordinator/core/jobs/stage_controller.h"

namespace lockstep::coordinator {

/// Keeps one active attempt for each instance index, on distinct workers. It never kills an attempt before
/// the job ends: a surplus attempt is asked to stop. Attempts have no record, because workers report them.
class StatefulServiceStage final : public StageController {
 public:
  StatefulServiceStage(const StageDefinition& definition, const proto::JobRecord& job);

  /// Handles an attempt that a registering worker runs. It may be unknown, or already have a replacement.
  void adopt_instance(WorkerId worker_id, const proto::TaskAttempt& report);
  /// The attempt may be unknown.
  void handle_instance_finished(const proto::TaskFinished& finished);
  /// These two require an attempt that the AttemptIndex assigns to this stage.
  void handle_instance_started(const proto::TaskStarted& started);
  void handle_progress(AttemptId attempt_id, const proto::Progress& progress);

  Status restore_record(const RecordSnapshot& snapshot) override;
  void finish_recovery() override {}
  void discard_stale_work() override {}
  void plan_work() override;
  void commit_output() override;
  void handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) override;
  void stop_processes(const Status& cause) override;
  std::string describe_lost_data() const override { return {}; }
  proto::Manifest make_output_manifest() override { return {}; }

 private:
  struct Attempt {
    uint32_t instance_index = 0;
    WorkerId worker_id;
    bool is_stopping = false;  ///< Otherwise the attempt is active.
    uint32_t pid = 0;
    AllocationId allocation_id;
    proto::Progress progress;
  };

  void add_details(DescriptionOptions options, proto::StageInfo& info) const override;
  std::string describe_retry() const override;

  /// Repeats itself every kServicePlacementInterval.
  void update_placement();
  /// Stores which instances have succeeded and which are awaited, if that has changed.
  void record_finished_instances();
  void launch_missing_instances();
  void stop_drained_instances();
  /// Keeps one active attempt of each index, preferably a running one. A cancelled drain leaves two.
  void stop_surplus_replacements();
  /// Returns an error if a worker of `unfinished_loss_times_` has not returned within `return_timeout_`.
  Status check_lost_instances();
  /// Returns the live workers whose state directory has content that no attempt has handled.
  std::vector<WorkerId> list_workers_with_unused_state() const;
  bool can_launch_on(WorkerId worker_id) const;
  /// Whether the index has an active attempt on a worker that is not draining.
  bool is_instance_placed(uint32_t instance_index) const;

  void launch_attempt(Attempt attempt);
  void add_attempt(AttemptId attempt_id, Attempt attempt);
  void remove_attempt(AttemptId attempt_id);
  void send_kill_command(AttemptId attempt_id, bool is_relocation);
  void handle_failure(const proto::TaskFinished& finished);

  const std::string state_directory_name_;
  const std::vector<std::string> required_labels_;
  const Duration return_timeout_;
  std::map<AttemptId, Attempt> attempts_;
  /// The workers on which the latest attempt has succeeded, whatever state it has left.
  std::set<WorkerId> finished_workers_;
  bool is_finishing_ = false;                    ///< An instance has succeeded without a stop request.
  std::map<uint32_t, uint32_t> attempt_counts_;  ///< By instance index.
  uint32_t user_failure_count_ = 0;
  uint32_t infrastructure_failure_count_ = 0;
  Duration last_failure_time_{};
  uint32_t retry_count_ = 0;  ///< Unlike the two counts above, it is never reset.
  Status last_error_;
  /// A worker on which an attempt has failed gets no attempt before this time.
  std::map<WorkerId, Duration> retry_times_;
  /// When each worker was lost with an active instance that is not replaced, because the stage was finishing.
  std::map<WorkerId, Duration> unfinished_loss_times_;
  std::string stored_record_;  ///< The last serialized record of record_finished_instances.
  ScheduledCall placement_call_{context_.clock};
  ScheduledCall queue_timeout_{context_.clock};
};

}  // namespace lockstep::coordinator
