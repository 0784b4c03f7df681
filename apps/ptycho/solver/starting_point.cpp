#include "ptycho/solver/starting_point.h"

#include <array>

#include "ptycho/solver/fit_diagnosis.h"
#include "ptycho/solver/initial_probe.h"
#include "ptycho/solver/model_selection.h"
#include "ptycho/solver/propagation.h"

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

Result<GivenProbe> read_given_probe(Gang& gang, const ScanSummary& scan) {
  const FrameShape frame_shape = scan.frame_shape;
  GivenProbe given;
  if (gang.input_count() < 2) return given;
  std::array<double, 3> summary{};
  if (gang.rank() == 0) {
    LOCKSTEP_RETURN_IF_ERROR(gang.open_input(1)->visit_records([&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(given.probe, decode_probe_record(record));
      if (given.probe.shape == frame_shape) return {};
      return make_error(ErrorCode::kInvalidArgument,
                        "the probe is {} x {}, but the cropped frames are {} x {}", given.probe.shape.height,
                        given.probe.shape.width, frame_shape.height, frame_shape.width);
    }));
    summary = {static_cast<double>(given.probe.mode_count),
               compute_coverage(scan, compute_probe_intensity(given.probe)),
               resembles_twin_probe(given.probe) ? 1.0 : 0.0};
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span<double>(summary), 0));
  given.mode_count = static_cast<uint32_t>(summary[0]);
  if (given.mode_count > 0) given.coverage = summary[1];
  given.resembles_twin = summary[2] != 0;
  return given;
}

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
