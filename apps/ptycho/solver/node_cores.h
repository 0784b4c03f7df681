// The cores of a node, which may share its machine with other nodes. See journal/decisions/solver-round.md.
#pragma once

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

inline bool is_single_host(const Communicator& communicator) {
  return communicator.host_rank_count() == communicator.rank_count();
}

/// Collective over the node. Returns its share of the cores that its ranks may use, rounded up.
Result<size_t> compute_node_core_count(Communicator& communicator);

/// If the whole gang is on one machine with many nodes per core, divides the nodes equally between the cores
/// and binds the calling thread to its node's. Otherwise Linux leaves cores idle while many ranks are
/// runnable.
void bind_to_node_core(const Communicator& communicator);

/// Collective over the node. Returns a value in proportion to the cores on which it will process frames.
Result<float> compute_core_share(Communicator& communicator);

}  // namespace lockstep::ptycho
