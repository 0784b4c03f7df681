// The solver's computation for one frame whose position is between pixels
// (journal/decisions/solver-interpolation.md).
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"

namespace lockstep::ptycho {

/// Interpolates the object under a frame with four taps in each dimension, so that all modes share the work
/// and need no further transform. The interpolation is cyclic within the frame, like the Fourier shift of the
/// probe that it approximates. Not thread-safe.
class InterpolatingKernel {
 public:
  /// `kernel` must outlive this object.
  InterpolatingKernel(FrameKernel& kernel, FrameShape shape);

  /// Like FrameKernel::accumulate_gradients for the object at `fraction`, from 0 to 1, beyond
  /// `operands.object`. The adjoint of the interpolation distributes the object's terms before they are
  /// quantized.
  ///
  /// A `position_term` receives the inner products of the scaled terms with the object's derivatives. It
  /// points to where the frame's error is lower.
  float accumulate_gradients(Position fraction, FrameOperands operands, Position* position_term = nullptr);

 private:
  FrameKernel* kernel_;
  FrameShape shape_;
  /// The interpolated object, which the object's terms replace.
  std::vector<ComplexBlock> patch_;
  std::vector<ComplexBlock> rows_;  ///< Scratch memory.
};

}  // namespace lockstep::ptycho
