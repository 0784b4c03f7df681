#include "lockstep/program.h"

#include <fcntl.h>

#include "runtime/rank_forker.h"
#include "runtime/rank_runner.h"
#include "runtime/task_runner.h"

namespace lockstep {
namespace {

constexpr char kSocketVariable[] = "LOCKSTEP_RUNTIME_FD";

/// Returns the socket to the worker, if a worker started this process, and hides it from child processes.
std::optional<FileDescriptor> take_worker_socket() {
  const char* value = std::getenv(kSocketVariable);
  if (value == nullptr) return std::nullopt;
  FileDescriptor socket(std::atoi(value));
  unsetenv(kSocketVariable);
  fcntl(socket.get(), F_SETFD, FD_CLOEXEC);
  return socket;
}

template <typename Context>
std::function<Status(Context&)> find_function(
    const std::map<std::string, std::function<Status(Context&)>>& functions, const proto::Stage& stage) {
  if (const auto entry = functions.find(stage.function()); entry != functions.end())
    return std::cref(entry->second);
  const Status error = make_error(ErrorCode::kNotFound, "the program registers no {} function '{}'",
                                  to_string(static_cast<StageKind>(stage.kind())), stage.function());
  return [error](Context&) { return error; };
}

/// Returns the process's exit status.
Result<int> serve_commands(WorkerChannel channel, const FunctionRegistry& registry) {
  while (true) {
    Result<WorkerChannel::Message> command = channel.receive_message();
    if (command.status().code() == ErrorCode::kUnavailable) return EXIT_SUCCESS;
    LOCKSTEP_RETURN_IF_ERROR(command.status());
    const proto::SupervisorMessage& content = command->content;
    if (content.has_run_task()) {
      LOCKSTEP_RETURN_IF_ERROR(run_task(channel, content.run_task(),
                                        find_function(registry.task_functions, content.run_task().stage())));
    } else if (content.has_start_rank()) {
      const auto function = find_function(registry.gang_functions, content.start_rank().stage());
      return run_rank(channel, std::move(*command), function, {}).ok() ? EXIT_SUCCESS : EXIT_FAILURE;
    } else if (content.has_fork()) {
      LOCKSTEP_ASSIGN_OR_RETURN(auto child_socket,
                                fork_ranks(channel, std::move(*command), registry.fork_process));
      if (!child_socket) return EXIT_SUCCESS;
      channel = WorkerChannel(std::move(*child_socket));
    } else {
      return make_error(ErrorCode::kInternal, "the worker sent an unknown command");
    }
  }
}

}  // namespace

void serve_functions(const FunctionRegistry& registry) {
  std::optional<FileDescriptor> socket = take_worker_socket();
  if (!socket) return;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // A killed process keeps its complete lines.
  const Result<int> exit_status = serve_commands(WorkerChannel(std::move(*socket)), registry);
  if (!exit_status.ok()) fmt::print(stderr, "lockstep: {}\n", exit_status.status().message());
  std::fflush(nullptr);
  // Exit handlers are skipped, because each forked rank would repeat those of its template.
  std::_Exit(exit_status.ok() ? *exit_status : EXIT_FAILURE);
}

Status run_gang_function(const std::function<Status(Gang&)>& function) {
  const Status misuse = make_error(
      ErrorCode::kFailedPrecondition,
      "run_gang_function can be called once, by a rank that `lockstep run` or a gang stage started");
  std::optional<FileDescriptor> socket = take_worker_socket();
  if (!socket) return misuse;
  WorkerChannel channel(std::move(*socket));
  LOCKSTEP_ASSIGN_OR_RETURN(WorkerChannel::Message command, channel.receive_message());
  if (!command.content.has_start_rank()) return misuse;
  // After any message, the worker treats an exit without a Finish as a failure.
  LOCKSTEP_RETURN_IF_ERROR(channel.send_message(proto::ProcessMessage()));
  return run_rank(channel, std::move(command), function, {.has_external_communication = true});
}

}  // namespace lockstep
