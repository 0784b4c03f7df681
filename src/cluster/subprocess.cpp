#include "cluster/subprocess.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstring>
#include <sstream>

#include "utilities/core_count.h"
#include "utilities/system_compatibility.h"

namespace lockstep {
namespace {

constexpr int kExecFailureExitCode = 127;

// Runs between fork and exec in a process that may have had threads, so it does not allocate.
[[noreturn]] void execute_child(const SubprocessOptions& options, char* const* arguments, int log_descriptor,
                                pid_t parent_pid) {
  if (options.starts_session) ::setsid();
  std::ignore = ::nice(options.nice_increment);
  if (!options.cores.empty() && !bind_to_cores(options.cores)) ::_exit(kExecFailureExitCode);
  if (options.ends_with_parent && (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid)) {
    ::_exit(kExecFailureExitCode);
  }
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) ::signal(signal_number, SIG_DFL);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (log_descriptor >= 0) {
    ::dup2(log_descriptor, STDOUT_FILENO);
    ::dup2(log_descriptor, STDERR_FILENO);
  }
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, 0);
  ::execv(arguments[0], arguments);
  const char* const message_parts[] = {"cannot execute ", arguments[0], ": ", ::strerrordesc_np(errno), "\n"};
  for (const char* part : message_parts) {
    if (::write(STDERR_FILENO, part, std::strlen(part)) < 0) break;
  }
  ::_exit(kExecFailureExitCode);
}

}  // namespace

Result<ProcessHandle> ProcessHandle::spawn(const SubprocessOptions& options) {
  std::vector<char*> arguments;
  for (const std::string& argument : options.arguments)
    arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  FileDescriptor log;
  if (!options.log_file.empty()) {
    log.reset(::open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!log.is_valid()) return make_errno_error(options.log_file.native());
  }
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_errno_error("cannot start " + options.arguments[0]);
  if (pid == 0) execute_child(options, arguments.data(), log.get(), parent_pid);
  return open(pid);
}

Result<ProcessHandle> ProcessHandle::open(pid_t pid) {
  ProcessHandle process;
  process.pid_ = pid;
  process.descriptor_.reset(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!process.descriptor_.is_valid()) return make_errno_error("pidfd_open");
  return process;
}

void ProcessHandle::send_signal(int signal_number) const {
  ::syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0);
}

bool ProcessHandle::wait_for_exit(Duration timeout) const {
  const TimePoint start_time = Clock::now();
  while (true) {
    const auto remaining =
        std::chrono::duration_cast<std::chrono::milliseconds>(timeout - (Clock::now() - start_time));
    pollfd request{.fd = descriptor_.get(), .events = POLLIN};
    if (::poll(&request, 1, static_cast<int>(std::clamp<int64_t>(remaining.count(), 0, INT_MAX))) > 0)
      return true;
    if (remaining.count() <= 0) return false;
  }
}

int ProcessHandle::reap() const {
  int wait_status = 0;
  TEMP_FAILURE_RETRY(::waitpid(pid_, &wait_status, 0));
  return wait_status;
}

Result<std::filesystem::path> locate_executable(std::string_view name) {
  std::error_code error;
  std::vector<std::filesystem::path> directories = {
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path()};
  const char* search_path = std::getenv("PATH");
  std::istringstream entries(search_path != nullptr ? search_path : "");
  for (std::string entry; std::getline(entries, entry, ':');) directories.emplace_back(entry);
  for (const std::filesystem::path& directory : directories) {
    const std::filesystem::path path = std::filesystem::absolute(directory / name, error);
    if (std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0) return path;
  }
  return make_error(ErrorCode::kNotFound, "the program \"{}\" is neither in {} nor in PATH", name,
                    directories.front().string());
}

}  // namespace lockstep
