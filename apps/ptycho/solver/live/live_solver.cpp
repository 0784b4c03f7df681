#include "ptycho/solver/live/live_solver.h"

#include <numeric>

#include "ptycho/solver/live/first_window.h"
#include "ptycho/solver/live/window_transfer.h"
#include "ptycho/solver/model/exposure_check.h"
#include "ptycho/solver/screening/input_screening.h"
#include "ptycho/solver/solver_output.h"

namespace lockstep::ptycho {
namespace {

/// The next window starts while a checkpoint is committed, and a slow commit delays only the one after it.
constexpr uint32_t kPendingCheckpointCount = 2;

/// Returns the communicator of the nodes' first ranks, or null on any other rank.
Result<std::unique_ptr<Communicator>> create_node_group(Communicator& communicator) {
  if (communicator.local_rank() != 0) return std::unique_ptr<Communicator>();
  std::vector<uint32_t> ranks(communicator.node_count());
  const std::span<const uint32_t> counts = communicator.node_rank_counts();
  std::exclusive_scan(counts.begin(), counts.end(), ranks.begin(), 0u);
  return communicator.create_group(ranks);
}

class LiveSolver {
 public:
  LiveSolver(const LiveContext& context, Communicator* nodes)
      : context_(context), gang_(context.gang), nodes_(nodes) {}

  /// Returns the reason if the batch schedule must run instead.
  Result<std::optional<BatchReason>> start_scan();
  /// Returns false for a checkpoint of the batch schedule.
  Result<bool> restore_checkpoint();
  Status finish_scan();

 private:
  Status create_canvas();
  Status write_warning(std::string_view text) {
    return gang_.rank() == 0 ? gang_.write_record(to_bytes(encode_warning_record(text))) : Status();
  }
  Status enter_block(LoadedBlock loaded);
  Status enter_next_block();
  /// Runs the rounds on `blocks_`, and retires the older one.
  Status solve_window(uint32_t round_count);
  Status retire_older_block(const Window* window, const ErrorScale& error_scale);
  Status save_checkpoint();
  Status write_screening_warnings();
  Status write_summary() const;

  LiveContext context_;
  Gang& gang_;
  Communicator* nodes_;  ///< Null unless this is a node's first rank.
  LiveState state_;
  std::optional<ObjectCanvas> canvas_;  ///< With `nodes_`.
  BlockPair blocks_;
};

Status LiveSolver::create_canvas() {
  if (nodes_ == nullptr) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(canvas_, context_.plan.create_canvas(*nodes_, state_.cursor.model.placement));
  return {};
}

Result<std::optional<BatchReason>> LiveSolver::start_scan() {
  LOCKSTEP_ASSIGN_OR_RETURN(auto outcome, reconstruct_first_window(context_, state_));
  if (const BatchReason* reason = std::get_if<BatchReason>(&outcome)) return std::optional(*reason);
  FirstWindow& first = std::get<FirstWindow>(outcome);
  const uint64_t block_frame_count = state_.cursor.block_frame_count;
  if (const uint64_t count = context_.parameters.window.frame_count;
      count > 0 && 2 * block_frame_count > count + 1) {
    LOCKSTEP_RETURN_IF_ERROR(write_warning(fmt::format(
        "the window has {} frames instead of --window-frames {}, which is less than two probe widths thick",
        2 * block_frame_count, count)));
  }
  LOCKSTEP_RETURN_IF_ERROR(create_canvas());
  if (const FrameBlock block = first.blocks[0].block; block.begin == 0 && block.end == block_frame_count) {
    for (LoadedBlock& loaded : first.blocks) LOCKSTEP_RETURN_IF_ERROR(enter_block(std::move(loaded)));
    LOCKSTEP_RETURN_IF_ERROR(retire_older_block(first.window.get(), first.error_scale));
    return std::optional<BatchReason>();
  }

  // The scan begins with another window, so only the model and the probe remain.
  first = {};
  if (nodes_ != nullptr) {
    const FrameShape shape = context_.plan.get_scan().frame_shape;
    Probe& probe = state_.probe.probe;
    probe = {state_.cursor.model.mode_count, shape, std::move(probe.values)};
    probe.values.resize(probe.mode_count * shape.pixel_count());
    LOCKSTEP_RETURN_IF_ERROR(nodes_->broadcast(std::as_writable_bytes(std::span(probe.values)), 0));
  }
  state_.cursor.newer_block = {};
  context_.reader.forget_neighbours();
  for (size_t index = 0; index < blocks_.size(); ++index) LOCKSTEP_RETURN_IF_ERROR(enter_next_block());
  LOCKSTEP_RETURN_IF_ERROR(solve_window(context_.parameters.round_count));
  return std::optional<BatchReason>();
}

Result<bool> LiveSolver::restore_checkpoint() {
  struct {
    bool is_live = false;
    LiveCursor cursor;
  } header;
  if (nodes_ != nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string shared_state, gang_.restore_shared_state());
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<LiveState> state, decode_live_state(shared_state));
    if (state) state_ = std::move(*state);
    header = {state.has_value(), state_.cursor};
  }
  LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().broadcast(std::as_writable_bytes(std::span(&header, 1)), 0));
  if (!header.is_live) return false;
  const LiveCursor& cursor = state_.cursor = header.cursor;
  if (gang_.rank() != 0) state_.screening = {};
  LOCKSTEP_RETURN_IF_ERROR(create_canvas());
  if (canvas_ && !state_.tile_indices.empty())
    LOCKSTEP_RETURN_IF_ERROR(gang_.restore_array(0, canvas_->describe_patches(state_.tile_indices)));
  LOCKSTEP_ASSIGN_OR_RETURN(
      blocks_[1], context_.reader.reload_block(cursor.newer_block, cursor.batch_count, state_.screening));
  return true;
}

Status LiveSolver::enter_block(LoadedBlock loaded) {
  LOCKSTEP_RETURN_IF_ERROR(write_unused_frames(gang_, loaded));
  LiveCursor& cursor = state_.cursor;
  cursor.newer_block = loaded.block;
  cursor.batch_count = context_.reader.get_batch_count();
  cursor.counts.add_counts(loaded.counts);
  state_.screening = std::move(loaded.preceding_context);
  blocks_[0] = std::exchange(blocks_[1], std::move(loaded));
  context_.timer.end_phase("input");
  gang_.end_phase("input");
  return {};
}

Status LiveSolver::enter_next_block() {
  const LiveCursor& cursor = state_.cursor;
  if (cursor.newer_block.is_last()) return enter_block({{FrameBlock::kOpenEnd, FrameBlock::kOpenEnd}});
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedBlock loaded,
                            context_.load_block(cursor.newer_block.end, cursor.block_frame_count));
  return enter_block(std::move(loaded));
}

Status LiveSolver::solve_window(uint32_t round_count) {
  if (blocks_[0].counts.used_count + blocks_[1].counts.used_count == 0)
    return retire_older_block(nullptr, {});
  Communicator& communicator = gang_.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeFrames frames, distribute_blocks(communicator, blocks_));
  blocks_[0].input = {};
  context_.timer.end_phase("exchange");
  LOCKSTEP_ASSIGN_OR_RETURN(PendingFrameStatistics pending_statistics,
                            PendingFrameStatistics::start(communicator, frames));
  const uint64_t first_frame_index = blocks_[0].block.begin;
  const LiveCursor& cursor = state_.cursor;
  const WindowRun run{round_count, /*freezes_probe=*/first_frame_index < cursor.first_sample_window.begin};
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::unique_ptr<Window> window,
      Window::create(communicator, context_.parameters, context_.plan.get_scan(), cursor.model, frames, run));
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameStatistics statistics, pending_statistics.wait());
  if (canvas_) LOCKSTEP_RETURN_IF_ERROR(load_window_state(state_, first_frame_index, *canvas_, *window));
  LOCKSTEP_RETURN_IF_ERROR(run_window_rounds(context_, *window, state_));
  return retire_older_block(window.get(), statistics.error_scale);
}

Status LiveSolver::retire_older_block(const Window* window, const ErrorScale& error_scale) {
  const FrameBlock block = blocks_[0].block;
  if (canvas_) {
    state_.corrections.clear();
    if (window != nullptr)
      LOCKSTEP_RETURN_IF_ERROR(retire_block(gang_, *nodes_, *window, block, error_scale, *canvas_, state_));
    LOCKSTEP_RETURN_IF_ERROR(canvas_->write_final_tiles(gang_, block.end));
  }
  context_.timer.end_phase("retirement");
  gang_.end_phase("retirement");
  // A checkpoint needs a new round number. After the last block, it would only delay the result.
  if (window == nullptr || blocks_[1].block.is_last() || context_.parameters.checkpoint_interval == 0)
    return {};
  LOCKSTEP_RETURN_IF_ERROR(save_checkpoint());
  context_.timer.end_phase("checkpoint");
  return {};
}

Status LiveSolver::save_checkpoint() {
  if (canvas_) {
    LOCKSTEP_ASSIGN_OR_RETURN(state_.tile_indices, canvas_->gather_tile_indices());
  }
  uint64_t tile_count = state_.tile_indices.size();
  LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().broadcast(std::span(&tile_count, 1), 0));
  const std::string shared_state = gang_.rank() == 0 ? encode_live_state(state_) : std::string();
  CheckpointState checkpoint{
      .shared_state = to_bytes(shared_state),
      .maximum_pending_count = kPendingCheckpointCount,
      .consumed_batch_counts = context_.reader.release_frames(state_.cursor.newer_block.begin)};
  if (tile_count > 0) {
    RegionArray& array = checkpoint.arrays.emplace_back(ObjectCanvas::describe_array(tile_count));
    if (canvas_) array.patches = canvas_->describe_patches(state_.tile_indices);
  }
  return gang_.save_checkpoint(state_.cursor.round_count, checkpoint);
}

Status LiveSolver::finish_scan() {
  while (!blocks_[0].block.is_last()) {
    LOCKSTEP_RETURN_IF_ERROR(enter_next_block());
    LOCKSTEP_RETURN_IF_ERROR(solve_window((context_.parameters.round_count + 1) / 2));
  }
  LOCKSTEP_RETURN_IF_ERROR(write_screening_warnings());
  if (gang_.rank() == 0) LOCKSTEP_RETURN_IF_ERROR(write_summary());
  gang_.end_phase("output");
  return {};
}

Status LiveSolver::write_screening_warnings() {
  const BlockCounts& counts = state_.cursor.counts;
  if (const auto warning = make_outlier_warning(counts.outlier_count, counts.used_count))
    LOCKSTEP_RETURN_IF_ERROR(write_warning(*warning));
  if (!context_.parameters.screening.keeps_outliers &&
      context_.reader.get_screening_context().has_used_dim_frames()) {
    LOCKSTEP_RETURN_IF_ERROR(
        write_warning("frames with a much weaker beam were used before the later frames could identify them "
                      "as outliers, so the image may be wrong. Reconstruct the scan with --schedule batch"));
  }
  return {};
}

Status LiveSolver::write_summary() const {
  const SolverParameters& parameters = context_.parameters;
  const ScanModel& model = state_.cursor.model;
  const RetiredTotals& totals = state_.totals;
  const ScanSummary scan = PositionMapping(context_.plan.get_scan(), model.placement).get_placed_scan();
  const UpdateRule rule = make_update_rule(parameters, model);
  const Rectangle used_area =
      totals.used_area.intersect({0, 0, scan.object_shape.height, scan.object_shape.width});
  for (const std::string& record :
       {encode_schedule_record({rule.object_delay, rule.probe_interval, rule.probe_delay}),
        encode_window_record({2 * state_.cursor.block_frame_count, parameters.round_count}, used_area)})
    LOCKSTEP_RETURN_IF_ERROR(gang_.write_record(to_bytes(record)));

  FitQuality fit = state_.first_fit;
  fit.error = totals.error / totals.intensity;
  fit.error_scale = {totals.noise_floor / totals.intensity, totals.featureless_error / totals.intensity};
  fit.exposures = totals.exposures;
  fit.exposures->error /= totals.intensity;
  if (fit.error <= kMinimumExposureErrorRatio * fit.exposures->error) fit.exposures.reset();
  const SolverResult summary{.probe = state_.probe.probe,
                             .origin = scan.origin,
                             .error = fit.error,
                             .error_history = state_.error_history,
                             .phase_seconds = context_.timer.get_seconds()};
  return write_summary_records(gang_, summary, model, fit, parameters);
}

}  // namespace

Result<std::optional<ScanPlan>> run_live_schedule(Gang& gang, const SolverParameters& parameters,
                                                  PhaseTimer& timer) {
  const bool is_restored = gang.restored_round() > 0;
  LOCKSTEP_ASSIGN_OR_RETURN(const LiveScanPlan plan, LiveScanPlan::read_input(gang));
  const std::optional<ScanPlan> batch_plan = plan.get_batch_plan();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<Communicator> nodes,
                            create_node_group(gang.communicator()));
  BlockReader reader(gang, parameters, plan.get_scan().frame_shape, plan.get_scan().frame_count);
  LiveSolver solver({gang, parameters, plan, reader, timer}, nodes.get());
  if (is_restored) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_live, solver.restore_checkpoint());
    if (!is_live) return batch_plan;
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<BatchReason> reason, solver.start_scan());
    if (reason) {
      const std::string warning = encode_warning_record(
          "the batch schedule was used instead of the live one, because " + reason->text);
      if (gang.rank() == 0) LOCKSTEP_RETURN_IF_ERROR(gang.write_record(to_bytes(warning)));
      return batch_plan;
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(solver.finish_scan());
  return std::optional<ScanPlan>();
}

}  // namespace lockstep::ptycho
