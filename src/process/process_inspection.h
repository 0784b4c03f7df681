// Facts about processes, from /proc. A process that no longer exists gives an empty result.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

namespace lockstep {

/// Returns the children of the main thread of `pid`, which include the orphans that it has inherited.
std::vector<pid_t> list_main_thread_children(pid_t pid);
/// Returns the children of all threads of `pid`.
std::vector<pid_t> list_children(pid_t pid);
/// Returns the processes that /proc shows.
std::vector<pid_t> list_visible_processes();
/// Returns the inode numbers of the sockets that `pid` and its descendants have open.
std::vector<uint64_t> list_socket_inodes(pid_t pid);

struct ThreadUsage {
  bool is_runnable = false;  ///< The thread runs, or waits for a CPU.
  std::chrono::milliseconds cpu_time{};
};

std::optional<ThreadUsage> read_main_thread_usage(pid_t pid);

/// Whether `pid` exists, and has another network namespace than this process.
bool has_other_network_namespace(pid_t pid);

/// Returns the kernel function in which the main thread sleeps, or an empty string.
std::string read_wait_channel(pid_t pid);

/// Two equal samples show that the process has not run between them.
struct SuspendedProcess {
  pid_t pid = 0;
  std::string context_switch_count;

  friend bool operator==(const SuspendedProcess&, const SuspendedProcess&) = default;
};

/// Returns `pid` or a descendant that is stopped by a signal or a debugger, or is frozen.
std::optional<SuspendedProcess> find_suspended_process(pid_t pid);

}  // namespace lockstep
