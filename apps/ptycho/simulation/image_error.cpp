#include "ptycho/simulation/image_error.h"

#include <cmath>

#include "lockstep/rectangle.h"

namespace lockstep::ptycho {
namespace {

constexpr int64_t kMaximumTranslationPixels = 8;
constexpr int64_t kRegistrationWindowSide = 128;
/// Each estimate of the ramp is accurate enough to unwrap the phase at a lag this many times longer.
constexpr int64_t kRampLagFactor = 16;

struct Offset {
  int64_t row = 0;
  int64_t column = 0;
};

/// truth * conj(object) over an area, with the power of both.
struct CrossProduct {
  ComplexImage image;
  double truth_power = 0;
  double object_power = 0;
};

/// Pairs each pixel of `area` in `object` with the pixel at `offset` from it in `truth`, where that exists.
CrossProduct compute_cross_product(const ComplexImage& truth, const ComplexImage& object, Rectangle area,
                                   Offset offset) {
  area = area.intersect({-offset.row, -offset.column, truth.height, truth.width});
  CrossProduct product{{static_cast<uint32_t>(area.row_count), static_cast<uint32_t>(area.column_count)}};
  product.image.values.reserve(area.row_count * area.column_count);
  for (int64_t row = area.row; row < area.end_row(); ++row) {
    for (int64_t column = area.column; column < area.end_column(); ++column) {
      const Complex expected = truth.values[(row + offset.row) * truth.width + column + offset.column];
      const Complex actual = object.values[row * object.width + column];
      product.image.values.push_back(multiply_finite(expected, std::conj(actual)));
      product.truth_power += std::norm(expected);
      product.object_power += std::norm(actual);
    }
  }
  return product;
}

/// Returns the mean phase change of `image` per step of `direction`.
double estimate_ramp(const ComplexImage& image, Offset direction) {
  const int64_t extent = direction.row * image.height + direction.column * image.width;
  double ramp = 0;
  for (int64_t lag = 0; lag < extent / 2;) {
    lag = std::clamp<int64_t>(lag * kRampLagFactor, 1, extent / 2);
    const int64_t distance = lag * (direction.row * image.width + direction.column);
    std::complex<double> correlation;
    for (int64_t row = 0; row + lag * direction.row < image.height; ++row) {
      const Complex* values = &image.values[row * image.width];
      for (int64_t column = 0; column + lag * direction.column < image.width; ++column) {
        correlation += multiply_finite(values[column + distance], std::conj(values[column]));
      }
    }
    ramp += std::arg(correlation * std::polar(1.0, -ramp * lag)) / lag;
  }
  return ramp;
}

/// Returns the NRMSE that remains after the best phase ramp and complex factor.
double compute_residual(const CrossProduct& product) {
  if (!(product.truth_power > 0 && product.object_power > 0)) return 1;
  const ComplexImage& image = product.image;
  const double row_ramp = estimate_ramp(image, {1, 0});
  const double column_ramp = estimate_ramp(image, {0, 1});
  std::vector<Complex> column_factors;
  for (size_t column = 0; column < image.width; ++column) {
    column_factors.emplace_back(std::polar(1.0, -column_ramp * column));
  }
  std::complex<double> sum;
  for (size_t row = 0; row < image.height; ++row) {
    std::complex<double> row_sum;
    for (size_t column = 0; column < image.width; ++column) {
      row_sum += multiply_finite(image.values[row * image.width + column], column_factors[column]);
    }
    sum += row_sum * std::polar(1.0, -row_ramp * row);
  }
  return std::sqrt(std::max(0.0, 1 - std::norm(sum) / (product.truth_power * product.object_power)));
}

/// Returns the offset near `nominal_offset` with the lowest residual in a window at the centre of `area`.
Offset register_translation(const ComplexImage& truth, const ComplexImage& object, const Rectangle& area,
                            Offset nominal_offset) {
  const Rectangle window = area.intersect({area.row + (area.row_count - kRegistrationWindowSide) / 2,
                                           area.column + (area.column_count - kRegistrationWindowSide) / 2,
                                           kRegistrationWindowSide, kRegistrationWindowSide});
  Offset best_offset = nominal_offset;
  double best_residual = 1;
  for (int64_t row = -kMaximumTranslationPixels; row <= kMaximumTranslationPixels; ++row) {
    for (int64_t column = -kMaximumTranslationPixels; column <= kMaximumTranslationPixels; ++column) {
      const Offset offset{nominal_offset.row + row, nominal_offset.column + column};
      const double residual = compute_residual(compute_cross_product(truth, object, window, offset));
      if (residual < best_residual) {
        best_residual = residual;
        best_offset = offset;
      }
    }
  }
  return best_offset;
}

}  // namespace

Result<double> compute_image_error(const ComplexImage& truth, const SolverResult& result) {
  const ComplexImage& object = result.object;
  const FrameShape frame = result.probe.shape;
  const Rectangle scanned_area{frame.height / 2, frame.width / 2, int64_t{object.height} - frame.height + 1,
                               int64_t{object.width} - frame.width + 1};
  const Offset origin{std::llround(result.origin.row), std::llround(result.origin.column)};
  if (scanned_area.is_empty() ||
      scanned_area.intersect({-origin.row, -origin.column, truth.height, truth.width}) != scanned_area) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} x {} object at origin ({}, {}) lies outside the {} x {} ground truth",
                      object.height, object.width, origin.row, origin.column, truth.height, truth.width);
  }
  const Offset offset = register_translation(truth, object, scanned_area, origin);
  return compute_residual(compute_cross_product(truth, object, scanned_area, offset));
}

}  // namespace lockstep::ptycho
