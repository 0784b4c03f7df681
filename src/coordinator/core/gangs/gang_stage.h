// A stage whose ranks start, fail and commit together.
#pragma once

#include "coordinator/core/gangs/batch_feed.h"
#include "coordinator/core/gangs/gang_attempts.h"
#include "coordinator/core/gangs/gang_health_monitor.h"
#include "coordinator/core/gangs/gang_retry_policy.h"
#include "coordinator/core/gangs/gang_spares.h"

namespace lockstep::coordinator {

/// Each launch, commit and fence replaces the stage's one durable record, in the order of their decisions.
/// A launch and the answer to a commit wait for that record; an abort does not.
class GangStage final : public StageController {
 public:
  explicit GangStage(const StageDefinition& definition);

  /// Launches an attempt, or gives the loading attempt its slots.
  void handle_placement(const GangPlacement& placement);
  /// Fences the active attempt without counting a failure.
  void preempt_attempt(const std::string& reason);

  /// These require an attempt that the AttemptIndex assigns to this stage. It may be fenced or committed.
  void handle_launched(WorkerId worker_id, const proto::GangLaunched& launched) {
    attempts_.record_pids(worker_id, launched);
    if (launched.has_passed_start_fence() && is_active_attempt({launched.attempt_id()}))
      started_attempt_id_ = {launched.attempt_id()};
  }
  void handle_wired_up(const proto::GangWiredUp& wired_up);
  void handle_failed(const proto::GangFailed& failed);
  void handle_stalled(const proto::GangStalled& stalled);
  void handle_released(AttemptId attempt_id, WorkerId worker_id);
  /// A peer has begun to miss the worker.
  void handle_suspicion(AttemptId attempt_id, WorkerId worker_id) {
    if (is_active_attempt(attempt_id)) spares_.handle_suspicion(worker_id);
  }
  /// Whether the attempt is active, and so cheap to repeat that it need not wait for a silent worker's loss.
  bool allows_early_fence(AttemptId attempt_id) const;
  /// A worker of the active attempt has reached the fence timeout, but is not lost.
  void handle_silent_node(WorkerId worker_id);
  void handle_batch_request(WorkerId worker_id, const proto::RequestBatches& request);
  void handle_commit(WorkerId worker_id, const proto::CommitGang& commit);

  /// Applies or rejects the waiting commit, if that is possible. Call after each plan of the stages.
  void handle_deferred_commit();
  /// These two require an active attempt.
  void handle_progress(WorkerId worker_id, const proto::Progress& progress);
  void handle_work(WorkerId worker_id, const proto::WorkReport& report) {
    if (!attempts_.is_awaiting_slots()) health_monitor_.record_work(worker_id, report);
  }
  /// Whether the attempt is launching, loading or running.
  bool is_active_attempt(AttemptId attempt_id) const;
  /// Whether no reachable worker has a process of any attempt.
  bool is_released() const;
  void add_commit_counts(proto::EndedJobRecord& record) const;

  Status restore_record(const RecordSnapshot& snapshot) override;
  void finish_recovery() override;
  void discard_stale_work() override;
  void plan_work() override;
  void handle_fragment_ready() override;
  void handle_planned_stop(AttemptId attempt_id, WorkerId worker_id, const Status& cause) override;
  void handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) override;
  void stop_processes(const Status& cause) override;
  std::string describe_lost_data() const override;
  proto::Manifest make_output_manifest() override { return attempts_.get_last_commit()->get_manifest(); }
  const proto::Manifest* find_last_commit() const override {
    return attempts_.get_last_commit() != nullptr ? &attempts_.get_last_commit()->get_manifest() : nullptr;
  }

 private:
  /// A commit that waits until all its blocks are durable, and its input can be verified.
  struct DeferredCommit {
    WorkerId worker_id;
    proto::CommitGang commit;
    std::unique_ptr<RetainedManifest> data;
  };

  void add_details(DescriptionOptions options, proto::StageInfo& info) const override;
  std::string describe_retry() const override;

  void stop_attempt_services();
  GangRequest make_request() const;
  void request_slots();
  void request_loading_slots();
  void reserve_producer_slots();
  void forward_progress();
  void launch_attempt(const GangPlacement& placement);
  void send_launches(proto::GangData data);

  bool are_producers_committed() const;
  bool accepts_commit(const proto::CommitGang& commit) const;
  bool awaits_input(const proto::CommitGang& commit) const;
  Status validate_commit(const proto::CommitGang& commit);
  /// Returns whether the deferred commit can be applied now, or the reason for its rejection.
  Result<bool> check_deferred_commit();
  void answer_deferred_commit();
  void apply_commit(const proto::CommitGang& commit);

  void handle_launch_timeout();
  /// Fences the active attempt and counts its failure.
  void fail_attempt(const proto::Failure& failure);
  bool should_await_release(const proto::Failure& failure) const;
  /// Fails the job, because its checkpoints may be wrong. The report may come from a fenced attempt.
  void handle_defective_node(const proto::Failure& failure);
  /// These two fence the active attempt without counting a failure.
  void fence_uncounted_attempt(proto::Failure failure);
  void replace_straggler(const Finding& straggler);

  GangAttempts attempts_{context_, *this, key_};
  BatchFeed batches_{context_, owner_, key_.job_id, inputs_, attempts_.get_history()};
  GangRetryPolicy retry_policy_{context_, key_.job_id, spec_};
  GangHealthMonitor health_monitor_{context_, key_, spec_};
  GangSpares spares_{context_, owner_, key_, spec_};
  ScheduledCall launch_timeout_{context_.clock};
  ScheduledCall retry_delay_{context_.clock};
  ScheduledCall release_wait_{context_.clock};  ///< Pending while a retry waits for the previous ranks' exit.
  double ready_time_ = 0;
  Duration unsaved_work_start_time_{};  ///< The active time of the latest launch or commit.
  proto::Progress progress_;
  std::string stall_description_;
  bool has_defective_node_ = false;
  AttemptId started_attempt_id_;  ///< A registration has shown that it has passed its start fence.
  std::optional<DeferredCommit> deferred_commit_;
  ScheduledCall commit_timeout_{context_.clock};
};

/// Answers `commit` once all earlier record updates are durable: with success if it is among the first
/// `commit_count` commits of its attempt, and otherwise with kAborted.
void answer_commit(CoreContext& context, WorkerId worker_id, const proto::CommitGang& commit,
                   uint64_t commit_count);

}  // namespace lockstep::coordinator
