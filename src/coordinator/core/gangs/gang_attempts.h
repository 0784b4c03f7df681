// The attempts of one gang stage: their durable record, their processes and the last commit.
#pragma once

#include "coordinator/core/jobs/stage_controller.h"

namespace lockstep::coordinator {

/// Applies the transitions that a GangStage decides. Each one replaces the stage's one durable record.
class GangAttempts {
 public:
  /// The AttemptIndex routes the attempts' events to `stage`.
  GangAttempts(CoreContext& context, StageController& stage, StageKey key)
      : context_(context), stage_(stage), key_(key) {}
  GangAttempts(const GangAttempts&) = delete;
  ~GangAttempts();

  Status restore_record(const RecordSnapshot& snapshot);
  AttemptId start_attempt(const GangPlacement& placement, Fingerprint input_fingerprint, double ready_time);
  /// The next four require an active attempt.
  void record_allocation(AllocationId allocation_id);
  void record_wire_up(const proto::GangWiredUp& wired_up);
  void record_commit(const proto::CommitGang& commit);
  /// Also aborts the attempt's processes, without waiting for the record.
  void fence_attempt(const proto::Failure& failure, bool is_replaced = false);

  void record_pids(WorkerId worker_id, const proto::GangLaunched& launched);
  /// Returns whether the worker was the last one with processes of the attempt.
  bool record_release(AttemptId attempt_id, WorkerId worker_id);

  /// Changes to the failure counts become durable with the next transition.
  proto::GangHistory& get_history() { return history_; }
  const proto::GangHistory& get_history() const { return history_; }
  const proto::AttemptRecord& get_last_attempt() const { return *history_.attempts().rbegin(); }
  /// Returns the nodes of the last attempt, or none before the first.
  std::vector<WorkerSlots> list_nodes() const;
  /// Returns the workers of the attempt before the last.
  std::set<uint32_t> list_previous_workers() const;
  /// Returns a checkpoint, finally the output, or nullptr.
  const RetainedManifest* get_last_commit() const { return last_commit_.get(); }
  uint64_t get_commit_count(AttemptId attempt_id) const;
  /// Describes the active attempt, or else the next one.
  GangProgress get_progress() const;
  /// An active attempt is launching, loading or running.
  bool has_active_attempt() const;
  /// Whether an attempt is active, and its slots are still a reservation.
  bool is_awaiting_slots() const { return has_active_attempt() && get_last_attempt().lacks_slots(); }
  /// Whether no reachable worker has a process of the attempt.
  bool is_released(AttemptId attempt_id) const {
    return processes_.at(attempt_id).unreleased_workers.empty();
  }
  /// Returns a worker of the last attempt that has not reported its ranks.
  std::optional<WorkerId> find_unlaunched_worker() const;
  void describe_attempts(StageController::DescriptionOptions options, proto::StageInfo& info) const;

 private:
  /// The volatile state of an attempt.
  struct AttemptProcesses {
    std::map<WorkerId, std::vector<uint32_t>> pids;
    std::set<WorkerId> unreleased_workers;
    double release_time = 0;
  };

  proto::AttemptRecord& get_active_attempt() { return *history_.mutable_attempts()->rbegin(); }
  void register_attempt(const proto::AttemptRecord& attempt, bool has_processes);
  void unregister_attempt(AttemptId attempt_id);
  void end_attempt(proto::AttemptState state);
  /// Returns the previous commit.
  std::unique_ptr<RetainedManifest> exchange_last_commit(proto::Manifest manifest);
  void write_record();
  void add_ranks(const proto::AttemptRecord& attempt, proto::AttemptInfo& info) const;

  CoreContext& context_;
  StageController& stage_;
  const StageKey key_;
  proto::GangHistory history_;
  proto::GangHistory durable_history_;
  std::unique_ptr<RetainedManifest> last_commit_;
  std::map<AttemptId, AttemptProcesses> processes_;
  AllocationId allocation_id_;
};

}  // namespace lockstep::coordinator
