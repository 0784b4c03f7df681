#include "ptycho/solver/model/starting_point.h"

#include "ptycho/solver/model/initial_probe.h"
#include "ptycho/solver/model/model_selection.h"

namespace lockstep::ptycho {
namespace {

Result<StartingPoint> read_checkpoint_model(Gang& gang) {
  static_assert(std::is_trivially_copyable_v<ScanModel>);
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(sizeof(ScanModel)));
  std::string shared_state;
  if (communicator.local_rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(shared_state, gang.restore_shared_state());
    if (shared_state.size() < sizeof(ScanModel)) {
      return make_error(ErrorCode::kDataLoss, "the checkpoint's shared state has only {} bytes",
                        shared_state.size());
    }
    std::ranges::copy(to_bytes(shared_state).first(sizeof(ScanModel)), buffer.bytes().begin());
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return StartingPoint{.model = buffer.as_span<ScanModel>()[0], .shared_state = std::move(shared_state)};
}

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
  if (gang.restored_round() > 0) return read_checkpoint_model(gang);
  return select_initial_point(gang, parameters, frames, statistics, given);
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
