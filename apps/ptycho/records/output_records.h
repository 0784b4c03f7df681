// The records that the solver stage writes (docs/formats/solver-records.md). read_solver_result reads them.
#pragma once

#include "lockstep/rectangle.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

enum class OutputRecordKind : uint8_t {
  kSummary = 1,
  kObjectPatch = 2,
  kFrameList = 3,
  kWarning = 4,
  kExcludedPixels = 5,
  kBeamCenter = 6,
  kModel = 7,
  kSchedule = 8,
  kWindow = 9
};

/// The value of the object pixels that no patch contains.
inline constexpr Complex kInitialObjectValue = 1;

/// The rejection of a frame that arrived after its block had entered the live schedule's window.
inline constexpr std::string_view kLateReason = "late";

struct UsedFrame {
  uint64_t frame_index = 0;
  Position position;
};

struct RejectedFrame {
  uint64_t frame_index = 0;
  std::string reason;

  friend auto operator<=>(const RejectedFrame&, const RejectedFrame&) = default;
};

/// What became of one node's input records.
struct FrameList {
  std::vector<UsedFrame> used_frames;
  std::vector<RejectedFrame> rejected_frames;  ///< May repeat an index, also one of a used frame.
  uint64_t duplicate_count = 0;                ///< The frame records that repeated a used frame.
};

/// Encodes the probe, origin, error, error_history and phase_seconds of `result`.
std::string encode_summary_record(const SolverResult& result);
/// `values` are the row-major pixels of `rectangle`, in an object of `object_shape`.
std::string encode_object_patch_record(FrameShape object_shape, const Rectangle& rectangle,
                                       std::span<const Complex> values);
std::string encode_frame_list_record(const FrameList& frames);
std::string encode_excluded_pixels_record(const ExcludedPixels& pixels);
std::string encode_beam_center_output_record(Position beam_center);
std::string encode_model_record(const ModelSummary& model);
std::string encode_schedule_record(const ScheduleSummary& schedule);
/// The result is cropped to `used_area` of the object, whose shape was planned before the frames arrived.
std::string encode_window_record(const WindowSummary& window, const Rectangle& used_area);
/// Only rank 0 writes warnings, so that each appears once and their order is fixed.
std::string encode_warning_record(std::string_view warning);

}  // namespace lockstep::ptycho
