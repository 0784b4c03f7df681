#pragma once

#include <sys/types.h>

#include "process/descriptor_pair.h"

namespace lockstep {

/// Sends SIGKILL to a process group when it is destroyed, and also when this process dies in any way.
///
/// It is a pipe whose ends both have O_ASYNC, the group as their owner and SIGKILL as their signal: whichever
/// end the kernel closes first, the other signals. Like a pidfd, it is unaffected by the reuse of process
/// IDs.
class ProcessGroupGuard {
 public:
  static Result<ProcessGroupGuard> create(pid_t process_group_id);
  ProcessGroupGuard(ProcessGroupGuard&&) = default;
  ~ProcessGroupGuard() { kill_group(); }

  /// Sends the signal now. Further calls do nothing.
  void kill_group();

 private:
  explicit ProcessGroupGuard(DescriptorPair pipe) : pipe_(std::move(pipe)) {}

  DescriptorPair pipe_;
};

}  // namespace lockstep
