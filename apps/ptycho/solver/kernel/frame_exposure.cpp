#include "ptycho/solver/kernel/frame_exposure.h"

#include <cmath>

#include "ptycho/solver/kernel/frame_kernel.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// Of a frame's amplitude. A frame beyond the tolerance needs its forward transforms twice.
constexpr double kMinimumTolerance = 0.02;
/// The tolerance is at least this multiple of the relative RMS residual that the best exposure leaves.
constexpr double kResidualFactor = 0.5;
/// With a greater residual, a frame does not resemble the model.
constexpr double kMaximumResidual = 0.4;

/// The sums of m^2 and of a m, as in FrameFit.
struct ModelSums {
  ModelSums(FrameFit fit, double total_intensity)
      : intensity(total_intensity - fit.error - 2.0 * fit.exposure_term),
        product(intensity + fit.exposure_term) {}

  double intensity;
  double product;
};

}  // namespace

LOCKSTEP_VECTOR_CLONES float sum_frame_intensity(const void* pixels, PixelType type, size_t pixel_count) {
  if (type == PixelType::kUint16) {
    uint64_t sum = 0;
    for (const uint16_t count : std::span(static_cast<const uint16_t*>(pixels), pixel_count))
      sum += count == kInvalidCount ? 0 : count;
    return static_cast<float>(sum);
  }
  // The pixel order depends on the CPU, so the sum is one of integers.
  const std::span intensities(static_cast<const float*>(pixels), pixel_count);
  const float maximum = std::ranges::max(intensities);
  if (!(maximum > 0)) return 0;
  const double scale = 0x1p30 / maximum;
  int64_t sum = 0;
  for (const float intensity : intensities) sum += static_cast<int32_t>(std::max(intensity, 0.0f) * scale);
  return static_cast<float>(static_cast<double>(sum) / scale);
}

float estimate_exposure(FrameFit fit, float total_intensity) {
  const ModelSums sums(fit, total_intensity);
  return static_cast<float>(sums.product * sums.product / (sums.intensity * sums.intensity));
}

float select_amplitude_scale(FrameFit fit, float total_intensity) {
  const ModelSums sums(fit, total_intensity);
  if (!(total_intensity > 0 && sums.intensity > 0 && sums.product > 0)) return 1;
  const double amplitude_ratio = sums.product / sums.intensity;
  const double residual = std::sqrt(std::max(0.0, 1 - amplitude_ratio * sums.product / total_intensity));
  if (residual > kMaximumResidual) return 1;
  // Noise and a wrong model change the ratio too, by less than the residual that they leave.
  const double limit = 1 + std::max(kMinimumTolerance, kResidualFactor * residual);
  return static_cast<float>(std::clamp(amplitude_ratio, 1 / limit, limit) / amplitude_ratio);
}

}  // namespace lockstep::ptycho
