#include "process/forked_process.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "common/memory_mapping.h"

namespace lockstep {
namespace {

/// While a program file is being written, each fork briefly holds it open, and its exec fails with ETXTBSY.
constexpr int kBusyFileRetryCount = 1000;
constexpr useconds_t kBusyFileRetryIntervalMicroseconds = 2000;

// The functions up to run_child run between fork and exec of a multithreaded process, and do not allocate.

[[noreturn]] void exit_with_errno(const char* operation, const char* program) {
  for (const char* text :
       {"lockstep: cannot ", operation, " ", program, ": ", strerrordesc_np(errno), "\n"}) {
    if (write(STDERR_FILENO, text, std::strlen(text)) < 0) break;
  }
  _exit(kExecFailureExitStatus);
}

/// Makes descriptors[i] descriptor i + 1, and closes all higher descriptors.
bool install_descriptors(std::span<int> descriptors) {
  const int count = static_cast<int>(descriptors.size());
  for (int& descriptor : descriptors) {
    if (descriptor <= count) descriptor = fcntl(descriptor, F_DUPFD, count + 1);
  }
  for (int index = 0; index < count; ++index) {
    if (dup2(descriptors[index], index + 1) < 0) return false;
  }
  closefrom(count + 1);
  close(STDIN_FILENO);
  return open("/dev/null", O_RDONLY) == STDIN_FILENO;
}

/// Returns the null-terminated strings of a file as an environment.
char** map_environment(int descriptor) {
  const off_t size_bytes = lseek(descriptor, 0, SEEK_END);
  // mmap refuses a length of 0.
  char* const text = static_cast<char*>(mmap(nullptr, size_bytes + 1, PROT_READ, MAP_PRIVATE, descriptor, 0));
  if (text == MAP_FAILED) return nullptr;
  const size_t entry_count = std::count(text, text + size_bytes, '\0');
  void* const array = mmap(nullptr, (entry_count + 1) * sizeof(char*), PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (array == MAP_FAILED) return nullptr;
  char* next_entry = text;
  for (char*& entry : std::span(static_cast<char**>(array), entry_count)) {
    entry = std::exchange(next_entry, next_entry + std::strlen(next_entry) + 1);
  }
  return static_cast<char**>(array);
}

void reset_signals() {
  for (const int signal_number : {SIGPIPE, SIGHUP, SIGINT, SIGQUIT}) std::signal(signal_number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
}

/// `descriptors` end with the environment file and the start event.
[[noreturn]] void run_child(const ProcessImage& image, char* const* arguments, std::span<int> descriptors,
                            pid_t parent_pid) {
  // Covers the time until the parent has created the ProcessGroupGuard.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) _exit(kExecFailureExitStatus);
  if (!install_descriptors(descriptors)) exit_with_errno("pass descriptors to", arguments[0]);
  reset_signals();
  if (std::ranges::none_of(image.working_directories,
                           [](const std::string& path) { return chdir(path.c_str()) == 0; })) {
    exit_with_errno("enter the working directory of", arguments[0]);
  }

  const int start_event = static_cast<int>(descriptors.size());
  const int environment_file = start_event - 1;
  eventfd_t event_count = 0;
  if (eventfd_read(start_event, &event_count) != 0) exit_with_errno("wait for the start of", arguments[0]);
  environ = map_environment(environment_file);
  if (environ == nullptr) exit_with_errno("read the environment of", arguments[0]);
  closefrom(environment_file);
  errno = 0;
  if (nice(image.nice_increment) == -1 && errno != 0) exit_with_errno("lower the priority of", arguments[0]);

  for (int retry_index = 0; retry_index < kBusyFileRetryCount; ++retry_index) {
    execvp(arguments[0], arguments);
    if (errno != ETXTBSY) break;
    usleep(kBusyFileRetryIntervalMicroseconds);
  }
  exit_with_errno("execute", arguments[0]);
}

}  // namespace

Result<ForkedProcess> ForkedProcess::fork_child(const ProcessImage& image,
                                                std::span<const FileDescriptor> descriptors) {
  if (image.arguments.empty())
    return make_error(ErrorCode::kInvalidArgument, "the program has no arguments[0]");
  ForkedProcess process;
  LOCKSTEP_ASSIGN_OR_RETURN(process.environment_file_, create_memory_file("lockstep-environment"));
  process.start_event_.reset(eventfd(0, EFD_CLOEXEC));
  if (!process.start_event_.is_valid()) return make_errno_error("create eventfd");

  std::vector<char*> arguments;
  for (const std::string& argument : image.arguments)
    arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  std::vector<int> child_descriptors;
  for (const FileDescriptor& descriptor : descriptors) child_descriptors.push_back(descriptor.get());
  child_descriptors.push_back(process.environment_file_.get());
  child_descriptors.push_back(process.start_event_.get());

  const pid_t parent_pid = getpid();
  process.pid_ = fork();
  if (process.pid_ == 0) run_child(image, arguments.data(), child_descriptors, parent_pid);
  if (process.pid_ < 0) return make_errno_error("fork");
  // This cannot fail, because the child has neither called exec nor been reaped.
  LOCKSTEP_CHECK(setpgid(process.pid_, process.pid_) == 0);
  return process;
}

Status ForkedProcess::execute_program(const Environment& environment) && {
  const FileDescriptor environment_file = std::move(environment_file_);
  const FileDescriptor start_event = std::move(start_event_);
  std::string text;
  for (const auto& [name, value] : environment) text.append(name).append("=").append(value).push_back('\0');
  LOCKSTEP_RETURN_IF_ERROR(write_all(environment_file.get(), to_bytes(text)));
  return eventfd_write(start_event.get(), 1) == 0 ? Status() : make_errno_error("start process");
}

}  // namespace lockstep
