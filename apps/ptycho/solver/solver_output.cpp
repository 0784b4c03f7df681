#include "ptycho/solver/solver_output.h"

namespace lockstep::ptycho {
namespace {

Status write_patches(Gang& gang, const NodeState& state, std::span<const Rectangle> patches) {
  std::vector<Complex> values;
  for (const Rectangle& patch : patches) {
    const PlanarView<float> object = state.region.get_view(state.object, patch);
    values.clear();
    for (int64_t row = 0; row < patch.row_count; ++row) {
      for (int64_t column = 0; column < patch.column_count; ++column) {
        values.emplace_back(object.get_real_row(row)[column], object.get_imaginary_row(row)[column]);
      }
    }
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(
        to_bytes(encode_object_patch_record(state.frames.scan.object_shape, patch, values))));
  }
  return {};
}

/// Lists the frames of the last pass, so that the reader would notice one that two nodes processed, or none.
std::string encode_node_frames(const NodeState& state, std::span<const uint32_t> frame_indices) {
  FrameList frames;
  for (const uint32_t index : frame_indices)
    frames.used_frames.push_back({state.frames.frame_indices[index], state.get_position(index)});
  return encode_frame_list_record(frames);
}

ModelSummary summarize_model(const ScanModel& model, const AxisConvention& convention,
                             const ErrorScale& error_scale) {
  ModelSummary summary{.position_mode = model.placement.position_mode,
                       .position_axes = convention.convert_to_position_axes(model.placement.axes),
                       .normalized_defocus = model.normalized_defocus,
                       .noise_floor = error_scale.noise_floor,
                       .featureless_error = error_scale.featureless_error,
                       .position_scale = model.placement.position_scale,
                       .absorption_correlation = model.absorption_correlation};
  if (model.validation) summary.held_out_error = model.validation->held_out_error;
  return summary;
}

}  // namespace

Status write_solver_output(Gang& gang, const NodeState& state, const Reconstruction& reconstruction,
                           const ScanModel& model, const FitQuality& fit,
                           std::map<std::string, double> phase_seconds) {
  if (gang.communicator().local_rank() != 0) return {};
  LOCKSTEP_RETURN_IF_ERROR(
      gang.write_record(to_bytes(encode_node_frames(state, reconstruction.get_result_frames()))));
  LOCKSTEP_RETURN_IF_ERROR(write_patches(gang, state, reconstruction.get_result_patches()));
  if (gang.rank() != 0) return {};
  const UpdateRule& rule = state.rule;
  LOCKSTEP_RETURN_IF_ERROR(gang.write_record(
      to_bytes(encode_schedule_record({rule.object_delay, rule.probe_interval, rule.probe_delay}))));
  const SolverResult summary{.probe = convert_to_probe(state.probe, state.frames.scan.frame_shape),
                             .origin = state.frames.scan.origin,
                             .error = fit.error,
                             .error_history = {state.error_history.begin(), state.error_history.end()},
                             .phase_seconds = std::move(phase_seconds)};
  return write_summary_records(gang, summary, model, fit, state.parameters);
}

Status write_summary_records(Gang& gang, const SolverResult& summary, const ScanModel& model,
                             const FitQuality& fit, const SolverParameters& parameters) {
  for (const std::string& warning : diagnose_fit(fit, model, parameters)) {
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(to_bytes(encode_warning_record(warning))));
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.write_record(
      to_bytes(encode_model_record(summarize_model(model, parameters.axis_convention, fit.error_scale)))));
  return gang.write_record(to_bytes(encode_summary_record(summary)));
}

}  // namespace lockstep::ptycho
