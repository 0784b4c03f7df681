#include "lockstep/program.h"

#include <fcntl.h>

#include "runtime/plain_rank.h"
#include "runtime/rank_forker.h"
#include "runtime/rank_runner.h"
#include "runtime/task_runner.h"
#include "runtime/user_function.h"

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

/// A command that is not a Fork, and the channel on which it arrived.
struct Work {
  WorkerChannel channel;
  WorkerChannel::Message command;
};

[[noreturn]] void exit_process(const Status& status, int exit_status = EXIT_SUCCESS) {
  if (!status.ok()) fmt::print(stderr, "lockstep: {}\n", status.message());
  std::fflush(nullptr);
  // Exit handlers are skipped, because each forked rank would repeat those of its template.
  std::_Exit(status.ok() ? exit_status : EXIT_FAILURE);
}

/// Forks when the worker asks for it, and returns in the children. Exits if this process has no more work.
Work wait_for_work(WorkerChannel channel, const std::function<int()>& fork_process) {
  while (true) {
    Result<WorkerChannel::Message> command = channel.receive_message();
    if (!command.ok())
      exit_process(command.status().code() == ErrorCode::kUnavailable ? Status() : command.status());
    if (command->content.has_start_rank()) {
      if (const Status status = complete_rank_environment(*command); !status.ok()) exit_process(status);
    }
    if (!command->content.has_fork()) return {std::move(channel), std::move(*command)};
    auto child_socket = fork_ranks(channel, std::move(*command), fork_process);
    if (!child_socket.ok() || !*child_socket) exit_process(child_socket.status());
    channel = WorkerChannel(std::move(**child_socket));
  }
}

/// Returns nothing if no worker has started this process.
std::optional<Work>& get_first_work(const std::function<int()>& fork_process) {
  static std::optional<Work> work;
  if (std::optional<FileDescriptor> socket = take_worker_socket()) {
    std::setvbuf(stdout, nullptr, _IOLBF, 0);  // A killed process keeps its complete lines.
    work = wait_for_work(WorkerChannel(std::move(*socket)), fork_process);
  }
  return work;
}

Result<Work> attach_plain_rank() {
  const Status misuse = make_error(ErrorCode::kFailedPrecondition,
                                   "run_gang_function or open_gang can be called once, by a rank that "
                                   "`lockstep run` or a gang stage started");
  std::optional<FileDescriptor> socket = take_worker_socket();
  if (!socket) return misuse;
  WorkerChannel channel(std::move(*socket));
  LOCKSTEP_ASSIGN_OR_RETURN(WorkerChannel::Message command, channel.receive_message());
  if (!command.content.has_start_rank()) return misuse;
  // After any message, the worker treats an exit without a Finish as a failure.
  LOCKSTEP_RETURN_IF_ERROR(channel.send_message(proto::ProcessMessage()));
  return Work{std::move(channel), std::move(command)};
}

}  // namespace

void fork_ranks_early(const std::function<int()>& fork_process) { get_first_work(fork_process); }

void serve_functions(const FunctionRegistry& registry) {
  std::optional<Work>& work = get_first_work(registry.fork_process);
  if (!work) return;
  while (work->command.content.has_run_task()) {
    const proto::RunTask& task = work->command.content.run_task();
    const Status status = run_task(work->channel, task, find_function(registry.task_functions, task.stage()));
    if (!status.ok()) exit_process(status);
    work = wait_for_work(std::move(work->channel), registry.fork_process);
  }
  if (!work->command.content.has_start_rank())
    exit_process({ErrorCode::kInternal, "the worker sent an unknown command"});
  const auto function = find_function(registry.gang_functions, work->command.content.start_rank().stage());
  const Status outcome = run_rank(work->channel, std::move(work->command), function, {});
  exit_process({}, outcome.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

Status run_gang_function(const std::function<Status(Gang&)>& function) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<RankHandle> shared_rank, open_rank_of_shared_library());
  if (shared_rank) return shared_rank->close(call_user_function<Gang>(function, shared_rank->gang()));
  LOCKSTEP_ASSIGN_OR_RETURN(Work work, attach_plain_rank());
  return run_rank(work.channel, std::move(work.command), function, {.has_external_communication = true});
}

Result<std::unique_ptr<RankHandle>> open_gang() {
  Result<std::unique_ptr<RankHandle>> shared_rank = open_rank_of_shared_library();
  return !shared_rank.ok() || *shared_rank ? std::move(shared_rank) : open_plain_rank();
}

Result<std::unique_ptr<RankHandle>> open_plain_rank() {
  LOCKSTEP_ASSIGN_OR_RETURN(Work work, attach_plain_rank());
  return open_rank(std::move(work.channel), std::move(work.command), {.has_external_communication = true});
}

}  // namespace lockstep
