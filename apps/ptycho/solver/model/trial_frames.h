// Moves the frames of a TrialSample from their few owners to the nodes that run the trials.
#pragma once

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

struct TrialFrames {
  NodeFrames frames;
  std::vector<uint32_t> unused_nodes;  ///< Those without a frame, except node 0.
};

/// Collective. Copies the own frames with `indices` of all nodes. Between machines, it divides them between
/// the first nodes, in proportion to their ranks. On each node, the frames for whose position `comes_last`
/// holds follow the others. See journal/decisions/solver-trial-cost.md.
Result<TrialFrames> spread_trial_frames(Communicator& communicator, const NodeFrames& frames,
                                        std::span<const size_t> indices, bool (*comes_last)(Position));

}  // namespace lockstep::ptycho
