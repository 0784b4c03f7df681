#include "ptycho/solver/rounds/round_driver.h"

#include "ptycho/solver/rounds/checkpoints.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kPreviewInterval = 25;
/// The rounds that a preview's allreduce overlaps.
constexpr uint32_t kPreviewDelay = 12;
/// A rank has hung if it keeps its peers waiting for this multiple of its longest round.
constexpr int kStallTimeoutFactor = 20;
constexpr Duration kMinimumStallTimeout = std::chrono::seconds(5);

void report_progress(Gang& gang, const NodeState& state, const Reconstruction& reconstruction, double error,
                     const ScanReporting& reporting) {
  const RoundStatistics& statistics = reconstruction.get_statistics();
  Progress progress{.completed_count = reconstruction.get_round(),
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
                                {"duplicate_frame_count", state.frames.scan.duplicate_count}}};
  if (reporting.edit_progress) reporting.edit_progress(progress);
  gang.report_progress(progress);
}

Status run_team_rounds(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                       PreviewPublisher& previews, CheckpointSaver& checkpoints, PhaseTimer& timer,
                       const ScanReporting& reporting) {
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
    if (reconstruction.is_first_attached_node() && state.scalars->latest_error)
      report_progress(gang, state, reconstruction, *state.scalars->latest_error, reporting);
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
  if (reconstruction.is_first_attached_node())
    report_progress(gang, state, reconstruction, reconstruction.get_final_error(), reporting);
  return {};
}

}  // namespace

Status run_rounds(Gang& gang, const NodeState& state, Reconstruction& reconstruction, PhaseTimer& timer,
                  const ScanReporting& reporting) {
  LOCKSTEP_RETURN_IF_ERROR(reconstruction.run_on_team([&]() -> Status {
    PreviewPublisher previews(gang, state, reconstruction, reporting.preview);
    LOCKSTEP_ASSIGN_OR_RETURN(CheckpointSaver checkpoints,
                              CheckpointSaver::create(gang, state, reconstruction));
    const Status status =
        run_team_rounds(gang, state, reconstruction, previews, checkpoints, timer, reporting);
    if (const std::optional<Defect>& defect = reconstruction.get_defect())
      return gang.report_defective_node(defect->node_index, defect->reason);
    if (status.code() != ErrorCode::kCancelled || !reconstruction.is_detached()) return status;
    gang.communicator().set_stall_timeout({});
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.leave_rounds());
    return checkpoints.save_remaining_checkpoints();
  }));
  LOCKSTEP_RETURN_IF_ERROR(reconstruction.update_first_node());
  timer.end_phase("compute");
  gang.end_phase("rounds");
  timer.add_statistics(reconstruction.get_statistics());
  return {};
}

}  // namespace lockstep::ptycho
