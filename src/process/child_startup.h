// The code that a child runs before exec, while it shares the memory of its parent.
#pragma once

#include <sys/types.h>

#include <atomic>

// The other name of clone(2) in glibc. ThreadSanitizer intercepts `clone`, and treats it as a fork.
extern "C" int clone_process(int (*function)(void*), void* stack_top, int flags, void* argument,
                             ...) asm("__clone");

namespace lockstep {

/// The exit status of a process whose exec failed. It has written the reason to its standard error.
inline constexpr int kExecFailureExitStatus = 127;

/// The steps in which a child can wait for a user's file system, and the wait for its parent between them.
enum class StartupStep : int { kEnteringDirectory, kOpeningProgram, kReady, kExecuting };

/// Each array of strings ends with nullptr.
struct ChildStartup {
  pid_t parent_pid = 0;
  int nice_value = 0;
  int user_namespace = -1;
  int mount_namespace = -1;
  /// They become the descriptors from 1 on. The last is an eventfd, for which the child waits before exec.
  int* descriptors = nullptr;
  int descriptor_count = 0;
  const char** working_directories = nullptr;
  /// A shell, and then the program's arguments. The shell runs a script that has no #! line.
  const char** shell_arguments = nullptr;
  const char** executable_paths = nullptr;  ///< The first that exists is executed.

  const char** environment = nullptr;                               ///< The child reads it after the eventfd.
  std::atomic<StartupStep> step = StartupStep::kEnteringDirectory;  ///< The child writes it.
};

/// The entry point for clone(2). `startup` points to a ChildStartup.
[[noreturn]] int run_child_startup(void* startup);

/// The entry point of a child that only waits to be killed.
[[noreturn]] int run_idle_child(void* /*unused*/);

}  // namespace lockstep
