#pragma once

#include <deque>
#include <unordered_set>

#include "worker/core/coordinator_session.h"
#include "worker/core/gang_machine.h"
#include "worker/core/health_reporter.h"
#include "worker/core/isolation_detector.h"

namespace lockstep {

struct WorkerMachineOptions {
  /// The fields of the registration that describe the worker, and the persisted write_position.
  proto::RegisterWorker description;
  uint64_t incarnation = 0;  ///< Random for each worker process.
  size_t coordinator_count = 1;
};

/// A worker's end of worker.proto: its jobs, tasks and gangs, across connections and leaders.
/// It performs no I/O. Tasks continue while no coordinator is reachable, and gangs unless the worker is
/// isolated.
class WorkerMachine {
 public:
  WorkerMachine(WorkerHost& host, LinkMonitor& monitor, WorkerMachineOptions options, TimePoint now);
  WorkerMachine(const WorkerMachine&) = delete;

  /// Adds an attempt that the host has restored from its disk. Call it before start_connecting.
  void add_restored_task(const proto::TaskAttempt& attempt);
  void start_connecting() { session_.start_connecting(); }
  /// Call every get_tick_interval(), or more often. It also ticks the LinkMonitor and the gangs, and destroys
  /// released gangs.
  void handle_tick(TimePoint now);
  Duration get_tick_interval() const;

  void handle_connected();
  /// The connection has failed or could not be opened.
  void handle_disconnected() { session_.connect_to_next_coordinator(); }
  void handle_message(proto::CoordinatorMessage message, TimePoint now);
  /// Returns the datagram to send to the source address, if any.
  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram);
  void add_measurement(const proto::HealthReport& report) { health_.add_measurement(report); }
  void handle_machine_measured(const proto::MachineReport& report) {
    health_.handle_machine_measured(report);
  }

  /// Also called when an instance of a stateful service is restarted or gets a stop request.
  void handle_task_started(AttemptId attempt_id, uint32_t pid, bool is_stopping = false);
  /// `outcome` has the `failure` or the `parts`.
  void handle_task_finished(AttemptId attempt_id, proto::TaskFinished outcome);

  /// Sends `event` to the leader. Without a connection it is dropped, because the next registration
  /// describes the worker's whole state.
  void send_event(proto::WorkerEvent event);
  bool is_registered() const { return session_.is_registered(); }

  /// Returns nullptr for an unknown attempt. The result is valid until the tick after its release.
  GangMachine* find_gang(AttemptId attempt_id);
  /// Whether the attempt has ended here or was aborted before its launch.
  bool has_attempt_ended(AttemptId attempt_id) const;

 private:
  struct JobState {
    std::map<uint32_t, std::shared_ptr<const proto::DefineStage>> stages;
    std::map<AttemptId, proto::TaskFinished> finished_tasks;
    std::map<uint32_t, uint32_t> recorded_task_counts;  ///< By stage index.
    /// By stage index. Only the stage's next launch shows that a leader has stored the fence.
    std::multimap<uint32_t, proto::GangFailed> aborted_gangs;
  };

  void execute_command(proto::Command& command, TimePoint now);
  void handle_accepted(const proto::WorkerAccepted& acceptance);
  /// Moves one page of `unreported_tasks_` to `tasks`. Returns whether further ones remain.
  bool take_finished_tasks(google::protobuf::RepeatedPtrField<proto::TaskFinished>& tasks);
  void answer_silence_query(const proto::SilenceQuery& query);
  void define_stage(proto::DefineStage definition);
  void release_job(JobId job_id);
  void launch_gang(proto::LaunchGang launch, TimePoint now);
  void refuse_gang(AttemptId attempt_id, const Status& reason);
  void abort_gang(const proto::AbortGang& command);
  void abort_isolated_gangs();
  void report_gang_released(AttemptId attempt_id);
  void record_position(const proto::WritePosition& position, bool is_persisted);
  void launch_task(proto::LaunchTask launch);
  void forget_recorded_tasks(const proto::LaunchTask& launch);
  void kill_task(const proto::KillTask& command);
  Result<std::shared_ptr<const proto::DefineStage>> find_stage(JobId job_id, uint32_t stage_index) const;
  /// Returns false if the attempt was already known.
  bool remember_attempt(AttemptId attempt_id);

  WorkerHost& host_;
  LinkMonitor& monitor_;
  proto::RegisterWorker description_;
  CoordinatorSession session_;
  HealthReporter health_;
  IsolationDetector isolation_;
  double leader_seconds_ = 0;                                  ///< Of the leader's latest Heartbeat.
  std::vector<proto::WorkerEvent> events_since_registration_;  ///< Sent after WorkerAccepted.
  std::map<JobId, JobState> jobs_;
  std::vector<std::pair<JobId, AttemptId>> finished_task_order_;
  std::vector<std::pair<JobId, AttemptId>> unreported_tasks_;  ///< On the current connection, oldest first.
  std::map<AttemptId, proto::TaskFinished> running_tasks_;     ///< With `attempt` and `input_fingerprint`.
  std::map<AttemptId, GangMachine> gangs_;
  std::unordered_set<AttemptId> known_attempts_;
  std::deque<AttemptId> known_attempts_by_age_;
};

}  // namespace lockstep
