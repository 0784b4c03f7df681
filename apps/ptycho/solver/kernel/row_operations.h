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

/// Calls `visit(RowVector)` for each vector of the blocks from `first_block` to before `end_block`, in a row
/// of `width` pixels.
template <typename Visitor>
void visit_row_vectors(size_t width, size_t first_block, size_t end_block, Visitor visit) {
  const auto visit_block = [&](size_t block, size_t remainder) {
    visit_block_vectors([&](size_t lane) {
      const size_t lane_count = remainder < kLaneCount ? remainder : kLaneCount;
      visit(RowVector{block, lane, lane_count});
      remainder -= lane_count;
    });
  };
  const size_t whole_end = end_block < width / kBlockSize ? end_block : width / kBlockSize;
  size_t block = first_block;
  for (; block < whole_end; ++block) visit_block(block, kBlockSize);
  if (block < end_block) visit_block(block, width % kBlockSize);
}

/// The same for all blocks.
template <typename Visitor>
void visit_row_vectors(size_t width, Visitor visit) {
  visit_row_vectors(width, 0, (width + kBlockSize - 1) / kBlockSize, visit);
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
    if (operands_.probe_sums != nullptr) write_probe_row(row, next_row, residuals);
    const auto write_object_row = [&](auto mode_count) {
      if (operands_.object_terms.data != nullptr) {
        store_object_terms(row, next_row, residuals, mode_count);
      } else if (operands_.object_sums.data != nullptr) {
        add_object_terms(row, next_row, residuals, mode_count);
      }
    };
    plan_.mode_count == 1 ? write_object_row(std::integral_constant<size_t, 1>())
                          : write_object_row(plan_.mode_count);
  }

  /// The part of write_row for `probe_sums`.
  [[gnu::flatten, gnu::noinline]] void write_probe_row(size_t row, size_t next_row,
                                                       RowResiduals residuals) const {
    for (size_t mode = 0; mode < plan_.mode_count; ++mode) add_probe_terms(mode, row, next_row, residuals);
  }

  /// The part of write_row for `object_sums`.
  void add_object_terms(size_t row, size_t next_row, RowResiduals residuals, auto mode_count) const {
    const FloatVector limit = broadcast_value(operands_.object_quantization.limit);
    const PlanarView<int32_t> sums = operands_.object_sums;
    // An unaligned row has one more cache line than blocks.
    const BeamRow next_beam = get_beam_row(next_row);
    for (size_t block = next_beam.first_block;
         block < next_beam.end_block + (next_beam.first_block < next_beam.end_block); ++block)
      prefetch_pixel(sums, next_row, block * kBlockSize);
    visit_object_terms(row, next_row, residuals, mode_count,
                       [&](RowVector vector, const ComplexVector& terms) {
                         vector.add_terms(round_clamped(terms.real, limit), sums.get_real_row(row));
                         vector.add_terms(round_clamped(terms.imaginary, limit), sums.get_imaginary_row(row));
                       });
  }

 private:
  BeamRow get_whole_row() const { return {{0, static_cast<uint32_t>(plan_.horizontal.block_count)}}; }
  BeamRow get_beam_row(size_t row) const {
    return operands_.beam_rows != nullptr ? operands_.beam_rows[row] : get_whole_row();
  }

  /// Returns the blocks outside which the object's terms round to 0. It does not read the probe.
  BlockRange select_blocks(size_t row, RowResiduals residuals, auto mode_count) const {
    const BeamRow beam = get_beam_row(row);
    if (beam.end_block - beam.first_block == plan_.horizontal.block_count) return beam;
    FloatVector real_sums[kBlockSize / kLaneCount] = {};
    FloatVector imaginary_sums[kBlockSize / kLaneCount] = {};
    const auto add_powers = [&](size_t first_block, size_t end_block) {
      for (size_t mode = 0; mode < mode_count; ++mode) {
        for (size_t block = first_block; block < end_block; ++block) {
          visit_block_vectors([&](size_t lane) {
            const auto [real, imaginary] = load_lanes(residuals.get_block(mode, block), lane);
            const size_t index = lane / kLaneCount;
            real_sums[index] = multiply_add(real, real, real_sums[index]);
            imaginary_sums[index] = multiply_add(imaginary, imaginary, imaginary_sums[index]);
          });
        }
      }
    };
    add_powers(0, beam.first_block);
    add_powers(beam.end_block, plan_.horizontal.block_count);
    // By the Cauchy-Schwarz inequality, these products bound the terms' squares. The limit allows for
    // rounding.
    for (size_t index = 0; index < kBlockSize / kLaneCount; ++index) {
      if (!are_all_below((real_sums[index] + imaginary_sums[index]) * beam.dark_intensity, 0.249f))
        return get_whole_row();
    }
    return beam;
  }

  /// Calls `visit(RowVector, terms)` with the sums of conj(probe) * residual over the modes.
  void visit_object_terms(size_t row, size_t next_row, RowResiduals residuals, auto mode_count,
                          auto visit) const {
    const BlockRange blocks = select_blocks(row, residuals, mode_count);
    if (operands_.term_rows != nullptr) operands_.term_rows[row] = blocks;
    const ComplexBlock* const probe = operands_.probe + get_probe_row_index(plan_, 0, row);
    const ComplexBlock* const next_probe = operands_.probe + get_probe_row_index(plan_, 0, next_row);
    const size_t mode_stride = get_probe_row_index(plan_, 1, 0);
    visit_row_vectors(plan_.horizontal.size, blocks.first_block, blocks.end_block, [&](RowVector vector) {
      const auto compute_term = [&](size_t mode) {
        prefetch_block(next_probe + mode * mode_stride + vector.block, vector.first_lane);
        return multiply_conjugate(load_lanes(residuals.get_block(mode, vector.block), vector.first_lane),
                                  load_lanes(probe[mode * mode_stride + vector.block], vector.first_lane));
      };
      ComplexVector sum = compute_term(0);
      for (size_t mode = 1; mode < mode_count; ++mode) {
        const ComplexVector term = compute_term(mode);
        sum = {sum.real + term.real, sum.imaginary + term.imaginary};
      }
      visit(vector, sum);
    });
  }

  void store_object_terms(size_t row, size_t next_row, RowResiduals residuals, auto mode_count) const {
    const PlanarView<float> output = operands_.object_terms;
    const BeamRow next_beam = get_beam_row(next_row);
    for (size_t block = next_beam.first_block; block < next_beam.end_block; ++block)
      prefetch_pixel(output, next_row, block * kBlockSize);
    visit_object_terms(row, next_row, residuals, mode_count,
                       [&](RowVector vector, const ComplexVector& terms) {
                         const size_t column = vector.block * kBlockSize + vector.first_lane;
                         store_vector(terms.real, output.get_real_row(row) + column);
                         store_vector(terms.imaginary, output.get_imaginary_row(row) + column);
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
