#include "collectives/cores.h"

#include <sched.h>

namespace lockstep::collectives {
namespace {

uint64_t publish_core_number(SharedCounter& published) {
  const uint64_t core_number = sched_getcpu() + 1;
  if (published != core_number) published.store(core_number);
  return core_number;
}

}  // namespace

void leave_shared_core(const Topology& topology, const NodeMemory& memory) {
  SharedCounter& published = memory.get_rank_control(topology.local_rank).core_number;
  const uint64_t own_core_number = publish_core_number(published);
  uint32_t sharing_rank_count = 0;
  for (uint32_t local_rank = 0; local_rank < topology.local_rank_count; ++local_rank) {
    sharing_rank_count += memory.get_rank_control(local_rank).core_number == own_core_number;
  }
  if (sharing_rank_count == 1) return;
  cpu_set_t allowed_cores{};
  sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores);
  cpu_set_t free_cores = allowed_cores;
  for (uint32_t local_rank = 0; local_rank < topology.local_rank_count; ++local_rank) {
    if (const uint64_t number = memory.get_rank_control(local_rank).core_number)
      CPU_CLR(number - 1, &free_cores);
  }
  if (sched_setaffinity(0, sizeof(free_cores), &free_cores) != 0) return;
  sched_setaffinity(0, sizeof(allowed_cores), &allowed_cores);
  publish_core_number(published);
}

}  // namespace lockstep::collectives
