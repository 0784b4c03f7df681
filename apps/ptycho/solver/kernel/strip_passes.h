// The algorithm for sides that are any product of small radices (journal/decisions/solver-kernel.md).
//
// A line is a sequence of blocks whose 16 lanes are transformed independently. A strip of 16 columns is a
// line as it is stored. A band of 16 rows becomes one by transposition. The spectrum is never sorted.
#pragma once

#include <new>

#include "ptycho/solver/kernel/row_operations.h"
#include "ptycho/solver/kernel/simd_transform.h"
#include "ptycho/solver/kernel/simd_transpose.h"
#include "ptycho/solver/kernel/spectrum_operations.h"

namespace lockstep::ptycho {
namespace {
namespace strip {

/// In blocks. It is odd, so that the blocks of a row use all cache sets.
inline size_t get_strip_stride(const SimdPlan& plan) { return plan.vertical.block_count * kBlockSize + 1; }
inline size_t get_mode_stride(const SimdPlan& plan) {
  return plan.horizontal.block_count * get_strip_stride(plan);
}

/// The strips of one mode.
inline ComplexBlock* get_wave(const SimdPlan& plan, size_t mode) {
  return plan.scratch + mode * get_mode_stride(plan);
}
/// The measured pixels of the last band, padded to kBlockSize rows.
inline ComplexBlock* get_padded_pixels(const SimdPlan& plan) { return get_wave(plan, plan.mode_count); }
/// The line of one band, for each mode.
inline ComplexBlock* get_spectra(const SimdPlan& plan) {
  return get_padded_pixels(plan) + plan.horizontal.size;
}
inline size_t get_scratch_block_count(const SimdPlan& plan) {
  return plan.mode_count * (get_mode_stride(plan) + plan.horizontal.size) + plan.horizontal.size + kBlockSize;
}

/// Zeroes the blocks that complete the last tile of `line`.
inline void clear_padding(const AxisPlan& axis, ComplexBlock* line) {
  for (size_t index = axis.size; index % kBlockSize != 0; ++index) line[index] = {};
}

template <Direction kDirection, size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_step(const TransformStep& step, ComplexBlock* line, size_t size,
                                              size_t lane_count) {
  const size_t span = step.span;
  for (ComplexBlock* group = line; group < line + size; group += kRadix * span) {
    for (size_t lane = 0; lane < lane_count; lane += kLaneCount) {
      if (span == 1) {
        transform_values<kDirection, kRadix>(
            [&](size_t index) { return load_lanes(group[index], lane); },
            [&](size_t index, const ComplexVector& value) { store_lanes(value, group[index], lane); });
        continue;
      }
      for (size_t offset = 0; offset < span; ++offset) {
        const ComplexBlock* twiddles = step.twiddles + offset / kBlockSize * kRadix;
        ComplexBlock* blocks = group + offset;
        keep_in_registers(twiddles, blocks);
        transform_with_twiddles<kDirection, kRadix>(
            [&](size_t index) { return broadcast_lane(twiddles[index], offset % kBlockSize); },
            [&](size_t index) { return load_lanes(blocks[index * span], lane); },
            [&](size_t index, const ComplexVector& value) {
              store_lanes(value, blocks[index * span], lane);
            });
      }
    }
  }
}

/// Returns how many of the kBlockSize elements of block `block` lie within `axis`.
inline size_t get_lane_count(const AxisPlan& axis, size_t block) {
  return block + 1 < axis.block_count ? kBlockSize : axis.size - block * kBlockSize;
}

/// Transforms at least the first `lane_count` lanes in place.
template <Direction kDirection>
[[gnu::noinline]] void transform_line(const AxisPlan& axis, ComplexBlock* line, size_t lane_count) {
  for (size_t index = 0; index < axis.step_count; ++index) {
    const TransformStep& step = axis.steps[kDirection == kForward ? index : axis.step_count - 1 - index];
    dispatch_radix<kStripRadices>(step.radix, [&](auto radix) {
      run_step<kDirection, decltype(radix)::value>(step, line, axis.size, lane_count);
    });
  }
}

template <Direction kDirection>
void transform_strips(const SimdPlan& plan, ComplexBlock* wave) {
  for (size_t strip = 0; strip < plan.horizontal.block_count; ++strip, wave += get_strip_stride(plan)) {
    transform_line<kDirection>(plan.vertical, wave, get_lane_count(plan.horizontal, strip));
    if (kDirection == kForward) clear_padding(plan.vertical, wave);
  }
}

/// Both directions overwrite the blocks that complete the last tile of `line`.
inline void transform_band_forward(const SimdPlan& plan, const ComplexBlock* wave, size_t band,
                                   ComplexBlock* line) {
  for (size_t strip = 0; strip < plan.horizontal.block_count; ++strip) {
    transpose_tile(wave + strip * get_strip_stride(plan) + band * kBlockSize, line + strip * kBlockSize);
  }
  transform_line<kForward>(plan.horizontal, line, get_lane_count(plan.vertical, band));
}

inline void transform_band_backward(const SimdPlan& plan, ComplexBlock* line, size_t band,
                                    ComplexBlock* wave) {
  transform_line<kBackward>(plan.horizontal, line, get_lane_count(plan.vertical, band));
  clear_padding(plan.horizontal, line);
  for (size_t strip = 0; strip < plan.horizontal.block_count; ++strip) {
    transpose_tile(line + strip * kBlockSize, wave + strip * get_strip_stride(plan) + band * kBlockSize);
  }
}

/// Returns kBlockSize pixels for each column of band `band`. Those below the frame are invalid.
template <typename Pixel>
const Pixel* get_band_pixels(const SimdPlan& plan, const Pixel* frame, size_t band) {
  const Pixel* pixels = frame + band * kBlockSize * plan.horizontal.size;
  const size_t row_count = get_lane_count(plan.vertical, band);
  if (row_count == kBlockSize) return pixels;
  const size_t width = plan.horizontal.size;
  auto* padded = new (get_padded_pixels(plan)) Pixel[width * kBlockSize];
  for (size_t index = 0; index < width * kBlockSize; ++index) padded[index] = static_cast<Pixel>(-1);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t column = 0; column < width; ++column)
      padded[column * kBlockSize + row] = pixels[column * row_count + row];
  }
  return padded;
}

[[gnu::flatten, gnu::noinline]] inline void compute_exit_wave(const SimdPlan plan,
                                                              PlanarView<const float> object,
                                                              const ComplexBlock* probe, ComplexBlock* wave) {
  constexpr size_t kPrefetchRowCount = 4;
  for (size_t row = 0; row < plan.vertical.size; ++row, probe += plan.horizontal.block_count) {
    visit_row_vectors(plan.horizontal.size, [&](RowVector vector) {
      prefetch_parts(object.get_real_row(row + kPrefetchRowCount) + vector.block * kBlockSize, object.stride,
                     vector.first_lane);
      store_lanes(vector.load_pixels(object, row) * load_lanes(probe[vector.block], vector.first_lane),
                  wave[vector.block * get_strip_stride(plan) + row], vector.first_lane);
    });
  }
}

inline FrameFit project_frame(const SimdPlan& plan, const FrameOperands& operands, float amplitude_scale) {
  const size_t height = plan.vertical.size;
  const size_t width = plan.horizontal.size;
  for (size_t mode = 0; mode < plan.mode_count; ++mode) {
    compute_exit_wave(plan, operands.object, operands.probe + get_probe_row_index(plan, mode, 0),
                      get_wave(plan, mode));
    transform_strips<kForward>(plan, get_wave(plan, mode));
  }
  ModulusProjection projection(height * width, operands.object_quantization.scale, amplitude_scale);
  const size_t output_mode_count = operands.has_output() ? plan.mode_count : 0;
  ComplexBlock* spectra = get_spectra(plan);
  for (size_t band = 0; band < plan.vertical.block_count; ++band) {
    // A mode's padding overlaps the next mode's line, which determines the order of both loops.
    for (size_t mode = 0; mode < plan.mode_count; ++mode)
      transform_band_forward(plan, get_wave(plan, mode), band, spectra + mode * width);
    dispatch_pixels(operands, [&](const auto* pixels) {
      projection.project_blocks(spectra, width, plan.mode_count, get_band_pixels(plan, pixels, band));
    });
    for (size_t mode = output_mode_count; mode-- > 0;)
      transform_band_backward(plan, spectra + mode * width, band, get_wave(plan, mode));
  }
  return projection.get_fit();
}

inline void write_terms(const SimdPlan& plan, const FrameOperands& operands) {
  const size_t height = plan.vertical.size;
  for (size_t mode = 0; mode < plan.mode_count; ++mode)
    transform_strips<kBackward>(plan, get_wave(plan, mode));
  const TermWriter writer(plan, operands);
  for (size_t row = 0; row < height; ++row) {
    writer.write_row(row, row + 1 < height ? row + 1 : 0,
                     {get_wave(plan, 0) + row, get_strip_stride(plan), get_mode_stride(plan)});
  }
}

/// Calls `visit(index in ProbeLayout, block)` for each block of the first mode's wave.
template <typename Visitor>
void visit_wave_blocks(const SimdPlan plan, Visitor visit) {
  for (size_t row = 0; row < plan.vertical.size; ++row) {
    for (size_t strip = 0; strip < plan.horizontal.block_count; ++strip) {
      visit(get_probe_row_index(plan, 0, row) + strip,
            get_wave(plan, 0)[strip * get_strip_stride(plan) + row]);
    }
  }
}

inline void copy_block(const ComplexBlock& source, ComplexBlock& destination) {
  visit_block_vectors([&](size_t lane) { store_lanes(load_lanes(source, lane), destination, lane); });
}

inline void compute_spectrum(const SimdPlan& plan, const ComplexBlock* mode, ComplexBlock* spectrum) {
  visit_wave_blocks(plan, [&](size_t index, ComplexBlock& block) { copy_block(mode[index], block); });
  transform_strips<kForward>(plan, get_wave(plan, 0));
  for (size_t band = 0; band < plan.vertical.block_count; ++band, spectrum += plan.horizontal.size) {
    transform_band_forward(plan, get_wave(plan, 0), band, get_spectra(plan));
    __builtin_memcpy(spectrum, get_spectra(plan), plan.horizontal.size * sizeof(ComplexBlock));
  }
}

inline void compute_shifted_mode(const SimdPlan& plan, const ComplexBlock* spectrum,
                                 const ComplexBlock* vertical_ramp, const ComplexBlock* horizontal_ramp,
                                 ComplexBlock* mode) {
  for (size_t band = 0; band < plan.vertical.block_count; ++band, spectrum += plan.horizontal.size) {
    multiply_by_ramps(spectrum, plan.horizontal.size, vertical_ramp[band], horizontal_ramp,
                      get_spectra(plan));
    transform_band_backward(plan, get_spectra(plan), band, get_wave(plan, 0));
  }
  transform_strips<kBackward>(plan, get_wave(plan, 0));
  visit_wave_blocks(plan, [&](size_t index, const ComplexBlock& block) { copy_block(block, mode[index]); });
}

constexpr SimdPasses kPasses{get_scratch_block_count, project_frame, write_terms, compute_spectrum,
                             compute_shifted_mode};

}  // namespace strip
}  // namespace
}  // namespace lockstep::ptycho
