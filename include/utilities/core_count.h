// The number of cores that a process may use.
#pragma once

#include <sched.h>

#include <cstdint>

namespace lockstep {

/// Counts the cores in the calling thread's affinity mask, which Slurm, systemd or taskset may have reduced.
inline uint32_t count_usable_cores() {
  cpu_set_t cores;
  // The call fails only on a machine with more than CPU_SETSIZE cores.
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace lockstep
