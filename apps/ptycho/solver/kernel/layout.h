// The memory layouts of the solver's arrays. Real and imaginary parts are apart, so that SIMD code needs no
// shuffles for complex arithmetic.
#pragma once

#include <cstddef>
#include <cstdint>

#include "ptycho/formats/pixel_type.h"

namespace lockstep::ptycho {

/// The number of consecutive pixels of a row in one block.
inline constexpr size_t kBlockSize = 16;

template <typename Value>
struct alignas(64) Block {
  Value real[kBlockSize];
  Value imaginary[kBlockSize];
};

using ComplexBlock = Block<float>;
using SumBlock = Block<int32_t>;

/// A probe mode is a row-major array of blocks. Each row is padded with zeros to whole blocks.
struct ProbeLayout {
  ProbeLayout(size_t height, size_t width)
      : row_count(height), row_block_count((width + kBlockSize - 1) / kBlockSize) {}

  size_t get_block_count() const { return row_count * row_block_count; }
  /// The pixel is element `column` % kBlockSize of this block.
  size_t get_block_index(size_t row, size_t column) const {
    return row * row_block_count + column / kBlockSize;
  }
  /// The index in a real array that has kBlockSize values per block.
  size_t get_pixel_index(size_t row, size_t column) const {
    return get_block_index(row, column) * kBlockSize + column % kBlockSize;
  }

  size_t row_count;
  size_t row_block_count;
};

/// A complex image in which each row of real parts is followed by its row of imaginary parts.
template <typename Value>
struct PlanarView {
  Value* data = nullptr;
  size_t stride = 0;  ///< The elements from a real part to its imaginary part: half of a row's stride.

  [[gnu::always_inline]] Value* get_real_row(size_t row) const { return data + 2 * row * stride; }
  [[gnu::always_inline]] Value* get_imaginary_row(size_t row) const { return data + (2 * row + 1) * stride; }
};

/// Returns a PlanarView::stride for `width` pixels: an odd number of cache lines, so that the rows of a tile
/// are aligned and use all cache sets.
constexpr size_t get_planar_stride(size_t width) {
  return ((width + kBlockSize - 1) / kBlockSize | 1) * kBlockSize;
}

/// A term becomes the integer nearest to clamp(term * scale, -limit, limit).
struct Quantization {
  float scale = 1;
  float limit = 0;
};

/// Consecutive blocks of one row.
struct BlockRange {
  uint32_t first_block = 0;
  uint32_t end_block = 0;
};

/// The blocks of one row of the probe that the beam illuminates.
struct BeamRow : BlockRange {
  float dark_intensity = 0;  ///< No pixel of the other blocks has more, summed over the modes.
};

/// Sums over a frame's valid pixels, of its measured amplitudes a and its modelled amplitudes m.
struct FrameFit {
  float error = 0;          ///< Of (a - m)^2.
  float exposure_term = 0;  ///< Of m (a - m). It is 0 if no multiple of the model fits better.
};

/// The operands of one frame's gradient terms. An output that is null is not computed.
struct FrameOperands {
  const void* pixels = nullptr;               ///< In the kernel's pixel order.
  PixelType pixel_type = PixelType::kUint16;  ///< kUint16 for counts or kFloat32 for intensities.
  PlanarView<const float> object;             ///< At the frame's top-left corner, like `object_sums`.
  PlanarView<int32_t> object_sums;
  const ComplexBlock* probe = nullptr;  ///< Consecutive modes, like `probe_sums`.
  SumBlock* probe_sums = nullptr;
  Quantization object_quantization;
  Quantization probe_quantization;
  /// Receives the terms of `object_sums` in their place, with their scale but neither clamped nor rounded. It
  /// may equal `object`. Its rows must have room for whole blocks.
  PlanarView<float> object_terms;
  /// Optional, for each row of `probe`. It lets a kernel omit the object's terms that would round to 0. They
  /// keep their values in `object_terms`.
  const BeamRow* beam_rows = nullptr;
  /// Optional, for each row. Receives the blocks whose terms for the object were not omitted.
  BlockRange* term_rows = nullptr;
  /// The sum of the valid pixels. Unless it is 0, the frame's exposure is fitted, as in
  /// select_amplitude_scale.
  float total_intensity = 0;
  float* exposure = nullptr;  ///< Optional. Receives the fitted intensity, relative to the model.

  [[gnu::always_inline]] bool has_output() const {
    return object_sums.data != nullptr || object_terms.data != nullptr || probe_sums != nullptr;
  }
};

}  // namespace lockstep::ptycho
