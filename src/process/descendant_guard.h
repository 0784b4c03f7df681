#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "process/descendant_cleanup.h"

namespace lockstep {

/// Kills all later descendants of this process when it is destroyed or the process dies, including those that
/// have left their process group or replaced their environment (journal/decisions/job-isolation.md).
class DescendantGuard {
 public:
  /// Call it while the process has one thread and is not a subreaper. `cleanup_program` is lockstep-cleanup.
  static Result<DescendantGuard> create(std::filesystem::path cleanup_program);

  /// Starts another watcher process if the last one has ended. Call it periodically.
  Status replace_killed_watcher();

  /// Saves the search when no descendant is left.
  void cancel_cleanup();

  /// With it, a forked copy of this process that has outlived it can call kill_marked_descendants too.
  DescendantMark get_mark() const { return mark_; }

 private:
  /// Returns the read end, for a new watcher.
  Result<FileDescriptor> open_pipe();
  [[noreturn]] void execute_watcher(int input_descriptor) const;

  FileDescriptor pipe_;
  DescendantMark mark_;
  // The watcher's arguments, because the child of a process with threads must not allocate.
  std::filesystem::path cleanup_program_;
  std::string owner_pid_text_;
  std::string marker_text_;
};

/// The guard of this process also kills the processes that see a mount with this source. Unlike the resource
/// limit that marks all descendants, a job cannot change it.
std::string get_marked_mount_source();

}  // namespace lockstep
