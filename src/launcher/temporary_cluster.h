#pragma once

#include <sys/types.h>

#include "lockstep/local_cluster.h"

namespace lockstep {

/// Waits until the parent process `owner_pid` has exited, then stops and deletes its temporary cluster.
Status delete_cluster_after_owner_exit(const std::filesystem::path& directory, pid_t owner_pid);

}  // namespace lockstep
