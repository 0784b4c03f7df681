// The options of the solver stage.
#pragma once

#include <optional>
#include <string>

#include "lockstep/status.h"
#include "ptycho/records/axis_mapping.h"

namespace lockstep::ptycho {

inline constexpr uint32_t kMaximumRoundCount = 1'000'000;

enum class AllreduceMode : uint32_t {
  kRegion,  ///< A node exchanges only the object tiles that its frames cover.
  kDense,   ///< Every node exchanges the whole object. The image is the same.
};

enum class UpdateMode : uint8_t {
  kPipelined,    ///< The object's sum is exchanged during the next rounds, so no round waits for the network.
  kSynchronous,  ///< Each round waits for its own object sum. Its checkpoints have half the size.
};

/// Returns the value of the option --update-mode.
std::string get_update_mode_name(UpdateMode mode);

inline constexpr uint32_t kMaximumObjectDelay = 2;
inline constexpr uint32_t kMaximumProbeInterval = 8;
inline constexpr uint32_t kMaximumPendingProbeSumCount = 2;

/// When the sums are computed and applied, in rounds. Longer delays hide more latency and more variation
/// between machines, but converge more slowly. See journal/decisions/pipelined-rounds.md.
struct UpdateSchedule {
  UpdateMode mode = UpdateMode::kPipelined;
  uint32_t object_delay = 1;               ///< Only for kPipelined.
  std::optional<uint32_t> probe_interval;  ///< The default depends on the probe modes and the position mode.
  /// Needs `probe_interval`, and is less than kMaximumPendingProbeSumCount intervals. By default the next
  /// probe round has the new probe.
  std::optional<uint32_t> probe_delay;

  uint32_t get_object_delay() const { return mode == UpdateMode::kPipelined ? object_delay : 0; }

  friend bool operator==(const UpdateSchedule&, const UpdateSchedule&) = default;
};

/// journal/decisions/solver-positions.md compares the modes' errors and costs.
enum class PositionMode : uint8_t {
  kAutomatic,  ///< Selected by the solver (docs/solver.md).
  kWhole,      ///< Rounds each position to a pixel.
  kSubpixel,   ///< Models the fractional part too, at about 1.5 times the cost with one mode.
  kRefined,    ///< Like kSubpixel, and also corrects each position. Use it for an imprecise stage.
};

/// Returns the value of the option --position-mode.
std::string get_position_mode_name(PositionMode mode);

/// What the solver excludes from its input, using the statistics of the whole scan (docs/input-formats.md).
struct ScreeningOptions {
  /// Uses defective pixels, outlier pixels and outlier frames as they were measured. Turn it on for a sample
  /// whose diffraction peaks are narrower than a pixel. See journal/decisions/outlier-screening.md.
  bool keeps_outliers = false;
  bool rejects_blank_frames = false;  ///< A job sets it unless the filter has a minimum_count.
  /// A frame is saturated if a larger fraction of it is invalid, without the pixels that usually are.
  double maximum_saturated_fraction = 1;

  friend bool operator==(const ScreeningOptions&, const ScreeningOptions&) = default;
};

/// How the job derived the positions from the translations, so that the solver can try other conventions.
struct AxisConvention {
  std::optional<AxisMapping>
      position_axes;              ///< The user's option. The solver changes the axes only without it.
  AxisMapping detector_axes;      ///< Applied after `position_axes`.
  double pixel_aspect_ratio = 1;  ///< An object pixel's height divided by its width.

  /// Returns the `position_axes` that have the same effect as applying `mapping` to the positions.
  AxisMapping convert_to_position_axes(AxisMapping mapping) const;

  friend bool operator==(const AxisConvention&, const AxisConvention&) = default;
};

/// Which frames a round uses (docs/live-schedule.md).
enum class ScheduleKind : uint8_t {
  kBatch,  ///< All frames, so the rounds begin after the scan.
  kLive,   ///< A sliding window of two blocks of consecutive frames.
};

/// Returns the value of the option --schedule.
std::string get_schedule_kind_name(ScheduleKind kind);

inline constexpr uint64_t kMinimumWindowFrameCount = 32;
/// With more frames, a 32-bit sum would leave too few bits for each frame's term.
inline constexpr uint64_t kMaximumWindowFrameCount = uint64_t{1} << 22;

struct WindowOptions {
  ScheduleKind schedule = ScheduleKind::kBatch;
  uint64_t frame_count = 0;  ///< Of both blocks. 0 selects it from the positions and the probe.
  /// Set by the job: the sockets that are still writing the frames, or 0 if the input is complete.
  uint32_t open_socket_count = 0;

  friend bool operator==(const WindowOptions&, const WindowOptions&) = default;
};

struct SolverParameters {
  uint32_t round_count = 300;
  uint32_t checkpoint_interval = 10;  ///< In rounds; 0 disables checkpoints.
  AllreduceMode allreduce_mode = AllreduceMode::kRegion;
  /// 0 keeps the mode count of the initial probe, or lets the solver select it without one.
  uint32_t probe_mode_count = 0;
  PositionMode position_mode = PositionMode::kAutomatic;
  /// The fraction of the object's velocity that remains after a round, in [0, 1). The default depends on the
  /// object's delay, and is 0 for synchronous rounds. There 0.9 lowers the simulated scans' image_error from
  /// 0.036 to 0.024, but enlarges the checkpoints by half. Set it for quantitative phase at low spatial
  /// frequencies. See journal/decisions/solver-step-rule.md.
  std::optional<double> momentum;
  /// For an estimated probe: the sample's distance from the focus, from normalize_defocus.
  /// Without a value, the solver searches for it.
  std::optional<double> normalized_defocus;
  ScreeningOptions screening;
  AxisConvention axis_convention;
  UpdateSchedule schedule;
  WindowOptions window;

  friend bool operator==(const SolverParameters&, const SolverParameters&) = default;
};

/// Returns defocus * wavelength / object_pixel_size^2. All lengths are in metres, and a positive `defocus`
/// puts the sample downstream of the focus.
double normalize_defocus(double defocus, double wavelength, double object_pixel_size);

/// Returns kInvalidArgument, naming the parameter, if a value is out of range.
Status validate_solver_parameters(const SolverParameters& parameters);

/// Returns the value for Stage::parameters.
std::string encode_solver_parameters(const SolverParameters& parameters);
Result<SolverParameters> decode_solver_parameters(std::string_view encoded);

}  // namespace lockstep::ptycho
