#include "process/descendant_guard.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/random.h"

namespace lockstep {
namespace {

// A shell waits in far less memory than a second copy of this program. Zombies remain in /proc, so the search
// ends when its result stops changing.
constexpr char kWatcherScript[] = R"(
exec >/dev/null 2>&1
PATH=/usr/bin:/bin
read -r line && exit
while pids=$(printf '%s\n' /proc/[0-9]*/limits | xargs grep -l "^Max file locks  *$1 " | cut -d/ -f3)
  [ "$pids" != "$killed_pids" ]
do
  kill -KILL $pids
  killed_pids=$pids
done)";

}  // namespace

Result<DescendantGuard> DescendantGuard::create() {
  // Linux ignores RLIMIT_LOCKS but passes it to every descendant, so its value can mark them.
  rlimit marker{};
  int ends[2] = {};
  if (getrlimit(RLIMIT_LOCKS, &marker) != 0 || pipe2(ends, O_CLOEXEC) != 0)
    return make_errno_error("create pipe");
  const FileDescriptor read_end(ends[0]);
  DescendantGuard guard;
  guard.pipe_.reset(ends[1]);
  marker.rlim_cur = generate_random_id() >> 1;
  const std::string marker_text = std::to_string(marker.rlim_cur);

  const pid_t pid = fork();
  if (pid == 0) {
    const pid_t watcher_pid = setsid() < 0 ? -1 : fork();
    if (watcher_pid == 0 && dup2(read_end.get(), STDIN_FILENO) == STDIN_FILENO)
      execl("/bin/sh", "sh", "-c", kWatcherScript, "descendant-guard", marker_text.c_str(), nullptr);
    _exit(watcher_pid > 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  if (int wait_status = 0; pid < 0 || waitpid(pid, &wait_status, 0) != pid || wait_status != 0)
    return make_error(ErrorCode::kResourceExhausted, "cannot create the process that watches descendants");
  if (setrlimit(RLIMIT_LOCKS, &marker) != 0)
    return make_errno_error("set RLIMIT_LOCKS, whose hard limit must be unlimited");
  return guard;
}

void DescendantGuard::cancel_cleanup() {
  static_cast<void>(write_all(pipe_.get(), to_bytes("\n")));  // It fails only if the watcher has ended.
}

}  // namespace lockstep
