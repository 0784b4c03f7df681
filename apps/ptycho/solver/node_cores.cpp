#include "ptycho/solver/node_cores.h"

#include <sched.h>

#include "ptycho/solver/node_memory.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

/// With fewer, the cores that get one more node than the others cost as much time as the binding gains.
constexpr size_t kMinimumNodesPerCore = 8;

}  // namespace

Result<size_t> compute_node_core_count(Communicator& communicator) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, count_usable_cores()));
  return (offsets.back() + communicator.host_rank_count() - 1) / communicator.host_rank_count();
}

void bind_to_node_core(const Communicator& communicator) {
  cpu_set_t cores;
  if (communicator.host_rank_count() != communicator.rank_count()) return;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return;
  const size_t core_count = CPU_COUNT(&cores);
  if (communicator.node_count() < kMinimumNodesPerCore * core_count) return;
  const size_t selected_index = communicator.node_index() * core_count / communicator.node_count();
  for (size_t core = 0, index = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && index++ != selected_index) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof(cores), &cores);  // A failure only costs time.
}

}  // namespace lockstep::ptycho
