// The result of the solver stage, assembled from its output records (docs/formats/solver-records.md).
#pragma once

#include <map>
#include <optional>
#include <string>

#include "lockstep/records.h"
#include "ptycho/records/image.h"
#include "ptycho/records/parameters.h"

namespace lockstep::ptycho {

/// expected_count = used_count + the rejected frames + the missing frames.
struct FrameAccounting {
  uint64_t expected_count = 0;
  uint64_t used_count = 0;
  uint64_t duplicate_count = 0;  ///< Records beyond the first of each frame index.
  std::map<std::string, std::vector<uint64_t>> rejected_indices;  ///< By reason, ascending.
  std::vector<uint64_t> missing_indices;                          ///< Ascending.
};

struct OutlierPixel {
  uint64_t frame_index = 0;
  uint64_t pixel_index = 0;

  friend auto operator<=>(const OutlierPixel&, const OutlierPixel&) = default;
};

/// The pixels that the scan's statistics made invalid. An index is row-major in a cropped frame.
struct ExcludedPixels {
  std::vector<uint32_t> defective_indices;  ///< Excluded from every frame.
  std::vector<OutlierPixel> outliers;

  friend bool operator==(const ExcludedPixels&, const ExcludedPixels&) = default;
};

/// The evidence that the object is not its twin, which is conjugated and rotated by 180 degrees. The twin
/// fits the same frames if both position axes are negated.
enum class PhaseSign { kGiven, kConfirmed, kUndetermined, kContradicted };

PhaseSign classify_phase_sign(std::optional<double> absorption_correlation);
std::string get_phase_sign_name(PhaseSign sign);

/// The choices with which the image was computed, whether the user or the solver made them.
struct ModelSummary {
  PositionMode position_mode = PositionMode::kWhole;
  AxisMapping position_axes;                 ///< As in AxisConvention.
  std::optional<double> normalized_defocus;  ///< Of the initial probe, if the solver estimated it.
  std::optional<double> held_out_error;      ///< Of a trial with these choices, if one ran.
  double noise_floor = 0;                    ///< The error that Poisson noise alone would cause.
  double featureless_error = 0;              ///< The error of predicting the same frame at every position.
  double position_scale = 1;                 ///< The factor by which the solver multiplied the positions.
  /// Between the gradients of the object's phase and amplitude. Empty if the user gave the probe's curvature.
  std::optional<double> absorption_correlation;

  friend bool operator==(const ModelSummary&, const ModelSummary&) = default;
};

/// The schedule with which the rounds ran. Some models do not use the requested UpdateSchedule.
struct ScheduleSummary {
  uint32_t object_delay = 0;
  uint32_t probe_interval = 0;
  uint32_t probe_delay = 0;

  UpdateMode get_mode() const { return object_delay > 0 ? UpdateMode::kPipelined : UpdateMode::kSynchronous; }

  friend bool operator==(const ScheduleSummary&, const ScheduleSummary&) = default;
};

/// The sliding window of a result of the live schedule.
struct WindowSummary {
  uint64_t frame_count = 0;   ///< The value of --window-frames that gives the same bits again.
  uint64_t update_count = 0;  ///< The least number of rounds that used a frame.

  friend bool operator==(const WindowSummary&, const WindowSummary&) = default;
};

struct SolverResult {
  ComplexImage object;
  Probe probe;
  std::vector<uint64_t> frame_indices;  ///< The used frames, ascending.
  std::vector<Position> positions;      ///< Of each used frame, in `object`.
  Position origin;                      ///< The input position that corresponds to pixel (0, 0) of `object`.
  double error = 0;                     ///< Of `object` and `probe`.
  std::vector<double> error_history;    ///< The error at the start of each round.
  FrameAccounting frame_accounting;
  ExcludedPixels excluded_pixels;       ///< Ascending.
  std::optional<Position> beam_center;  ///< In detector pixels, if the job found it from the frames.
  /// Rank 0's time in the last attempt: "input", "setup", "compute", "collectives" and "checkpoint".
  std::map<std::string, double> phase_seconds;
  std::vector<std::string> warnings;
  std::optional<ModelSummary> model;
  std::optional<ScheduleSummary> schedule;  ///< Empty for a user's solver.
  std::optional<WindowSummary> window;      ///< Empty for the batch schedule.

  /// Returns the number of frames that arrived after the live schedule's window had passed them.
  size_t count_late_frames() const;
};

/// Reads all output records of the solver stage. Frames below `expected_frame_count` without a record are
/// missing; a higher frame index raises the expected count.
Result<SolverResult> read_solver_result(RecordReader& reader, uint64_t expected_frame_count);

}  // namespace lockstep::ptycho
