// The algorithm for sides of 16 times a radix (journal/decisions/solver-kernel.md).
//
// Such a transform splits into transforms of size radix over elements that are 16 apart, twiddle factors, and
// transforms of size 16. A slab is a set of rows that are 16 apart. A frame takes three sweeps:
//   1. For each slab, the horizontal pass combines the columns that are 16 apart, and the vertical pass
//      combines the rows. That leaves independent 16 x 16 tiles, with one row in each slab.
//   2. Each tile is transformed, modified and transformed back.
//   3. Sweep 1 is reversed.
// Only sweep 2 moves data between SIMD lanes, and the spectrum is never sorted.
#pragma once

#include "ptycho/solver/kernel/row_operations.h"
#include "ptycho/solver/kernel/spectrum_operations.h"
#include "ptycho/solver/kernel/tile_transform.h"

namespace lockstep::ptycho {
namespace {
namespace tiled {

// Strides in blocks. They suffice for the greatest radix, so that every address in an unrolled transform is a
// pointer plus a constant. Unused pages cost nothing. The padding spreads the rows over the cache sets.
constexpr size_t kMaximumRadix = kTiledRadices[std::extent_v<decltype(kTiledRadices)> - 1];
constexpr size_t kRowStride = kMaximumRadix + 9;
constexpr size_t kRowsStride = kMaximumRadix * kRowStride;
constexpr size_t kSlabStride = kMaximumRadix * kMaximumRadix + 34;
constexpr size_t kModeStride = kBlockSize * kSlabStride + 1;

/// The rows of one slab of one mode, between its horizontal and its vertical pass.
inline ComplexBlock* get_rows(const SimdPlan& plan, size_t mode) { return plan.scratch + mode * kRowsStride; }
/// One tile's spectrum for each mode.
inline ComplexBlock* get_spectra(const SimdPlan& plan) { return get_rows(plan, plan.mode_count); }
/// The slabs of one mode. Block i of each belongs to tile i.
inline ComplexBlock* get_wave(const SimdPlan& plan, size_t mode) {
  return get_spectra(plan) + plan.mode_count * kBlockSize + mode * kModeStride;
}
inline size_t get_scratch_block_count(const SimdPlan& plan) {
  return plan.mode_count * (kRowsStride + kBlockSize + kModeStride);
}

inline size_t get_tile_count(const SimdPlan& plan) {
  return plan.vertical.block_count * plan.horizontal.block_count;
}

/// Returns the row that a sweep accesses after `row`.
inline size_t get_next_row(const SimdPlan& plan, size_t row) {
  return row + kBlockSize < plan.vertical.size ? row + kBlockSize : (row + 1) % kBlockSize;
}

/// Transforms the blocks `load(block_index, first_lane)` into `output`.
template <Direction kDirection, size_t kRadix, typename Load>
void transform_row(const ComplexBlock* twiddles, Load load, ComplexBlock* output) {
  loop_over_block_vectors([&](size_t lane) {
    keep_in_registers(twiddles, output);
    transform_with_twiddles<kDirection, kRadix>(
        [&](size_t block) { return load_lanes(twiddles[block], lane); },
        [&](size_t block) { return load(block, lane); },
        [&](size_t block, const ComplexVector& value) { store_lanes(value, output[block], lane); });
  });
}

/// `input` may equal `output`.
template <Direction kDirection, size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_horizontal_pass(const SimdPlan& plan, const ComplexBlock* input,
                                                         ComplexBlock* output) {
  transform_row<kDirection, kRadix>(
      plan.horizontal.steps->twiddles,
      [&](size_t block, size_t lane) { return load_lanes(input[block], lane); }, output);
}

/// The forward horizontal pass over the rows of `slab` in the product of `object` and one mode of the probe.
template <size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_exit_wave_pass(const SimdPlan& shared_plan,
                                                        PlanarView<const float> object,
                                                        const ComplexBlock* mode, size_t slab) {
  const SimdPlan plan = shared_plan;  // The stores cannot alias it, so it stays in registers.
  const ComplexBlock* const twiddles = plan.horizontal.steps->twiddles;
  ComplexBlock* output = get_rows(plan, 0);
  for (size_t row = slab; row < plan.vertical.size; row += kBlockSize, output += kRowStride) {
    const size_t next_row = get_next_row(plan, row);
    const float* real = object.get_real_row(row);
    const float* imaginary = object.get_imaginary_row(row);
    const ComplexBlock* probe = mode + row * kRadix;
    const float* next_real = object.get_real_row(next_row);
    const float* next_imaginary = object.get_imaginary_row(next_row);
    const ComplexBlock* next_probe = mode + next_row * kRadix;
    // An unaligned row has one more cache line than blocks.
    __builtin_prefetch(next_real + kRadix * kBlockSize - 1);
    __builtin_prefetch(next_imaginary + kRadix * kBlockSize - 1);
    const auto load_product = [&](size_t block, size_t lane) {
      // Each vector of a block prefetches its share of the block's cache lines.
      const float* next_object = lane == 0 ? next_real : next_imaginary;
      const float* next_parts = next_probe->real + lane / kLaneCount * kBlockSize;
      const float* parts = probe->real + lane;
      const float* object_real = real + lane;
      const float* object_imaginary = imaginary + lane;
      hide_origin(next_object, next_parts, parts, object_real, object_imaginary);
      __builtin_prefetch(next_object + block * kBlockSize);
      __builtin_prefetch(next_parts + 2 * block * kBlockSize);
      if constexpr (kLaneCount == kBlockSize) {
        __builtin_prefetch(next_imaginary + block * kBlockSize);
        __builtin_prefetch(next_parts + (2 * block + 1) * kBlockSize);
      }
      return ComplexVector{load_vector<FloatVector>(object_real + block * kBlockSize),
                           load_vector<FloatVector>(object_imaginary + block * kBlockSize)} *
             ComplexVector{load_vector<FloatVector>(parts + 2 * block * kBlockSize),
                           load_vector<FloatVector>(parts + (2 * block + 1) * kBlockSize)};
    };
    transform_row<kForward, kRadix>(twiddles, load_product, output);
  }
}

/// The backward horizontal pass over the rows of `slab` for one mode, and their terms for the sums. At a side
/// of 128, a call for each row would add a tenth of these instructions.
template <size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_term_pass(const SimdPlan& shared_plan,
                                                   const FrameOperands& shared_operands,
                                                   const TermWriter& probe_writer, size_t slab) {
  const ComplexBlock* const twiddles = shared_plan.horizontal.steps->twiddles;
  const SimdPlan plan{shared_plan.vertical, {kRadix * kBlockSize, kRadix}, 1, shared_plan.scratch};
  const FrameOperands operands = shared_operands;
  const TermWriter writer(plan, operands);
  ComplexBlock* blocks = get_rows(plan, 0);
  for (size_t row = slab; row < plan.vertical.size; row += kBlockSize, blocks += kRowStride) {
    transform_row<kBackward, kRadix>(
        twiddles, [&](size_t block, size_t lane) { return load_lanes(blocks[block], lane); }, blocks);
    if (operands.probe_sums != nullptr)
      probe_writer.write_probe_row(row, get_next_row(plan, row), {blocks, 1, 0});
    writer.add_object_terms(row, get_next_row(plan, row), {blocks, 1, 0},
                            std::integral_constant<size_t, 1>());
  }
}

/// Transforms `rows` into slab `slab_index` of `wave`, or the reverse.
template <Direction kDirection, size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_vertical_pass(const SimdPlan& plan, ComplexBlock* rows,
                                                       ComplexBlock* wave, size_t slab_index) {
  const ComplexBlock* twiddles = plan.vertical.steps->twiddles;
  ComplexBlock* slab = wave + slab_index * kSlabStride;
  for (const ComplexBlock* end = rows + plan.horizontal.block_count; rows != end; ++rows, slab += kRadix) {
    loop_over_block_vectors([&](size_t lane) {
      keep_in_registers(twiddles, slab, rows);
      transform_with_twiddles<kDirection, kRadix>(
          [&](size_t index) { return broadcast_lane(twiddles[index], slab_index); },
          [&](size_t index) {
            return load_lanes(kDirection == kForward ? rows[index * kRowStride] : slab[index], lane);
          },
          [&](size_t index, const ComplexVector& value) {
            store_lanes(value, kDirection == kForward ? slab[index] : rows[index * kRowStride], lane);
          });
    });
  }
}

template <Direction kDirection>
[[gnu::flatten]] void transform_slab(const SimdPlan& plan, ComplexBlock* rows, size_t mode, size_t slab) {
  dispatch_radix<kTiledRadices>(plan.vertical.block_count, [&](auto radix) {
    run_vertical_pass<kDirection, decltype(radix)::value>(plan, rows, get_wave(plan, mode), slab);
  });
}

/// Calls `visit(radix, row, blocks)` for each row of `slab`. `blocks` is that row in get_rows of mode 0.
template <typename Visitor>
void visit_slab_rows(const SimdPlan& plan, size_t slab, Visitor visit) {
  dispatch_radix<kTiledRadices>(plan.horizontal.block_count, [&](auto radix) {
    for (size_t index = 0; index < plan.vertical.block_count; ++index)
      visit(radix, slab + index * kBlockSize, get_rows(plan, 0) + index * kRowStride);
  });
}

/// Sweep 3. `process_row(radix, row, blocks)` runs the horizontal passes of a row of all modes, which are
/// kRowsStride apart in `blocks`.
template <typename ProcessRow>
void sweep_backward(const SimdPlan& plan, size_t mode_count, ProcessRow process_row) {
  for (size_t slab = 0; slab < kBlockSize; ++slab) {
    for (size_t mode = 0; mode < mode_count; ++mode)
      transform_slab<kBackward>(plan, get_rows(plan, mode), mode, slab);
    visit_slab_rows(plan, slab, process_row);
  }
}

[[gnu::flatten, gnu::noinline]] inline void transform_tile_forward(const ComplexBlock* tile,
                                                                   ComplexBlock* spectrum) {
  TileTransform<kSlabStride> transform;
  transform.start_forward(tile);
  unroll_quarters([&](auto quarter, size_t lane, FourVectors& values) {
    transform.finish_forward(quarter, lane, values);
    unroll_loop<4>(
        [&](size_t index) { prefetch_block(tile + 1 + (quarter + 4 * index) * kSlabStride, lane); });
    store_four(values, spectrum + quarter, 4, lane);
  });
}

[[gnu::flatten, gnu::noinline]] inline void transform_tile_backward(const ComplexBlock* spectrum,
                                                                    ComplexBlock* tile) {
  TileTransform<kSlabStride> transform;
  visit_quarters([&](size_t quarter, size_t lane, FourVectors& values) {
    load_four(spectrum + quarter, 4, lane, values);
    transform.start_backward(quarter, lane, values);
  });
  transform.finish_backward(tile);
}

/// With one mode, the spectrum never leaves the registers.
template <typename Pixel>
[[gnu::flatten, gnu::noinline]] void project_single_mode(ComplexBlock* tile, const Pixel* pixels,
                                                         ModulusProjection& __restrict projection) {
  TileTransform<kSlabStride> transform;
  transform.start_forward(tile);
  unroll_quarters([&](auto quarter, size_t lane, FourVectors& values) {
    transform.finish_forward(quarter, lane, values);
    unroll_loop<4>([&](size_t index) {
      prefetch_block(tile + 1 + (quarter + 4 * index) * kSlabStride, lane);
      const Pixel* block_pixels = pixels + (quarter + 4 * index) * kBlockSize;
      values[index] =
          values[index] * projection.compute_factors(add_power(values[index]), block_pixels, lane);
    });
    transform.start_backward(quarter, lane, values);
  });
  transform.finish_backward(tile);
}

template <typename Pixel>
void project_tile(const SimdPlan& plan, size_t tile, const Pixel* pixels, ModulusProjection& projection) {
  if (plan.mode_count == 1) return project_single_mode(get_wave(plan, 0) + tile, pixels, projection);
  ComplexBlock* spectra = get_spectra(plan);
  for (size_t mode = 0; mode < plan.mode_count; ++mode)
    transform_tile_forward(get_wave(plan, mode) + tile, spectra + mode * kBlockSize);
  projection.project_blocks(spectra, kBlockSize, plan.mode_count, pixels);
  for (size_t mode = 0; mode < plan.mode_count; ++mode)
    transform_tile_backward(spectra + mode * kBlockSize, get_wave(plan, mode) + tile);
}

[[gnu::flatten]] inline FrameFit project_frame(const SimdPlan& plan, const FrameOperands& operands,
                                               float amplitude_scale) {
  // All modes process a slab while the object's rows are in the cache.
  for (size_t slab = 0; slab < kBlockSize; ++slab) {
    for (size_t mode = 0; mode < plan.mode_count; ++mode) {
      dispatch_radix<kTiledRadices>(plan.horizontal.block_count, [&](auto radix) {
        run_exit_wave_pass<decltype(radix)::value>(plan, operands.object,
                                                   operands.probe + get_probe_row_index(plan, mode, 0), slab);
      });
      transform_slab<kForward>(plan, get_rows(plan, 0), mode, slab);
    }
  }
  ModulusProjection projection(plan.vertical.size * plan.horizontal.size, operands.object_quantization.scale,
                               amplitude_scale);
  dispatch_pixels(operands, [&](const auto* pixels) {
    for (size_t tile = 0; tile < get_tile_count(plan); ++tile)
      project_tile(plan, tile, pixels + tile * kBlockSize * kBlockSize, projection);
  });
  return projection.get_fit();
}

[[gnu::flatten]] inline void write_terms(const SimdPlan& plan, const FrameOperands& operands) {
  const TermWriter writer(plan, operands);
  if (plan.mode_count == 1 && operands.object_sums.data != nullptr && operands.object_terms.data == nullptr) {
    for (size_t slab = 0; slab < kBlockSize; ++slab) {
      transform_slab<kBackward>(plan, get_rows(plan, 0), 0, slab);
      dispatch_radix<kTiledRadices>(plan.horizontal.block_count, [&](auto radix) {
        run_term_pass<decltype(radix)::value>(plan, operands, writer, slab);
      });
    }
    return;
  }
  sweep_backward(plan, plan.mode_count, [&](auto radix, size_t row, ComplexBlock* blocks) {
    for (size_t mode = 0; mode < plan.mode_count; ++mode) {
      ComplexBlock* mode_blocks = blocks + mode * kRowsStride;
      run_horizontal_pass<kBackward, decltype(radix)::value>(plan, mode_blocks, mode_blocks);
    }
    writer.write_row(row, get_next_row(plan, row), {blocks, 1, kRowsStride});
  });
}

inline void compute_spectrum(const SimdPlan& plan, const ComplexBlock* mode, ComplexBlock* spectrum) {
  ComplexBlock* wave = get_wave(plan, 0);
  for (size_t slab = 0; slab < kBlockSize; ++slab) {
    visit_slab_rows(plan, slab, [&](auto radix, size_t row, ComplexBlock* blocks) {
      run_horizontal_pass<kForward, decltype(radix)::value>(plan, mode + row * radix, blocks);
    });
    transform_slab<kForward>(plan, get_rows(plan, 0), 0, slab);
  }
  for (size_t tile = 0; tile < get_tile_count(plan); ++tile)
    transform_tile_forward(wave + tile, spectrum + tile * kBlockSize);
}

inline void compute_shifted_mode(const SimdPlan& plan, const ComplexBlock* spectrum,
                                 const ComplexBlock* vertical_ramp, const ComplexBlock* horizontal_ramp,
                                 ComplexBlock* mode) {
  ComplexBlock* tile = get_wave(plan, 0);
  for (size_t column = 0; column < plan.horizontal.block_count; ++column) {
    for (size_t row = 0; row < plan.vertical.block_count; ++row, ++tile, spectrum += kBlockSize) {
      multiply_by_ramps(spectrum, kBlockSize, vertical_ramp[row], horizontal_ramp + column,
                        get_spectra(plan));
      transform_tile_backward(get_spectra(plan), tile);
    }
  }
  sweep_backward(plan, 1, [&](auto radix, size_t row, const ComplexBlock* blocks) {
    run_horizontal_pass<kBackward, decltype(radix)::value>(plan, blocks, mode + row * radix);
  });
}

constexpr SimdPasses kPasses{get_scratch_block_count, project_frame, write_terms, compute_spectrum,
                             compute_shifted_mode};

}  // namespace tiled
}  // namespace
}  // namespace lockstep::ptycho
