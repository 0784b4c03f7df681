#include "ptycho/solver/kernel/simd_kernel.h"

#include <numbers>
#include <numeric>
#include <optional>

#include "ptycho/solver/fft/fourier_transform.h"

namespace lockstep::ptycho {
namespace {

using Radices = std::vector<size_t>;

/// Returns the fewest kStripRadices with the product `size`, and among those the ones with the least sum.
std::optional<Radices> factorize_size(size_t size, size_t maximum_radix = SIZE_MAX) {
  if (size == 1) return Radices();
  const auto get_cost = [](const Radices& radices) {
    return std::pair(radices.size(), std::reduce(radices.begin(), radices.end()));
  };
  std::optional<Radices> best;
  for (const size_t radix : kStripRadices) {
    if (radix > std::min(size, maximum_radix) || size % radix != 0) continue;
    std::optional<Radices> radices = factorize_size(size / radix, radix);
    if (!radices) continue;
    radices->push_back(radix);
    if (!best || get_cost(*radices) < get_cost(*best)) best = std::move(radices);
  }
  return best;
}

bool is_tiled_side(uint32_t side) {
  return side % kBlockSize == 0 && std::ranges::binary_search(kTiledRadices, side / kBlockSize);
}

size_t get_block_count(size_t size) { return (size + kBlockSize - 1) / kBlockSize; }

void set_lane(ComplexBlock& block, size_t lane, Complex value) {
  block.real[lane] = value.real();
  block.imaginary[lane] = value.imag();
}

std::vector<ComplexBlock> make_twiddles(size_t radix, size_t span) {
  std::vector<ComplexBlock> blocks(get_block_count(span) * radix);
  for (size_t offset = 0; offset < span; ++offset) {
    for (size_t output = 0; output < radix; ++output) {
      const double turns = static_cast<double>(output * offset) / static_cast<double>(radix * span);
      set_lane(blocks[offset / kBlockSize * radix + output], offset % kBlockSize,
               Complex(std::polar(1.0, -2 * std::numbers::pi * turns)));
    }
  }
  return blocks;
}

/// The transform of one dimension. Its output is not sorted by frequency.
class AxisTransform {
 public:
  AxisTransform(uint32_t size, const Radices& radices) : size_(size) {
    size_t span = size;
    for (const size_t radix : radices) {
      span /= radix;
      steps_.push_back({radix, span, twiddles_.emplace_back(make_twiddles(radix, span)).data()});
    }
    for (const TransformStep& step : steps_) {
      const size_t count = output_indices_.size();
      for (size_t index = count; index < count * step.radix; ++index) {
        output_indices_.push_back(output_indices_[index - count] + step.span);
      }
    }
  }
  AxisTransform(const AxisTransform&) = delete;
  AxisTransform& operator=(const AxisTransform&) = delete;

  AxisPlan get_plan() const { return {size_, get_block_count(size_), steps_.data(), steps_.size()}; }

  size_t get_output_index(uint32_t centred_index) const {
    return output_indices_[get_transform_index(centred_index, size_)];
  }

  /// Includes the normalization of this dimension.
  std::vector<ComplexBlock> make_ramp_blocks(double shift) const {
    const std::vector<Complex> ramp = make_shift_ramp(size_, shift);
    std::vector<ComplexBlock> blocks(get_block_count(size_));
    for (size_t frequency = 0; frequency < size_; ++frequency) {
      const size_t index = output_indices_[frequency];
      set_lane(blocks[index / kBlockSize], index % kBlockSize, ramp[frequency] / static_cast<float>(size_));
    }
    return blocks;
  }

 private:
  uint32_t size_;
  std::vector<std::vector<ComplexBlock>> twiddles_;
  std::vector<TransformStep> steps_;
  std::vector<size_t> output_indices_{0};  ///< For each frequency.
};

class SimdKernel final : public FrameKernel {
 public:
  SimdKernel(const SimdPasses& passes, FrameShape shape, uint32_t mode_count, const Radices& vertical_radices,
             const Radices& horizontal_radices, size_t group_width)
      : passes_(passes),
        shape_(shape),
        group_width_(group_width),
        vertical_(shape.height, vertical_radices),
        horizontal_(shape.width, horizontal_radices),
        plan_{vertical_.get_plan(), horizontal_.get_plan(), mode_count},
        scratch_(std::make_unique_for_overwrite<ComplexBlock[]>(passes.get_scratch_block_count(plan_))) {
    plan_.scratch = scratch_.get();
  }

  /// The transforms' outputs are ordered by group of `group_width_` columns, band of kBlockSize rows, column
  /// and row. The last band may have fewer rows.
  std::vector<uint32_t> make_pixel_order() const override {
    std::vector<std::pair<size_t, size_t>> columns;
    for (uint32_t column = 0; column < shape_.width; ++column) {
      const size_t index = horizontal_.get_output_index(column);
      columns.emplace_back(index / group_width_ * group_width_ * shape_.height, index % group_width_);
    }
    std::vector<uint32_t> order;
    order.reserve(shape_.pixel_count());
    for (uint32_t row = 0; row < shape_.height; ++row) {
      const size_t index = vertical_.get_output_index(row);
      const size_t band_start = index / kBlockSize * kBlockSize;
      const size_t band_height = std::min(kBlockSize, shape_.height - band_start);
      const size_t row_offset = band_start * group_width_ + index % kBlockSize;
      for (const auto& [group_offset, column] : columns)
        order.push_back(group_offset + row_offset + column * band_height);
    }
    return order;
  }

  void compute_spectrum(const ComplexBlock* mode, std::vector<ComplexBlock>& spectrum) override {
    spectrum.resize(plan_.vertical.block_count * shape_.width);
    passes_.compute_spectrum(plan_, mode, spectrum.data());
  }

  void compute_shifted_mode(std::span<const ComplexBlock> spectrum, Position shift,
                            ComplexBlock* mode) override {
    passes_.compute_shifted_mode(plan_, spectrum.data(), vertical_.make_ramp_blocks(shift.row).data(),
                                 horizontal_.make_ramp_blocks(shift.column).data(), mode);
  }

 private:
  FrameFit project_frame(const FrameOperands& operands, float amplitude_scale) override {
    return passes_.project_frame(plan_, operands, amplitude_scale);
  }
  void write_terms(const FrameOperands& operands) override { passes_.write_terms(plan_, operands); }

  SimdPasses passes_;
  FrameShape shape_;
  size_t group_width_;
  AxisTransform vertical_;
  AxisTransform horizontal_;
  SimdPlan plan_;
  std::unique_ptr<ComplexBlock[]> scratch_;
};

}  // namespace

bool is_simd_shape(FrameShape shape) { return factorize_size(shape.height) && factorize_size(shape.width); }

std::unique_ptr<FrameKernel> make_simd_kernel(const SimdAlgorithms& algorithms, FrameShape shape,
                                              uint32_t mode_count) {
  if (is_tiled_side(shape.height) && is_tiled_side(shape.width)) {
    return std::make_unique<SimdKernel>(algorithms.tiled, shape, mode_count,
                                        Radices{shape.height / kBlockSize, 4, 4},
                                        Radices{shape.width / kBlockSize, kBlockSize}, kBlockSize);
  }
  return std::make_unique<SimdKernel>(algorithms.strip, shape, mode_count,
                                      factorize_size(shape.height).value(),
                                      factorize_size(shape.width).value(), shape.width);
}

}  // namespace lockstep::ptycho
