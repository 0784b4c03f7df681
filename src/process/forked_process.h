#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/file_descriptor.h"
#include "process/child_startup.h"

namespace lockstep {

/// Variables by name.
using Environment = std::map<std::string, std::string, std::less<>>;

struct ProcessImage {
  std::vector<std::string> arguments;            ///< arguments[0] is looked up in `search_path`.
  std::vector<std::string> working_directories;  ///< The process uses the first that exists.
  int nice_increment = 0;
  /// Both or neither, from process/namespaces.h.
  std::shared_ptr<const FileDescriptor> user_namespace;
  std::shared_ptr<const FileDescriptor> mount_namespace;
  uint64_t scope_id = 0;  ///< Set by ProcessScope::mark_image.
  std::string search_path = "/bin:/usr/bin";
};

/// Returns the hard RLIMIT_LOCKS that marks the processes of a scope.
uint64_t get_scope_limit(uint64_t scope_id);
/// Returns the `scope_id` with which this process started `pid` or its ancestor, or 0 if that is unknown.
uint64_t find_scope_id(pid_t pid);

/// A child that leads a new process group, and that calls exec only when it is told to. No call waits for the
/// child, so a slow disk does not block the caller. Until exec, the child shares this process's memory
/// instead of copying it (journal/decisions/process-launch.md). Only the main thread may create children.
///
/// The child stays in this process's session. A new session would be a new scheduler autogroup, which gets an
/// equal share of the CPUs whatever its nice value is.
class ForkedProcess {
 public:
  /// `descriptors` become the child's descriptors from 1 on. Its standard input is /dev/null.
  static Result<ForkedProcess> fork_child(const ProcessImage& image,
                                          std::span<const FileDescriptor> descriptors);

  pid_t pid() const { return pid_; }
  /// Call it once.
  Status execute_program(const Environment& environment);

  /// Whether the child has entered its working directory and opened its program, or has exited.
  bool is_ready() const;
  /// Returns what the child does, such as "enter the working directory /a", if that uses a file system.
  std::optional<std::string> describe_file_operation() const;
  /// Frees the child's stack and arguments if it has called exec.
  void release_unused_memory();

 private:
  struct ChildMemory;

  pid_t pid_ = 0;
  std::shared_ptr<ChildMemory> memory_;
  FileDescriptor start_event_;
};

}  // namespace lockstep
