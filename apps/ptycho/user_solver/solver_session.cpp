#include "ptycho/user_solver/solver_session.h"

#include <array>

#include "ptycho/solver/model/initial_probe.h"
#include "ptycho/solver/model/model_selection.h"
#include "ptycho/solver/model/starting_point.h"
#include "ptycho/solver/rounds/previews.h"
#include "ptycho/solver/solver_output.h"

namespace lockstep::ptycho {
namespace {

/// Copies this rank's part of the placed `frames` to `share`.
void copy_rank_frames(const Communicator& communicator, const NodeFrames& frames, ScanShare& share) {
  const size_t node_frame_count = frames.positions.size();
  const std::vector<uint32_t> pixel_order =
      make_frame_kernel(frames.kernel_kind, frames.scan.frame_shape, 1)->make_pixel_order();
  const size_t begin = node_frame_count * communicator.local_rank() / communicator.local_rank_count();
  const size_t end = node_frame_count * (communicator.local_rank() + 1) / communicator.local_rank_count();
  share.intensities.reserve((end - begin) * pixel_order.size());
  for (size_t index = begin; index < end; ++index) {
    share.frame_indices.push_back(frames.frame_indices[index]);
    share.positions.push_back(frames.positions[index]);
    const std::byte* pixels = frames.get_pixels(index);
    for (const uint32_t pixel_index : pixel_order)
      share.intensities.push_back(get_pixel_intensity(pixels, frames.scan.pixel_type, pixel_index));
  }
}

/// Collective. Returns the initial probe on every rank.
Result<Probe> broadcast_probe(Communicator& communicator, const StartingPoint& start,
                              const ScanSummary& scan) {
  const uint32_t mode_count = start.model.mode_count;
  Probe probe{mode_count, scan.frame_shape,
              std::vector<Complex>(mode_count * scan.frame_shape.pixel_count())};
  if (communicator.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(probe, prepare_probe(start.probe, mode_count, scan.mean_frame_intensity));
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast(std::span<Complex>(probe.values), 0));
  return probe;
}

/// Collective. Like validate_model, but only names better axes or a better scale, because the image is final.
Status validate_final_model(Gang& gang, const TrialSample& sample, SolverParameters parameters,
                            const Probe& initial_probe, const Probe& final_probe, const FitQuality& fit,
                            ScanModel& model) {
  std::optional<AxisMapping>& axes = parameters.axis_convention.position_axes;
  axes = axes.value_or(AxisMapping{});
  LOCKSTEP_ASSIGN_OR_RETURN(const ProbeChoice probe_choice,
                            validate_model(gang, sample, parameters, initial_probe, final_probe, fit, model));
  if (probe_choice == ProbeChoice::kTwin) {
    // The image does not use the twin. The warning about the equivalent axes names both causes.
    model.validation->better_axes = negate_both_axes({});
    model.absorption_correlation.reset();
  }
  if (model.placement.position_scale != 1)
    model.validation->better_scale = std::exchange(model.placement.position_scale, 1);
  return {};
}

}  // namespace

struct SolverSession::State {
  Gang* gang = nullptr;
  ScanSummary scan;
  ScanModel model;
  FitQuality fit;  ///< Without the error and the coverage, which depend on the result.
  GivenProbe given;
  TrialSample sample;  ///< Only with a given probe. The other frames are released before the solver runs.
  TimePoint start_time = Clock::now();
  TimePoint input_end_time;
  TimePoint setup_end_time;
};

Result<SolverSession> SolverSession::create(Gang& gang) {
  SolverSession session;
  session.state_ = std::make_shared<State>();
  State& state = *session.state_;
  ScanShare& share = session.share_;
  state.gang = &gang;
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(share.parameters, decode_solver_parameters(gang.parameters()));
  // A trial must not select fractional positions for a solver that may not support them.
  if (share.parameters.position_mode == PositionMode::kAutomatic)
    share.parameters.position_mode = PositionMode::kWhole;
  LOCKSTEP_ASSIGN_OR_RETURN(const LoadedScan loaded, load_scan(gang, /*shares_frames=*/false));
  const auto& [input, given] = loaded;
  // A checkpoint has the records of load_scan. This drops their repetition, whichever ranks restore.
  static_cast<void>(gang.restored_round());
  state.input_end_time = Clock::now();

  LOCKSTEP_ASSIGN_OR_RETURN(const FrameStatistics statistics, compute_frame_statistics(communicator, input));
  LOCKSTEP_ASSIGN_OR_RETURN(const StartingPoint start,
                            select_initial_point(gang, share.parameters, input, statistics, given));
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeFrames frames,
                            place_frames(communicator, input, start.model.placement));
  LOCKSTEP_ASSIGN_OR_RETURN(share.probe, broadcast_probe(communicator, start, frames.scan));
  copy_rank_frames(communicator, frames, share);
  share.object_shape = frames.scan.object_shape;
  share.used_frame_count = frames.scan.frame_count;
  share.rejected_frame_count = frames.scan.rejection_count;
  share.duplicate_frame_count = frames.scan.duplicate_count;
  if (given.mode_count > 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(state.sample, select_trial_sample(communicator, input, statistics));
  }
  state.given = given;
  state.scan = frames.scan;
  state.model = start.model;
  state.fit = {.error_scale = statistics.error_scale, .given_coverage = given.coverage};
  state.setup_end_time = Clock::now();
  return session;
}

int64_t SolverSession::get_preview_step() const { return compute_preview_step(share_.object_shape); }

Status SolverSession::publish_previews(const ComplexImage& sampled_object, const Probe& probe) const {
  return publish_preview_images(*state_->gang, sampled_object, probe);
}

Status SolverSession::write_output(std::span<const Position> positions, SolverResult summary) const {
  LOCKSTEP_CHECK(positions.size() == share_.frame_indices.size());
  const State& state = *state_;
  FrameList frames;
  for (size_t index = 0; index < positions.size(); ++index)
    frames.used_frames.push_back({share_.frame_indices[index], positions[index]});
  LOCKSTEP_RETURN_IF_ERROR(state.gang->write_record(to_bytes(encode_frame_list_record(frames))));

  Gang& gang = *state.gang;
  std::array<double, 2> values{summary.error, compute_beam_area(compute_probe_intensity(summary.probe))};
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span<double>(values), 0));
  FitQuality fit = state.fit;
  fit.error = values[0];
  fit.coverage = compute_coverage(state.scan, values[1]);
  LOCKSTEP_ASSIGN_OR_RETURN(fit.is_curvature_reversed,
                            detect_reversed_curvature(gang, state.given.probe, summary.probe));
  ScanModel model = state.model;
  const SolverParameters& parameters = share_.parameters;
  if (state.sample.supports_trials() && state.given.resembles_twin) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus,
                              measure_object_focus(gang, state.sample, model, summary.probe));
    model.absorption_correlation = focus.absorption_correlation;
  }
  if (state.sample.supports_trials() && fit.needs_validation(parameters.round_count)) {
    LOCKSTEP_RETURN_IF_ERROR(
        validate_final_model(gang, state.sample, parameters, state.given.probe, summary.probe, fit, model));
  }
  if (gang.rank() != 0) return {};

  summary.origin = state.scan.origin;
  const double startup_seconds = summary.phase_seconds["setup"];
  summary.phase_seconds = {
      {"input", to_seconds(state.input_end_time - state.start_time)},
      {"setup", startup_seconds + to_seconds(state.setup_end_time - state.input_end_time)},
      {"compute", to_seconds(Clock::now() - state.setup_end_time)}};
  return write_summary_records(*state.gang, summary, model, fit, parameters);
}

}  // namespace lockstep::ptycho
