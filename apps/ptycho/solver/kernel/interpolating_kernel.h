// The solver's computation for one frame whose position is between pixels
// (journal/decisions/solver-interpolation.md).
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"
#include "ptycho/solver/kernel/simd_plan.h"

namespace lockstep::ptycho {

/// Interpolates the object under a frame with four taps in each dimension, so that all modes share the work
/// and need no further transform. The interpolation is cyclic within the frame, like the Fourier shift of the
/// probe that it approximates. Not thread-safe.
class InterpolatingKernel {
 public:
  /// `kernel` must outlive this object. `kind` selects the instructions of the interpolation, and must be
  /// supported for some shape.
  InterpolatingKernel(FrameKernel& kernel, KernelKind kind, FrameShape shape);

  /// Like FrameKernel::accumulate_gradients for the object at `fraction`, from 0 to 1, beyond
  /// `operands.object`. The adjoint of the interpolation distributes the object's terms before they are
  /// quantized.
  ///
  /// A `position_term` receives the inner products of the scaled terms with the object's derivatives. It
  /// points to where the frame's error is lower.
  float accumulate_gradients(Position fraction, FrameOperands operands, Position* position_term = nullptr);

 private:
  /// Sets `line.inputs` for line `index` of `image`, and filters it.
  void filter_line(PlanarView<const float> image, size_t index, LineFilterOperands& line) const;
  /// Returns the position's term.
  Position distribute_terms(PlanarView<const float> terms, LineFilterOperands line,
                            const FrameOperands& operands, bool computes_position_term) const;

  FrameKernel* kernel_;
  void (*filter_line_)(const LineFilterOperands&);
  FrameShape shape_;
  /// The interpolated object, which the object's terms replace.
  std::vector<ComplexBlock> patch_;
  std::vector<ComplexBlock> lines_;  ///< Scratch memory for two lines.
};

}  // namespace lockstep::ptycho
