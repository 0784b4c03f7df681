// Starts and signals the processes of a cluster's nodes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "common/file_descriptor.h"

namespace lockstep {

struct SubprocessOptions {
  std::vector<std::string> arguments;  ///< arguments[0] is the path of the executable.
  std::filesystem::path log_file;      ///< Gets both output streams appended. Empty: they are inherited.
  bool starts_session = false;
  bool ends_with_parent = false;
  int nice_increment = 0;       ///< A negative value has no effect without the privilege for it.
  std::vector<uint32_t> cores;  ///< Empty: they are inherited.
};

/// Refers to a process through a pidfd, so that a reused process ID is never signalled.
class ProcessHandle {
 public:
  /// The child reads /dev/null, has default signal handling and inherits no other descriptor.
  static Result<ProcessHandle> spawn(const SubprocessOptions& options);
  static Result<ProcessHandle> open(pid_t pid);

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  /// Returns whether the process has exited within `timeout`.
  bool wait_for_exit(Duration timeout) const;
  /// Blocks until this child exits, and returns the status of waitpid.
  int reap() const;

 private:
  pid_t pid_ = 0;
  FileDescriptor descriptor_;
};

/// Looks for `name` in the directory of the running executable, and then in PATH.
Result<std::filesystem::path> locate_executable(std::string_view name);

}  // namespace lockstep
