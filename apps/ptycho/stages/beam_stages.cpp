#include "ptycho/stages/beam_stages.h"

#include <algorithm>

#include "ptycho/filter/beam_locator.h"
#include "ptycho/records/serialization.h"
#include "ptycho/stages/filter_stage.h"
#include "ptycho/stages/frame_cropper.h"

namespace lockstep::ptycho {
namespace {

/// Returns the window in which the beam is searched: the whole detector, up to the size limit of a frame
/// record.
ScanGeometry make_search_window(FrameShape detector) {
  return {.frame_shape = {std::min(detector.height, kMaximumFrameSide),
                          std::min(detector.width, kMaximumFrameSide)},
          .beam_row = detector.height / 2,
          .beam_column = detector.width / 2};
}

}  // namespace

Status run_measure_beam_task(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FilterPlan plan, read_filter_plan());
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto filter,
      FrameFilter::create(plan.metadata, make_search_window(plan.metadata.detector_shape), plan.options));
  std::optional<BeamProfile> profile;
  FrameCropper cropper;
  std::string record;
  std::vector<NonzeroPixel> pixels;
  LOCKSTEP_RETURN_IF_ERROR(task.open_input()->visit_records([&](ByteSpan input) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const StoredFrame stored, parse_stored_frame(input));
    if (!is_beam_sample(stored.frame_index - plan.options.skipped_frame_count)) return {};
    // The filter stage reports a corrupt frame.
    const Result<FrameView> frame = cropper.expand_frame(stored);
    if (!frame.ok() || !filter->filter_frame(stored.frame_index, {}, *frame, record).ok()) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord filtered, parse_input_record(to_bytes(record)));
    if (filtered.kind == InputRecordKind::kRejection) return {};
    LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(filtered, pixels));
    if (!profile) profile.emplace(filtered.shape);
    profile->add_frame(pixels);
    return {};
  }));
  if (!profile) return {};
  FieldWriter writer(record);
  writer.write_array(profile->rows);
  writer.write_array(profile->columns);
  return task.write_record(0, to_bytes(record));
}

Status run_locate_beam_task(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FilterPlan plan, read_filter_plan());
  const ScanGeometry window = make_search_window(plan.metadata.detector_shape);
  BeamProfile profile(window.frame_shape);
  BeamProfile part = profile;
  LOCKSTEP_RETURN_IF_ERROR(task.open_input()->visit_records([&](ByteSpan input) -> Status {
    FieldReader reader(input);
    reader.read_array(part.rows);
    reader.read_array(part.columns);
    LOCKSTEP_RETURN_IF_ERROR(reader.get_status("beam profile"));
    profile.add_profile(part);
    return {};
  }));
  const Position corner = window.convert_to_detector_pixel(0);
  const Position default_center{plan.geometry.beam_row - corner.row,
                                plan.geometry.beam_column - corner.column};
  const std::optional<Position> found_center = find_beam_center(profile, default_center);
  // A beam may cover the whole detector. A frame that is not cropped then has all of it.
  const bool is_cropped = plan.geometry.frame_shape.pixel_count() < window.frame_shape.pixel_count();
  const bool has_intensity = std::ranges::any_of(profile.rows, [](LineSums row) { return row.weight > 0; });
  if (!found_center && is_cropped && has_intensity)
    return make_error(ErrorCode::kInvalidArgument,
                      "the frames show no beam above their background; give --beam-center");
  const Position center = found_center.value_or(default_center);
  return task.write_record(
      to_bytes(encode_beam_center_record({corner.row + center.row, corner.column + center.column})));
}

}  // namespace lockstep::ptycho
