// Moves each frame towards the position at which the model fits it best (docs/solver.md).
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// Every correction is a multiple of this.
inline constexpr double kCorrectionResolutionPixels = 1.0 / 1024;

/// Returns the frame's correction after one step along `position_term` from InterpolatingKernel. It depends
/// only on that frame and on `state`, so it is the same on every rank.
///
/// With `avoids_wrapping`, a position just below a whole pixel is rounded up if the probe has bright edges.
/// That also stops a position that is still moving down.
Position compute_next_correction(const NodeState& state, size_t frame_index, Position position_term,
                                 bool avoids_wrapping);

}  // namespace lockstep::ptycho
