#include "process/process_group_guard.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

namespace lockstep {

Result<ProcessGroupGuard> ProcessGroupGuard::create(pid_t process_group_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair pipe, create_pipe());
  for (const int end : {pipe.parent_end.get(), pipe.child_end.get()}) {
    if (fcntl(end, F_SETOWN, -process_group_id) != 0 || fcntl(end, F_SETSIG, SIGKILL) != 0 ||
        fcntl(end, F_SETFL, O_ASYNC) != 0) {
      return make_errno_error(fmt::format("guard process group {}", process_group_id));
    }
  }
  return ProcessGroupGuard(std::move(pipe));
}

void ProcessGroupGuard::kill_group() {
  if (!pipe_.child_end.is_valid()) return;
  // A child that has just been forked holds copies of both ends and delays their closing. A write signals at
  // once, and if it fails, the closing still does.
  static_cast<void>(write_all(pipe_.child_end.get(), to_bytes("k")));
  pipe_ = {};
}

}  // namespace lockstep
