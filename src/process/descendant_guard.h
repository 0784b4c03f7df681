#pragma once

#include "common/file_descriptor.h"

namespace lockstep {

/// Kills all later descendants of this process when it is destroyed or the process dies, including those that
/// have left their process group or replaced their environment (journal/job-isolation.md).
class DescendantGuard {
 public:
  /// Call it while the process has one thread and is not a subreaper.
  static Result<DescendantGuard> create();

  /// Saves the search through all processes when no descendant is left.
  void cancel_cleanup();

 private:
  FileDescriptor pipe_;
};

}  // namespace lockstep
