// A stage of independent tasks or service instances.
#pragma once

#include "coordinator/core/jobs/failure_counts.h"
#include "coordinator/core/jobs/stage_controller.h"

namespace lockstep::coordinator {

/// Accepts exactly one attempt of each task, and runs a task again if its output is needed but lost.
/// Writes no record per task: after a failover, workers report their tasks, and fingerprints verify them.
class TaskStage final : public StageController {
 public:
  explicit TaskStage(const StageDefinition& definition);

  /// Adds a task for each new partition of the inputs. Producers are called before their consumers.
  void update_task_count();
  void launch_task(const ProcessPlacement& placement);
  void evict_task(AllocationId allocation_id);
  /// Kills a running attempt, and counts an infrastructure failure.
  void abort_attempt(AttemptId attempt_id, const Status& cause);
  void discard_recomputable_output(WorkerId holder_id);

  /// These three require an attempt that the AttemptIndex assigns to this stage.
  void handle_task_started(AttemptId attempt_id, uint32_t pid);
  void handle_task_finished(const proto::TaskFinished& finished);
  void handle_progress(AttemptId attempt_id, const proto::Progress& progress);

  /// During recovery, takes over an attempt of an earlier leader. Returns false if it has to be killed.
  bool adopt_running_task(WorkerId worker_id, const proto::TaskAttempt& attempt);
  /// During recovery, keeps a result for accept_reported_results.
  void add_reported_result(const proto::TaskFinished& finished);
  /// Call when the workers have reported, until it returns true, and then finish_recovery. Has the contract
  /// of Backlog::Work.
  bool accept_reported_results(size_t& item_budget);

  /// Loads what commit_fragments has stored. Call it after restore_record, whose record may be older.
  Status restore_pages(const RecordSnapshot& snapshot);
  Status restore_record(const RecordSnapshot& snapshot) override;
  void finish_recovery() override;
  void discard_stale_work() override;
  void plan_work() override;
  void commit_output() override;
  void advance_commit() override;
  std::shared_ptr<JobDataset> find_paged_output() const override;
  void record_uncommitted_output() override;
  void commit_fragments(uint32_t count) override;
  void release_fragments(uint32_t count) override;
  void handle_partition_ready(uint32_t partition_index) override;
  void handle_planned_stop(AttemptId attempt_id, WorkerId worker_id, const Status& cause) override;
  void handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) override;
  void stop_processes(const Status& cause) override;
  std::string describe_lost_data() const override;
  proto::Manifest make_output_manifest() override { return output_.make_manifest(kAllPartitions); }

 private:
  /// This bit of an AttemptId is ProcessPlacement::is_borrowed, which workers thereby report to a new leader.
  static constexpr uint64_t kBorrowedSlotMask = uint64_t{1} << 32;

  enum class TaskState : uint8_t {
    kIdle,
    kQueued,
    kRunning,
    kDelayed,   ///< Waits for a retry.
    kDiverged,  ///< Ran again and did not reproduce its committed output.
  };

  struct Task {
    TaskState state = TaskState::kIdle;
    bool is_needed = true;
    uint32_t attempt_count = 0;
    FailureCounts failure_counts;
    uint32_t kill_count = 0;
    uint32_t eviction_count = 0;
    uint32_t read_failure_count = 0;
    AttemptId attempt_id;               ///< While kRunning.
    Fingerprint input_fingerprint = 0;  ///< Of the accepted attempt.
  };

  struct Attempt {
    uint32_t task_index = 0;
    WorkerId worker_id;
    AllocationId allocation_id;
    std::optional<Fingerprint> input_fingerprint;  ///< Unknown for an adopted attempt.
    Duration start_time{};
    uint32_t pid = 0;
  };

  void add_details(DescriptionOptions options, proto::StageInfo& info) const override;

  std::string describe_retry() const override;
  bool is_service() const { return spec_.kind() == proto::STAGE_KIND_SERVICE; }
  bool is_task_committed(uint32_t task_index) const { return has_committed_fragments(task_index + 1); }
  bool is_task_needed(uint32_t task_index) const;
  void queue_task_if_ready(uint32_t task_index);
  void update_demand();
  uint32_t count_queued_protected_tasks() const;
  void set_eviction_count(uint32_t task_index, uint32_t eviction_count);
  /// Removes the first queued task that suits the slot, preferably one that has not failed on its worker.
  uint32_t dequeue_task(const ProcessPlacement& placement);

  /// Returns the size of the command.
  size_t send_launch(AttemptId attempt_id);
  void queue_launch(AttemptId attempt_id);
  /// Sends as many of `unsent_attempt_ids_` as the current tick permits, and repeats itself for the others.
  void send_paced_launches();
  void add_attempt(AttemptId attempt_id, Attempt attempt);
  Attempt remove_attempt(AttemptId attempt_id);
  void kill_attempt(AttemptId attempt_id);

  Result<proto::Manifest> make_task_manifest(const proto::TaskFinished& finished, uint32_t task_index) const;
  /// Whether a result with this input could still become the task's output.
  bool is_result_current(uint32_t task_index, Fingerprint input_fingerprint) const;
  void accept_output(const Attempt& attempt, Fingerprint input_fingerprint, proto::Manifest manifest);
  void accept_reported_result(const proto::TaskFinished& finished);
  void verify_adopted_output(uint32_t task_index);
  void clear_reported_results();
  void count_reported_failures();
  bool stores_outputs(bool is_uncommitted = false) const;
  void write_record(bool is_uncommitted = false);
  void update_recorded_task_count();
  /// Whether no record or message has the whole output, so that a gang's backlog may exceed their limit.
  bool is_stored_only_in_pages() const;
  bool needs_paged_commit() const;
  /// Has the contract of Backlog::Work.
  bool commit_next_pages(size_t& item_budget);
  void write_pages(uint32_t first_index, uint32_t end_index);

  /// Repeats itself. A service instance would otherwise never leave a draining worker.
  void evict_drained_instances();
  void handle_divergence(uint32_t task_index);
  void start_divergence_timeout();
  void handle_failure(const Attempt& attempt, const proto::Failure& failure);
  void handle_read_failure(const Attempt& attempt, const proto::Failure& failure);
  /// Passes the workers on which the task failed and succeeded to the health table.
  void record_success(const Attempt& attempt);
  void retry_task_after(uint32_t task_index, Duration delay);

  std::vector<Task> tasks_;
  std::deque<uint32_t> queued_tasks_;
  std::map<AttemptId, Attempt> attempts_;
  std::unordered_map<AllocationId, AttemptId> attempt_ids_by_allocation_;
  std::map<uint32_t, ScheduledCall> retry_calls_;
  std::map<uint32_t, std::set<WorkerId>> failed_workers_;  ///< By task index, until the task succeeds.
  bool has_lacked_space_ = false;  ///< Its failures then say nothing about the workers that ran the tasks.
  std::set<uint32_t> protected_tasks_;  ///< As in TaskRetries::protected_task_count.
  std::map<uint32_t, proto::Progress> progress_by_task_;
  /// By attempt number. An earlier leader most likely accepted the latest attempt, so accepting that one
  /// first keeps its consumers' results valid.
  std::map<uint32_t, std::deque<proto::TaskFinished>, std::greater<>> reported_results_;
  std::map<std::pair<uint32_t, uint32_t>, proto::Failure>
      reported_failures_;  ///< By task index and attempt number.
  bool is_record_current_ = false;
  uint32_t paged_task_count_ = 0;  ///< As in the stage's record.
  std::shared_ptr<TaskStage*>
      paged_commit_;  ///< Set while the last plan permits it. The backlog observes it.
  uint32_t released_fragment_count_ = 0;
  uint32_t recorded_task_count_ = 0;  ///< Durable pages have their outputs, or those are released.
  std::vector<uint32_t> diverged_tasks_;
  ScheduledCall divergence_timeout_;
  ScheduledCall drain_check_{context_.clock};
  std::deque<AttemptId> unsent_attempt_ids_;
  ScheduledCall launch_delay_{context_.clock};
  std::optional<std::pair<uint32_t, std::string>> last_retried_failure_;  ///< The task index and the cause.
  uint32_t retried_task_count_ = 0;
  std::deque<double> finish_times_;  ///< Ascending, of the tasks that finished before `end_time_`.
};

}  // namespace lockstep::coordinator
