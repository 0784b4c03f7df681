// The pointwise operations on one row of a frame. They access no object pixel outside the frame.
#pragma once

#include "ptycho/solver/kernel/simd_plan.h"
#include "ptycho/solver/kernel/spectrum_operations.h"

namespace lockstep::ptycho {
namespace {

/// The location of one vector in a row.
struct RowVector {
  size_t block;
  size_t first_lane;
  size_t lane_count;  ///< Less than kLaneCount at the end of a row.

  template <typename Vector, typename Value>
  Vector load_values(const Value* row) const {
    const Value* source = row + block * kBlockSize + first_lane;
    return lane_count == kLaneCount ? load_vector<Vector>(source)
                                    : Vector(load_first_lanes(source, lane_count));
  }

  ComplexVector load_pixels(PlanarView<const float> image, size_t row) const {
    return {load_values<FloatVector>(image.get_real_row(row)),
            load_values<FloatVector>(image.get_imaginary_row(row))};
  }

  void add_terms(IntegerVector terms, int32_t* row) const {
    const IntegerVector sums = load_values<IntegerVector>(row) + terms;
    int32_t* destination = row + block * kBlockSize + first_lane;
    if (lane_count == kLaneCount) return store_vector(sums, destination);
    store_first_lanes(sums, destination, lane_count);
  }
};

/// Calls `visit(block_index, visit_vectors)` for each block of a row of `width` pixels.
/// `visit_vectors(function)` calls `function` with each RowVector of that block.
template <typename Visitor>
void visit_row_blocks(size_t width, Visitor visit) {
  const auto visit_block = [&](size_t block, size_t pixel_count) {
    visit(block, [=](auto function) {
      size_t remainder = pixel_count;
      visit_block_vectors([&](size_t lane) {
        const size_t lane_count = remainder < kLaneCount ? remainder : kLaneCount;
        function(RowVector{block, lane, lane_count});
        remainder -= lane_count;
      });
    });
  };
  for (size_t block = 0; block < width / kBlockSize; ++block) visit_block(block, kBlockSize);
  if (width % kBlockSize != 0) visit_block(width / kBlockSize, width % kBlockSize);
}

/// Calls `visit(RowVector)` for each vector of each block of a row of `width` pixels.
template <typename Visitor>
void visit_row_vectors(size_t width, Visitor visit) {
  visit_row_blocks(width, [&](size_t, auto visit_vectors) { visit_vectors(visit); });
}

/// Returns the index of a row's first block in ProbeLayout.
inline size_t get_probe_row_index(const SimdPlan& plan, size_t mode, size_t row) {
  return (mode * plan.vertical.size + row) * plan.horizontal.block_count;
}

/// One row of each mode's residual.
struct RowResiduals {
  const ComplexBlock& get_block(size_t mode, size_t block) const {
    return blocks[mode * mode_stride + block * block_stride];
  }

  const ComplexBlock* blocks;
  size_t block_stride;
  size_t mode_stride;
};

/// Computes a frame's outputs from residuals that have the object's quantization scale.
class TermWriter {
 public:
  TermWriter(const SimdPlan& plan, const FrameOperands& operands)
      : plan_(plan),
        operands_(operands),
        probe_scale_(operands.probe_quantization.scale / operands.object_quantization.scale) {}

  /// Prefetches for `next_row`, which is within the frame.
  [[gnu::flatten, gnu::noinline]] void write_row(size_t row, size_t next_row, RowResiduals residuals) const {
    if (operands_.probe_sums != nullptr) {
      for (size_t mode = 0; mode < plan_.mode_count; ++mode) add_probe_terms(mode, row, next_row, residuals);
    }
    const auto write_object_terms = [&](auto mode_count) {
      if (operands_.object_terms.data != nullptr) {
        store_object_terms(row, next_row, residuals, mode_count);
      } else if (operands_.object_sums.data != nullptr) {
        add_object_terms(row, next_row, residuals, mode_count);
      }
    };
    if (plan_.mode_count == 1) return write_object_terms(std::integral_constant<size_t, 1>());
    write_object_terms(plan_.mode_count);
  }

 private:
  /// Returns a function of a block and a first lane, which sums conj(probe) * residual over the modes.
  auto make_object_term_function(size_t row, size_t next_row, RowResiduals residuals, auto mode_count) const {
    return [=, probe = operands_.probe + get_probe_row_index(plan_, 0, row),
            next_probe = operands_.probe + get_probe_row_index(plan_, 0, next_row),
            mode_stride = get_probe_row_index(plan_, 1, 0)](size_t block, size_t lane) {
      const auto compute_term = [&](size_t mode) {
        prefetch_block(next_probe + mode * mode_stride + block, lane);
        return multiply_conjugate(load_lanes(residuals.get_block(mode, block), lane),
                                  load_lanes(probe[mode * mode_stride + block], lane));
      };
      ComplexVector sum = compute_term(0);
      for (size_t mode = 1; mode < mode_count; ++mode) {
        const ComplexVector term = compute_term(mode);
        sum = {sum.real + term.real, sum.imaginary + term.imaginary};
      }
      return sum;
    };
  }

  void store_object_terms(size_t row, size_t next_row, RowResiduals residuals, auto mode_count) const {
    const auto compute_terms = make_object_term_function(row, next_row, residuals, mode_count);
    const PlanarView<float> output = operands_.object_terms;
    const size_t block_count = plan_.horizontal.block_count;
    for (size_t block = 0; block < block_count; ++block) {
      prefetch_pixel(output, next_row, block * kBlockSize);
      visit_block_vectors([&](size_t lane) {
        const ComplexVector terms = compute_terms(block, lane);
        store_vector(terms.real, output.get_real_row(row) + block * kBlockSize + lane);
        store_vector(terms.imaginary, output.get_imaginary_row(row) + block * kBlockSize + lane);
      });
    }
  }

  void add_object_terms(size_t row, size_t next_row, RowResiduals residuals, auto mode_count) const {
    const auto compute_terms = make_object_term_function(row, next_row, residuals, mode_count);
    const FloatVector limit = broadcast_value(operands_.object_quantization.limit);
    const PlanarView<int32_t> sums = operands_.object_sums;
    const size_t first_block = get_probe_row_index(plan_, 0, row);
    const size_t next_block = get_probe_row_index(plan_, 0, next_row);
    uint8_t* const is_in_beam = plan_.is_block_in_beam;
    visit_row_blocks(plan_.horizontal.size, [&](size_t block, auto visit_vectors) {
      ComplexVector terms[kBlockSize / kLaneCount];
      visit_block_vectors([&](size_t lane) { terms[lane / kLaneCount] = compute_terms(block, lane); });
      if (is_in_beam[next_block + block]) prefetch_pixel(sums, next_row, (block + 1) * kBlockSize - 1);
      // Outside the beam, the terms round to 0 and the sums need no access.
      if (!is_in_beam[first_block + block]) {
        FloatVector power{};
        for (const ComplexVector& values : terms) power = add_power(values, power);
        if (are_all_below(power, 0.25f)) return;
        is_in_beam[first_block + block] = true;
      }
      visit_vectors([&](RowVector vector) {
        vector.add_terms(round_clamped(terms[vector.first_lane / kLaneCount].real, limit),
                         sums.get_real_row(row));
      });
      visit_vectors([&](RowVector vector) {
        vector.add_terms(round_clamped(terms[vector.first_lane / kLaneCount].imaginary, limit),
                         sums.get_imaginary_row(row));
      });
    });
  }

  void add_probe_terms(size_t mode, size_t row, size_t next_row, RowResiduals residuals) const {
    const FloatVector scale = broadcast_value(probe_scale_);
    const FloatVector limit = broadcast_value(operands_.probe_quantization.limit);
    const PlanarView<const float> object = operands_.object;
    SumBlock* const sums = operands_.probe_sums + get_probe_row_index(plan_, mode, row);
    const SumBlock* const next_sums = operands_.probe_sums + get_probe_row_index(plan_, mode, next_row);
    const auto add_terms = [&](FloatVector terms, int32_t* values) {
      store_vector(load_vector<IntegerVector>(values) + round_clamped(terms, limit), values);
    };
    visit_row_vectors(plan_.horizontal.size, [&](RowVector vector) {
      if (vector.first_lane == 0) prefetch_pixel(object, next_row, vector.block * kBlockSize);
      prefetch_block(next_sums + vector.block, vector.first_lane);
      const ComplexVector residual = load_lanes(residuals.get_block(mode, vector.block), vector.first_lane);
      const ComplexVector terms = multiply_conjugate(residual * scale, vector.load_pixels(object, row));
      add_terms(terms.real, sums[vector.block].real + vector.first_lane);
      add_terms(terms.imaginary, sums[vector.block].imaginary + vector.first_lane);
    });
  }

  template <typename Value>
  [[gnu::always_inline]] static void prefetch_pixel(PlanarView<Value> image, size_t row, size_t column) {
    __builtin_prefetch(image.get_real_row(row) + column);
    __builtin_prefetch(image.get_imaginary_row(row) + column);
  }

  const SimdPlan& plan_;
  const FrameOperands& operands_;
  float probe_scale_;
};

}  // namespace
}  // namespace lockstep::ptycho
