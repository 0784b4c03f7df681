#include "ptycho/solver/node_cores.h"

#include <sched.h>

#include "ptycho/solver/node_memory.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

/// With fewer, the cores that get one more node than the others cost as much time as the binding gains.
constexpr size_t kMinimumNodesPerCore = 8;

/// Returns the cores between which the nodes are divided, or nothing if they are not bound.
std::vector<size_t> list_bound_cores(const Communicator& communicator) {
  cpu_set_t cores;
  if (!is_single_host(communicator)) return {};
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return {};
  if (communicator.node_count() < kMinimumNodesPerCore * CPU_COUNT(&cores)) return {};
  std::vector<size_t> indices;
  for (size_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) indices.push_back(core);
  }
  return indices;
}

}  // namespace

Result<size_t> compute_node_core_count(Communicator& communicator) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, count_usable_cores()));
  return (offsets.back() + communicator.host_rank_count() - 1) / communicator.host_rank_count();
}

void bind_to_node_core(const Communicator& communicator) {
  const std::vector<size_t> cores = list_bound_cores(communicator);
  if (cores.empty()) return;
  cpu_set_t selection;
  CPU_ZERO(&selection);
  CPU_SET(cores[communicator.node_index() * cores.size() / communicator.node_count()], &selection);
  sched_setaffinity(0, sizeof(selection), &selection);  // A failure only costs time.
}

Result<float> compute_core_share(Communicator& communicator) {
  if (const size_t core_count = list_bound_cores(communicator).size(); core_count > 0) {
    const size_t node_count = communicator.node_count();
    const size_t core_index = communicator.node_index() * core_count / node_count;
    const auto get_first_node = [&](size_t core) {
      return (core * node_count + core_count - 1) / core_count;
    };
    return 1 / static_cast<float>(get_first_node(core_index + 1) - get_first_node(core_index));
  }
  const size_t rank_count = communicator.local_rank_count();
  if (is_single_host(communicator)) return static_cast<float>(rank_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  return static_cast<float>(std::min(rank_count, core_count));
}

}  // namespace lockstep::ptycho
