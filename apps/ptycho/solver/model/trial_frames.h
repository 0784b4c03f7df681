// Moves the frames of a TrialSample from their few owners to the nodes that run the trials.
#pragma once

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

/// Returns the nodes that run no trial. A trial's rounds are synchronous, so with more nodes its sums would
/// take longer than its frames. See journal/decisions/solver-trial-cost.md.
std::vector<uint32_t> list_nodes_without_trials(const Communicator& communicator);

/// Collective. Divides copies of the own frames with `indices` of all nodes between the nodes that run the
/// trials, in proportion to their ranks. On each node, the frames for whose position `comes_last` holds
/// follow the others.
Result<NodeFrames> spread_trial_frames(Communicator& communicator, const NodeFrames& frames,
                                       std::span<const size_t> indices, bool (*comes_last)(Position));

}  // namespace lockstep::ptycho
