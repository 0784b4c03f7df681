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
};

/// The members of FrameKernel with the same names describe the functions.
struct SimdPasses {
  size_t (*get_scratch_block_count)(const SimdPlan& plan);
  FrameFit (*project_frame)(const SimdPlan& plan, const FrameOperands& operands, float amplitude_scale);
  void (*write_terms)(const SimdPlan& plan, const FrameOperands& operands);
  void (*compute_spectrum)(const SimdPlan& plan, const ComplexBlock* mode, ComplexBlock* spectrum);
  /// The ramps are in the order of the last step's outputs, and include the normalization.
  void (*compute_shifted_mode)(const SimdPlan& plan, const ComplexBlock* spectrum,
                               const ComplexBlock* vertical_ramp, const ComplexBlock* horizontal_ramp,
                               ComplexBlock* mode);
};

inline constexpr size_t kTapCount = 4;

/// Output i is the weighted sum of the inputs from i - `offset`.
struct Filter {
  float taps[kTapCount];
  size_t offset;
};

/// Filters some lines of an image, cyclically in both dimensions. A line is the real or the imaginary parts
/// of a row.
struct LineFilterOperands {
  /// Returns one of the kTapCount inputs of line `index`.
  [[gnu::always_inline]] const float* get_input(size_t index, size_t tap) const {
    index += 2 * (tap - vertical.offset);
    return input.data +
           (index < line_count ? index : (index + kTapCount * line_count) % line_count) * input.stride;
  }
  [[gnu::always_inline]] size_t get_line_capacity() const {
    return get_planar_stride(width) + 4 * kBlockSize;
  }

  PlanarView<const float> input;  ///< Its lines are whole cache lines apart.
  size_t width = 0;
  size_t line_count = 0;
  Filter vertical;
  Filter horizontal;
  float* scratch = nullptr;  ///< Aligned, with twice get_line_capacity.
  // The outputs begin with `first_line`.
  size_t first_line = 0;
  size_t end_line = 0;
  PlanarView<float> output;  ///< With room for whole blocks.
  /// Without `output`, the results are clamped at `limit`, rounded and added to these.
  PlanarView<int32_t> sums;
  float limit = 0;
};

/// Copies the ends of `line` cyclically to as many elements before and after it as a Filter reads.
[[gnu::always_inline]] inline void extend_line(float* line, size_t width) {
  for (size_t index = 0; index < kTapCount / 2; ++index) {
    *(line - index - 1) = *(line + width - index - 1);
    line[width + index] = line[index];
  }
}

struct SimdAlgorithms {
  SimdPasses tiled;
  SimdPasses strip;
  void (*filter_lines)(const LineFilterOperands& operands);
};

extern const SimdAlgorithms kAvx2Algorithms;
extern const SimdAlgorithms kAvx512Algorithms;

}  // namespace lockstep::ptycho
