#include "ptycho/solver/kernel/interpolating_kernel.h"

#include <array>
#include <numeric>

#include "ptycho/solver/kernel/simd_kernel.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kPrefetchLineCount = 2;

using LaneSums = std::array<float, kBlockSize>;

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

Filter make_adjoint_filter(const Filter& filter) {
  return {{filter.taps[3], filter.taps[2], filter.taps[1], filter.taps[0]}, kTapCount - 1 - filter.offset};
}

/// The scratch memory of one line, in values.
size_t get_line_capacity(FrameShape shape) { return get_planar_stride(shape.width) + 4 * kBlockSize; }

/// For a CPU without AVX2.
void filter_general_line(const LineFilterOperands& operands) {
  const auto apply_taps = [](const Filter& filter, auto load) {
    float sum = 0;
    for (size_t tap = 0; tap < kTapCount; ++tap) sum += filter.taps[tap] * load(tap);
    return sum;
  };
  float* const line = operands.scratch + kBlockSize;
  for (size_t column = 0; column < operands.width; ++column)
    line[column] = apply_taps(operands.vertical, [&](size_t tap) { return operands.inputs[tap][column]; });
  extend_line(line, operands.width);
  for (size_t column = 0; column < operands.width; ++column) {
    const float* values = line + column - operands.horizontal.offset;
    const float value = apply_taps(operands.horizontal, [&](size_t tap) { return values[tap]; });
    if (operands.output != nullptr) {
      operands.output[column] = value;
    } else {
      operands.sums[column] += quantize_term(value, {1, operands.limit});
    }
  }
}

LOCKSTEP_VECTOR_CLONES void add_rounded_terms(std::span<const float> terms, float limit, int32_t* sums) {
  for (size_t index = 0; index < terms.size(); ++index)
    sums[index] += quantize_term(terms[index], {1, limit});
}

/// Adds the products of `terms` with the differences of the values that are `distance` after and before them.
LOCKSTEP_VECTOR_CLONES void add_slope_products(const float* values, size_t distance,
                                               std::span<const float> terms, LaneSums& totals) {
  LaneSums sums = totals;
  const auto add_products = [&](size_t start, size_t lane_count) {
    const float* after = values + start + distance;
    const float* before = values + start - distance;
#pragma omp simd
    for (size_t lane = 0; lane < lane_count; ++lane)
      sums[lane] += (after[lane] - before[lane]) * terms[start + lane];
  };
  const size_t count = terms.size();
  for (size_t start = 0; start + kBlockSize <= count; start += kBlockSize) add_products(start, kBlockSize);
  add_products(count - count % kBlockSize, count % kBlockSize);
  totals = sums;
}

}  // namespace

InterpolatingKernel::InterpolatingKernel(FrameKernel& kernel, KernelKind kind, FrameShape shape)
    : kernel_(&kernel),
      filter_line_(kind == KernelKind::kGeneral ? filter_general_line
                                                : get_simd_algorithms(kind).filter_line),
      shape_(shape),
      patch_(shape.height * get_planar_stride(shape.width) / kBlockSize),
      lines_(get_line_capacity(shape) / kBlockSize) {}

void InterpolatingKernel::filter_line(PlanarView<const float> image, size_t index,
                                      LineFilterOperands& line) const {
  const size_t line_count = size_t{2} * shape_.height;
  for (size_t tap = 0; tap < kTapCount; ++tap) {
    size_t input_index = index + 2 * (tap - line.vertical.offset);
    if (input_index >= line_count) input_index = (input_index + kTapCount * line_count) % line_count;
    line.inputs[tap] = image.data + input_index * image.stride;
  }
  line.next_input = line.inputs[kTapCount - 1] + kPrefetchLineCount * image.stride;
  filter_line_(line);
}

Position InterpolatingKernel::distribute_terms(PlanarView<const float> terms, LineFilterOperands line,
                                               const FrameOperands& operands,
                                               bool computes_position_term) const {
  line.vertical = make_adjoint_filter(line.vertical);
  line.horizontal = make_adjoint_filter(line.horizontal);
  line.output = computes_position_term ? line.scratch + get_line_capacity(shape_) : nullptr;
  line.limit = operands.object_quantization.limit;
  const PlanarView<const float> object = operands.object;
  const PlanarView<int32_t> sums = operands.object_sums;
  LaneSums row_sums{};
  LaneSums column_sums{};
  for (size_t index = 0; index < size_t{2} * shape_.height; ++index) {
    if (sums.data != nullptr) {
      line.sums = sums.data + index * sums.stride;
      line.next_output = line.sums + kPrefetchLineCount * sums.stride;
    }
    filter_line(terms, index, line);
    if (!computes_position_term) continue;
    if (sums.data != nullptr) add_rounded_terms({line.output, line.width}, line.limit, line.sums);
    // The differences need one pixel on each side, so they omit the frame's border.
    if (index < 2 || index / 2 + 1 == shape_.height || line.width < 2) continue;
    const float* values = object.data + index * object.stride + 1;
    add_slope_products(values, 2 * object.stride, {line.output + 1, line.width - 2}, row_sums);
    add_slope_products(values, 1, {line.output + 1, line.width - 2}, column_sums);
  }
  return {std::accumulate(row_sums.begin(), row_sums.end(), 0.0) / 2,
          std::accumulate(column_sums.begin(), column_sums.end(), 0.0) / 2};
}

float InterpolatingKernel::accumulate_gradients(Position fraction, FrameOperands operands,
                                                Position* position_term) {
  const PlanarView<float> patch{get_block_values(std::span(patch_)).data(), get_planar_stride(shape_.width)};
  LineFilterOperands line{.width = shape_.width,
                          .vertical = make_filter(fraction.row),
                          .horizontal = make_filter(fraction.column),
                          .scratch = get_block_values(std::span(lines_)).data()};
  for (size_t index = 0; index < size_t{2} * shape_.height; ++index) {
    line.output = patch.data + index * patch.stride;
    line.next_output = line.output + kPrefetchLineCount * patch.stride;
    filter_line(operands.object, index, line);
  }

  const bool needs_terms = operands.object_sums.data != nullptr || position_term != nullptr;
  FrameOperands patch_operands = operands;
  patch_operands.object = {patch.data, patch.stride};
  patch_operands.object_sums = {};
  if (needs_terms) patch_operands.object_terms = patch;
  const float error = kernel_->accumulate_gradients(patch_operands);
  if (!needs_terms) return error;
  const Position term = distribute_terms(patch_operands.object, line, operands, position_term != nullptr);
  if (position_term != nullptr) *position_term = term;
  return error;
}

}  // namespace lockstep::ptycho
