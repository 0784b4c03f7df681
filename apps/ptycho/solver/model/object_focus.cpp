#include "ptycho/solver/model/object_focus.h"

#include <array>
#include <cmath>

#include "ptycho/solver/model/propagation.h"

namespace lockstep::ptycho {
namespace {

/// A gradient is the mean over a square of this side, which suppresses the noise of single pixels.
constexpr int64_t kBlockSide = 3;
/// The scales on each side of the best one so far, in each pass. A pass covers one step of the previous one.
constexpr int kStepCounts[] = {32, 10};
/// See journal/decisions/solver-fit-diagnosis.md.
constexpr double kMaximumResidualRatio = 0.7;
/// In a smaller area, as in the trial of a dense fly scan, noise alone gives a focus and a correlation.
constexpr int64_t kMinimumBlockCount = 25;

struct GradientCovariance {
  double amplitude = 0;
  double phase = 0;
  double product = 0;

  /// Returns the smaller eigenvalue.
  double get_residual() const {
    return (amplitude + phase) / 2 - std::hypot((amplitude - phase) / 2, product);
  }
};

/// Returns the sum over a block of the differences of the logarithm between pixels that are `stride` apart.
std::complex<double> sum_block_gradient(const ComplexImage& image, int64_t top, int64_t left, size_t stride) {
  Complex sum;
  for (int64_t row = top; row < top + kBlockSide; ++row) {
    for (int64_t column = left; column < left + kBlockSide; ++column) {
      const Complex* value = &image.values[row * image.width + column];
      const float intensity = std::norm(value[stride]) + std::norm(*value);
      if (intensity > 0)
        sum += multiply_finite(value[stride] - *value, std::conj(value[stride] + *value)) / intensity;
    }
  }
  return sum;
}

GradientCovariance compute_gradient_covariance(const ObjectWindow& window, double distance) {
  ComplexImage image = window.image;
  propagate_wave({image.height, image.width}, distance, image.values);
  const Rectangle& area = window.scanned_area;
  GradientCovariance covariance;
  for (const size_t stride : {size_t{1}, size_t{image.width}}) {
    std::vector<std::complex<double>> gradients;
    std::complex<double> sum;
    for (int64_t top = area.row; top + kBlockSide <= area.end_row(); top += kBlockSide) {
      for (int64_t left = area.column; left + kBlockSide <= area.end_column(); left += kBlockSide)
        sum += gradients.emplace_back(sum_block_gradient(image, top, left, stride));
    }
    for (const std::complex<double> gradient : gradients) {
      // The frames do not determine the mean gradient, which the probe can compensate for.
      const std::complex<double> deviation = gradient - sum / static_cast<double>(gradients.size());
      covariance.amplitude += deviation.real() * deviation.real();
      covariance.phase += deviation.imag() * deviation.imag();
      covariance.product += deviation.real() * deviation.imag();
    }
  }
  return covariance;
}

}  // namespace

bool ObjectFocus::is_out_of_focus() const {
  return residual_ratio <= kMaximumResidualRatio && !is_within_ratio(position_scale, kScaleTolerance);
}

ObjectFocus find_object_focus(const ObjectWindow& window, double probe_defocus) {
  const Rectangle& area = window.scanned_area;
  if (area.row_count / kBlockSide * (area.column_count / kBlockSide) < kMinimumBlockCount) return {};
  const GradientCovariance input = compute_gradient_covariance(window, 0);
  if (!(input.get_residual() > 0)) return {};
  GradientCovariance best = input;
  double best_scale = 1;
  double step_ratio = kMaximumPositionScale;
  for (const int step_count : kStepCounts) {
    step_ratio = std::pow(step_ratio, 1.0 / step_count);
    const double central_scale = best_scale;
    for (int step = -step_count; step <= step_count; ++step) {
      const double scale = central_scale * std::pow(step_ratio, step);
      const GradientCovariance candidate =
          compute_gradient_covariance(window, (1 - 1 / scale) * probe_defocus);
      if (!(candidate.get_residual() < best.get_residual())) continue;
      best = candidate;
      best_scale = scale;
    }
  }
  const auto is_out_of_focus = [&](double scale) {
    return input.get_residual() <=
           kMaximumResidualRatio *
               compute_gradient_covariance(window, (1 - 1 / scale) * probe_defocus).get_residual();
  };
  return {best_scale, best.get_residual() / input.get_residual(),
          best.product / std::sqrt(best.amplitude * best.phase),
          is_out_of_focus(kUncertainScaleRatio) && is_out_of_focus(1 / kUncertainScaleRatio)};
}

}  // namespace lockstep::ptycho
