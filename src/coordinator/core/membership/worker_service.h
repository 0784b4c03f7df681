// The server side of proto/worker.proto (docs/formats/worker-protocol.md).
#pragma once

#include "coordinator/core/jobs/job_table.h"
#include "coordinator/core/membership/silence_detector.h"

namespace lockstep::coordinator {

/// Registers workers, reconciles their reports with the jobs, and routes their events to stages.
class WorkerService {
 public:
  WorkerService(CoreContext& context, JobTable& jobs);

  /// Call once the worker records are loaded.
  void start_recovery();
  void handle_message(ConnectionId connection_id, const proto::WorkerMessage& message);
  void handle_connection_closed(ConnectionId connection_id);
  /// Declares silent workers lost.
  void check_workers();
  /// Ends the recovery if all workers have reported or its time has passed. Returns true if that needs
  /// further steps.
  bool check_recovery();

 private:
  /// Returns whether the worker was accepted.
  bool register_worker(WorkerConnection connection, const proto::RegisterWorker& registration);
  void reconcile_gangs(WorkerId worker_id, const proto::RegisterWorker& registration);
  void reconcile_tasks(WorkerId worker_id, const proto::RegisterWorker& registration);
  /// A recovering leader also requests the worker's next page, if it `has_more`.
  void reconcile_finished_tasks(WorkerId worker_id,
                                const google::protobuf::RepeatedPtrField<proto::TaskFinished>& tasks,
                                bool has_more);
  void reconcile_jobs(WorkerId worker_id, const proto::RegisterWorker& registration);
  /// Whether a recovery of the metadata store has lost the job, which may therefore not have ended.
  bool is_job_lost(JobId job_id) const;
  /// Releases the lost job of `attempt`, if that was its last one on the worker.
  void release_lost_job(WorkerId worker_id, const proto::TaskAttempt& attempt);
  void send_release_command(WorkerId worker_id, JobId job_id);
  void fail_unreported_attempts(WorkerId worker_id, const proto::RegisterWorker& registration);
  TaskStage* find_recovering_stage(const proto::TaskAttempt& attempt) const;

  void handle_event(WorkerId worker_id, const proto::WorkerEvent& event);
  void handle_commit(WorkerId worker_id, const proto::CommitGang& commit);
  void handle_process_output(WorkerId worker_id, const proto::ProcessOutput& output);
  /// Output that was in transit on a worker's connection is not sent again.
  void report_log_gaps(WorkerId worker_id);
  void handle_planned_stop(WorkerId worker_id);
  void handle_peer_silence(WorkerId reporter_id, WorkerId worker_id, Duration silence);
  void fence_silent_nodes();
  void handle_worker_lost(WorkerId worker_id, std::string_view reason);
  void finish_recovery();

  /// These return nullptr unless a stage of that kind knows the attempt.
  StatefulServiceStage* find_stateful_stage(uint64_t attempt_id) const;
  /// Also finds the stage of an attempt that this leader does not know.
  StatefulServiceStage* find_stateful_stage(const proto::TaskAttempt& attempt) const;
  GangStage* find_gang_stage(uint64_t attempt_id) const;
  TaskStage* find_task_stage(uint64_t attempt_id) const;

  CoreContext& context_;
  JobTable& jobs_;
  SilenceDetector silences_{context_.options.timeouts, context_.membership};
  std::set<WorkerId> awaited_workers_;  ///< Their registration or inventory is missing during recovery.
  std::set<WorkerId> paging_workers_;   ///< They have not reported all their finished tasks.
  std::optional<Duration> last_report_time_;
  std::set<WorkerId> unregistered_workers_;  ///< Of the previous leader, until their first registration.
  Duration last_registration_time_{};        ///< Of one of those.
  /// The running attempts of lost jobs. Releasing their job would kill them.
  std::map<WorkerId, std::map<JobId, std::set<AttemptId>>> lost_job_attempts_;
};

}  // namespace lockstep::coordinator
