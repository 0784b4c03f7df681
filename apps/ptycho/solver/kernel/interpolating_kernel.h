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
  /// The pixels of the latest frame outside which it added nothing to `operands.object_sums`.
  Rectangle get_term_area() const { return term_area_; }

 private:
  /// Sets `term_area_`, and the omitted terms in it to 0.
  void select_term_area(PlanarView<float> terms);
  /// Returns the position's term.
  Position distribute_terms(LineFilterOperands filter, const FrameOperands& operands,
                            bool computes_position_term);

  FrameKernel* kernel_;
  void (*filter_lines_)(const LineFilterOperands&);
  FrameShape shape_;
  /// The interpolated object, which the object's terms replace.
  std::vector<ComplexBlock> patch_;
  std::vector<ComplexBlock> scratch_;
  std::vector<ComplexBlock> distributed_terms_;  ///< Of a few lines.
  std::vector<BlockRange> term_rows_;
  Rectangle term_area_;
};

}  // namespace lockstep::ptycho
