#include "ptycho/stages/filter_stage.h"

#include <cmath>
#include <fstream>
#include <sstream>

#include "ptycho/records/frame_ranges.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/serialization.h"
#include "ptycho/stages/frame_cropper.h"
#include "ptycho/stages/position_checks.h"

namespace lockstep::ptycho {
namespace {

/// Gives the solver's input `record` its position, and writes it to the partition of that position.
Status write_to_tile(Task& task, const FilterPlan& plan, std::string& record) {
  LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord parsed, parse_input_record(to_bytes(record)));
  uint32_t partition_index = plan.grid.get_partition_count();
  const bool has_position =
      parsed.frame_index < plan.positions.size() && !std::isnan(plan.positions[parsed.frame_index].row);
  if (!has_position && parsed.kind != InputRecordKind::kBeamCenter) {
    record = encode_rejection_record(parsed.frame_index, "no_position");
  } else if (parsed.is_frame()) {
    const Position position = plan.positions[parsed.frame_index];
    set_frame_record_position(position, record);
    partition_index = plan.grid.get_partition_index(position);
  }
  if (plan.partitions_by_index)
    partition_index = FrameRanges(plan.positions.size()).get_partition_index(parsed.frame_index);
  return task.write_record(partition_index, to_bytes(record));
}

Status write_filtered_record(Task& task, const FilterPlan& plan, std::string& record) {
  return plan.positions.empty() ? task.write_record(to_bytes(record)) : write_to_tile(task, plan, record);
}

Status apply_found_beam_center(Task& task, FilterPlan& plan) {
  return task.open_input(1)->visit_records([&](ByteSpan input) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord center, parse_input_record(input));
    plan.geometry = move_beam(plan.geometry, center.position);
    std::string record(to_string_view(input));
    return task.task_index() == 0 ? write_filtered_record(task, plan, record) : Status();
  });
}

}  // namespace

std::string encode_filter_plan(const FilterPlan& plan) {
  std::string content;
  FieldWriter writer(content);
  writer.write_values(plan.geometry, plan.options, plan.grid, plan.partitions_by_index);
  writer.write_array(plan.positions);
  return content + encode_scan_metadata(plan.metadata);
}

Result<FilterPlan> read_filter_plan() {
  const std::filesystem::path path = get_program_file_path(kFilterPlanFileName);
  std::ostringstream content;
  if (!(content << std::ifstream(path).rdbuf())) return make_errno_error("cannot read " + path.native());
  FilterPlan plan;
  FieldReader reader(to_bytes(content.view()));
  reader.read_values(plan.geometry, plan.options, plan.grid, plan.partitions_by_index);
  reader.read_array(plan.positions);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("filter plan"));
  LOCKSTEP_ASSIGN_OR_RETURN(plan.metadata, decode_scan_metadata(reader.get_remaining_bytes()));
  return plan;
}

std::filesystem::path get_program_file_path(const std::filesystem::path& name) {
  const char* directory = std::getenv("LOCKSTEP_PROGRAM_DIRECTORY");
  LOCKSTEP_CHECK(directory != nullptr);
  return directory / name;
}

Status run_filter_task(Task& task) {
  return filter_stored_frames(task, [](std::string&) { return Status(); });
}

Status filter_stored_frames(Task& task, const std::function<Status(std::string&)>& transform_record) {
  LOCKSTEP_ASSIGN_OR_RETURN(FilterPlan plan, read_filter_plan());
  if (task.input_count() > 1) LOCKSTEP_RETURN_IF_ERROR(apply_found_beam_center(task, plan));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto filter,
                            FrameFilter::create(plan.metadata, plan.geometry, plan.options));
  FrameCropper cropper;
  std::string record;
  return task.open_input()->visit_records([&](ByteSpan input) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const StoredFrame stored, parse_stored_frame(input));
    const Result<FrameView> frame = cropper.expand_frame(stored);
    const Status status =
        frame.ok() ? filter->filter_frame(stored.frame_index, {}, *frame, record).status() : frame.status();
    if (!status.ok()) {
      // A stored frame cannot be replaced, so an error here would make the whole scan unusable.
      fmt::print(stderr, "frame {} is rejected as corrupt: {}\n", stored.frame_index, status.message());
      record = encode_rejection_record(stored.frame_index, "corrupt");
    }
    LOCKSTEP_RETURN_IF_ERROR(transform_record(record));
    return write_filtered_record(task, plan, record);
  });
}

Status run_join_task(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(FilterPlan plan, read_filter_plan());
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, read_scan_description(*task.open_input(1)));
  plan.positions = convert_to_positions(plan.geometry, description.translations);
  if (task.task_index() == 0) LOCKSTEP_RETURN_IF_ERROR(check_positions(plan.positions, plan.geometry));
  std::string record;
  return task.open_input(0)->visit_records([&](ByteSpan input) {
    record = to_string_view(input);
    return write_to_tile(task, plan, record);
  });
}

}  // namespace lockstep::ptycho
