// Moves each frame towards the position at which the model fits it best (docs/solver.md).
#pragma once

#include "ptycho/solver/kernel/subpixel_kernel.h"
#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// A frame's step depends only on that frame, the object and the probe, so it is the same on every rank.
class PositionRefiner {
 public:
  /// `kernel` must have the probe of `state`. Valid until that probe changes.
  PositionRefiner(const NodeState& state, SubpixelKernel& kernel);

  /// Sets `next_corrections[frame_index]`. `probe_term` is the frame's term of the probe's gradient, with its
  /// quantization scale.
  void refine_position(size_t frame_index, std::span<const ComplexBlock> probe_term) const;

 private:
  const NodeState* state_;
  /// Of the probe, with respect to a frame's row and column.
  std::array<std::vector<ComplexBlock>, 2> derivatives_;
};

}  // namespace lockstep::ptycho
