#include "ptycho/solver/starting_point.h"

#include "ptycho/solver/initial_probe.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kTrialRoundCount = 10;
/// The RMS beam radii of the trials, as fractions of the frame's side. The sign is that of the defocus.
constexpr std::array kTrialBeamRadii{0.0, 0.04, -0.04, 0.08, -0.08, 0.16, -0.16, 0.32, -0.32};

/// Calls `make_probe` on rank 0 only.
Status start_from_probe(Gang& gang, const NodeState& state, const std::function<Probe()>& make_probe,
                        Reconstruction& reconstruction) {
  Probe probe;
  if (gang.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        probe, prepare_probe(make_probe(), state.mode_count, state.frames.scan.mean_frame_intensity));
  }
  return reconstruction.start_from_probe(probe);
}

/// Returns the defocus with the lowest error after kTrialRoundCount rounds.
Result<double> search_defocus(double defocus_scale, const std::function<Status(double)>& start_from_defocus,
                              Reconstruction& reconstruction) {
  std::pair<double, double> best_trial{HUGE_VAL, 0};
  for (const double radius : kTrialBeamRadii) {
    LOCKSTEP_RETURN_IF_ERROR(start_from_defocus(radius * defocus_scale));
    while (reconstruction.get_round() < kTrialRoundCount) {
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.compute_gradients());
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const double error, reconstruction.compute_final_error());
    best_trial = std::min(best_trial, {error, radius * defocus_scale});
  }
  return best_trial.second;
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
  if (given.mode_count > 0)
    return start_from_probe(
        gang, state, [&] { return given.probe; }, reconstruction);

  const FrameShape shape = state.frames.scan.frame_shape;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> amplitudes,
                            compute_mean_amplitudes(gang.communicator(), state.frames));
  const auto start_from_defocus = [&](double defocus) {
    return start_from_probe(
        gang, state, [&] { return estimate_probe(amplitudes, shape, defocus); }, reconstruction);
  };
  if (state.parameters.normalized_defocus) return start_from_defocus(*state.parameters.normalized_defocus);
  LOCKSTEP_ASSIGN_OR_RETURN(const double defocus, search_defocus(compute_defocus_scale(amplitudes, shape),
                                                                 start_from_defocus, reconstruction));
  return start_from_defocus(defocus);
}

}  // namespace lockstep::ptycho
