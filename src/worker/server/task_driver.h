#pragma once

#include <filesystem>

#include "worker/server/executor_pool.h"
#include "worker/server/part_writer.h"
#include "worker/server/read_server.h"

namespace lockstep {

/// Runs one attempt of a task or service instance, and stores its output.
class TaskDriver {
 public:
  /// Never called inside the constructor or kill_task.
  struct Callbacks {
    std::function<void(uint32_t pid)> on_started;
    /// The last callback, with the `failure` or the `parts`. It may destroy the driver.
    std::function<void(proto::TaskFinished)> on_finished;
  };

  /// `state_directory` and `stop_signal` are for an instance of a stateful service.
  TaskDriver(WorkerContext& context, ExecutorPool& pool, proto::LaunchTask launch,
             std::shared_ptr<const proto::DefineStage> definition, Callbacks callbacks,
             std::filesystem::path state_directory = {}, int stop_signal = 0);
  TaskDriver(const TaskDriver&) = delete;

  void kill_task();
  /// Sends a signal of common/stateful_service.h to the process, now or when it starts.
  void send_stop_signal(int signal_number);

 private:
  enum class State { kRunning, kStoringOutput, kFinished };

  ProcessAssignment make_assignment();
  Status start_process(const std::filesystem::path& program_directory);
  void handle_started(const Status& status);
  void run_task();
  void handle_message(proto::ProcessMessage& message, std::span<const FileDescriptor> descriptors);
  void handle_read(uint64_t request_id, proto::Read& read);
  void handle_finish(const proto::Finish& finish);
  void handle_process_failure(proto::Failure failure);
  void handle_exit(ProcessExit exit);
  void handle_output_stored(Result<std::vector<proto::Part>> parts);
  void fail_task(proto::Failure failure);
  void report_outcome();
  bool can_reuse_executor() const;

  WorkerContext& context_;
  ExecutorPool& pool_;
  proto::LaunchTask launch_;
  std::shared_ptr<const proto::DefineStage> definition_;
  Callbacks callbacks_;
  std::filesystem::path state_directory_;
  int stop_signal_;
  State state_ = State::kRunning;
  proto::TaskFinished outcome_;
  std::unique_ptr<Executor> executor_;
  PendingOperation process_start_;
  std::optional<ReadServer> reads_;
  std::optional<PartWriter> output_;
  DeferredCalls deferred_;
};

}  // namespace lockstep
