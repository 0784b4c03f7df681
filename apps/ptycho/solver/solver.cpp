#include "ptycho/solver/solver.h"

#include "ptycho/solver/model/exposure_check.h"
#include "ptycho/solver/model/model_selection.h"
#include "ptycho/solver/model/propagation.h"
#include "ptycho/solver/model/starting_point.h"
#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/rounds/checkpoints.h"
#include "ptycho/solver/rounds/previews.h"
#include "ptycho/solver/rounds/reconstruction.h"
#include "ptycho/solver/solver_output.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kPreviewInterval = 25;
/// The rounds that a preview's allreduce overlaps.
constexpr uint32_t kPreviewDelay = 12;
/// A rank has hung if it keeps its peers waiting for this multiple of its longest round.
constexpr int kStallTimeoutFactor = 20;
constexpr Duration kMinimumStallTimeout = std::chrono::seconds(5);

/// Attributes all elapsed time to named phases.
class PhaseTimer {
 public:
  /// Adds the time since the previous call to `phase`.
  void end_phase(const std::string& phase) {
    const TimePoint now = Clock::now();
    seconds_[phase] += to_seconds(now - std::exchange(phase_start_, now));
  }

  /// Adds the times of the rounds of one reconstruction. Their waits are not part of "compute".
  void add_statistics(const RoundStatistics& statistics) {
    for (const auto& [name, seconds] : statistics.get_seconds()) seconds_[name] += seconds;
    const double wait_seconds = to_seconds(statistics.object_wait + statistics.probe_wait);
    seconds_["collectives"] += wait_seconds;
    seconds_["compute"] -= wait_seconds;
  }

  const std::map<std::string, double>& get_seconds() const { return seconds_; }

 private:
  TimePoint phase_start_ = Clock::now();
  std::map<std::string, double> seconds_{{"checkpoint", 0}};
};

void report_progress(Gang& gang, const NodeState& state, const Reconstruction& reconstruction, double error) {
  const RoundStatistics& statistics = reconstruction.get_statistics();
  gang.report_progress({.completed_count = reconstruction.get_round(),
                        .total_count = state.parameters.round_count,
                        .metrics = {{"error", error},
                                    {"slowest_rank", statistics.slowest_rank},
                                    {"computing_rank_count", statistics.computing_rank_count},
                                    {"handed_off_frame_count", statistics.handed_off_frame_count},
                                    {"detached_node_count",
                                     std::ranges::count(reconstruction.get_roles(), NodeRole::kDetached)},
                                    {"follower_round_count", statistics.follower_round_count},
                                    {"used_frame_count", state.frames.scan.frame_count},
                                    {"rejected_frame_count", state.frames.scan.rejection_count},
                                    {"duplicate_frame_count", state.frames.scan.duplicate_count}}});
}

Status run_team_rounds(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                       PreviewPublisher& previews, CheckpointSaver& checkpoints, PhaseTimer& timer) {
  timer.end_phase("setup");
  gang.end_phase("setup");
  const uint32_t round_count = state.parameters.round_count;
  Duration stall_timeout = kMinimumStallTimeout;
  for (uint32_t round = reconstruction.get_round(); round < round_count; ++round) {
    const TimePoint round_start_time = Clock::now();
    if (round > 0 && round % kPreviewInterval == 0) LOCKSTEP_RETURN_IF_ERROR(previews.update_previews());
    if (round % kPreviewInterval == kPreviewDelay)
      LOCKSTEP_RETURN_IF_ERROR(previews.publish_pending_previews());
    reconstruction.start_gradients();
    // A round's error is known when its probe gradient has been applied.
    if (gang.rank() == 0 && state.scalars->latest_error)
      report_progress(gang, state, reconstruction, *state.scalars->latest_error);
    timer.end_phase("compute");
    LOCKSTEP_RETURN_IF_ERROR(checkpoints.advance_checkpoints());
    timer.end_phase("checkpoint");
    LOCKSTEP_ASSIGN_OR_RETURN(const PassWork work, reconstruction.compute_gradients());
    gang.report_work(static_cast<double>(work.frame_count), work.busy_duration);
    LOCKSTEP_RETURN_IF_ERROR(checkpoints.copy_pending_sums());
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
    stall_timeout =
        std::max<Duration>(stall_timeout, kStallTimeoutFactor * (Clock::now() - round_start_time));
    gang.communicator().set_stall_timeout(stall_timeout);
  }
  gang.communicator().set_stall_timeout({});
  LOCKSTEP_RETURN_IF_ERROR(checkpoints.advance_checkpoints());
  LOCKSTEP_RETURN_IF_ERROR(previews.update_previews());
  LOCKSTEP_RETURN_IF_ERROR(reconstruction.finish_rounds());
  LOCKSTEP_RETURN_IF_ERROR(previews.publish_pending_previews());
  if (gang.rank() == 0) report_progress(gang, state, reconstruction, reconstruction.get_final_error());
  return {};
}

Status run_rounds(Gang& gang, const NodeState& state, Reconstruction& reconstruction, PhaseTimer& timer) {
  LOCKSTEP_RETURN_IF_ERROR(reconstruction.run_on_team([&]() -> Status {
    PreviewPublisher previews(gang, state, reconstruction);
    LOCKSTEP_ASSIGN_OR_RETURN(CheckpointSaver checkpoints,
                              CheckpointSaver::create(gang, state, reconstruction));
    const Status status = run_team_rounds(gang, state, reconstruction, previews, checkpoints, timer);
    if (status.code() != ErrorCode::kCancelled || !reconstruction.is_detached()) return status;
    gang.communicator().set_stall_timeout({});
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.leave_rounds());
    return checkpoints.save_remaining_checkpoints();
  }));
  timer.end_phase("compute");
  gang.end_phase("rounds");
  timer.add_statistics(reconstruction.get_statistics());
  return {};
}

struct SolverInput : LoadedScan {
  SolverParameters parameters;
  PendingFrameStatistics pending_statistics;
  FrameStatistics statistics;  ///< Set before a trial or the first round.
};

/// Adds the results of the trials that `fit` and the given probe call for to `model`.
Result<ProbeChoice> review_model(Gang& gang, const SolverInput& input, const Probe& final_probe,
                                 const FitQuality& fit, ScanModel& model) {
  const bool needs_validation = !model.validation && fit.needs_validation(input.parameters.round_count);
  if (!needs_validation && !input.given.resembles_twin) return ProbeChoice::kGiven;
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialSample sample,
                            select_trial_sample(gang.communicator(), input.frames, input.statistics));
  if (!sample.supports_trials()) return ProbeChoice::kGiven;
  if (input.given.resembles_twin) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus,
                              measure_object_focus(gang, sample, model, final_probe));
    model.absorption_correlation = focus.absorption_correlation;
  }
  Result<ProbeChoice> choice = ProbeChoice::kGiven;
  if (needs_validation)
    choice = validate_model(gang, sample, input.parameters, input.given.probe, final_probe, fit, model);
  gang.end_phase("validation trials");
  return choice;
}

/// Runs the rounds and writes the output. If they had the wrong axes, scale or curvature, it returns a new
/// start instead.
Result<std::optional<StartingPoint>> reconstruct_scan(Gang& gang, SolverInput& input, StartingPoint start,
                                                      PhaseTimer& timer) {
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeState state, allocate_node_state(gang.communicator(), input.parameters,
                                                                       input.frames, start.model));
  LOCKSTEP_ASSIGN_OR_RETURN(Reconstruction reconstruction,
                            Reconstruction::create(gang.communicator(), state));
  // Only rank 0 adds modes, because the math library may round differently on another CPU.
  const bool has_all_modes = input.given.mode_count >= state.model.mode_count;
  LOCKSTEP_RETURN_IF_ERROR(
      start.shared_state
          ? restore_checkpoint(gang, state, *std::exchange(start.shared_state, {}), reconstruction)
          : reconstruction.start_from_probe(std::move(start.probe), has_all_modes));
  bind_to_node_core(gang.communicator());
  LOCKSTEP_ASSIGN_OR_RETURN(input.statistics, input.pending_statistics.wait());

  LOCKSTEP_RETURN_IF_ERROR(run_rounds(gang, state, reconstruction, timer));
  const Probe final_probe =
      gang.rank() == 0 ? convert_to_probe(state.probe, input.frames.scan.frame_shape) : Probe();
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_curvature_reversed,
                            detect_reversed_curvature(gang, input.given.probe, final_probe));
  FitQuality fit{reconstruction.get_final_error(),
                 input.statistics.error_scale,
                 compute_coverage(input.frames.scan, compute_beam_area(state.probe_intensity)),
                 input.given.coverage,
                 is_curvature_reversed,
                 state.scalars->latest_error};
  if (reconstruction.has_detached_nodes())
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::as_writable_bytes(std::span(&fit, 1)), 0));
  LOCKSTEP_ASSIGN_OR_RETURN(fit.exposures, summarize_exposures(gang.communicator(), state,
                                                               reconstruction.get_result_frames(), fit));
  ScanModel model = state.model;
  LOCKSTEP_ASSIGN_OR_RETURN(const ProbeChoice probe_choice,
                            review_model(gang, input, final_probe, fit, model));
  timer.end_phase("setup");
  const bool uses_twin = probe_choice == ProbeChoice::kTwin;
  if (uses_twin || model.placement != state.model.placement) {
    model.discarded_round_count = input.parameters.round_count;
    return std::optional(
        StartingPoint{model, uses_twin ? make_twin_probe(input.given.probe) : input.given.probe});
  }
  LOCKSTEP_RETURN_IF_ERROR(write_solver_output(gang, state, reconstruction, model, fit, timer.get_seconds()));
  gang.end_phase("output");
  return std::optional<StartingPoint>();
}

}  // namespace

Status run_solver(Gang& gang) {
  PhaseTimer timer;
  LOCKSTEP_ASSIGN_OR_RETURN(const SolverParameters parameters, decode_solver_parameters(gang.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedScan scan, load_scan(gang, /*shares_frames=*/true));
  SolverInput input{std::move(scan), parameters};
  timer.end_phase("input");
  gang.end_phase("input");

  LOCKSTEP_ASSIGN_OR_RETURN(input.pending_statistics,
                            PendingFrameStatistics::start(gang.communicator(), input.frames));
  if (input.given.mode_count == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(input.statistics, input.pending_statistics.wait());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      std::optional<StartingPoint> start,
      select_starting_point(gang, input.parameters, input.frames, input.statistics, input.given));
  if (input.given.mode_count == 0 && gang.restored_round() == 0) gang.end_phase("trials");
  while (start) {
    LOCKSTEP_ASSIGN_OR_RETURN(start, reconstruct_scan(gang, input, std::move(*start), timer));
  }
  return {};
}

}  // namespace lockstep::ptycho
