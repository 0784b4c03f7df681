#include "ptycho/solver/starting_point.h"

#include "ptycho/solver/initial_probe.h"

namespace lockstep::ptycho {
namespace {

/// The range of the trials' RMS beam radii, as fractions of the frame's side.
constexpr double kMinimumTrialRadius = 0.015;
constexpr double kMaximumTrialRadius = 0.4;
/// The ratio of consecutive trials. The error is low only within about 20% of the true defocus.
constexpr double kTrialRatio = 1.25;
constexpr int kRefinementCount = 2;

/// Calls `make_probe` on rank 0 only.
Status start_from_probe(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                        FrameUsage frame_usage, const std::function<Probe()>& make_probe) {
  Probe probe;
  if (gang.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        probe, prepare_probe(make_probe(), state.mode_count, state.frames.scan.mean_frame_intensity));
  }
  return reconstruction.start_from_probe(probe, frame_usage);
}

/// Returns the defocus with which one round best predicts the frames that it did not use. The error of the
/// used frames would favour a small probe, whose frames do not overlap (journal/solver-defocus-search.md).
Result<double> search_defocus(double defocus_scale,
                              const std::function<Status(double, FrameUsage)>& start_from_defocus,
                              Reconstruction& reconstruction) {
  double best_error = HUGE_VAL;
  double best_defocus = 0;
  const auto run_trials = [&](std::initializer_list<double> candidates) -> Status {
    for (const double defocus : candidates) {
      LOCKSTEP_RETURN_IF_ERROR(start_from_defocus(defocus, FrameUsage::kHoldOut));
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.compute_gradients());
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
      LOCKSTEP_ASSIGN_OR_RETURN(const double error, reconstruction.compute_final_error());
      if (error < best_error) std::tie(best_error, best_defocus) = std::pair(error, defocus);
    }
    return {};
  };
  LOCKSTEP_RETURN_IF_ERROR(run_trials({0}));
  const double step_count = std::log(kMaximumTrialRadius / kMinimumTrialRadius) / std::log(kTrialRatio);
  for (int step = 0; step <= std::lround(step_count); ++step) {
    const double defocus = kMinimumTrialRadius * std::pow(kTrialRatio, step) * defocus_scale;
    LOCKSTEP_RETURN_IF_ERROR(run_trials({defocus, -defocus}));
  }
  double ratio = kTrialRatio;
  for (int refinement = 0; refinement < kRefinementCount && best_defocus != 0; ++refinement) {
    ratio = std::sqrt(ratio);
    LOCKSTEP_RETURN_IF_ERROR(run_trials({best_defocus / ratio, best_defocus * ratio}));
  }
  return best_defocus;
}

}  // namespace

Result<GivenProbe> read_given_probe(Gang& gang, FrameShape frame_shape) {
  GivenProbe given;
  if (gang.input_count() < 2) return given;
  if (gang.rank() == 0) {
    LOCKSTEP_RETURN_IF_ERROR(gang.open_input(1)->visit_records([&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(given.probe, decode_probe_record(record));
      if (given.probe.shape == frame_shape) return {};
      return make_error(ErrorCode::kInvalidArgument,
                        "the probe is {} x {}, but the cropped frames are {} x {}", given.probe.shape.height,
                        given.probe.shape.width, frame_shape.height, frame_shape.width);
    }));
    given.mode_count = given.probe.mode_count;
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span(&given.mode_count, 1), 0));
  return given;
}

Status initialize_reconstruction(Gang& gang, const NodeState& state, const GivenProbe& given,
                                 Reconstruction& reconstruction) {
  if (gang.restored_round() > 0) return reconstruction.restore_checkpoint();
  if (given.mode_count > 0) {
    return start_from_probe(gang, state, reconstruction, FrameUsage::kAll, [&] { return given.probe; });
  }

  const FrameShape shape = state.frames.scan.frame_shape;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> amplitudes,
                            compute_mean_amplitudes(gang.communicator(), state.frames));
  const auto start_from_defocus = [&](double defocus, FrameUsage frame_usage) {
    return start_from_probe(gang, state, reconstruction, frame_usage,
                            [&] { return estimate_probe(amplitudes, shape, defocus); });
  };
  if (state.parameters.normalized_defocus) {
    return start_from_defocus(*state.parameters.normalized_defocus, FrameUsage::kAll);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const double defocus, search_defocus(compute_defocus_scale(amplitudes, shape),
                                                                 start_from_defocus, reconstruction));
  return start_from_defocus(defocus, FrameUsage::kAll);
}

}  // namespace lockstep::ptycho
