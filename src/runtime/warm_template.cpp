#include "runtime/warm_template.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "common/file.h"
#include "common/runtime_protocol.h"
#include "runtime/rank_forker.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumIdMapSizeBytes = 65'536;

/// The intermediate process reports with it.
Status send_number(const FileDescriptor& socket, int number) {
  return write_all(socket.get(), std::as_bytes(std::span(&number, 1)));
}

Result<int> receive_number(const FileDescriptor& socket) {
  int number = 0;
  if (TEMP_FAILURE_RETRY(recv(socket.get(), &number, sizeof(number), MSG_WAITALL)) != sizeof(number))
    return make_error(ErrorCode::kUnavailable, "the forked process has exited");
  if (number >= 0) return number;
  errno = -number;
  return make_errno_error("prepare the forked process");
}

/// Maps each ID of this process's user namespace to itself in the new namespace of `pid`.
Status map_identities(pid_t pid) {
  for (const char* name : {"uid_map", "gid_map"}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string own_map,
                              read_file(fmt::format("/proc/self/{}", name), kMaximumIdMapSizeBytes));
    std::istringstream ranges(own_map);
    std::string map;
    for (uint64_t first_id = 0, outer_id = 0, count = 0; ranges >> first_id >> outer_id >> count;)
      map += fmt::format("{0} {0} {1}\n", first_id, count);
    const FileDescriptor file(open(fmt::format("/proc/{}/{}", pid, name).c_str(), O_WRONLY | O_CLOEXEC));
    LOCKSTEP_RETURN_IF_ERROR(file.is_valid() ? write_all(file.get(), to_bytes(map)) : make_errno_error(name));
  }
  return {};
}

/// The creator of a user namespace has all capabilities in it, which an exec would remove unless it is root.
bool drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  return geteuid() == 0 || syscall(SYS_capset, &header, capabilities.data()) == 0;
}

bool enter_scope(uint64_t hard_limit) {
  rlimit limit{};
  if (getrlimit(RLIMIT_LOCKS, &limit) != 0) return false;
  limit = {std::min<rlim_t>(limit.rlim_cur, hard_limit), hard_limit};
  return setrlimit(RLIMIT_LOCKS, &limit) == 0;
}

/// Returns only in its child. The exit of the intermediate process passes that child to the worker.
void run_intermediate_process(const proto::Spawn& request, const FileDescriptor& socket) {
  const auto require_success = [&](bool is_success) {
    if (is_success) return;
    static_cast<void>(send_number(socket, -errno));
    _exit(EXIT_FAILURE);
  };
  if (request.is_isolated()) {
    require_success(unshare(CLONE_NEWUSER) == 0);
    require_success(send_number(socket, 0).ok() && receive_number(socket).ok() && drop_capabilities());
  }
  require_success(enter_scope(request.scope_limit()));
  const pid_t pid = fork();
  if (pid == 0) return;
  require_success(pid > 0 && setpgid(pid, pid) == 0);
  _exit(send_number(socket, pid).ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

/// Returns the new process's ID, and 0 in that process.
Result<pid_t> fork_orphan(const proto::Spawn& request, const WarmTemplateHooks& hooks) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_errno_error("create socket pair");
  FileDescriptor parent_end(ends[0]);
  FileDescriptor child_end(ends[1]);
  std::fflush(nullptr);
  const pid_t intermediate_pid = hooks.fork_process();
  if (intermediate_pid < 0) return make_errno_error("fork");
  (intermediate_pid == 0 ? parent_end : child_end).reset();
  if (intermediate_pid == 0) return run_intermediate_process(request, child_end), 0;
  Result<pid_t> pid = [&]() -> Result<pid_t> {
    if (request.is_isolated()) {
      LOCKSTEP_RETURN_IF_ERROR(receive_number(parent_end).status());
      LOCKSTEP_RETURN_IF_ERROR(map_identities(intermediate_pid));
      LOCKSTEP_RETURN_IF_ERROR(send_number(parent_end, 0));
    }
    return receive_number(parent_end);
  }();
  parent_end.reset();
  TEMP_FAILURE_RETRY(waitpid(intermediate_pid, nullptr, 0));
  return pid;
}

Status become_job_process(const proto::Spawn& request, std::span<const FileDescriptor> descriptors) {
  // The template has these numbers open, so none of `descriptors` has one of them.
  for (int number = 1; number <= kPmiDescriptor; ++number) {
    if (std::cmp_greater(number, descriptors.size())) {
      close(number);
    } else if (dup2(descriptors[number - 1].get(), number) < 0) {
      return make_errno_error("pass descriptors");
    }
  }
  // The first command shows that the worker supervises this process, and so would see it fail.
  pollfd command{.fd = kRuntimeDescriptor, .events = POLLIN};
  TEMP_FAILURE_RETRY(poll(&command, 1, -1));
  if ((command.revents & POLLHUP) != 0) _exit(EXIT_FAILURE);
  unsetenv(kWarmTemplateVariable);
  LOCKSTEP_RETURN_IF_ERROR(set_variables(request.environment()));
  const bool has_directory = std::ranges::any_of(
      request.working_directories(), [](const std::string& path) { return chdir(path.c_str()) == 0; });
  return has_directory ? Status() : make_errno_error("enter the working directory");
}

/// Succeeds only in a job's process.
Status serve_requests(const WarmTemplateHooks& hooks) {
  WorkerChannel channel{FileDescriptor(fcntl(kRuntimeDescriptor, F_DUPFD_CLOEXEC, kPmiDescriptor + 1))};
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message command, channel.receive_message());
    proto::ProcessMessage answer;
    if (command.content.has_spawn()) {
      LOCKSTEP_ASSIGN_OR_RETURN(const pid_t pid, fork_orphan(command.content.spawn(), hooks));
      if (pid == 0) return become_job_process(command.content.spawn(), command.descriptors);
      answer.mutable_forked()->add_pids(pid);
    } else {
      hooks.load_libraries(command.content.load_libraries());
    }
    LOCKSTEP_RETURN_IF_ERROR(channel.send_message(std::move(answer)));
  }
}

}  // namespace

void serve_warm_template(const WarmTemplateHooks& hooks) {
  const Status status = serve_requests(hooks);
  if (status.ok()) return;
  fmt::print(stderr, "lockstep: {}\n", status.message());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace lockstep
