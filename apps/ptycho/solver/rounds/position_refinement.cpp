#include "ptycho/solver/rounds/position_refinement.h"

#include <numeric>

#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// Amplitudes constrain half of a wave's change, so the error's curvature is at most half of the estimate.
constexpr double kStepSize = 2;
/// For each round of UpdateRule::position_interval.
constexpr double kMaximumStepPixels = 0.1;
/// Of estimate_wrap_errors. The probe adapts to a part of that error, and a greater weight costs accuracy.
constexpr double kWrapErrorWeight = 0.1;
/// The curvature only scales the step, so a sample of the rows suffices.
constexpr int64_t kCurvatureRowInterval = 3;

/// Estimates the sum of |probe|^2 |gradient of the object|^2 over `area`.
LOCKSTEP_VECTOR_CLONES double estimate_curvature(const NodeState& state, const Rectangle& area) {
  const PlanarView<float> object = state.region.get_view(state.object, area);
  const auto width = static_cast<size_t>(area.column_count);
  std::array<float, kBlockSize> sums{};
  for (int64_t row = 0; row + 1 < area.row_count; row += kCurvatureRowInterval) {
    for (size_t start = 0; start + 1 < width; start += kBlockSize) {
      const int32_t* illumination = &state.illumination[row * width + start];
      const size_t lane_count = std::min(kBlockSize, width - 1 - start);
      int32_t illumination_bits = 0;
      for (size_t lane = 0; lane < lane_count; ++lane) illumination_bits |= illumination[lane];
      if (illumination_bits == 0) continue;
      for (const float* values : {object.get_real_row(row) + start, object.get_imaginary_row(row) + start}) {
#pragma omp simd
        for (size_t lane = 0; lane < lane_count; ++lane) {
          const float vertical = values[lane + 2 * object.stride] - values[lane];
          const float horizontal = values[lane + 1] - values[lane];
          sums[lane] +=
              static_cast<float>(illumination[lane]) * (vertical * vertical + horizontal * horizontal);
        }
      }
    }
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0) * kCurvatureRowInterval /
         state.scalars->weight_scales.scale;
}

/// A position's fraction wraps that part of the probe's last row around, to the object's first row. Returns
/// the sum of |probe|^2 |difference of these rows of the object|^2, and the same for the columns.
Position estimate_wrap_errors(const NodeState& state, const Rectangle& area) {
  const PlanarView<float> object = state.region.get_view(state.object, area);
  const auto get_pixel = [&](int64_t row, int64_t column) {
    return Complex(object.get_real_row(row)[column], object.get_imaginary_row(row)[column]);
  };
  const auto get_intensity = [&](int64_t row, int64_t column) {
    return state.illumination[row * area.column_count + column] / double{state.scalars->weight_scales.scale};
  };
  Position errors;
  for (int64_t column = 0; column < area.column_count; ++column) {
    errors.row += get_intensity(area.row_count - 1, column) *
                  std::norm(get_pixel(area.row_count - 1, column) - get_pixel(0, column));
  }
  for (int64_t row = 0; row < area.row_count; ++row) {
    errors.column += get_intensity(row, area.column_count - 1) *
                     std::norm(get_pixel(row, area.column_count - 1) - get_pixel(row, 0));
  }
  return errors;
}

}  // namespace

Position compute_next_correction(const NodeState& state, size_t frame_index, Position position_term,
                                 bool avoids_wrapping) {
  const Position correction = state.corrections[frame_index];
  const Position position = state.get_position(frame_index);
  const Rectangle area = get_frame_area(position, state.frames.scan.frame_shape);
  const double curvature = estimate_curvature(state, area);
  if (!std::isnormal(curvature)) return correction;
  const double step_size = kStepSize / (state.get_object_quantization().scale * curvature);
  const double limit = kMaximumStepPixels * state.rule.position_interval;
  const Position wrap_errors = avoids_wrapping ? estimate_wrap_errors(state, area) : Position{};
  const auto add_step = [&](double Position::*axis) {
    // Unlike std::clamp, fmin and fmax discard a NaN, with which the frame would leave the node's region.
    double step = std::fmin(std::fmax(step_size * (position_term.*axis), -limit), limit);
    // The gradient does not show that the wrapped part vanishes at the next whole pixel.
    const double fraction = std::fmod(position.*axis + step, 1);
    if ((1 - fraction) * (1 - fraction) * curvature / 2 <
        kWrapErrorWeight * fraction * fraction * (wrap_errors.*axis))
      step += 1 - fraction + kCorrectionResolutionPixels;
    return std::clamp(
        correction.*axis + std::round(step / kCorrectionResolutionPixels) * kCorrectionResolutionPixels,
        -kMaximumCorrectionPixels, kMaximumCorrectionPixels);
  };
  return {add_step(&Position::row), add_step(&Position::column)};
}

}  // namespace lockstep::ptycho
