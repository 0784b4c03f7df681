#pragma once

#include <deque>

#include "common/identifiers.h"
#include "worker/server/service_store.h"
#include "worker/server/task_driver.h"

namespace lockstep {

class WorkerMachine;

/// Runs this worker's instances of stateful services (docs/services.md). It restarts a failed process within
/// the same attempt, also after a restart of the worker, so that neither restart needs a coordinator.
class StatefulServices {
 public:
  StatefulServices(WorkerContext& context, ExecutorPool& executors, WorkerMachine& machine);

  /// Resumes the attempts of the worker's previous process. Call it before the worker connects.
  void restore_instances();
  void handle_registered();

  void start_instance(proto::LaunchTask launch, std::shared_ptr<const proto::DefineStage> definition);
  /// These two ignore an unknown attempt.
  void kill_instance(AttemptId attempt_id);
  void relocate_instance(AttemptId attempt_id);
  /// Calls `on_stopped` when every instance has returned or the longest shutdown_timeout has passed. A second
  /// call does not wait.
  void shut_down(Callback on_stopped);

 private:
  struct Instance {
    proto::LaunchTask launch;
    std::shared_ptr<const proto::DefineStage> definition;
    std::string directory_name;
    PendingOperation program_lease;    ///< Keeps the program cached between two processes.
    std::optional<TaskDriver> driver;  ///< Empty while `start_timer` is pending.
    std::optional<Timer> start_timer;
    uint32_t pid = 0;
    int stop_signal = 0;
    bool is_killed = false;
    std::deque<TimePoint> restart_times;
  };

  Instance& add_instance(proto::LaunchTask launch, std::shared_ptr<const proto::DefineStage> definition);
  void store_instance(const Instance& instance, const Result<std::filesystem::path>& program_directory);
  void delete_stored_instance(AttemptId attempt_id);
  void start_process_after(AttemptId attempt_id, Duration delay);
  void start_process(AttemptId attempt_id);
  void request_stop(AttemptId attempt_id, int signal_number);
  void handle_process_finished(AttemptId attempt_id, proto::TaskFinished outcome);
  /// Returns the delay of the restart that `outcome` calls for, if any, and counts that restart.
  std::optional<Duration> admit_restart(Instance& instance, const proto::TaskFinished& outcome) const;
  /// Sends UnusedStateDirectories.
  void report_unused_directories();

  WorkerContext& context_;
  ExecutorPool& executors_;
  WorkerMachine& machine_;
  const std::filesystem::path root_directory_;
  const ServiceStore store_;
  std::map<AttemptId, Instance> instances_;
  Callback on_stopped_;  ///< Set during a shutdown.
  Timer shutdown_timer_;
};

}  // namespace lockstep
