#include "ptycho/solver/model/starting_point.h"

#include "ptycho/solver/model/initial_probe.h"
#include "ptycho/solver/model/model_selection.h"
#include "ptycho/solver/rounds/checkpoint_header.h"

namespace lockstep::ptycho {
namespace {

/// Returns the model that needs no trial.
ScanModel make_default_model(const SolverParameters& parameters, const GivenProbe& given) {
  PositionMode position_mode = parameters.position_mode;
  if (position_mode == PositionMode::kAutomatic)
    position_mode = parameters.probe_mode_count > 1 ? PositionMode::kRefined : PositionMode::kWhole;
  ScanModel model{.placement = {.position_mode = position_mode,
                                .pixel_aspect_ratio = parameters.axis_convention.pixel_aspect_ratio},
                  .mode_count = parameters.probe_mode_count > 0 ? parameters.probe_mode_count
                                                                : std::max(given.mode_count, 1u)};
  if (given.resembles_twin) model.absorption_correlation = 0;
  return model;
}

}  // namespace

Result<StartingPoint> select_starting_point(Gang& gang, const SolverParameters& parameters,
                                            const NodeFrames& frames, const FrameStatistics& statistics,
                                            const GivenProbe& given) {
  if (gang.restored_round() == 0) return select_initial_point(gang, parameters, frames, statistics, given);
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointHeader header, read_checkpoint_header(gang));
  return StartingPoint{.model = header.model, .is_restored = true};
}

Result<StartingPoint> select_initial_point(Gang& gang, const SolverParameters& parameters,
                                           const NodeFrames& frames, const FrameStatistics& statistics,
                                           const GivenProbe& given) {
  StartingPoint start{make_default_model(parameters, given), given.probe};
  if (given.mode_count > 0) return start;

  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> amplitudes,
                            compute_mean_amplitudes(gang.communicator(), frames));
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialSample sample,
                            select_trial_sample(gang.communicator(), frames, statistics));
  if (sample.supports_trials()) {
    LOCKSTEP_ASSIGN_OR_RETURN(start.probe, select_model(gang, sample, parameters, amplitudes, start.model));
    return start;
  }
  const double defocus = start.model.normalized_defocus.emplace(parameters.normalized_defocus.value_or(0));
  if (defocus == 0) start.model.absorption_correlation = 0;
  if (gang.rank() == 0) start.probe = estimate_probe(amplitudes, frames.scan.frame_shape, defocus);
  return start;
}

}  // namespace lockstep::ptycho
