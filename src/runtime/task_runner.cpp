#include "runtime/task_runner.h"

#include <atomic>

#include "common/stateful_service.h"
#include "runtime/process_context.h"
#include "runtime/user_function.h"

namespace lockstep {
namespace {

std::atomic<StopRequest> stop_request = StopRequest::kNone;

void record_stop_signal(int signal_number) {
  StopRequest expected = StopRequest::kNone;
  if (signal_number == kRelocationSignal)
    stop_request.compare_exchange_strong(expected, StopRequest::kRelocation);
  if (signal_number == kWorkerShutdownSignal) stop_request = StopRequest::kWorkerShutdown;
}

class TaskContext final : public ProcessContext<Task> {
 public:
  TaskContext(WorkerChannel& channel, const proto::RunTask& command)
      : ProcessContext(channel, command, command.task_index()), command_(command) {}

  uint32_t task_index() const override { return command_.task_index(); }
  uint32_t task_count() const override { return command_.task_count(); }
  std::filesystem::path state_directory() const override { return command_.state_directory(); }
  StopRequest get_stop_request() const override { return stop_request; }

  std::unique_ptr<RecordReader> open_input(size_t input_index) override {
    if (Status status = check_input_index(input_index); !status.ok())
      return std::make_unique<FailedReader>(status);
    proto::Read selection;
    selection.set_input_index(input_index);
    return std::make_unique<InputReader>(channel(), selection);
  }

 private:
  const proto::RunTask& command_;
};

}  // namespace

Status run_task(WorkerChannel& channel, const proto::RunTask& command,
                const std::function<Status(Task&)>& function) {
  if (command.stage().has_stateful_service()) {
    record_stop_signal(static_cast<int>(command.stop_signal()));
    for (const int signal_number : {kRelocationSignal, kWorkerShutdownSignal})
      std::signal(signal_number, record_stop_signal);
  }
  TaskContext context(channel, command);
  const Status outcome = call_user_function<Task>(function, context);
  // A failed task also waits for its last block, because the Reply would otherwise precede the next RunTask.
  const Status flush_status = context.flush_output();
  return send_finish(channel, outcome.ok() ? flush_status : outcome, /*collective_hash=*/0,
                     stop_request != StopRequest::kNone);
}

}  // namespace lockstep
