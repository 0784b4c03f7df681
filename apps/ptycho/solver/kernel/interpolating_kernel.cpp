#include "ptycho/solver/kernel/interpolating_kernel.h"

#include <array>
#include <numeric>

#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kTapCount = 4;

using LaneSums = std::array<float, kBlockSize>;

/// Output i is the weighted sum of the inputs from i - `offset`.
struct Filter {
  Filter get_adjoint() const { return {{taps[3], taps[2], taps[1], taps[0]}, kTapCount - 1 - offset}; }

  std::array<float, kTapCount> taps;
  size_t offset;
};

/// Keys' cubic convolution. Unlike Lanczos' taps it needs no math library, so every CPU computes equal bits.
Filter make_filter(double fraction) {
  constexpr double kSlope = -0.75;
  const auto compute_inner = [](double distance) {
    return static_cast<float>(((kSlope + 2) * distance - (kSlope + 3)) * distance * distance + 1);
  };
  const auto compute_outer = [](double distance) {
    return static_cast<float>(kSlope * distance * (1 - distance) * (1 - distance));
  };
  return {{compute_outer(fraction), compute_inner(fraction), compute_inner(1 - fraction),
           compute_outer(1 - fraction)},
          1};
}

/// Filters an image cyclically in both dimensions. A line is the real or the imaginary parts of a row.
class ImageFilter {
 public:
  /// `scratch` has room for a line between two blocks.
  ImageFilter(PlanarView<const float> image, FrameShape shape, Filter vertical, Filter horizontal,
              float* scratch)
      : image_(image),
        shape_(shape),
        vertical_(vertical),
        horizontal_(horizontal),
        line_(scratch + kBlockSize) {}

  /// Calls `store(column, value)` for each pixel of a line of the result.
  template <typename Store>
  void filter_line(size_t line, Store store) const {
    const size_t width = shape_.width;
    std::array<const float*, kTapCount> inputs;
    for (size_t tap = 0; tap < kTapCount; ++tap)
      inputs[tap] =
          image_.data +
          wrap_index(line + 2 * tap, 2 * vertical_.offset, size_t{2} * shape_.height) * image_.stride;
    apply_taps(inputs, vertical_, [line = line_](size_t column, float value) { line[column] = value; });
    for (size_t index = 0; index < kTapCount / 2; ++index) {
      *(line_ - index - 1) = line_[wrap_index(0, index + 1, width)];
      line_[width + index] = line_[wrap_index(index, 0, width)];
    }
    for (size_t tap = 0; tap < kTapCount; ++tap) inputs[tap] = line_ + tap - horizontal_.offset;
    apply_taps(inputs, horizontal_, store);
  }

 private:
  /// Returns `index` - `offset` modulo `size`, without a division.
  static size_t wrap_index(size_t index, size_t offset, size_t size) {
    while (index < offset) index += size;
    for (index -= offset; index >= size;) index -= size;
    return index;
  }

  template <typename Store>
  void apply_taps(std::array<const float*, kTapCount> inputs, const Filter& filter, Store store) const {
    const std::array<float, kTapCount> taps = filter.taps;
    const size_t width = shape_.width;
#pragma omp simd
    for (size_t column = 0; column < width; ++column) {
      store(column, (taps[0] * inputs[0][column] + taps[1] * inputs[1][column]) +
                        (taps[2] * inputs[2][column] + taps[3] * inputs[3][column]));
    }
  }

  PlanarView<const float> image_;
  FrameShape shape_;
  Filter vertical_;
  Filter horizontal_;
  float* line_;
};

LOCKSTEP_VECTOR_CLONES void interpolate_patch(PlanarView<const float> object, FrameShape shape,
                                              Position fraction, float* scratch, PlanarView<float> patch) {
  const ImageFilter filter(object, shape, make_filter(fraction.row), make_filter(fraction.column), scratch);
  for (size_t line = 0; line < size_t{2} * shape.height; ++line)
    filter.filter_line(line, [output = patch.data + line * patch.stride](size_t column, float value) {
      output[column] = value;
    });
}

/// Adds the products of `terms` with the differences of the values that are `distance` after and before them.
void add_slope_products(const float* values, ptrdiff_t distance, const float* terms, size_t count,
                        LaneSums& sums) {
  const auto add_products = [&](size_t start, size_t lane_count) {
    const float* after = values + start + distance;
    const float* before = values + start - distance;
#pragma omp simd
    for (size_t lane = 0; lane < lane_count; ++lane)
      sums[lane] += (after[lane] - before[lane]) * terms[start + lane];
  };
  for (size_t start = 0; start + kBlockSize <= count; start += kBlockSize) add_products(start, kBlockSize);
  add_products(count - count % kBlockSize, count % kBlockSize);
}

/// Returns the position's term.
LOCKSTEP_VECTOR_CLONES Position distribute_terms(PlanarView<const float> terms, FrameShape shape,
                                                 Position fraction, float* scratch,
                                                 const FrameOperands& operands, bool computes_position_term) {
  const ImageFilter filter(terms, shape, make_filter(fraction.row).get_adjoint(),
                           make_filter(fraction.column).get_adjoint(), scratch);
  const Quantization rounding{1, operands.object_quantization.limit};
  const PlanarView<const float> object = operands.object;
  const size_t width = shape.width;
  float* const output = scratch + terms.stride + 2 * kBlockSize;
  LaneSums row_sums{};
  LaneSums column_sums{};
  for (size_t line = 0; line < size_t{2} * shape.height; ++line) {
    filter.filter_line(line, [=](size_t column, float value) { output[column] = value; });
    if (operands.object_sums.data != nullptr) {
      int32_t* sums = operands.object_sums.data + line * operands.object_sums.stride;
      for (size_t column = 0; column < width; ++column)
        sums[column] += quantize_term(output[column], rounding);
    }
    // The differences need one pixel on each side, so they omit the frame's border.
    if (!computes_position_term || line < 2 || line / 2 + 1 == shape.height || width < 2) continue;
    const float* values = object.data + line * object.stride + 1;
    add_slope_products(values, static_cast<ptrdiff_t>(2 * object.stride), output + 1, width - 2, row_sums);
    add_slope_products(values, 1, output + 1, width - 2, column_sums);
  }
  return {std::accumulate(row_sums.begin(), row_sums.end(), 0.0) / 2,
          std::accumulate(column_sums.begin(), column_sums.end(), 0.0) / 2};
}

}  // namespace

InterpolatingKernel::InterpolatingKernel(FrameKernel& kernel, FrameShape shape)
    : kernel_(&kernel),
      shape_(shape),
      patch_(shape.height * get_planar_stride(shape.width) / kBlockSize),
      rows_(get_planar_stride(shape.width) / kBlockSize + 1) {}

float InterpolatingKernel::accumulate_gradients(Position fraction, FrameOperands operands,
                                                Position* position_term) {
  const PlanarView<float> patch{get_block_values(std::span(patch_)).data(), get_planar_stride(shape_.width)};
  float* const scratch = get_block_values(std::span(rows_)).data();
  interpolate_patch(operands.object, shape_, fraction, scratch, patch);

  const bool needs_terms = operands.object_sums.data != nullptr || position_term != nullptr;
  FrameOperands patch_operands = operands;
  patch_operands.object = {patch.data, patch.stride};
  patch_operands.object_sums = {};
  if (needs_terms) patch_operands.object_terms = patch;
  const float error = kernel_->accumulate_gradients(patch_operands);
  if (!needs_terms) return error;
  const Position term =
      distribute_terms(patch_operands.object, shape_, fraction, scratch, operands, position_term != nullptr);
  if (position_term != nullptr) *position_term = term;
  return error;
}

}  // namespace lockstep::ptycho
