// The child also shares the thread-local storage of its parent's thread, which keeps running. This file
// therefore calls no library function that sets errno, allocates or locks, and is built without sanitizers.
#include "process/child_startup.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdint>
#include <cstring>
#include <ctime>

#include "utilities/system_compatibility.h"

namespace lockstep {
namespace {

/// While a program file is being written, each new child briefly holds it open, and exec fails with ETXTBSY.
constexpr int kBusyFileRetryCount = 1000;
constexpr timespec kBusyFileRetryInterval{.tv_nsec = 2'000'000};

struct SystemCallArgument {
  SystemCallArgument(int number = 0) : value(number) {}
  SystemCallArgument(const void* pointer) : value(reinterpret_cast<intptr_t>(pointer)) {}

  intptr_t value;
};

/// Returns the result, or the negated error number.
int invoke_system_call(intptr_t number, SystemCallArgument first = {}, SystemCallArgument second = {},
                       SystemCallArgument third = {}, SystemCallArgument fourth = {}) {
  register intptr_t r10 asm("r10") = fourth.value;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first.value), "S"(second.value), "d"(third.value), "r"(r10)
               : "rcx", "r11", "memory");
  return static_cast<int>(number);
}

[[noreturn]] void exit_child() {
  while (true) invoke_system_call(SYS_exit, kExecFailureExitStatus);
}

void exit_on_error(int result, const char* operation, const ChildStartup& startup) {
  if (result >= 0) return;
  const char* const message_parts[] = {
      "lockstep: cannot ", operation, " ", startup.shell_arguments[1], ": ", strerrordesc_np(-result), "\n"};
  for (const char* part : message_parts) {
    int size_bytes = 0;
    while (part[size_bytes] != '\0') ++size_bytes;
    invoke_system_call(SYS_write, STDERR_FILENO, part, size_bytes);
  }
  exit_child();
}

/// Makes descriptors[i] descriptor i + 1 and /dev/null descriptor 0, and closes all others.
int install_descriptors(int* descriptors, int count) {
  for (int index = 0; index < count; ++index) {
    int& descriptor = descriptors[index];
    if (descriptor <= count) descriptor = invoke_system_call(SYS_fcntl, descriptor, F_DUPFD, count + 1);
  }
  int result = 0;
  for (int index = 0; index < count && result >= 0; ++index) {
    result = invoke_system_call(SYS_dup3, descriptors[index], index + 1);
  }
  if (result >= 0) result = invoke_system_call(SYS_close_range, count + 1, INT_MAX);
  invoke_system_call(SYS_close, STDIN_FILENO);
  return result < 0 ? result : invoke_system_call(SYS_openat, AT_FDCWD, "/dev/null", O_RDONLY);
}

void reset_signals() {
  constexpr int kSignalSetSizeBytes = 8;
  constexpr uint64_t kZeros[4] = {};  // Both the kernel's default action and its empty signal set.
  constexpr int kPossiblyIgnoredSignals[] = {SIGPIPE, SIGHUP, SIGINT, SIGQUIT};
  for (const int signal_number : kPossiblyIgnoredSignals) {
    invoke_system_call(SYS_rt_sigaction, signal_number, kZeros, nullptr, kSignalSetSizeBytes);
  }
  invoke_system_call(SYS_rt_sigprocmask, SIG_SETMASK, kZeros, nullptr, kSignalSetSizeBytes);
}

int enter_namespaces(const ChildStartup& startup) {
  if (startup.user_namespace < 0) return 0;
  // Entering the user namespace drops the capability that the first call needs.
  const int result = invoke_system_call(SYS_setns, startup.mount_namespace);
  return result < 0 ? result : invoke_system_call(SYS_setns, startup.user_namespace);
}

int enter_first_directory(const char** paths) {
  int result = -ENOENT;
  for (; *paths != nullptr && result < 0; ++paths) result = invoke_system_call(SYS_chdir, *paths);
  return result;
}

/// Makes a file system that does not answer delay the launch, and not one rank of a gang that has started.
void open_first_file(const char** paths) {
  int descriptor = -ENOENT;
  for (; *paths != nullptr && descriptor < 0; ++paths)
    descriptor = invoke_system_call(SYS_openat, AT_FDCWD, *paths, O_RDONLY | O_NOCTTY);
  if (descriptor >= 0) invoke_system_call(SYS_close, descriptor);
}

int wait_for_event(int descriptor) {
  uint64_t event_count = 0;
  const int result = invoke_system_call(SYS_read, descriptor, &event_count, int{sizeof(event_count)});
  invoke_system_call(SYS_close, descriptor);
  return result;
}

int execute_file(const char* path, const ChildStartup& startup) {
  const char** const arguments = startup.shell_arguments + 1;
  for (int retry_index = 0; retry_index < kBusyFileRetryCount; ++retry_index) {
    const int result = invoke_system_call(SYS_execve, path, arguments, startup.environment);
    if (result == -ENOEXEC) {
      arguments[0] = path;
      invoke_system_call(SYS_execve, startup.shell_arguments[0], startup.shell_arguments,
                         startup.environment);
    }
    if (result != -ETXTBSY) return result;
    invoke_system_call(SYS_nanosleep, &kBusyFileRetryInterval);
  }
  return -ETXTBSY;
}

int execute_first_file(const ChildStartup& startup) {
  int error = -ENOENT;
  for (const char** path = startup.executable_paths; *path != nullptr; ++path) {
    if (const int result = execute_file(*path, startup); result != -ENOENT) error = result;
  }
  return error;
}

}  // namespace

int run_child_startup(void* startup) {
  ChildStartup& child = *static_cast<ChildStartup*>(startup);
  const int namespace_result = enter_namespaces(child);
  // Covers the time until the parent has created the ProcessGroupGuard.
  invoke_system_call(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (invoke_system_call(SYS_getppid) != child.parent_pid) exit_child();
  exit_on_error(install_descriptors(child.descriptors, child.descriptor_count), "pass descriptors to", child);
  exit_on_error(namespace_result, "isolate", child);
  reset_signals();
  exit_on_error(enter_first_directory(child.working_directories), "enter the working directory of", child);
  child.step = StartupStep::kOpeningProgram;
  open_first_file(child.executable_paths);
  child.step = StartupStep::kReady;
  exit_on_error(wait_for_event(child.descriptor_count), "wait for the start of", child);
  child.step = StartupStep::kExecuting;
  exit_on_error(invoke_system_call(SYS_setpriority, PRIO_PROCESS, 0, child.nice_value),
                "lower the priority of", child);
  exit_on_error(execute_first_file(child), "execute", child);
  exit_child();
}

int run_idle_child(void* /*unused*/) {
  // Unlike a pause, a sleep also ends if the parent dies before it can send the signal.
  constexpr timespec kLifetime{.tv_sec = 60};
  invoke_system_call(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  invoke_system_call(SYS_nanosleep, &kLifetime);
  exit_child();
}

}  // namespace lockstep
