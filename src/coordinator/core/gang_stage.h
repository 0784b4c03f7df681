// A stage whose ranks start, fail and commit together.
#pragma once

#include "coordinator/core/stage_controller.h"

namespace lockstep::coordinator {

/// Each launch, commit and fence replaces the stage's one durable record, in the order of their decisions.
/// A launch and the answer to a commit wait for that record; an abort does not.
class GangStage final : public StageController {
 public:
  explicit GangStage(const StageDefinition& definition);
  ~GangStage() override;

  void launch_attempt(const GangPlacement& placement);

  /// These require an attempt that the AttemptIndex assigns to this stage. It may be fenced or committed.
  void handle_launched(WorkerId worker_id, const proto::GangLaunched& launched);
  void handle_wired_up(const proto::GangWiredUp& wired_up);
  void handle_failed(const proto::GangFailed& failed);
  void handle_released(AttemptId attempt_id, WorkerId worker_id);
  void handle_commit(WorkerId worker_id, const proto::CommitGang& commit);

  /// Call when all stages of the job have finished their recovery.
  void handle_deferred_commit();
  void set_progress(const proto::Progress& progress) { progress_ = progress; }
  /// Whether the attempt is launching or running.
  bool is_active_attempt(AttemptId attempt_id) const;
  /// Whether no reachable worker has a process of any attempt.
  bool is_released() const;
  void add_commit_counts(proto::EndedJobRecord& record) const;

  Status restore_record(const RecordSnapshot& snapshot) override;
  void finish_recovery() override;
  void discard_stale_work() override;
  void plan_work() override;
  void handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) override;
  void stop_processes(const Status& cause) override;
  std::string describe_lost_data() const override;
  proto::Manifest make_output_manifest() override { return last_commit_->get_manifest(); }

 private:
  /// The volatile state of an attempt.
  struct AttemptProcesses {
    std::map<WorkerId, std::vector<uint32_t>> pids;
    std::set<WorkerId> unreleased_workers;
    double release_time = 0;
  };

  void add_details(DescriptionOptions options, proto::StageInfo& info) const override;
  void add_ranks(const proto::AttemptRecord& attempt, proto::AttemptInfo& info) const;

  bool has_active_attempt() const;
  proto::AttemptRecord& get_last_attempt() { return *history_.mutable_attempts()->rbegin(); }
  proto::AttemptRecord& get_attempt(AttemptId attempt_id);
  bool are_producers_committed() const;
  Status check_failure_limits() const;
  void request_slots();

  void register_attempt(const proto::AttemptRecord& attempt, bool has_processes);
  void unregister_attempt(AttemptId attempt_id);
  void send_launches(proto::GangData data);
  void write_record();

  /// Fences the active attempt and counts its failure.
  void fail_attempt(const proto::Failure& failure);
  void fence_attempt(const proto::Failure& failure);
  void end_attempt(proto::AttemptState state);
  void handle_launch_timeout();
  void mark_suspects(const proto::Failure& failure);

  Status validate_commit(const proto::CommitGang& commit);
  void apply_commit(const proto::CommitGang& commit);
  /// Returns the previous commit.
  std::unique_ptr<RetainedManifest> exchange_last_commit(proto::Manifest manifest);
  void publish_output();

  proto::GangHistory history_;
  proto::GangHistory durable_history_;
  std::unique_ptr<RetainedManifest> last_commit_;  ///< A checkpoint, or finally the output.
  std::map<AttemptId, AttemptProcesses> processes_;
  AllocationId allocation_id_;
  ScheduledCall launch_timeout_;
  ScheduledCall retry_delay_;
  ScheduledCall release_wait_;  ///< Pending while a retry waits for the exit of the previous ranks.
  uint32_t failure_count_since_commit_ = 0;
  ErrorCode last_failure_code_ = ErrorCode::kAborted;
  WorkerId last_suspect_;  ///< Of the last infrastructure failure.
  WorkerId last_reporter_;
  double ready_time_ = 0;
  proto::Progress progress_;
  /// A first commit that arrived during recovery, before its input could be verified.
  std::optional<std::pair<WorkerId, proto::CommitGang>> deferred_commit_;
};

/// Answers `commit` once all earlier record updates are durable: with success if it is among the first
/// `commit_count` commits of its attempt, and otherwise with kAborted.
void answer_commit(CoreContext& context, WorkerId worker_id, const proto::CommitGang& commit,
                   uint64_t commit_count);

}  // namespace lockstep::coordinator
