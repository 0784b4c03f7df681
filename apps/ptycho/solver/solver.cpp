#include "ptycho/solver/solver.h"

#include "ptycho/solver/live/live_solver.h"
#include "ptycho/solver/model/model_review.h"
#include "ptycho/solver/model/starting_point.h"
#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/recovery/scan_recovery.h"
#include "ptycho/solver/rounds/checkpoints.h"
#include "ptycho/solver/rounds/round_driver.h"
#include "ptycho/solver/solver_output.h"

namespace lockstep::ptycho {
namespace {

struct SolverInput : LoadedScan {
  SolverParameters parameters;
  std::optional<PendingFrameStatistics> pending_statistics;
  FrameStatistics statistics;  ///< Set before a trial or the first round.
  bool is_retained = false;
  KnownLayout layout;                        ///< Only until the first reconstruction starts.
  std::unique_ptr<NodeTransport> transport;  ///< As in ResumedScan.

  Status wait_for_statistics() {
    if (!pending_statistics) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(statistics, std::exchange(pending_statistics, std::nullopt)->wait());
    return {};
  }
};

/// `plan` is from run_live_schedule, which has restored the output of any checkpoint.
Result<SolverInput> load_input(Gang& gang, const SolverParameters& parameters,
                               const std::optional<ScanPlan>& plan) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<ResumedScan> resumed, resume_scan(gang));
  if (resumed) {
    gang.end_phase("retained input");
    return SolverInput{std::move(resumed->loaded),
                       parameters,
                       std::nullopt,
                       std::move(resumed->statistics),
                       /*is_retained=*/true,
                       std::move(resumed->layout),
                       std::move(resumed->transport)};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedScan scan,
                            plan ? load_scan(gang, *plan, /*shares_frames=*/true, gang.restored_round() > 0)
                                 : load_scan(gang, /*shares_frames=*/true));
  gang.end_phase("input");
  SolverInput input{std::move(scan), parameters};
  LOCKSTEP_ASSIGN_OR_RETURN(input.pending_statistics,
                            PendingFrameStatistics::start(gang.communicator(), input.frames));
  return input;
}

/// Runs the rounds and writes the output. If they had the wrong axes, scale or curvature, it returns a new
/// start instead.
Result<std::optional<StartingPoint>> reconstruct_scan(Gang& gang, SolverInput& input, StartingPoint start,
                                                      PhaseTimer& timer) {
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeState state,
                            allocate_node_state(gang.communicator(), input.parameters, input.frames,
                                                start.model, std::exchange(input.layout, {})));
  LOCKSTEP_ASSIGN_OR_RETURN(Reconstruction reconstruction,
                            Reconstruction::create(gang.communicator(), state));
  // Only rank 0 adds modes, because the math library may round differently on another CPU.
  const bool has_all_modes = input.given.mode_count >= state.model.mode_count;
  LOCKSTEP_RETURN_IF_ERROR(start.is_restored
                               ? restore_checkpoint(gang, state, reconstruction)
                               : reconstruction.start_from_probe(std::move(start.probe), has_all_modes));
  // The other ranks get here while two wait for the checkpoint.
  input.frames.decode_deferred_frames();
  bind_to_node_core(gang.communicator());
  LOCKSTEP_RETURN_IF_ERROR(input.wait_for_statistics());
  if (!std::exchange(input.is_retained, true) && input.parameters.checkpoint_interval > 0)
    LOCKSTEP_RETURN_IF_ERROR(retain_scan(gang, input, input.statistics, state));

  LOCKSTEP_RETURN_IF_ERROR(run_rounds(gang, state, reconstruction, timer));
  LOCKSTEP_ASSIGN_OR_RETURN(
      ModelReview review,
      review_reconstruction(gang, {input.parameters, input.frames, input.statistics, input.given}, state,
                            reconstruction));
  timer.end_phase("setup");
  if (review.restart) {
    review.restart->model.discarded_round_count = input.parameters.round_count;
    return std::move(review.restart);
  }
  LOCKSTEP_RETURN_IF_ERROR(
      write_solver_output(gang, state, reconstruction, review.model, review.fit, timer.get_seconds()));
  gang.end_phase("output");
  return std::optional<StartingPoint>();
}

}  // namespace

Status run_solver(Gang& gang) {
  PhaseTimer timer;
  LOCKSTEP_ASSIGN_OR_RETURN(const SolverParameters parameters, decode_solver_parameters(gang.parameters()));
  std::optional<ScanPlan> plan;
  if (parameters.window.schedule == ScheduleKind::kLive) {
    LOCKSTEP_ASSIGN_OR_RETURN(plan, run_live_schedule(gang, parameters, timer));
    if (!plan) return {};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(SolverInput input, load_input(gang, parameters, plan));
  timer.end_phase("input");
  if (input.given.mode_count == 0) LOCKSTEP_RETURN_IF_ERROR(input.wait_for_statistics());
  LOCKSTEP_ASSIGN_OR_RETURN(
      std::optional<StartingPoint> start,
      select_starting_point(gang, input.parameters, input.frames, input.statistics, input.given));
  if (input.given.mode_count == 0 && gang.restored_round() == 0) gang.end_phase("trials");
  while (start) {
    LOCKSTEP_ASSIGN_OR_RETURN(start, reconstruct_scan(gang, input, std::move(*start), timer));
  }
  return input.transport ? input.transport->flush_messages() : Status();
}

}  // namespace lockstep::ptycho
