// The pointwise operations on a frame's spectrum.
#pragma once

#include "ptycho/solver/kernel/simd_vector.h"

namespace lockstep::ptycho {
namespace {

/// A frame comes from main memory in bursts, which the hardware prefetcher does not anticipate.
constexpr size_t kPrefetchDistancePixels = 2 * kBlockSize * kBlockSize;

struct MeasuredPixels {
  FloatVector intensities;
  IntegerVector is_invalid;
};

inline MeasuredPixels load_measured_pixels(const float* intensities) {
  const auto values = load_vector<FloatVector>(intensities);
  return {values, values < 0};
}
inline MeasuredPixels load_measured_pixels(const uint16_t* counts) {
  const IntegerVector values = load_counts(counts);
  return {__builtin_convertvector(values, FloatVector), values == UINT16_MAX};
}

/// Calls `function` with the frame's pixels as a pointer of their type.
template <typename Function>
void dispatch_pixels(const FrameOperands& operands, Function function) {
  if (operands.pixel_type == PixelType::kUint16)
    return function(static_cast<const uint16_t*>(operands.pixels));
  function(static_cast<const float*>(operands.pixels));
}

/// The default `sum` keeps the projection finite where the model is 0.
inline FloatVector add_power(const ComplexVector& values, FloatVector sum = broadcast_value(1e-12f)) {
  return multiply_add(values.real, values.real, multiply_add(values.imaginary, values.imaginary, sum));
}

/// Turns spectra into the spectra of their residuals, and sums the error.
class ModulusProjection {
 public:
  /// After the backward transform, the residuals are `scale` times their true values. `amplitude_scale`
  /// multiplies the measured amplitudes.
  ModulusProjection(size_t pixel_count, float scale, float amplitude_scale)
      : model_factor_(broadcast_value(scale / static_cast<float>(pixel_count))),
        root_count_(__builtin_sqrtf(static_cast<float>(pixel_count))),
        measurement_factor_(model_factor_ * root_count_ * amplitude_scale) {}

  /// Returns the real factors for the lanes from `first_lane` of the block whose measurements are `pixels`.
  template <typename Pixel>
  FloatVector compute_factors(FloatVector power, const Pixel* pixels, size_t first_lane) {
    __builtin_prefetch(pixels + kPrefetchDistancePixels);
    const auto [intensity, is_invalid] = load_measured_pixels(pixels + first_lane);
    // The divider works beside the pipelines that the transforms occupy, and rounds alike on every CPU.
    const FloatVector ratio = compute_square_root(intensity / power);
    const FloatVector factors = is_invalid ? 0 : multiply_add(ratio, measurement_factor_, -model_factor_);
    FloatVector& errors = errors_[first_lane / kLaneCount];
    const FloatVector exposure_terms = factors * power;
    errors = multiply_add(exposure_terms, factors, errors);
    exposure_terms_[first_lane / kLaneCount] += exposure_terms;
    return factors;
  }

  /// `spectra` has `block_count` consecutive blocks for each mode.
  template <typename Pixel>
  void project_blocks(ComplexBlock* spectra, size_t block_count, size_t mode_count, const Pixel* pixels) {
    ModulusProjection copy = *this;  // The stores cannot alias it, so it stays in registers.
    for (ComplexBlock* block = spectra; block < spectra + block_count; ++block, pixels += kBlockSize) {
      visit_block_vectors([&](size_t lane) {
        const ComplexVector first_mode = load_lanes(*block, lane);
        FloatVector power = add_power(first_mode);
        for (size_t mode = 1; mode < mode_count; ++mode)
          power = add_power(load_lanes(block[mode * block_count], lane), power);
        const FloatVector factors = copy.compute_factors(power, pixels, lane);
        store_lanes(first_mode * factors, *block, lane);
        for (size_t mode = 1; mode < mode_count; ++mode) {
          store_lanes(load_lanes(block[mode * block_count], lane) * factors, block[mode * block_count], lane);
        }
      });
    }
    *this = copy;
  }

  FrameFit get_fit() const {
    FrameFit sums;
    for (size_t lane = 0; lane < kBlockSize; ++lane) {
      sums.error += errors_[lane / kLaneCount][lane % kLaneCount];
      sums.exposure_term += exposure_terms_[lane / kLaneCount][lane % kLaneCount];
    }
    const float factor = model_factor_[0] * root_count_;
    return {sums.error / factor / factor, sums.exposure_term / factor / root_count_};
  }

 private:
  FloatVector model_factor_;
  float root_count_;  ///< The square root of the pixel count.
  FloatVector measurement_factor_;
  FloatVector errors_[kBlockSize / kLaneCount] = {};
  FloatVector exposure_terms_[kBlockSize / kLaneCount] = {};
};

/// Multiplies each of `block_count` blocks by `lane_ramp` and by one element of `block_ramp`.
inline void multiply_by_ramps(const ComplexBlock* spectrum, size_t block_count, const ComplexBlock& lane_ramp,
                              const ComplexBlock* block_ramp, ComplexBlock* output) {
  for (size_t block = 0; block < block_count; ++block) {
    const ComplexVector factor = broadcast_lane(block_ramp[block / kBlockSize], block % kBlockSize);
    visit_block_vectors([&](size_t lane) {
      store_lanes(load_lanes(spectrum[block], lane) * (load_lanes(lane_ramp, lane) * factor), output[block],
                  lane);
    });
  }
}

}  // namespace
}  // namespace lockstep::ptycho
