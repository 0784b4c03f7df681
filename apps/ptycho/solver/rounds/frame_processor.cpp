#include "ptycho/solver/rounds/frame_processor.h"

#include "ptycho/solver/kernel/frame_exposure.h"
#include "ptycho/solver/rounds/position_refinement.h"

namespace lockstep::ptycho {

PassOptions make_pass_options(const UpdateRule& rule, uint32_t round, bool computes_weights) {
  return {.computes_probe_gradient = rule.is_probe_round(round),
          .refines_positions = computes_weights && rule.can_refine_positions(round),
          .avoids_wrapping = round >= rule.first_shifting_round / 2,
          .fits_exposures = round >= rule.first_exposure_round,
          .shifts_probe = rule.shifts_probe(round)};
}

FrameProcessor::FrameProcessor(const NodeState& state)
    : state_(&state),
      kernel_(
          make_frame_kernel(state.frames.kernel_kind, state.frames.scan.frame_shape, state.model.mode_count)),
      probe_shifter_(*kernel_),
      term_rows_(state.frames.scan.frame_shape.height) {
  if (state.model.placement.position_mode != PositionMode::kWhole)
    interpolating_kernel_.emplace(*kernel_, select_fastest_kernel({kBlockSize, kBlockSize}),
                                  state.frames.scan.frame_shape);
}

void FrameProcessor::begin_pass(const PassOptions& options) {
  LOCKSTEP_CHECK(!options.shifts_probe || !(options.computes_probe_gradient || options.refines_positions));
  options_ = options;
  const ScanSummary& scan = state_->frames.scan;
  const double dark_intensity =
      kDarkIntensityFraction * scan.mean_frame_intensity / scan.frame_shape.pixel_count();
  beam_rows_ = find_beam_rows(state_->probe, scan.frame_shape, static_cast<float>(dark_intensity));
  if (options.shifts_probe) probe_shifter_.set_probe(state_->probe, state_->model.mode_count);
}

float FrameProcessor::process_frame(size_t frame_index, std::span<int32_t> object_sums,
                                    std::span<SumBlock> probe_sums) {
  FrameOutputs outputs{.probe_sums = probe_sums.data()};
  const Rectangle area = get_frame_area(state_->get_position(frame_index), state_->frames.scan.frame_shape);
  if (options_.computes_object_gradient) outputs.object_sums = state_->region.get_view(object_sums, area);
  if (options_.refines_positions) outputs.next_correction = &state_->next_corrections[frame_index];
  return process_frame(frame_index, outputs);
}

float FrameProcessor::process_frame(size_t frame_index, const FrameOutputs& outputs) {
  const NodeFrames& frames = state_->frames;
  const Position position = state_->get_position(frame_index);
  const Rectangle area = frame_area_ = get_frame_area(position, frames.scan.frame_shape);
  FrameOperands operands{.pixels = frames.get_pixels(frame_index),
                         .pixel_type = frames.scan.pixel_type,
                         .object = state_->region.get_view<const float>(state_->object, area),
                         .probe = state_->probe.data(),
                         .object_quantization = state_->get_object_quantization(),
                         .probe_quantization = state_->get_probe_quantization(),
                         .beam_rows = beam_rows_.data(),
                         .term_rows = term_rows_.data()};
  const Position fraction{position.row - area.row, position.column - area.column};
  const bool is_held_out = state_->is_held_out(frame_index);
  if (options_.computes_object_gradient && !is_held_out) operands.object_sums = outputs.object_sums;
  if (options_.computes_probe_gradient && !is_held_out) operands.probe_sums = outputs.probe_sums;
  if (options_.fits_exposures) operands.total_intensity = get_total_intensity(frame_index);
  operands.exposure = &exposure_;
  is_interpolated_ = options_.refines_positions || (fraction != Position{} && !options_.shifts_probe);
  if (!is_interpolated_ && fraction != Position{}) {
    operands.beam_rows = nullptr;
    operands.probe = probe_shifter_.shift_probe(fraction).data();
  }
  Position term;
  const float error = is_interpolated_ ? interpolating_kernel_->accumulate_gradients(
                                             fraction, operands, options_.refines_positions ? &term : nullptr)
                                       : kernel_->accumulate_gradients(operands);
  if (options_.refines_positions)
    *outputs.next_correction = compute_next_correction(*state_, frame_index, term, options_.avoids_wrapping);
  return !state_->held_out_frame_count || is_held_out != options_.measures_fitted_frames ? error : 0;
}

Rectangle FrameProcessor::get_term_area() const {
  const Rectangle area = is_interpolated_ ? interpolating_kernel_->get_term_area()
                                          : enclose_term_rows(term_rows_, state_->frames.scan.frame_shape);
  return {frame_area_.row + area.row, frame_area_.column + area.column, area.row_count, area.column_count};
}

float FrameProcessor::get_total_intensity(size_t frame_index) {
  const NodeFrames& frames = state_->frames;
  total_intensities_.resize(frames.get_held_positions().size());
  std::optional<float>& total = total_intensities_[frame_index];
  if (!total)
    total = sum_frame_intensity(frames.get_pixels(frame_index), frames.scan.pixel_type,
                                frames.scan.frame_shape.pixel_count());
  return *total;
}

}  // namespace lockstep::ptycho
