#include "ptycho/stages/filter_stage.h"

#include <cmath>
#include <fstream>
#include <sstream>

#include "ptycho/records/frame_ranges.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/scan_plan.h"
#include "ptycho/records/serialization.h"
#include "ptycho/stages/frame_cropper.h"
#include "ptycho/stages/position_checks.h"

namespace lockstep::ptycho {
namespace {

/// Writes the solver's input records to their partitions.
class PartitionWriter {
 public:
  PartitionWriter(Task& task, const FilterPlan& plan) : task_(task), plan_(plan) {}

  /// Sets the position in `record` if the plan has any.
  Status write_record(std::string& record) {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord parsed, parse_input_record(to_bytes(record)));
    const uint64_t frame_index = parsed.frame_index;
    const uint32_t tile_count = plan_.grid.get_partition_count();
    uint32_t partition_index = tile_count;
    if (plan_.position_count == 0) {
      if (parsed.is_frame()) partition_index = frame_index / kFramesPerRun % tile_count;
    } else if (parsed.kind != InputRecordKind::kBeamCenter) {
      LOCKSTEP_ASSIGN_OR_RETURN(const Position position, read_position(frame_index));
      if (std::isnan(position.row)) {
        record = encode_rejection_record(frame_index, kNoPositionReason);
      } else if (parsed.is_frame()) {
        set_frame_record_position(position, record);
        partition_index = plan_.grid.get_partition_index(position);
      }
    }
    if (plan_.partitions_by_index)
      partition_index = FrameRanges(plan_.position_count).get_partition_index(frame_index);
    return task_.write_record(partition_index, to_bytes(record));
  }

 private:
  /// Without positions, this many consecutive frames share a partition, so that a batch has few sections.
  static constexpr uint64_t kFramesPerRun = 32;

  Result<Position> read_position(uint64_t frame_index) {
    Position position{NAN, NAN};
    if (frame_index >= plan_.position_count ||
        positions_.seekg(static_cast<std::streamoff>(frame_index * sizeof(position)))
            .read(reinterpret_cast<char*>(&position), sizeof(position)))
      return position;
    return make_errno_error(fmt::format("cannot read the position of frame {}", frame_index));
  }

  Task& task_;
  const FilterPlan& plan_;
  std::ifstream positions_{get_program_file_path(kPositionFileName), std::ios::binary};
};

Status apply_found_beam_center(Task& task, FilterPlan& plan) {
  return task.open_input(1)->visit_records([&](ByteSpan input) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord center, parse_input_record(input));
    plan.geometry = move_beam(plan.geometry, center.position);
    std::string record(to_string_view(input));
    return task.task_index() == 0 ? PartitionWriter(task, plan).write_record(record) : Status();
  });
}

}  // namespace

uint32_t FilterPlan::get_partition_count() const {
  return partitions_by_index ? FrameRanges(position_count).get_partition_count()
                             : ScanPlan{.grid = grid}.get_partition_count();
}

std::string encode_filter_plan(const FilterPlan& plan) {
  std::string content;
  FieldWriter writer(content);
  writer.write_values(plan.geometry, plan.options, plan.grid, plan.position_count, plan.partitions_by_index);
  return content + encode_scan_metadata(plan.metadata);
}

Result<FilterPlan> read_filter_plan() {
  const std::filesystem::path path = get_program_file_path(kFilterPlanFileName);
  std::ostringstream content;
  if (!(content << std::ifstream(path).rdbuf())) return make_errno_error("cannot read " + path.native());
  FilterPlan plan;
  FieldReader reader(to_bytes(content.view()));
  reader.read_values(plan.geometry, plan.options, plan.grid, plan.position_count, plan.partitions_by_index);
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
  PartitionWriter writer(task, plan);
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
    return writer.write_record(record);
  });
}

Status run_positions_task(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FilterPlan plan, read_filter_plan());
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, read_scan_description(*task.open_input()));
  const ScanPlan late{.positions = convert_to_positions(plan.geometry, description.translations)};
  LOCKSTEP_RETURN_IF_ERROR(check_positions(late.positions, plan.geometry));
  return task.write_record(to_bytes(encode_scan_plan(late)));
}

}  // namespace lockstep::ptycho
