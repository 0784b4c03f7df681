#include "ptycho/records/result.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "ptycho/records/input_records.h"
#include "ptycho/records/output_records.h"
#include "ptycho/records/serialization.h"
#include "utilities/huge_pages.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kRecordName = "solver's output record";
constexpr uint64_t kMaximumAccountedFrameCount = uint64_t{1} << 28;
/// See journal/decisions/solver-fit-diagnosis.md.
constexpr double kMinimumAbsorptionCorrelation = 0.5;

class ResultAssembler {
 public:
  Status add_record(ByteSpan record) {
    FieldReader reader(record);
    OutputRecordKind kind{};
    reader.read_values(kind);
    LOCKSTEP_RETURN_IF_ERROR(reader.get_status(kRecordName));
    switch (kind) {
      case OutputRecordKind::kSummary:
        return read_summary(reader);
      case OutputRecordKind::kObjectPatch:
        return read_object_patch(reader);
      case OutputRecordKind::kFrameList:
        return read_frame_list(reader);
      case OutputRecordKind::kExcludedPixels:
        return read_excluded_pixels(reader);
      case OutputRecordKind::kBeamCenter:
        reader.read_values(result_.beam_center.emplace());
        return reader.get_status(kRecordName);
      case OutputRecordKind::kModel:
        return read_model(reader);
      case OutputRecordKind::kSchedule:
        reader.read_values(result_.schedule.emplace());
        return reader.get_status(kRecordName);
      case OutputRecordKind::kWindow:
        reader.read_values(result_.window.emplace(), used_area_.emplace());
        return reader.get_status(kRecordName);
      case OutputRecordKind::kWarning:
        reader.read_array(result_.warnings.emplace_back());
        return reader.get_status(kRecordName);
    }
    return make_error(ErrorCode::kInvalidArgument, "the {} has the unknown kind {}", kRecordName,
                      static_cast<int>(kind));
  }

  Result<SolverResult> finish_result(uint64_t expected_frame_count) {
    if (result_.probe.values.empty() || result_.object.values.empty() || frames_.used_frames.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "the solver's output lacks the probe, object or frames");
    }
    std::ranges::sort(frames_.used_frames, {}, &UsedFrame::frame_index);
    std::ranges::sort(frames_.rejected_frames, {}, [](const RejectedFrame& frame) {
      // A late copy of a rejected frame is a duplicate.
      return std::tuple(frame.frame_index, frame.reason == kLateReason, std::string_view(frame.reason));
    });
    // Each block of the live schedule has its own list.
    std::vector<uint32_t>& defective_indices = result_.excluded_pixels.defective_indices;
    std::ranges::sort(defective_indices);
    defective_indices.erase(std::ranges::unique(defective_indices).begin(), defective_indices.end());
    if (used_area_) LOCKSTEP_RETURN_IF_ERROR(crop_object(*used_area_));
    std::ranges::sort(result_.excluded_pixels.outliers);
    uint64_t last_index = frames_.used_frames.back().frame_index;
    if (!frames_.rejected_frames.empty()) {
      last_index = std::max(last_index, frames_.rejected_frames.back().frame_index);
    }
    if (expected_frame_count > 0) last_index = std::max(last_index, expected_frame_count - 1);
    if (last_index >= kMaximumAccountedFrameCount) {
      return make_error(ErrorCode::kInvalidArgument, "frame index {} exceeds the maximum of {}", last_index,
                        kMaximumAccountedFrameCount - 1);
    }
    LOCKSTEP_RETURN_IF_ERROR(account_for_frames(last_index + 1));
    return std::move(result_);
  }

 private:
  Status read_summary(FieldReader& reader) {
    reader.read_values(result_.origin, result_.error);
    reader.read_array(result_.error_history);
    LOCKSTEP_ASSIGN_OR_RETURN(result_.probe, decode_probe_record(reader.read_array_bytes(1)));
    while (!reader.get_remaining_bytes().empty()) {
      std::string phase;
      reader.read_array(phase);
      reader.read_values(result_.phase_seconds[phase]);
      LOCKSTEP_RETURN_IF_ERROR(reader.get_status(kRecordName));
    }
    return {};
  }

  Status read_object_patch(FieldReader& reader) {
    FrameShape shape;
    Rectangle patch;
    reader.read_values(shape, patch);
    const ByteSpan values = reader.read_array_bytes(sizeof(Complex));
    LOCKSTEP_RETURN_IF_ERROR(reader.get_status(kRecordName));
    ComplexImage& object = result_.object;
    if (object.values.empty() && shape.pixel_count() <= kMaximumObjectPixelCount) {
      object = {shape.height, shape.width};
      object.values.reserve(shape.pixel_count());
      request_huge_pages(object.values.data(), shape.pixel_count() * sizeof(Complex));
      object.values.assign(shape.pixel_count(), kInitialObjectValue);
    }
    const bool is_inside = patch.row >= 0 && patch.column >= 0 && !patch.is_empty() &&
                           patch.row_count <= object.height - patch.row &&
                           patch.column_count <= object.width - patch.column;
    const size_t row_size_bytes = patch.column_count * sizeof(Complex);
    if (!is_inside || values.size() != patch.row_count * row_size_bytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the {} x {} patch at ({}, {}) with {} bytes does not fit the {} x {} object",
                        patch.row_count, patch.column_count, patch.row, patch.column, values.size(),
                        shape.height, shape.width);
    }
    for (int64_t row = 0; row < patch.row_count; ++row) {
      std::memcpy(&object.values[(patch.row + row) * object.width + patch.column],
                  &values[row * row_size_bytes], row_size_bytes);
    }
    return {};
  }

  Status read_frame_list(FieldReader& reader) {
    FrameList list;
    reader.read_values(list.duplicate_count);
    reader.read_array(list.used_frames);
    frames_.duplicate_count += list.duplicate_count;
    std::ranges::copy(list.used_frames, std::back_inserter(frames_.used_frames));
    while (reader.get_status(kRecordName).ok() && !reader.get_remaining_bytes().empty()) {
      RejectedFrame& frame = frames_.rejected_frames.emplace_back();
      reader.read_values(frame.frame_index);
      reader.read_array(frame.reason);
    }
    return reader.get_status(kRecordName);
  }

  Status read_excluded_pixels(FieldReader& reader) {
    ExcludedPixels pixels;
    reader.read_array(pixels.defective_indices);
    reader.read_array(pixels.outliers);
    std::ranges::copy(pixels.defective_indices,
                      std::back_inserter(result_.excluded_pixels.defective_indices));
    std::ranges::copy(pixels.outliers, std::back_inserter(result_.excluded_pixels.outliers));
    return reader.get_status(kRecordName);
  }

  Status read_model(FieldReader& reader) {
    ModelSummary& model = result_.model.emplace();
    uint8_t position_axes = 0;
    reader.read_values(model.position_mode, position_axes);
    model.position_axes = unpack_axis_mapping(position_axes);
    for (std::optional<double>* value :
         {&model.normalized_defocus, &model.held_out_error, &model.absorption_correlation}) {
      reader.read_values(value->emplace());
      if (std::isnan(**value)) value->reset();
    }
    reader.read_values(model.noise_floor, model.featureless_error, model.position_scale);
    LOCKSTEP_RETURN_IF_ERROR(reader.get_status(kRecordName));
    return validate_solver_parameters({.position_mode = model.position_mode});
  }

  Status crop_object(const Rectangle& area) {
    ComplexImage& object = result_.object;
    const Rectangle bounds{0, 0, object.height, object.width};
    if (area == bounds) return {};
    if (area.is_empty() || bounds.intersect(area) != area) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the used {} x {} pixels at ({}, {}) do not fit the {} x {} object", area.row_count,
                        area.column_count, area.row, area.column, object.height, object.width);
    }
    for (int64_t row = 0; row < area.row_count; ++row) {
      std::memmove(&object.values[row * area.column_count],
                   &object.values[(area.row + row) * object.width + area.column],
                   area.column_count * sizeof(Complex));
    }
    object.height = static_cast<uint32_t>(area.row_count);
    object.width = static_cast<uint32_t>(area.column_count);
    object.values.resize(area.row_count * area.column_count);
    const Position offset{static_cast<double>(area.row), static_cast<double>(area.column)};
    result_.origin = {result_.origin.row + offset.row, result_.origin.column + offset.column};
    for (UsedFrame& frame : frames_.used_frames)
      frame.position = {frame.position.row - offset.row, frame.position.column - offset.column};
    return {};
  }

  Status account_for_frames(uint64_t expected_count) {
    FrameAccounting& accounting = result_.frame_accounting;
    accounting = {.expected_count = expected_count,
                  .used_count = frames_.used_frames.size(),
                  .duplicate_count = frames_.duplicate_count};
    std::vector<bool> is_received(expected_count);
    for (const UsedFrame& frame : frames_.used_frames) {
      if (is_received[frame.frame_index]) {
        return make_error(ErrorCode::kInvalidArgument, "frame {} has two different positions",
                          frame.frame_index);
      }
      is_received[frame.frame_index] = true;
      result_.frame_indices.push_back(frame.frame_index);
      result_.positions.push_back(frame.position);
    }
    for (const RejectedFrame& frame : frames_.rejected_frames) {
      if (is_received[frame.frame_index]) {
        ++accounting.duplicate_count;
      } else {
        is_received[frame.frame_index] = true;
        accounting.rejected_indices[frame.reason].push_back(frame.frame_index);
      }
    }
    for (uint64_t index = 0; index < expected_count; ++index) {
      if (!is_received[index]) accounting.missing_indices.push_back(index);
    }
    return {};
  }

  SolverResult result_;
  FrameList frames_;
  std::optional<Rectangle> used_area_;
};

}  // namespace

size_t SolverResult::count_late_frames() const {
  const auto late = frame_accounting.rejected_indices.find(std::string(kLateReason));
  return window && late != frame_accounting.rejected_indices.end() ? late->second.size() : 0;
}

PhaseSign classify_phase_sign(std::optional<double> absorption_correlation) {
  if (!absorption_correlation) return PhaseSign::kGiven;
  if (std::abs(*absorption_correlation) < kMinimumAbsorptionCorrelation) return PhaseSign::kUndetermined;
  return *absorption_correlation > 0 ? PhaseSign::kConfirmed : PhaseSign::kContradicted;
}

std::string get_phase_sign_name(PhaseSign sign) {
  constexpr std::array kNames{"given", "confirmed", "undetermined", "contradicted"};
  return kNames.at(static_cast<size_t>(sign));
}

Result<SolverResult> read_solver_result(RecordReader& reader, uint64_t expected_frame_count) {
  ResultAssembler assembler;
  LOCKSTEP_RETURN_IF_ERROR(
      reader.visit_records([&](ByteSpan record) { return assembler.add_record(record); }));
  return assembler.finish_result(expected_frame_count);
}

}  // namespace lockstep::ptycho
