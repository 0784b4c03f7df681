#include "ptycho/records/parameters.h"

#include <array>
#include <cmath>

#include "ptycho/records/image.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

Status validate_schedule(const UpdateSchedule& schedule) {
  const auto check_range = [](std::string_view name, uint32_t value, uint32_t minimum,
                              uint32_t maximum) -> Status {
    if (value >= minimum && value <= maximum) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} {} is outside the range {} to {}", name, value,
                      minimum, maximum);
  };
  if (schedule.mode > UpdateMode::kSynchronous) {
    return make_error(ErrorCode::kInvalidArgument, "update_mode {} is unknown",
                      static_cast<uint32_t>(schedule.mode));
  }
  LOCKSTEP_RETURN_IF_ERROR(check_range("object_delay", schedule.object_delay, 1, kMaximumObjectDelay));
  if (!schedule.probe_interval) {
    return schedule.probe_delay ? Status(ErrorCode::kInvalidArgument, "probe_delay needs a probe_interval")
                                : Status();
  }
  LOCKSTEP_RETURN_IF_ERROR(check_range("probe_interval", *schedule.probe_interval, 1, kMaximumProbeInterval));
  return check_range("probe_delay", schedule.probe_delay.value_or(0), 0,
                     kMaximumPendingProbeSumCount * *schedule.probe_interval - 1);
}

Status validate_window(const WindowOptions& window) {
  if (window.schedule > ScheduleKind::kLive) {
    return make_error(ErrorCode::kInvalidArgument, "schedule {} is unknown",
                      static_cast<uint32_t>(window.schedule));
  }
  if (window.frame_count == 0) return {};
  if (window.schedule != ScheduleKind::kLive)
    return {ErrorCode::kInvalidArgument, "window_frames needs the schedule live"};
  if (window.frame_count >= kMinimumWindowFrameCount && window.frame_count <= kMaximumWindowFrameCount)
    return {};
  return make_error(ErrorCode::kInvalidArgument, "window_frames {} is outside the range {} to {}",
                    window.frame_count, kMinimumWindowFrameCount, kMaximumWindowFrameCount);
}

}  // namespace

std::string get_schedule_kind_name(ScheduleKind kind) {
  return kind == ScheduleKind::kLive ? "live" : "batch";
}

std::string get_update_mode_name(UpdateMode mode) {
  return mode == UpdateMode::kPipelined ? "pipelined" : "synchronous";
}

std::string get_position_mode_name(PositionMode mode) {
  constexpr std::array kNames{"automatic", "whole", "subpixel", "refined"};
  return kNames.at(static_cast<size_t>(mode));
}

AxisMapping AxisConvention::convert_to_position_axes(AxisMapping mapping) const {
  AxisMapping axes = position_axes.value_or(AxisMapping{});
  for (const AxisMapping next : {detector_axes, mapping, detector_axes.get_inverse()})
    axes = compose_axis_mappings(axes, next);
  return axes;
}

double normalize_defocus(double defocus, double wavelength, double object_pixel_size) {
  return defocus * wavelength / (object_pixel_size * object_pixel_size);
}

Status validate_solver_parameters(const SolverParameters& parameters) {
  if (parameters.round_count == 0 || parameters.round_count > kMaximumRoundCount) {
    return make_error(ErrorCode::kInvalidArgument, "round_count {} is outside the range 1 to {}",
                      parameters.round_count, kMaximumRoundCount);
  }
  if (parameters.allreduce_mode > AllreduceMode::kDense) {
    return make_error(ErrorCode::kInvalidArgument, "allreduce_mode {} is unknown",
                      static_cast<uint32_t>(parameters.allreduce_mode));
  }
  if (parameters.position_mode > PositionMode::kRefined) {
    return make_error(ErrorCode::kInvalidArgument, "position_mode {} is unknown",
                      static_cast<uint32_t>(parameters.position_mode));
  }
  if (parameters.probe_mode_count > kMaximumProbeModeCount) {
    return make_error(ErrorCode::kInvalidArgument, "probe_mode_count {} exceeds the maximum of {}",
                      parameters.probe_mode_count, kMaximumProbeModeCount);
  }
  if (const double momentum = parameters.momentum.value_or(0); !(momentum >= 0 && momentum < 1)) {
    return make_error(ErrorCode::kInvalidArgument, "momentum {} is outside the range [0, 1)", momentum);
  }
  if (!std::isfinite(parameters.normalized_defocus.value_or(0))) {
    return make_error(ErrorCode::kInvalidArgument, "normalized_defocus {} is not finite",
                      *parameters.normalized_defocus);
  }
  LOCKSTEP_RETURN_IF_ERROR(validate_window(parameters.window));
  return validate_schedule(parameters.schedule);
}

std::string encode_solver_parameters(const SolverParameters& parameters) {
  std::string encoded;
  const AxisConvention& axes = parameters.axis_convention;
  FieldWriter writer(encoded);
  writer.write_values(
      parameters.round_count, parameters.checkpoint_interval, parameters.allreduce_mode,
      parameters.probe_mode_count, parameters.position_mode, parameters.momentum.value_or(0),
      uint8_t{parameters.normalized_defocus.has_value()}, parameters.normalized_defocus.value_or(0),
      parameters.screening.keeps_outliers, parameters.screening.rejects_blank_frames,
      parameters.screening.maximum_saturated_fraction, uint8_t{axes.position_axes.has_value()},
      pack_axis_mapping(axes.position_axes.value_or(AxisMapping{})), pack_axis_mapping(axes.detector_axes),
      axes.pixel_aspect_ratio);
  const UpdateSchedule& schedule = parameters.schedule;
  writer.write_values(uint8_t{parameters.momentum.has_value()}, schedule.mode, schedule.object_delay,
                      schedule.probe_interval.value_or(0), uint8_t{schedule.probe_delay.has_value()},
                      schedule.probe_delay.value_or(0));
  const WindowOptions& window = parameters.window;
  writer.write_values(window.schedule, window.frame_count, window.open_socket_count);
  return encoded;
}

Result<SolverParameters> decode_solver_parameters(std::string_view encoded) {
  SolverParameters parameters;
  uint8_t has_defocus = 0;
  double defocus = 0;
  double momentum = 0;
  FieldReader reader(to_bytes(encoded));
  reader.read_values(parameters.round_count, parameters.checkpoint_interval, parameters.allreduce_mode,
                     parameters.probe_mode_count, parameters.position_mode, momentum, has_defocus, defocus);
  reader.read_values(parameters.screening.keeps_outliers, parameters.screening.rejects_blank_frames,
                     parameters.screening.maximum_saturated_fraction);
  uint8_t has_position_axes = 0;
  uint8_t position_axes = 0;
  uint8_t detector_axes = 0;
  AxisConvention& axes = parameters.axis_convention;
  reader.read_values(has_position_axes, position_axes, detector_axes, axes.pixel_aspect_ratio);
  if (has_position_axes != 0) axes.position_axes = unpack_axis_mapping(position_axes);
  axes.detector_axes = unpack_axis_mapping(detector_axes);
  uint8_t has_momentum = 0;
  uint8_t has_probe_delay = 0;
  uint32_t probe_delay = 0;
  UpdateSchedule& schedule = parameters.schedule;
  uint32_t probe_interval = 0;
  reader.read_values(has_momentum, schedule.mode, schedule.object_delay, probe_interval, has_probe_delay,
                     probe_delay);
  WindowOptions& window = parameters.window;
  reader.read_values(window.schedule, window.frame_count, window.open_socket_count);
  if (probe_interval != 0) schedule.probe_interval = probe_interval;
  if (has_momentum != 0) parameters.momentum = momentum;
  if (has_probe_delay != 0) schedule.probe_delay = probe_delay;
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("solver's parameter record"));
  if (has_defocus != 0) parameters.normalized_defocus = defocus;
  LOCKSTEP_RETURN_IF_ERROR(validate_solver_parameters(parameters));
  return parameters;
}

}  // namespace lockstep::ptycho
