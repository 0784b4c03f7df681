#include "process/descendant_cleanup.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <set>
#include <thread>

#include "common/file.h"
#include "process/process_inspection.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// A list of children can omit one while others exit, so the search ends only after several passes that find
/// nothing new.
constexpr std::array kPassDelays{0ms, 20ms, 200ms, 1000ms};
/// By then, the searches of other workers that died at the same moment have killed most of their orphans.
constexpr size_t kFirstMountPassIndex = 2;
constexpr size_t kMaximumMountTableSizeBytes = size_t{64} << 20;

class DescendantSearch {
 public:
  DescendantSearch(DescendantMark mark, rlim_t hard_limit)
      : mark_(mark), hard_limit_(hard_limit), mount_prefix_("\n" + get_mount_source(mark.marker) + " ") {}

  /// Returns whether it has killed a process for the first time.
  bool run_pass(bool reads_mounts) {
    // Processes move from the first list to the second.
    std::vector<pid_t> candidates = list_children(mark_.owner_pid);
    std::vector<pid_t> siblings = list_children(getppid());
    // The mount option hidepid conceals the parent, but also the processes of other users.
    if (siblings.empty()) siblings = list_visible_processes();
    candidates.insert(candidates.end(), siblings.begin(), siblings.end());
    bool has_new_process = false;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const pid_t pid = candidates[index];
      if (!is_marked(pid, reads_mounts)) continue;
      const std::vector<pid_t> children = list_children(pid);
      candidates.insert(candidates.end(), children.begin(), children.end());
      kill(pid, SIGKILL);
      has_new_process |= killed_pids_.insert(pid).second;
    }
    return has_new_process;
  }

 private:
  bool is_marked(pid_t pid, bool reads_mounts) {
    rlimit limit{};
    if (prlimit(pid, RLIMIT_LOCKS, nullptr, &limit) != 0) return false;
    if (limit.rlim_cur == mark_.marker) return true;
    // An isolated job has a lower hard limit, which it cannot raise.
    if (!reads_mounts || limit.rlim_max == hard_limit_ || foreign_pids_.contains(pid)) return false;
    const Result<std::string> mounts =
        read_file(fmt::format("/proc/{}/mounts", pid), kMaximumMountTableSizeBytes);
    if (mounts.ok() && mounts->find(mount_prefix_) != std::string::npos) return true;
    foreign_pids_.insert(pid);
    return false;
  }

  DescendantMark mark_;
  rlim_t hard_limit_;
  std::string mount_prefix_;
  std::set<pid_t> killed_pids_;
  std::set<pid_t> foreign_pids_;
};

/// Continues in a process whose parent is the one that adopts orphans.
void become_orphan() {
  const pid_t pid = getpid();
  if (fork() > 0) _exit(EXIT_SUCCESS);
  while (getppid() == pid) std::this_thread::sleep_for(1ms);
}

}  // namespace

std::string get_mount_source(uint64_t marker) { return fmt::format("lockstep-{}", marker); }

void kill_marked_descendants(DescendantMark mark) {
  // Without the marker, this process does not find itself.
  rlimit limit{};
  if (getrlimit(RLIMIT_LOCKS, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_LOCKS, &limit) != 0) return;
  become_orphan();
  DescendantSearch search(mark, limit.rlim_max);
  for (size_t pass_index = 0; pass_index < kPassDelays.size();
       pass_index = search.run_pass(pass_index >= kFirstMountPassIndex) ? 1 : pass_index + 1)
    std::this_thread::sleep_for(kPassDelays[pass_index]);
}

}  // namespace lockstep
