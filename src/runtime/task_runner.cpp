#include "runtime/task_runner.h"

#include "runtime/process_context.h"
#include "runtime/user_function.h"

namespace lockstep {
namespace {

class TaskContext final : public ProcessContext<Task> {
 public:
  TaskContext(WorkerChannel& channel, const proto::RunTask& command)
      : ProcessContext(channel, command, command.task_index()), command_(command) {}

  uint32_t task_index() const override { return command_.task_index(); }
  uint32_t task_count() const override { return command_.task_count(); }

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
  TaskContext context(channel, command);
  const Status outcome = call_user_function<Task>(function, context);
  // A failed task also waits for its last block, because the Reply would otherwise precede the next RunTask.
  const Status flush_status = context.flush_output();
  return send_finish(channel, outcome.ok() ? flush_status : outcome);
}

}  // namespace lockstep
