// The passes of the tiled kernel (journal/solver-kernel.md).
//
// A transform of side 16 * radix splits into transforms of size radix over elements that are 16 apart,
// twiddle factors, and transforms of size 16. In two dimensions:
//   1. The vertical pass combines rows that are 16 apart. It leaves independent bands of 16 rows.
//   2. The horizontal pass combines a band's columns that are 16 apart. It leaves independent 16 x 16 tiles.
//   3. Each tile is transformed, modified and transformed back, and steps 2 and 1 are reversed.
// A band stays in the L1 cache from step 2 to its reversal, only step 3 moves data between SIMD lanes, the
// spectrum is never sorted, and all pointwise work is fused into the loads and stores of these passes.
#pragma once

#include "ptycho/solver/kernel/simd_transform.h"

namespace lockstep::ptycho {
namespace {

/// Keeps the projection finite where the model is 0.
constexpr float kMinimumPower = 1e-12f;
/// A frame comes from main memory in bursts of one tile, which the hardware prefetcher does not anticipate.
constexpr size_t kPrefetchDistancePixels = 2 * kBlockSize * kBlockSize;

/// Calls `function` with `radix` as a std::integral_constant.
template <size_t kRadix = kMinimumRadix, typename Function>
void dispatch_radix(size_t radix, Function function) {
  if (radix == kRadix) return function(std::integral_constant<size_t, kRadix>());
  if constexpr (kRadix < kMaximumRadix) dispatch_radix<2 * kRadix>(radix, function);
}

/// Identifies kLaneCount consecutive pixels of a frame.
struct PixelGroup {
  size_t row;
  size_t column;
  size_t block_index;  ///< In ProbeLayout.
  size_t first_lane;
};

/// Forward, transforms the values `access(pixels)` into `wave`. Backward, transforms `wave` and calls
/// `access(pixels, values)`.
template <Direction kDirection, size_t kRadix, typename Access>
[[gnu::flatten, gnu::noinline]] void run_vertical_pass(const TiledPlan plan, ComplexBlock* wave,
                                                       Access access) {
  for (size_t row = 0; row < kBlockSize; ++row) {
    for (size_t column = 0; column < plan.horizontal_radix * kBlockSize; column += kLaneCount) {
      const size_t lane = column % kBlockSize;
      const size_t first_block = (row * plan.horizontal_radix + column / kBlockSize) * kRadix;
      ComplexBlock* blocks = wave + row * plan.row_stride + column / kBlockSize;
      const auto get_pixels = [&](size_t index) {
        return PixelGroup{row + index * kBlockSize, column, first_block + index, lane};
      };
      const auto get_twiddle = [&](size_t band) { return broadcast_lane(plan.vertical_twiddles[band], row); };
      if constexpr (kDirection == kForward) {
        transform_values<kForward, kRadix>([&](size_t index) { return access(get_pixels(index)); },
                                           [&](size_t band, const ComplexVector& value) {
                                             store_lanes(band == 0 ? value : value * get_twiddle(band),
                                                         blocks[band * plan.band_stride], lane);
                                           });
      } else {
        transform_values<kBackward, kRadix>(
            [&](size_t band) {
              const ComplexVector value = load_lanes(blocks[band * plan.band_stride], lane);
              return band == 0 ? value : multiply_conjugate(value, get_twiddle(band));
            },
            [&](size_t index, const ComplexVector& value) { access(get_pixels(index), value); });
      }
    }
  }
}

template <Direction kDirection, typename Access>
void transform_vertically(const TiledPlan& plan, size_t mode, Access access) {
  dispatch_radix(plan.vertical_radix, [&](auto radix) {
    run_vertical_pass<kDirection, decltype(radix)::value>(plan, plan.waves + mode * plan.mode_stride, access);
  });
}

template <Direction kDirection, size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_horizontal_pass(const ComplexBlock* twiddles, ComplexBlock* band,
                                                         size_t row_stride) {
  for (ComplexBlock* row = band; row < band + kBlockSize * row_stride; row += row_stride) {
    for (size_t lane = 0; lane < kBlockSize; lane += kLaneCount) {
      transform_values<kDirection, kRadix>(
          [&](size_t index) {
            const ComplexVector value = load_lanes(row[index], lane);
            if (kDirection == kForward || index == 0) return value;
            return multiply_conjugate(value, load_lanes(twiddles[index], lane));
          },
          [&](size_t index, const ComplexVector& value) {
            const bool has_twiddle = kDirection == kForward && index != 0;
            store_lanes(has_twiddle ? value * load_lanes(twiddles[index], lane) : value, row[index], lane);
          });
    }
  }
}

template <Direction kDirection>
void transform_horizontally(const TiledPlan& plan, ComplexBlock* band) {
  dispatch_radix(plan.horizontal_radix, [&](auto radix) {
    run_horizontal_pass<kDirection, decltype(radix)::value>(plan.horizontal_twiddles, band, plan.row_stride);
  });
}

/// Runs everything between the vertical passes. For each tile it calls `prepare(band, tile)`, with the
/// spectra in plan.spectra, and multiplies them by `get_factor(band, tile, row, first_lane)`.
template <typename Prepare, typename GetFactor>
void multiply_spectra(const TiledPlan& plan, size_t mode_count, Prepare prepare, GetFactor get_factor) {
  const size_t stride = plan.row_stride;
  for (size_t band = 0; band < plan.vertical_radix; ++band) {
    const auto get_band = [&](size_t mode) {
      return plan.waves + mode * plan.mode_stride + band * plan.band_stride;
    };
    for (size_t mode = 0; mode < mode_count; ++mode) transform_horizontally<kForward>(plan, get_band(mode));
    for (size_t tile = 0; tile < plan.horizontal_radix; ++tile) {
      for (size_t mode = 0; mode < mode_count; ++mode) {
        const ComplexBlock* blocks = get_band(mode) + tile;
        transform_tile<kForward>(
            [=](size_t row, size_t lane) { return load_lanes(blocks[row * stride], lane); },
            plan.spectra[mode].rows, 1);
      }
      prepare(band, tile);
      for (size_t mode = 0; mode < mode_count; ++mode) {
        const ComplexBlock* rows = plan.spectra[mode].rows;
        transform_tile<kBackward>(
            [=](size_t row, size_t lane) {
              return load_lanes(rows[row], lane) * get_factor(band, tile, row, lane);
            },
            get_band(mode) + tile, stride);
      }
    }
    for (size_t mode = 0; mode < mode_count; ++mode) transform_horizontally<kBackward>(plan, get_band(mode));
  }
}

/// An invalid pixel is negative.
inline FloatVector load_intensities(const float* intensities) {
  return load_vector<FloatVector>(intensities);
}
inline FloatVector load_intensities(const uint16_t* counts) {
  const IntegerVector values = load_counts(counts);
  return __builtin_convertvector(values == UINT16_MAX ? -1 : values, FloatVector);
}

/// The real factors that turn a tile's spectra into residuals, and the error of the tiles so far.
class ModulusProjection {
 public:
  /// After the backward transform, the residuals are `scale` times their true values.
  ModulusProjection(float pixel_count, float scale)
      : model_factor_(scale / pixel_count),
        measurement_factor_(model_factor_ * __builtin_sqrtf(pixel_count)) {}

  template <typename Pixel>
  void compute_factors(const Tile* spectra, size_t mode_count, const Pixel* pixels) {
    const FloatVector model_factor = broadcast_value(model_factor_);
    const FloatVector measurement_factor = broadcast_value(measurement_factor_);
    for (size_t lane = 0; lane < kBlockSize; lane += kLaneCount) {
      auto errors = load_vector<FloatVector>(errors_ + lane);
      for (size_t row = 0; row < kBlockSize; ++row) {
        FloatVector power = broadcast_value(kMinimumPower);
        for (size_t mode = 0; mode < mode_count; ++mode) {
          const ComplexVector value = load_lanes(spectra[mode].rows[row], lane);
          power = multiply_add(value.real, value.real, multiply_add(value.imaginary, value.imaginary, power));
        }
        __builtin_prefetch(pixels + kPrefetchDistancePixels + row * kBlockSize);
        const FloatVector intensity = load_intensities(pixels + row * kBlockSize + lane);
        const FloatVector ratio =
            intensity * compute_reciprocal_square_root(intensity < 0 ? power : intensity * power);
        const FloatVector factor = intensity < 0 ? 0 : multiply_add(ratio, measurement_factor, -model_factor);
        errors = multiply_add(factor * power, factor, errors);
        store_vector(factor, factors_[row] + lane);
      }
      store_vector(errors, errors_ + lane);
    }
  }

  FloatVector get_factors(size_t row, size_t first_lane) const {
    return load_vector<FloatVector>(factors_[row] + first_lane);
  }

  float get_error() const {
    float sum = 0;
    for (const float error : errors_) sum += error;
    return sum / measurement_factor_ / measurement_factor_;
  }

 private:
  alignas(64) float factors_[kBlockSize][kBlockSize];
  alignas(64) float errors_[kBlockSize] = {};
  float model_factor_;
  float measurement_factor_;
};

inline ComplexVector load_pixels(PlanarView<const float> image, const PixelGroup& pixels) {
  return {load_vector<FloatVector>(image.get_real_row(pixels.row) + pixels.column),
          load_vector<FloatVector>(image.get_imaginary_row(pixels.row) + pixels.column)};
}

inline void add_quantized(const ComplexVector& terms, float limit, int32_t* real_sums,
                          int32_t* imaginary_sums) {
  const FloatVector limits = broadcast_value(limit);
  store_vector(load_vector<IntegerVector>(real_sums) + round_clamped(terms.real, limits), real_sums);
  store_vector(load_vector<IntegerVector>(imaginary_sums) + round_clamped(terms.imaginary, limits),
               imaginary_sums);
}

/// The last pass. The residuals in plan.waves already have the probe's quantization scale.
inline void add_mode_terms(const TiledPlan& plan, const FrameOperands& operands, size_t mode,
                           size_t first_block) {
  const float object_scale = operands.object_quantization.scale / operands.probe_quantization.scale;
  const ComplexBlock* probe = operands.probe + first_block;
  SumBlock* probe_sums = operands.probe_sums + first_block;
  transform_vertically<kBackward>(plan, mode, [=](const PixelGroup& pixels, const ComplexVector& residual) {
    const size_t lane = pixels.first_lane;
    SumBlock& sums = probe_sums[pixels.block_index];
    add_quantized(multiply_conjugate(residual, load_pixels(operands.object, pixels)),
                  operands.probe_quantization.limit, sums.real + lane, sums.imaginary + lane);
    add_quantized(multiply_conjugate(residual * broadcast_value(object_scale),
                                     load_lanes(probe[pixels.block_index], lane)),
                  operands.object_quantization.limit,
                  operands.object_sums.get_real_row(pixels.row) + pixels.column,
                  operands.object_sums.get_imaginary_row(pixels.row) + pixels.column);
  });
}

inline float accumulate_gradients(const TiledPlan& plan, const FrameOperands& operands) {
  const size_t block_count = plan.vertical_radix * plan.horizontal_radix * kBlockSize;
  for (size_t mode = 0; mode < plan.mode_count; ++mode) {
    const ComplexBlock* probe = operands.probe + mode * block_count;
    transform_vertically<kForward>(plan, mode, [probe, object = operands.object](const PixelGroup& pixels) {
      return load_pixels(object, pixels) * load_lanes(probe[pixels.block_index], pixels.first_lane);
    });
  }
  ModulusProjection projection(static_cast<float>(block_count * kBlockSize),
                               operands.probe_quantization.scale);
  const auto compute_factors = [&](size_t band, size_t tile) {
    const size_t offset = (band * plan.horizontal_radix + tile) * kBlockSize * kBlockSize;
    if (operands.pixel_type == PixelType::kCount) {
      projection.compute_factors(plan.spectra, plan.mode_count,
                                 static_cast<const uint16_t*>(operands.pixels) + offset);
    } else {
      projection.compute_factors(plan.spectra, plan.mode_count,
                                 static_cast<const float*>(operands.pixels) + offset);
    }
  };
  multiply_spectra(plan, plan.mode_count, compute_factors, [&](size_t, size_t, size_t row, size_t lane) {
    return projection.get_factors(row, lane);
  });
  for (size_t mode = 0; mode < plan.mode_count; ++mode)
    add_mode_terms(plan, operands, mode, mode * block_count);
  return projection.get_error();
}

inline void filter_mode(const TiledPlan& plan, const ComplexBlock* vertical_filter,
                        const ComplexBlock* horizontal_filter, ComplexBlock* mode) {
  transform_vertically<kForward>(plan, 0, [=](const PixelGroup& pixels) {
    return load_lanes(mode[pixels.block_index], pixels.first_lane);
  });
  multiply_spectra(
      plan, 1, [](size_t, size_t) {},
      [=](size_t band, size_t tile, size_t row, size_t lane) {
        return load_lanes(vertical_filter[band], lane) * broadcast_lane(horizontal_filter[tile], row);
      });
  transform_vertically<kBackward>(plan, 0, [=](const PixelGroup& pixels, const ComplexVector& values) {
    store_lanes(values, mode[pixels.block_index], pixels.first_lane);
  });
}

}  // namespace
}  // namespace lockstep::ptycho
