#include "collectives/cores.h"

#include <sched.h>

namespace lockstep::collectives {

void move_to_core(uint64_t index) {
  cpu_set_t allowed_cores{};
  if (sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores) != 0) return;
  index %= CPU_COUNT(&allowed_cores);
  int core = 0;
  while (!CPU_ISSET(core, &allowed_cores) || index-- > 0) ++core;
  if (sched_getcpu() == core) return;
  cpu_set_t selected_core{};
  CPU_SET(core, &selected_core);
  if (sched_setaffinity(0, sizeof(selected_core), &selected_core) != 0) return;
  sched_setaffinity(0, sizeof(allowed_cores), &allowed_cores);
}

}  // namespace lockstep::collectives
