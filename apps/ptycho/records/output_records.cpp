#include "ptycho/records/output_records.h"

#include <cmath>

#include "ptycho/records/input_records.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {

std::string encode_summary_record(const SolverResult& result) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(OutputRecordKind::kSummary, result.origin, result.error);
  writer.write_array(result.error_history);
  writer.write_array(encode_probe_record(result.probe));
  for (const auto& [phase, seconds] : result.phase_seconds) {
    writer.write_array(phase);
    writer.write_values(seconds);
  }
  return record;
}

std::string encode_object_patch_record(FrameShape object_shape, const Rectangle& rectangle,
                                       std::span<const Complex> values) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(OutputRecordKind::kObjectPatch, object_shape, rectangle);
  writer.write_array(values);
  return record;
}

std::string encode_frame_list_record(const FrameList& frames) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(OutputRecordKind::kFrameList, frames.duplicate_count);
  writer.write_array(frames.used_frames);
  for (const RejectedFrame& frame : frames.rejected_frames) {
    writer.write_values(frame.frame_index);
    writer.write_array(frame.reason);
  }
  return record;
}

std::string encode_excluded_pixels_record(const ExcludedPixels& pixels) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(OutputRecordKind::kExcludedPixels);
  writer.write_array(pixels.defective_indices);
  writer.write_array(pixels.outliers);
  return record;
}

std::string encode_beam_center_output_record(Position beam_center) {
  std::string record;
  FieldWriter(record).write_values(OutputRecordKind::kBeamCenter, beam_center);
  return record;
}

std::string encode_model_record(const ModelSummary& model) {
  std::string record;
  FieldWriter(record).write_values(OutputRecordKind::kModel, model.position_mode,
                                   pack_axis_mapping(model.position_axes),
                                   model.normalized_defocus.value_or(NAN), model.held_out_error.value_or(NAN),
                                   model.absorption_correlation.value_or(NAN), model.noise_floor,
                                   model.featureless_error, model.position_scale);
  return record;
}

std::string encode_schedule_record(const ScheduleSummary& schedule) {
  std::string record;
  FieldWriter(record).write_values(OutputRecordKind::kSchedule, schedule);
  return record;
}

std::string encode_window_record(const WindowSummary& window, const Rectangle& used_area) {
  std::string record;
  FieldWriter(record).write_values(OutputRecordKind::kWindow, window, used_area);
  return record;
}

std::string encode_warning_record(std::string_view warning) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(OutputRecordKind::kWarning);
  writer.write_array(warning);
  return record;
}

}  // namespace lockstep::ptycho
