#include "ptycho/solver/kernel/tiled_kernel.h"

#include <numbers>

#include "ptycho/solver/fft/fourier_transform.h"

namespace lockstep::ptycho {
namespace {

/// Returns the blocks whose elements are `get_value(block_index, lane)`.
template <typename Function>
std::vector<ComplexBlock> generate_blocks(size_t block_count, Function get_value) {
  std::vector<ComplexBlock> blocks(block_count);
  for (size_t block = 0; block < block_count; ++block) {
    for (size_t lane = 0; lane < kBlockSize; ++lane) {
      const Complex value(get_value(block, lane));
      blocks[block].real[lane] = value.real();
      blocks[block].imaginary[lane] = value.imag();
    }
  }
  return blocks;
}

std::vector<ComplexBlock> make_twiddles(uint32_t side) {
  return generate_blocks(side / kBlockSize, [&](size_t block, size_t lane) {
    return std::polar(1.0, -2 * std::numbers::pi * static_cast<double>(block * lane) / side);
  });
}

/// Includes the normalization of this dimension.
std::vector<ComplexBlock> make_shift_filter(uint32_t side, double shift) {
  const std::vector<Complex> ramp = make_shift_ramp(side, shift);
  const size_t radix = side / kBlockSize;
  return generate_blocks(radix, [&](size_t block, size_t lane) {
    return ramp[block + lane * radix] / static_cast<float>(side);
  });
}

class TiledKernel final : public FrameKernel {
 public:
  TiledKernel(const TiledPasses& passes, FrameShape shape, uint32_t mode_count)
      : passes_(passes),
        shape_(shape),
        vertical_twiddles_(make_twiddles(shape.height)),
        horizontal_twiddles_(make_twiddles(shape.width)),
        spectra_(mode_count),
        plan_{.vertical_radix = shape.height / kBlockSize,
              .horizontal_radix = shape.width / kBlockSize,
              .mode_count = mode_count,
              .vertical_twiddles = vertical_twiddles_.data(),
              .horizontal_twiddles = horizontal_twiddles_.data(),
              .spectra = spectra_.data()} {
    // Odd strides spread the inputs of a butterfly over the cache sets.
    plan_.row_stride = plan_.horizontal_radix + 1;
    plan_.band_stride = kBlockSize * plan_.row_stride + 1;
    plan_.mode_stride = plan_.vertical_radix * plan_.band_stride;
    waves_ = std::make_unique_for_overwrite<ComplexBlock[]>(mode_count * plan_.mode_stride);
    plan_.waves = waves_.get();
  }

  /// The spectrum is stored tile by tile, and each tile is transposed.
  std::vector<uint32_t> make_pixel_order() const override {
    constexpr size_t kTilePixelCount = kBlockSize * kBlockSize;
    std::vector<uint32_t> column_offsets(shape_.width);
    for (uint32_t column = 0; column < shape_.width; ++column) {
      const size_t index = get_transform_index(column, shape_.width);
      column_offsets[column] =
          index % plan_.horizontal_radix * kTilePixelCount + index / plan_.horizontal_radix * kBlockSize;
    }
    std::vector<uint32_t> order;
    order.reserve(shape_.pixel_count());
    for (uint32_t row = 0; row < shape_.height; ++row) {
      const size_t index = get_transform_index(row, shape_.height);
      const size_t row_offset = index % plan_.vertical_radix * plan_.horizontal_radix * kTilePixelCount +
                                index / plan_.vertical_radix;
      for (const uint32_t column_offset : column_offsets) order.push_back(row_offset + column_offset);
    }
    return order;
  }

  float accumulate_gradients(const FrameOperands& operands) override {
    return passes_.accumulate_gradients(plan_, operands);
  }

  void shift_mode(Position shift, ComplexBlock* mode) override {
    passes_.filter_mode(plan_, make_shift_filter(shape_.height, shift.row).data(),
                        make_shift_filter(shape_.width, shift.column).data(), mode);
  }

 private:
  TiledPasses passes_;
  FrameShape shape_;
  std::vector<ComplexBlock> vertical_twiddles_;
  std::vector<ComplexBlock> horizontal_twiddles_;
  std::vector<Tile> spectra_;
  std::unique_ptr<ComplexBlock[]> waves_;
  TiledPlan plan_;
};

}  // namespace

std::unique_ptr<FrameKernel> make_tiled_kernel(const TiledPasses& passes, FrameShape shape,
                                               uint32_t mode_count) {
  return std::make_unique<TiledKernel>(passes, shape, mode_count);
}

}  // namespace lockstep::ptycho
