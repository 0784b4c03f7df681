#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace lockstep {

struct DescendantMark {
  pid_t owner_pid = 0;
  uint64_t marker = 0;  ///< The soft RLIMIT_LOCKS of the owner and its descendants.
};

/// Processes that see a mount with this source are marked too. Unlike the limit, a job cannot change it.
std::string get_mount_source(uint64_t marker);

/// Kills the descendants of an owner that has died or is exiting. It examines only the children of the
/// process that adopts them, and the marked trees below those (journal/decisions/job-isolation.md). The
/// caller has one thread, is no descendant of the owner, and has the same ancestors that adopt orphans.
void kill_marked_descendants(DescendantMark mark);

}  // namespace lockstep
