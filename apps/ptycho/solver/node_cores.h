// The cores of a node, which may share its machine with other nodes. See journal/decisions/solver-round.md.
#pragma once

#include <optional>

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

/// Collective over the node. Returns its share of the cores that its ranks may use, rounded up.
Result<size_t> compute_node_core_count(Communicator& communicator);

/// If the whole gang is on one machine with many nodes per core, divides the nodes equally between the cores
/// and binds the calling thread to its node's. Otherwise Linux leaves cores idle while many ranks are
/// runnable.
void bind_to_node_core(const Communicator& communicator);
/// Returns the number of nodes to which bind_to_node_core will give this node's core, if it binds at all.
std::optional<size_t> count_nodes_on_bound_core(const Communicator& communicator);

}  // namespace lockstep::ptycho
