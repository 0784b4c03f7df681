// The cores that a process may use.
#pragma once

#include <sched.h>

#include <cstdint>
#include <vector>

namespace lockstep {

/// Counts the cores in the calling thread's affinity mask, which Slurm, systemd or taskset may have reduced.
inline uint32_t count_usable_cores() {
  cpu_set_t cores;
  // The call fails only on a machine with more than CPU_SETSIZE cores.
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

/// Returns the ascending cores in the affinity mask of thread `pid`, or nothing if it cannot be read.
inline std::vector<uint32_t> list_usable_cores(pid_t pid = 0) {
  cpu_set_t cores;
  if (::sched_getaffinity(pid, sizeof(cores), &cores) != 0) return {};
  std::vector<uint32_t> indices;
  for (uint32_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) indices.push_back(core);
  }
  return indices;
}

/// Restricts the calling thread to `cores`, without allocating. Returns false and sets errno on failure.
inline bool bind_to_cores(const std::vector<uint32_t>& cores) {
  cpu_set_t selection;
  CPU_ZERO(&selection);
  for (const uint32_t core : cores) CPU_SET(core, &selection);
  return ::sched_setaffinity(0, sizeof(selection), &selection) == 0;
}

}  // namespace lockstep
