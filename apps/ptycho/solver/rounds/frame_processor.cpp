#include "ptycho/solver/rounds/frame_processor.h"

namespace lockstep::ptycho {

FrameProcessor::FrameProcessor(const NodeState& state)
    : state_(&state),
      kernel_(
          make_frame_kernel(state.frames.kernel_kind, state.frames.scan.frame_shape, state.model.mode_count)),
      subpixel_kernel_(*kernel_) {}

void FrameProcessor::begin_pass(const PassOptions& options) {
  options_ = options;
  position_refiner_.reset();
  has_probe_spectrum_ = false;
  if (!options.refines_positions) return;
  position_refiner_.emplace(*state_, get_subpixel_kernel());
  probe_terms_.resize(state_->probe.size());
}

float FrameProcessor::process_frame(size_t frame_index, std::span<int32_t> object_sums,
                                    std::span<SumBlock> probe_sums) {
  const NodeFrames& frames = state_->frames;
  const Position position = state_->get_position(frame_index);
  const Rectangle area = get_frame_area(position, frames.scan.frame_shape);
  FrameOperands operands{.pixels = frames.get_pixels(frame_index),
                         .pixel_type = frames.scan.pixel_type,
                         .object = state_->region.get_view<const float>(state_->object, area),
                         .probe = state_->probe.data(),
                         .object_quantization = state_->get_object_quantization(),
                         .probe_quantization = state_->get_probe_quantization()};
  const Position shift{position.row - area.row, position.column - area.column};
  const bool is_held_out = state_->is_held_out(frame_index);
  if (options_.computes_object_gradient && !is_held_out)
    operands.object_sums = state_->region.get_view(object_sums, area);
  if (options_.computes_probe_gradient && !is_held_out) operands.probe_sums = probe_sums.data();
  if (position_refiner_) operands.probe_terms = probe_terms_.data();
  const float error = shift == Position{} ? kernel_->accumulate_gradients(operands)
                                          : get_subpixel_kernel().accumulate_gradients(shift, operands);
  if (position_refiner_) position_refiner_->refine_position(frame_index, probe_terms_);
  return !state_->held_out_frame_count || is_held_out != options_.measures_fitted_frames ? error : 0;
}

SubpixelKernel& FrameProcessor::get_subpixel_kernel() {
  if (!std::exchange(has_probe_spectrum_, true))
    subpixel_kernel_.set_probe(state_->probe, state_->model.mode_count);
  return subpixel_kernel_;
}

}  // namespace lockstep::ptycho
