// Estimates how fast a node processes frames, before any round has run. See
// journal/decisions/frame-shares.md.
#pragma once

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

inline bool is_single_host(const Communicator& communicator) {
  return communicator.host_rank_count() == communicator.rank_count();
}

/// Collective over the node. Returns a value in proportion to the cores on which it processes frames.
Result<float> estimate_node_speed(Communicator& communicator);

}  // namespace lockstep::ptycho
