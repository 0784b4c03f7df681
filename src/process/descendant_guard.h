#pragma once

#include "common/file_descriptor.h"

namespace lockstep {

/// Kills all later descendants of this process when it is destroyed or the process dies, including those that
/// have left their process group or replaced their environment (journal/decisions/job-isolation.md).
class DescendantGuard {
 public:
  /// Call it while the process has one thread and is not a subreaper.
  static Result<DescendantGuard> create();

  /// Starts another watcher process if the last one has ended. Call it periodically.
  Status replace_killed_watcher();

  /// Saves the search through all processes when no descendant is left.
  void cancel_cleanup();

  /// For a forked copy of this process that has outlived it: becomes a second watcher, which searches at
  /// once.
  [[noreturn]] void execute_cleanup() const;

 private:
  /// Returns the read end, for a new watcher.
  Result<FileDescriptor> open_pipe();

  FileDescriptor pipe_;
  std::string marker_text_;
};

/// The guard of this process also kills the processes that see a mount with this source. Unlike the resource
/// limit that marks all descendants, a job cannot change it.
std::string get_marked_mount_source();

}  // namespace lockstep
