#include "ptycho/solver/solver.h"

#include "ptycho/solver/frame_placement.h"
#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/previews.h"
#include "ptycho/solver/starting_point.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kPreviewInterval = 25;
/// The rounds that a preview's allreduce overlaps. A round starts up to 5 allreduces, and the engine allows
/// 64 after one that has not been waited for.
constexpr uint32_t kPreviewDelay = 5;

/// Attributes all elapsed time to named phases.
class PhaseTimer {
 public:
  /// Adds the time since the previous call to `phase`.
  void end_phase(const std::string& phase) {
    const TimePoint now = Clock::now();
    seconds_[phase] += to_seconds(now - std::exchange(phase_start_, now));
  }

  const std::map<std::string, double>& get_seconds() const { return seconds_; }

 private:
  TimePoint phase_start_ = Clock::now();
  std::map<std::string, double> seconds_{{"checkpoint", 0}};
};

void report_progress(Gang& gang, const NodeState& state, const Reconstruction& reconstruction, double error) {
  gang.report_progress({.completed_count = reconstruction.get_round(),
                        .total_count = state.parameters.round_count,
                        .metrics = {{"error", error},
                                    {"slowest_rank", reconstruction.get_statistics().slowest_rank},
                                    {"used_frame_count", state.frames.scan.frame_count},
                                    {"rejected_frame_count", state.frames.scan.rejection_count},
                                    {"duplicate_frame_count", state.frames.scan.duplicate_count}}});
}

/// Returns the final error.
Result<double> run_rounds(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                          PhaseTimer& timer) {
  LOCKSTEP_ASSIGN_OR_RETURN(PreviewPublisher previews, PreviewPublisher::create(gang, state));
  const uint32_t round_count = state.parameters.round_count;
  const uint32_t checkpoint_interval = state.parameters.checkpoint_interval;
  for (uint32_t round = reconstruction.get_round(); round < round_count; ++round) {
    // A round's error is known when its probe gradient has been applied.
    if (gang.rank() == 0 && round >= 2)
      report_progress(gang, state, reconstruction, state.error_history[round - 2]);
    if (round > 0 && round % kPreviewInterval == 0) LOCKSTEP_RETURN_IF_ERROR(previews.update_previews());
    if (round % kPreviewInterval == kPreviewDelay)
      LOCKSTEP_RETURN_IF_ERROR(previews.publish_pending_previews());
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.compute_gradients());
    if (checkpoint_interval > 0 && round % checkpoint_interval == 0 && round > gang.restored_round()) {
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.prepare_checkpoint());
      timer.end_phase("compute");
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.save_checkpoint());
      timer.end_phase("checkpoint");
    }
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
  }
  LOCKSTEP_RETURN_IF_ERROR(previews.update_previews());
  LOCKSTEP_ASSIGN_OR_RETURN(const double error, reconstruction.compute_final_error());
  LOCKSTEP_RETURN_IF_ERROR(previews.publish_pending_previews());
  if (gang.rank() == 0) report_progress(gang, state, reconstruction, error);
  timer.end_phase("compute");
  return error;
}

Status write_owned_patches(Gang& gang, const NodeState& state) {
  std::vector<Complex> values;
  for (const Rectangle& patch : state.region.owned_patches) {
    const PlanarView<float> object = state.region.get_view(state.object, patch);
    values.clear();
    for (int64_t row = 0; row < patch.row_count; ++row) {
      for (int64_t column = 0; column < patch.column_count; ++column) {
        values.emplace_back(object.get_real_row(row)[column], object.get_imaginary_row(row)[column]);
      }
    }
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(
        to_bytes(encode_object_patch_record(state.frames.scan.object_shape, patch, values))));
  }
  return {};
}

std::string encode_rank_frames(const NodeState& state) {
  FrameList frames = state.frames.rank_frames;
  size_t index = state.frames.first_rank_frame;
  for (UsedFrame& frame : frames.used_frames) frame.position = state.get_position(index++);
  return encode_frame_list_record(frames);
}

/// Collective over the node. Its first rank writes the `record` of every rank, so that the output has one
/// nonempty partition, and one replicated block, per node.
Status write_through_first_rank(Gang& gang, std::string_view record) {
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, record.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(offsets.back()));
  std::ranges::copy(to_bytes(record), &buffer.bytes()[offsets[communicator.local_rank()]]);
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  if (communicator.local_rank() != 0) return {};
  for (size_t rank = 0; rank < communicator.local_rank_count(); ++rank) {
    LOCKSTEP_RETURN_IF_ERROR(
        gang.write_record(buffer.bytes().subspan(offsets[rank], offsets[rank + 1] - offsets[rank])));
  }
  return {};
}

}  // namespace

Status run_solver(Gang& gang) {
  PhaseTimer timer;
  LOCKSTEP_ASSIGN_OR_RETURN(const SolverParameters parameters, decode_solver_parameters(gang.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeFrames input, load_node_frames(gang));
  LOCKSTEP_ASSIGN_OR_RETURN(NodeFrames frames,
                            place_frames(gang.communicator(), input, {parameters.resolve_position_mode()}));
  LOCKSTEP_ASSIGN_OR_RETURN(const GivenProbe given, read_given_probe(gang, frames.scan.frame_shape));
  timer.end_phase("input");

  const uint32_t mode_count =
      parameters.probe_mode_count > 0 ? parameters.probe_mode_count : std::max(given.mode_count, 1u);
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeState state, allocate_node_state(gang.communicator(), parameters,
                                                                       std::move(frames), mode_count));
  LOCKSTEP_ASSIGN_OR_RETURN(Reconstruction reconstruction, Reconstruction::create(gang, state));
  LOCKSTEP_RETURN_IF_ERROR(initialize_reconstruction(gang, state, given, reconstruction));
  bind_to_node_core(gang.communicator());
  timer.end_phase("setup");

  LOCKSTEP_ASSIGN_OR_RETURN(const double error, run_rounds(gang, state, reconstruction, timer));

  LOCKSTEP_RETURN_IF_ERROR(write_through_first_rank(gang, encode_rank_frames(state)));
  if (gang.communicator().local_rank() == 0) LOCKSTEP_RETURN_IF_ERROR(write_owned_patches(gang, state));
  if (gang.rank() != 0) return {};
  SolverResult summary{.probe = convert_to_probe(state.probe, state.frames.scan.frame_shape),
                       .origin = state.frames.scan.origin,
                       .error = error,
                       .error_history = {state.error_history.begin(), state.error_history.end()},
                       .phase_seconds = timer.get_seconds()};
  const RoundStatistics& statistics = reconstruction.get_statistics();
  summary.phase_seconds.merge(statistics.get_seconds());
  const double collective_seconds = to_seconds(statistics.object_wait + statistics.probe_wait);
  summary.phase_seconds["collectives"] = collective_seconds;
  summary.phase_seconds["compute"] -= collective_seconds;
  return gang.write_record(to_bytes(encode_summary_record(summary)));
}

}  // namespace lockstep::ptycho
