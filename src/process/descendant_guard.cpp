#include "process/descendant_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/random.h"

namespace lockstep {
namespace {

// A shell waits in less memory than the cleanup program.
constexpr char kWatcherScript[] = R"(exec >/dev/null 2>&1; read -r line || exec "$1" "$2" "$4")";

}  // namespace

std::string get_marked_mount_source() {
  rlimit marker{};
  getrlimit(RLIMIT_LOCKS, &marker);
  return get_mount_source(marker.rlim_cur);
}

void DescendantGuard::execute_watcher(int input_descriptor) const {
  // With the marker, the other search would kill the watcher.
  if (rlimit limit{}; getrlimit(RLIMIT_LOCKS, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    if (setrlimit(RLIMIT_LOCKS, &limit) == 0 && setsid() >= 0 &&
        dup2(input_descriptor, STDIN_FILENO) == STDIN_FILENO)
      execl("/bin/sh", "sh", "-c", kWatcherScript, "sh", cleanup_program_.c_str(), owner_pid_text_.c_str(),
            "descendant-guard", marker_text_.c_str(), nullptr);
  }
  _exit(EXIT_FAILURE);
}

Result<DescendantGuard> DescendantGuard::create(std::filesystem::path cleanup_program) {
  // Linux ignores RLIMIT_LOCKS but passes it to every descendant, so its value can mark them.
  rlimit marker{};
  if (getrlimit(RLIMIT_LOCKS, &marker) != 0) return make_errno_error("read RLIMIT_LOCKS");
  DescendantGuard guard;
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor read_end, guard.open_pipe());
  marker.rlim_cur = generate_random_id() >> 1;
  guard.mark_ = {getpid(), marker.rlim_cur};
  guard.cleanup_program_ = std::move(cleanup_program);
  guard.owner_pid_text_ = std::to_string(guard.mark_.owner_pid);
  guard.marker_text_ = std::to_string(guard.mark_.marker);

  const pid_t pid = fork();
  if (pid == 0) {
    const pid_t watcher_pid = fork();
    if (watcher_pid == 0) guard.execute_watcher(read_end.get());
    _exit(watcher_pid > 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  if (int wait_status = 0; pid < 0 || waitpid(pid, &wait_status, 0) != pid || wait_status != 0)
    return make_error(ErrorCode::kResourceExhausted, "cannot create the process that watches descendants");
  if (setrlimit(RLIMIT_LOCKS, &marker) != 0)
    return make_errno_error("set RLIMIT_LOCKS, whose hard limit must be unlimited");
  return guard;
}

Result<FileDescriptor> DescendantGuard::open_pipe() {
  int ends[2] = {};
  if (pipe2(ends, O_CLOEXEC) != 0) return make_errno_error("create pipe");
  pipe_.reset(ends[1]);
  return FileDescriptor(ends[0]);
}

Status DescendantGuard::replace_killed_watcher() {
  // Without a reader, the write end of a pipe reports POLLERR.
  if (pollfd entry{.fd = pipe_.get()}; poll(&entry, 1, 0) <= 0) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor read_end, open_pipe());
  // This process may be a subreaper by now, so only a sibling stays outside its descendants.
  const auto pid = syscall(SYS_clone, CLONE_PARENT | SIGCHLD, nullptr, nullptr, nullptr, nullptr);
  if (pid == 0) execute_watcher(read_end.get());
  return pid > 0 ? Status() : make_errno_error("create the process that watches descendants");
}

void DescendantGuard::cancel_cleanup() {
  static_cast<void>(write_all(pipe_.get(), to_bytes("\n")));  // It fails only if the watcher has ended.
}

}  // namespace lockstep
