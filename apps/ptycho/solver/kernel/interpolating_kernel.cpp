#include "ptycho/solver/kernel/interpolating_kernel.h"

#include <array>
#include <numeric>

#include "ptycho/solver/kernel/simd_kernel.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// The position's term takes this many lines at a time, which stay in the L1 cache.
constexpr size_t kChunkLineCount = 8;
/// The adjoint spreads a term over two more rows. The position's term omits the row beyond them.
constexpr int64_t kTermMarginRowCount = 3;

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

/// For a CPU without AVX2.
void filter_general_lines(const LineFilterOperands& operands) {
  const auto apply_taps = [](const Filter& filter, auto load) {
    float sum = 0;
    for (size_t tap = 0; tap < kTapCount; ++tap) sum += filter.taps[tap] * load(tap);
    return sum;
  };
  float* const line = operands.scratch + kBlockSize;
  for (size_t index = operands.first_line; index < operands.end_line; ++index) {
    std::array<const float*, kTapCount> inputs{};
    for (size_t tap = 0; tap < kTapCount; ++tap) inputs[tap] = operands.get_input(index, tap);
    for (size_t column = 0; column < operands.width; ++column)
      line[column] = apply_taps(operands.vertical, [&](size_t tap) { return inputs[tap][column]; });
    extend_line(line, operands.width);
    const size_t output_index = index - operands.first_line;
    for (size_t column = 0; column < operands.width; ++column) {
      const float* values = line + column - operands.horizontal.offset;
      const float value = apply_taps(operands.horizontal, [&](size_t tap) { return values[tap]; });
      if (operands.output.data != nullptr) {
        operands.output.data[output_index * operands.output.stride + column] = value;
      } else {
        operands.sums.data[output_index * operands.sums.stride + column] +=
            quantize_term(value, {1, operands.limit});
      }
    }
  }
}

template <typename Value>
PlanarView<Value> move_view(PlanarView<Value> view, const Rectangle& area) {
  return {view.data == nullptr ? nullptr : view.get_real_row(area.row) + area.column, view.stride};
}

/// Adds `margin` at both ends of a range. If that leaves the frame, the cyclic filter needs its whole `size`.
void add_margin(int64_t& first, int64_t& count, int64_t margin, int64_t size) {
  const bool is_inside = first >= margin && first + count + margin <= size;
  first = is_inside ? first - margin : 0;
  count = is_inside ? count + 2 * margin : size;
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
      filter_lines_(kind == KernelKind::kGeneral ? filter_general_lines
                                                 : get_simd_algorithms(kind).filter_lines),
      shape_(shape),
      patch_(shape.height * get_planar_stride(shape.width) / kBlockSize),
      scratch_(LineFilterOperands{.width = shape.width}.get_line_capacity() / kBlockSize),
      distributed_terms_(kChunkLineCount / 2 * get_planar_stride(shape.width) / kBlockSize),
      term_rows_(shape.height) {}

void InterpolatingKernel::select_term_area(PlanarView<float> terms) {
  Rectangle& area = term_area_ = enclose_term_rows(term_rows_, shape_);
  add_margin(area.row, area.row_count, kTermMarginRowCount, shape_.height);
  add_margin(area.column, area.column_count, kBlockSize, shape_.width);
  const size_t end_block = (area.end_column() + kBlockSize - 1) / kBlockSize;
  for (int64_t row = area.row; row < area.end_row(); ++row) {
    const auto clear_blocks = [&](size_t first, size_t end) {
      for (size_t block = first; block < end; ++block) {
        std::fill_n(terms.get_real_row(row) + block * kBlockSize, kBlockSize, 0.0f);
        std::fill_n(terms.get_imaginary_row(row) + block * kBlockSize, kBlockSize, 0.0f);
      }
    };
    const BlockRange blocks = term_rows_[row];
    clear_blocks(area.column / kBlockSize, std::min<size_t>(blocks.first_block, end_block));
    clear_blocks(std::max<size_t>(blocks.end_block, area.column / kBlockSize), end_block);
  }
}

Position InterpolatingKernel::distribute_terms(LineFilterOperands filter, const FrameOperands& operands,
                                               bool computes_position_term) {
  filter.input = move_view(PlanarView<const float>{filter.output.data, filter.output.stride}, term_area_);
  filter.width = term_area_.column_count;
  filter.line_count = filter.end_line = 2 * term_area_.row_count;
  filter.vertical = make_adjoint_filter(filter.vertical);
  filter.horizontal = make_adjoint_filter(filter.horizontal);
  filter.sums = move_view(operands.object_sums, term_area_);
  filter.limit = operands.object_quantization.limit;
  filter.output.data =
      computes_position_term ? get_block_values(std::span(distributed_terms_)).data() : nullptr;
  if (!computes_position_term) {
    filter_lines_(filter);
    return {};
  }
  const PlanarView<const float> object = move_view(operands.object, term_area_);
  const size_t width = filter.width;
  LaneSums row_sums{};
  LaneSums column_sums{};
  for (size_t index = 0; index < filter.line_count; ++index) {
    if (index % kChunkLineCount == 0) {
      filter.first_line = index;
      filter.end_line = std::min(index + kChunkLineCount, filter.line_count);
      filter_lines_(filter);
    }
    const float* terms = filter.output.data + index % kChunkLineCount * filter.output.stride;
    for (size_t column = 0; column < width; column += kBlockSize) {
      __builtin_prefetch(object.data + (index + 4) * object.stride + column);
      if (filter.sums.data != nullptr)
        __builtin_prefetch(filter.sums.data + (index + 2) * filter.sums.stride + column);
    }
    if (filter.sums.data != nullptr)
      add_rounded_terms({terms, width}, filter.limit, filter.sums.data + index * filter.sums.stride);
    // The differences need one pixel on each side, so they omit the border.
    if (index < 2 || index + 2 >= filter.line_count || width < 2) continue;
    const float* values = object.data + index * object.stride + 1;
    add_slope_products(values, 2 * object.stride, {terms + 1, width - 2}, row_sums);
    add_slope_products(values, 1, {terms + 1, width - 2}, column_sums);
  }
  return {std::accumulate(row_sums.begin(), row_sums.end(), 0.0) / 2,
          std::accumulate(column_sums.begin(), column_sums.end(), 0.0) / 2};
}

float InterpolatingKernel::accumulate_gradients(Position fraction, FrameOperands operands,
                                                Position* position_term) {
  const PlanarView<float> patch{get_block_values(std::span(patch_)).data(), get_planar_stride(shape_.width)};
  const LineFilterOperands filter{.input = operands.object,
                                  .width = shape_.width,
                                  .line_count = size_t{2} * shape_.height,
                                  .vertical = make_filter(fraction.row),
                                  .horizontal = make_filter(fraction.column),
                                  .scratch = get_block_values(std::span(scratch_)).data(),
                                  .end_line = size_t{2} * shape_.height,
                                  .output = patch};
  filter_lines_(filter);

  const bool needs_terms = operands.object_sums.data != nullptr || position_term != nullptr;
  FrameOperands patch_operands = operands;
  patch_operands.object = {patch.data, patch.stride};
  patch_operands.object_sums = {};
  patch_operands.term_rows = term_rows_.data();
  if (needs_terms) patch_operands.object_terms = patch;
  const float error = kernel_->accumulate_gradients(patch_operands);
  term_area_ = {};
  if (!needs_terms) return error;
  select_term_area(patch);
  const Position term = distribute_terms(filter, operands, position_term != nullptr);
  if (position_term != nullptr) *position_term = term;
  return error;
}

}  // namespace lockstep::ptycho
