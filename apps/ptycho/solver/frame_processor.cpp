#include "ptycho/solver/frame_processor.h"

namespace lockstep::ptycho {

FrameProcessor::FrameProcessor(const NodeState& state)
    : state_(&state),
      kernel_(
          make_frame_kernel(state.frames.kernel_kind, state.frames.scan.frame_shape, state.model.mode_count)),
      shifted_terms_(state.probe.size()) {}

void FrameProcessor::begin_pass(const PassOptions& options) {
  options_ = options;
  position_refiner_.reset();
  if (options.refines_positions) position_refiner_.emplace(*state_, *kernel_);
}

float FrameProcessor::process_frame(size_t frame_index, std::span<int32_t> object_sums,
                                    std::span<SumBlock> probe_sums) {
  const NodeFrames& frames = state_->frames;
  const Position position = state_->get_position(frame_index);
  const Rectangle area = get_frame_area(position, frames.scan.frame_shape);
  FrameOperands operands{.pixels = frames.get_pixels(frame_index),
                         .pixel_type = frames.scan.pixel_type,
                         .object = state_->region.get_view<const float>(state_->object, area),
                         .object_sums = state_->region.get_view(object_sums, area),
                         .probe = state_->probe.data(),
                         .probe_sums = probe_sums.data(),
                         .object_quantization = state_->get_object_quantization(),
                         .probe_quantization = state_->get_probe_quantization()};
  const Position shift{position.row - area.row, position.column - area.column};
  const bool is_held_out = frame_index >= state_->get_fitted_positions().size();
  const bool is_shifted = shift != Position{} || position_refiner_;
  const bool adds_probe_term = options_.computes_probe_gradient && !is_held_out;
  if (is_held_out || !options_.computes_object_gradient) operands.object_quantization.limit = 0;
  if (!adds_probe_term && !is_shifted) operands.probe_sums = nullptr;
  if (operands.object_quantization.limit == 0 && !is_shifted) operands.object_sums = {};
  const float error = is_shifted ? process_shifted_frame(shift, operands, adds_probe_term)
                                 : kernel_->accumulate_gradients(operands);
  if (position_refiner_) position_refiner_->refine_position(frame_index, shifted_modes_);
  return is_held_out || !state_->held_out_frame_count ? error : 0;
}

// The frame sees the shifted probe, so its probe term is shifted back before it is added.
float FrameProcessor::process_shifted_frame(Position shift, FrameOperands operands, bool adds_probe_term) {
  const size_t mode_block_count = state_->get_probe_layout().get_block_count();
  const auto shift_modes = [&](Position distance) {
    for (size_t mode = 0; mode < state_->model.mode_count; ++mode) {
      kernel_->shift_mode(distance, &shifted_modes_[mode * mode_block_count]);
    }
  };
  shifted_modes_.assign(state_->probe.begin(), state_->probe.end());
  shift_modes(shift);
  operands.probe = shifted_modes_.data();
  SumBlock* probe_sums = std::exchange(operands.probe_sums, shifted_terms_.data());
  const float error = kernel_->accumulate_gradients(operands);

  const std::span<float> values = get_block_values(std::span(shifted_modes_));
  const std::span<int32_t> terms = get_block_values(std::span(shifted_terms_));
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = static_cast<float>(std::exchange(terms[index], 0));
  if (adds_probe_term || position_refiner_) shift_modes({-shift.row, -shift.column});
  if (!adds_probe_term) return error;
  const std::span<int32_t> sums = get_block_values(std::span(probe_sums, shifted_terms_.size()));
  const Quantization rounding{1, operands.probe_quantization.limit};
  for (size_t index = 0; index < values.size(); ++index)
    sums[index] += quantize_term(values[index], rounding);
  return error;
}

}  // namespace lockstep::ptycho
