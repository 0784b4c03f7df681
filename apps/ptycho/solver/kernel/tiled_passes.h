// The passes of the tiled kernel (journal/solver-kernel.md).
//
// A transform of side 16 * radix splits into transforms of size radix over elements that are 16 apart,
// twiddle factors, and transforms of size 16. In two dimensions:
//   1. The vertical pass combines rows that are 16 apart. It leaves independent bands of 16 rows.
//   2. The horizontal pass combines a band's columns that are 16 apart. It leaves independent 16 x 16 tiles.
//   3. Each tile is transformed, modified and transformed back, and steps 2 and 1 are reversed.
// A band stays in the L1 cache from step 2 to its reversal, only step 3 moves data between SIMD lanes, the
// spectrum is never sorted, and all pointwise work is done while its operands are in the cache.
#pragma once

#include "ptycho/solver/kernel/simd_transform.h"

namespace lockstep::ptycho {
namespace {

/// Keeps the projection finite where the model is 0.
constexpr float kMinimumPower = 1e-12f;
/// A frame comes from main memory in bursts of one tile, which the hardware prefetcher does not anticipate.
constexpr size_t kPrefetchDistancePixels = 2 * kBlockSize * kBlockSize;

/// Calls `function` with `radix` as a std::integral_constant.
template <size_t kIndex = 0, typename Function>
void dispatch_radix(size_t radix, Function function) {
  if (radix == kRadices[kIndex]) return function(std::integral_constant<size_t, kRadices[kIndex]>());
  if constexpr (kIndex + 1 < std::extent_v<decltype(kRadices)>) dispatch_radix<kIndex + 1>(radix, function);
}

/// Transforms row `row` of all bands in place.
template <Direction kDirection, size_t kRadix>
[[gnu::flatten, gnu::noinline]] void run_vertical_pass(const TiledPlan plan, ComplexBlock* wave, size_t row) {
  const auto get_twiddle = [&](size_t band) { return broadcast_lane(plan.vertical_twiddles[band], row); };
  ComplexBlock* const first_block = wave + row * plan.row_stride;
  for (size_t column = 0; column < plan.horizontal_radix * kBlockSize; column += kLaneCount) {
    ComplexBlock* blocks = first_block + column / kBlockSize;
    const size_t lane = column % kBlockSize;
    transform_values<kDirection, kRadix>(
        [&](size_t band) {
          const ComplexVector value = load_lanes(blocks[band * plan.band_stride], lane);
          return kDirection == kForward || band == 0 ? value : multiply_conjugate(value, get_twiddle(band));
        },
        [&](size_t band, const ComplexVector& value) {
          const bool has_twiddle = kDirection == kForward && band != 0;
          store_lanes(has_twiddle ? value * get_twiddle(band) : value, blocks[band * plan.band_stride], lane);
        });
  }
}

/// Calls `access_row(row, blocks)` for each row of the frame: forward to fill it before the transform, and
/// backward to read it afterwards. Whole rows make few memory streams, which the CPU can prefetch.
template <Direction kDirection, typename AccessRow>
void transform_vertically(const TiledPlan& plan, size_t mode, AccessRow access_row) {
  ComplexBlock* wave = plan.waves + mode * plan.mode_stride;
  for (size_t row = 0; row < kBlockSize; ++row) {
    const auto access_rows = [&] {
      for (size_t band = 0; band < plan.vertical_radix; ++band) {
        access_row(band * kBlockSize + row, wave + band * plan.band_stride + row * plan.row_stride);
      }
    };
    if constexpr (kDirection == kForward) access_rows();
    dispatch_radix(plan.vertical_radix, [&](auto radix) {
      run_vertical_pass<kDirection, decltype(radix)::value>(plan, wave, row);
    });
    if constexpr (kDirection == kBackward) access_rows();
  }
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

struct MeasuredPixels {
  FloatVector intensities;  ///< Finite and not negative, also where a pixel is invalid.
  IntegerVector is_invalid;
};

inline MeasuredPixels load_measured_pixels(const float* intensities) {
  const auto bits = load_vector<IntegerVector>(intensities);
  return {FloatVector(bits & INT32_MAX), FloatVector(bits) < 0};
}
inline MeasuredPixels load_measured_pixels(const uint16_t* counts) {
  const IntegerVector values = load_counts(counts);
  return {__builtin_convertvector(values, FloatVector), values == UINT16_MAX};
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
        const auto [intensity, is_invalid] = load_measured_pixels(pixels + row * kBlockSize + lane);
        const FloatVector ratio = intensity * compute_reciprocal_square_root(intensity * power);
        const FloatVector factor = is_invalid ? 0 : multiply_add(ratio, measurement_factor, -model_factor);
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

/// Calls `visit(block_index, first_lane, column)` for each vector of a row.
template <typename Visitor>
void visit_row_vectors(size_t block_count, Visitor visit) {
  for (size_t block = 0; block < block_count; ++block) {
    unroll_loop<kBlockSize / kLaneCount>(
        [&](size_t index) { visit(block, index * kLaneCount, block * kBlockSize + index * kLaneCount); });
  }
}

inline ComplexVector load_pixels(PlanarView<const float> image, size_t row, size_t column) {
  return {load_vector<FloatVector>(image.get_real_row(row) + column),
          load_vector<FloatVector>(image.get_imaginary_row(row) + column)};
}

inline void add_quantized(const ComplexVector& terms, float limit, int32_t* real_sums,
                          int32_t* imaginary_sums) {
  const FloatVector limits = broadcast_value(limit);
  store_vector(load_vector<IntegerVector>(real_sums) + round_clamped(terms.real, limits), real_sums);
  store_vector(load_vector<IntegerVector>(imaginary_sums) + round_clamped(terms.imaginary, limits),
               imaginary_sums);
}

/// The first pass.
[[gnu::flatten, gnu::noinline]] inline void load_exit_wave(const TiledPlan plan,
                                                           PlanarView<const float> object, size_t mode,
                                                           const ComplexBlock* probe) {
  transform_vertically<kForward>(plan, mode, [&](size_t row, ComplexBlock* wave) {
    const ComplexBlock* probe_row = probe + row * plan.horizontal_radix;
    visit_row_vectors(plan.horizontal_radix, [&](size_t block, size_t lane, size_t column) {
      store_lanes(load_pixels(object, row, column) * load_lanes(probe_row[block], lane), wave[block], lane);
    });
  });
}

/// The last pass. The residuals in plan.waves already have the probe's quantization scale.
[[gnu::flatten, gnu::noinline]] inline void add_mode_terms(const TiledPlan plan, const FrameOperands operands,
                                                           size_t mode, size_t first_block) {
  const FloatVector object_scale =
      broadcast_value(operands.object_quantization.scale / operands.probe_quantization.scale);
  transform_vertically<kBackward>(plan, mode, [&](size_t row, const ComplexBlock* residuals) {
    const ComplexBlock* probe = operands.probe + first_block + row * plan.horizontal_radix;
    SumBlock* probe_sums = operands.probe_sums + first_block + row * plan.horizontal_radix;
    visit_row_vectors(plan.horizontal_radix, [&](size_t block, size_t lane, size_t column) {
      const ComplexVector residual = load_lanes(residuals[block], lane);
      add_quantized(multiply_conjugate(residual, load_pixels(operands.object, row, column)),
                    operands.probe_quantization.limit, probe_sums[block].real + lane,
                    probe_sums[block].imaginary + lane);
      const ComplexVector terms = multiply_conjugate(residual * object_scale, load_lanes(probe[block], lane));
      // Outside the beam, which is most of a large frame, the terms round to 0 and the sums need no access.
      if (are_all_below(multiply_add(terms.real, terms.real, terms.imaginary * terms.imaginary), 0.25f))
        return;
      add_quantized(terms, operands.object_quantization.limit,
                    operands.object_sums.get_real_row(row) + column,
                    operands.object_sums.get_imaginary_row(row) + column);
    });
  });
}

inline float accumulate_gradients(const TiledPlan& plan, const FrameOperands& operands) {
  const size_t block_count = plan.vertical_radix * plan.horizontal_radix * kBlockSize;
  for (size_t mode = 0; mode < plan.mode_count; ++mode) {
    load_exit_wave(plan, operands.object, mode, operands.probe + mode * block_count);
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
  const size_t block_count = plan.horizontal_radix;
  transform_vertically<kForward>(plan, 0, [=](size_t row, ComplexBlock* wave) {
    __builtin_memcpy(wave, mode + row * block_count, block_count * sizeof(ComplexBlock));
  });
  multiply_spectra(
      plan, 1, [](size_t, size_t) {},
      [=](size_t band, size_t tile, size_t row, size_t lane) {
        return load_lanes(vertical_filter[band], lane) * broadcast_lane(horizontal_filter[tile], row);
      });
  transform_vertically<kBackward>(plan, 0, [=](size_t row, const ComplexBlock* wave) {
    __builtin_memcpy(mode + row * block_count, wave, block_count * sizeof(ComplexBlock));
  });
}

}  // namespace
}  // namespace lockstep::ptycho
