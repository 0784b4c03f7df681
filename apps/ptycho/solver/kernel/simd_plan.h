// The interface between the SIMD kernel and its passes. The passes are compiled once per instruction set, so
// they use no inline function that the linker could also select for other code.
#pragma once

#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {

/// tiled_passes.h handles the sides that are kBlockSize times one of these. Each radix adds code to the
/// program.
inline constexpr size_t kTiledRadices[] = {2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32};
/// strip_passes.h handles the sides that are any product of these.
inline constexpr size_t kStripRadices[] = {2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13};

/// Turns transforms of size `radix` * `span` into transforms of size `span`, by combining `radix` elements
/// that are `span` apart. Output i of a step holds the frequencies that equal i modulo `radix`.
struct TransformStep {
  size_t radix = 0;
  size_t span = 0;
  /// exp(-2 pi sqrt(-1) i j / (radix * span)) is lane j % kBlockSize of block j / kBlockSize * radix + i.
  const ComplexBlock* twiddles = nullptr;
};

struct AxisPlan {
  size_t size = 0;
  size_t block_count = 0;  ///< `size` / kBlockSize, rounded up.
  const TransformStep* steps = nullptr;
  size_t step_count = 0;
};

struct SimdPlan {
  AxisPlan vertical;
  AxisPlan horizontal;
  size_t mode_count = 0;
  ComplexBlock* scratch = nullptr;  ///< Not initialized.
  /// For each block of a mode, whether a recent frame had a nonzero object term there. No result depends
  /// on it.
  uint8_t* is_block_in_beam = nullptr;
};

/// The members of FrameKernel with the same names describe the functions.
struct SimdPasses {
  size_t (*get_scratch_block_count)(const SimdPlan& plan);
  float (*accumulate_gradients)(const SimdPlan& plan, const FrameOperands& operands);
  void (*compute_spectrum)(const SimdPlan& plan, const ComplexBlock* mode, ComplexBlock* spectrum);
  /// The ramps are in the order of the last step's outputs, and include the normalization.
  void (*compute_shifted_mode)(const SimdPlan& plan, const ComplexBlock* spectrum,
                               const ComplexBlock* vertical_ramp, const ComplexBlock* horizontal_ramp,
                               ComplexBlock* mode);
};

struct SimdAlgorithms {
  SimdPasses tiled;
  SimdPasses strip;
};

extern const SimdAlgorithms kAvx2Algorithms;
extern const SimdAlgorithms kAvx512Algorithms;

}  // namespace lockstep::ptycho
