#include "ptycho/solver/rounds/position_refinement.h"

namespace lockstep::ptycho {
namespace {

/// The distance of the central difference that differentiates the probe.
constexpr float kDifferencePixels = 0.125f;
/// Amplitudes constrain half of a wave's change, so the error's curvature is at most half of the estimate.
constexpr double kStepSize = 2;
constexpr double kMaximumStepPixels = 0.1;
/// The curvature only scales the step, so a sample of the rows and columns suffices.
constexpr size_t kCurvatureSampleInterval = 3;

std::vector<ComplexBlock> differentiate_probe(SubpixelKernel& kernel, Position direction) {
  const auto shift_probe = [&](double distance) {
    const std::span modes = kernel.shift_probe({distance * direction.row, distance * direction.column});
    return std::vector(modes.begin(), modes.end());
  };
  std::vector<ComplexBlock> derivative = shift_probe(kDifferencePixels / 2);
  std::vector<ComplexBlock> subtrahend = shift_probe(-kDifferencePixels / 2);
  const std::span<float> values = get_block_values(std::span(derivative));
  std::ranges::transform(values, get_block_values(std::span(subtrahend)), values.begin(),
                         [](float left, float right) { return (left - right) / kDifferencePixels; });
  return derivative;
}

/// Estimates the sum of |probe|^2 |gradient of the object|^2 over `area`.
double estimate_curvature(const NodeState& state, const Rectangle& area) {
  const PlanarView<float> object = state.region.get_view(state.object, area);
  const auto get_pixel = [&](int64_t row, int64_t column) {
    return Complex(object.get_real_row(row)[column], object.get_imaginary_row(row)[column]);
  };
  double sum = 0;
  for (int64_t row = 0; row + 1 < area.row_count; row += kCurvatureSampleInterval) {
    for (int64_t column = 0; column + 1 < area.column_count; column += kCurvatureSampleInterval) {
      const Complex pixel = get_pixel(row, column);
      sum += static_cast<double>(state.illumination[row * area.column_count + column]) *
             (std::norm(get_pixel(row + 1, column) - pixel) + std::norm(get_pixel(row, column + 1) - pixel));
    }
  }
  return sum * kCurvatureSampleInterval * kCurvatureSampleInterval / state.scalars->weight_scales.scale;
}

}  // namespace

PositionRefiner::PositionRefiner(const NodeState& state, SubpixelKernel& kernel)
    : state_(&state),
      derivatives_{differentiate_probe(kernel, {1, 0}), differentiate_probe(kernel, {0, 1})} {}

void PositionRefiner::refine_position(size_t frame_index, std::span<const ComplexBlock> probe_term) const {
  const double denominator = state_->get_probe_quantization().scale *
                             estimate_curvature(*state_, get_frame_area(state_->get_position(frame_index),
                                                                        state_->frames.scan.frame_shape));
  if (!std::isnormal(denominator)) return;
  const auto add_step = [&](double correction, std::span<const ComplexBlock> derivative) {
    const double step = kStepSize * compute_inner_product(derivative, probe_term) / denominator;
    // Unlike std::clamp, fmin and fmax discard a NaN, with which the frame would leave the node's region.
    return std::clamp(correction + std::fmin(std::fmax(step, -kMaximumStepPixels), kMaximumStepPixels),
                      -kMaximumCorrectionPixels, kMaximumCorrectionPixels);
  };
  const Position correction = state_->corrections[frame_index];
  state_->next_corrections[frame_index] = {add_step(correction.row, derivatives_[0]),
                                           add_step(correction.column, derivatives_[1])};
}

}  // namespace lockstep::ptycho
