#include "ptycho/solver/rounds/node_speed.h"

#include <algorithm>

#include "ptycho/solver/node_cores.h"

namespace lockstep::ptycho {

Result<float> estimate_node_speed(Communicator& communicator) {
  if (const std::optional<size_t> node_count = count_nodes_on_bound_core(communicator))
    return 1 / static_cast<float>(*node_count);
  const size_t rank_count = communicator.local_rank_count();
  if (is_single_host(communicator)) return static_cast<float>(rank_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  return static_cast<float>(std::min(rank_count, core_count));
}

}  // namespace lockstep::ptycho
