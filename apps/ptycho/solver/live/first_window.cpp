#include "ptycho/solver/live/first_window.h"

#include "ptycho/solver/input/scan_loader.h"
#include "ptycho/solver/model/model_review.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

// journal/decisions/live-schedule.md has the measurements behind these values.

/// Without a given probe, the first window is sized for a beam of this fraction of the frame's side.
constexpr double kAssumedProbeWidthFraction = 0.25;
/// A frame shows a sample if its contrast exceeds this multiple of the noise floor, plus kMinimumContrast.
constexpr double kSampleNoiseRatio = 1.5;
constexpr double kMinimumContrast = 1e-3;
/// A window has a sample if this many frames of its older block show one, or kSampleFrameFraction of them.
constexpr double kSampleFrameCount = 128;
constexpr double kSampleFrameFraction = 0.25;
/// If the older block has fewer such frames than this fraction of the newer one's, the sample has only begun.
constexpr double kMinimumOlderBlockRatio = 0.5;
/// The first window's block size stays unless it exceeds the preferred one of the final probe by this factor.
constexpr double kMaximumBlockSizeRatio = 1.5;

struct SampleWindow {
  BlockPair blocks;
  NodeFrames frames;
  FrameStatistics statistics;
};

/// Collective.
Result<bool> has_sample(Communicator& communicator, const SampleWindow& window) {
  const FrameStatistics& statistics = window.statistics;
  const double threshold = statistics.sampled_intensity *
                           (kSampleNoiseRatio * statistics.error_scale.noise_floor + kMinimumContrast);
  const IndexRange part = get_equal_part(window.frames.positions.size(), communicator.local_rank(),
                                         communicator.local_rank_count());
  const FrameBlock older_block = window.blocks[0].block;
  std::array<uint64_t, 2> counts{};
  for (size_t index = part.begin; index < part.end; ++index) {
    if (statistics.compute_contrast(window.frames, index) > threshold)
      ++counts[older_block.contains(window.frames.frame_indices[index]) ? 0 : 1];
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<uint64_t>(counts, Reduction::kSum));
  const auto block_frame_count = static_cast<double>(older_block.end - older_block.begin);
  return static_cast<double>(counts[0]) >=
         std::max(std::min(kSampleFrameCount, kSampleFrameFraction * block_frame_count),
                  kMinimumOlderBlockRatio * static_cast<double>(counts[1]));
}

/// Collective. Returns nothing if no window has a sample.
Result<std::optional<SampleWindow>> find_sample_window(const LiveContext& context,
                                                       uint64_t block_frame_count) {
  Communicator& communicator = context.gang.communicator();
  SampleWindow window;
  LOCKSTEP_ASSIGN_OR_RETURN(window.blocks[1], context.load_block(0, block_frame_count));
  while (!window.blocks[1].block.is_last()) {
    window.blocks[0] = std::move(window.blocks[1]);
    LOCKSTEP_ASSIGN_OR_RETURN(window.blocks[1],
                              context.load_block(window.blocks[0].block.end, block_frame_count));
    if (window.blocks[0].counts.used_count + window.blocks[1].counts.used_count == 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(window.frames, distribute_blocks(communicator, window.blocks));
    LOCKSTEP_ASSIGN_OR_RETURN(window.statistics, compute_frame_statistics(communicator, window.frames));
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_found, has_sample(communicator, window));
    if (is_found) return std::optional(std::move(window));
  }
  return std::optional<SampleWindow>();
}

/// Collective. Repeats the rounds if they had the wrong axes, scale or curvature.
Result<std::unique_ptr<Window>> reconstruct_window(const LiveContext& context, const SampleWindow& sample,
                                                   GivenProbe given, LiveState& state) {
  Gang& gang = context.gang;
  const SolverParameters& parameters = context.parameters;
  if (given.mode_count > 0) given.coverage = compute_coverage(sample.frames.scan, given.beam_area);
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<StartingPoint> start,
                            select_initial_point(gang, parameters, sample.frames, sample.statistics, given));
  // The frames before the sample keep this probe, and their prior then holds it.
  const uint32_t round_count = parameters.round_count * (sample.blocks[0].block.begin > 0 ? 2 : 1);
  for (;;) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::unique_ptr<Window> window,
                              Window::create(gang.communicator(), parameters, context.plan.get_scan(),
                                             start->model, sample.frames, {round_count}));
    LOCKSTEP_RETURN_IF_ERROR(window->get_reconstruction().start_from_probe(std::move(start->probe)));
    state.preview = {
        PositionMapping(context.plan.get_scan(), start->model.placement).get_placed_scan().object_shape};
    LOCKSTEP_RETURN_IF_ERROR(run_window_rounds(context, *window, state));
    LOCKSTEP_ASSIGN_OR_RETURN(
        ModelReview review, review_reconstruction(gang, {parameters, sample.frames, sample.statistics, given},
                                                  window->get_state(), window->get_reconstruction()));
    state.cursor.model = review.model;
    state.first_fit = review.fit;
    if (!(start = std::move(review.restart))) return window;
  }
}

uint64_t select_block_frame_count(uint64_t window_frame_count, uint64_t first_count, BlockSizes sizes) {
  if (window_frame_count > 0) return std::max((window_frame_count + 1) / 2, sizes.minimum);
  const bool keeps_first_count =
      first_count >= sizes.minimum &&
      static_cast<double>(first_count) <= kMaximumBlockSizeRatio * static_cast<double>(sizes.preferred);
  return keeps_first_count ? first_count : sizes.preferred;
}

std::optional<BatchReason> check_block_size(uint64_t block_frame_count, uint64_t scan_frame_count) {
  const uint64_t window_frame_count = 2 * block_frame_count;
  if (window_frame_count >= scan_frame_count) {
    return BatchReason{
        fmt::format("a window of {} frames would hold all {} frames of the scan. A window needs two probe "
                    "widths across the scan's lines or turns, and must include any return to an earlier area",
                    window_frame_count, scan_frame_count)};
  }
  if (window_frame_count <= kMaximumWindowFrameCount) return std::nullopt;
  return BatchReason{fmt::format("its window of {} frames would exceed the maximum of {}", window_frame_count,
                                 kMaximumWindowFrameCount)};
}

}  // namespace

Result<LoadedBlock> LiveContext::load_block(uint64_t begin, uint64_t frame_count) const {
  timer.end_phase("input");
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameBlock block, reader.wait_for_block(begin, frame_count));
  timer.end_phase("wait");
  return reader.load_block(block);
}

Result<NodeFrames> distribute_blocks(Communicator& communicator, const BlockPair& blocks) {
  RankInput input;
  for (const LoadedBlock& loaded : blocks) {
    input.has_intensity_frames |= loaded.input.has_intensity_frames;
    for (const OwnedInputRecord& frame : loaded.input.frames) {
      OwnedInputRecord& copy = input.frames.emplace_back(frame);
      LOCKSTEP_ASSIGN_OR_RETURN(copy.view, parse_input_record(copy.bytes));
    }
  }
  return distribute_frames(communicator, std::move(input), /*shares_frames=*/true);
}

Status run_window_rounds(const LiveContext& context, Window& window, LiveState& state) {
  LiveCursor& cursor = state.cursor;
  const NodeState& node = window.get_state();
  // Each later block, and then the last one alone, takes another window.
  uint64_t later_window_count = 0;
  if (const uint64_t end = cursor.newer_block.end; cursor.newer_block.begin < end) {
    const uint64_t frame_count = context.plan.get_scan().frame_count;
    later_window_count = 1 + (frame_count - std::min(end, frame_count) + cursor.block_frame_count - 1) /
                                 cursor.block_frame_count;
  }
  const auto edit_progress = [&](Progress& progress) {
    progress.completed_count += cursor.round_count;
    progress.total_count +=
        cursor.round_count + later_window_count * ((context.parameters.round_count + 1) / 2);
    progress.metrics["used_frame_count"] = static_cast<double>(cursor.counts.used_count);
    progress.metrics["rejected_frame_count"] = static_cast<double>(cursor.counts.rejected_count);
    progress.metrics["duplicate_frame_count"] = static_cast<double>(cursor.counts.duplicate_count);
  };
  state.preview.window_area = window.get_area();
  LOCKSTEP_RETURN_IF_ERROR(run_rounds(context.gang, node, window.get_reconstruction(), context.timer,
                                      {&state.preview, edit_progress}));
  cursor.round_count += node.rule.round_count;
  if (context.gang.rank() == 0)
    std::ranges::copy(node.error_history, std::back_inserter(state.error_history));
  return {};
}

Result<std::variant<FirstWindow, BatchReason>> reconstruct_first_window(const LiveContext& context,
                                                                        LiveState& state) {
  using Outcome = std::variant<FirstWindow, BatchReason>;
  Communicator& communicator = context.gang.communicator();
  const ScanSummary& scan = context.plan.get_scan();
  const uint64_t window_frame_count = context.parameters.window.frame_count;
  if (scan.frame_count == 0)
    return Outcome(BatchReason{"the positions are not known before the scan has ended"});
  LOCKSTEP_ASSIGN_OR_RETURN(GivenProbe given, load_given_probe(context.gang, scan.frame_shape));

  // The first window does not depend on --window-frames, so that the recorded value gives the same bits
  // again.
  double probe_width = kAssumedProbeWidthFraction * std::max(scan.frame_shape.height, scan.frame_shape.width);
  if (given.mode_count > 0 && communicator.rank() == 0) probe_width = measure_probe_width(given.probe);
  LOCKSTEP_ASSIGN_OR_RETURN(BlockSizes sizes, context.plan.select_block_sizes(communicator, probe_width, 1));
  LiveCursor& cursor = state.cursor;
  if (auto reason = check_block_size(select_block_frame_count(window_frame_count, sizes.preferred, sizes),
                                     scan.frame_count))
    return Outcome(std::move(*reason));
  const uint64_t first_count =
      std::min({sizes.preferred, (scan.frame_count + 1) / 2, kMaximumWindowFrameCount / 2});
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<SampleWindow> sample, find_sample_window(context, first_count));
  context.timer.end_phase("input");
  if (!sample)
    return Outcome(
        BatchReason{"no window has enough frames whose contrast exceeds the noise to determine the probe"});

  cursor.block_frame_count = first_count;
  cursor.newer_block = sample->blocks[1].block;
  cursor.first_sample_window = {sample->blocks[0].block.begin, cursor.newer_block.end};
  for (const LoadedBlock& loaded : sample->blocks) cursor.counts.add_counts(loaded.counts);
  LOCKSTEP_ASSIGN_OR_RETURN(std::unique_ptr<Window> window,
                            reconstruct_window(context, *sample, std::move(given), state));
  cursor.counts = {};
  if (const FitQuality& fit = state.first_fit; !fit.error_scale.is_good_fit(fit.get_fitted_error())) {
    return Outcome(BatchReason{
        fmt::format("the first window with a sample, from frame {}, fits too poorly to determine the probe",
                    cursor.first_sample_window.begin)});
  }

  if (communicator.rank() == 0) {
    state.probe.probe = convert_to_probe(window->get_state().probe, scan.frame_shape);
    probe_width = measure_probe_width(state.probe.probe);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(sizes, context.plan.select_block_sizes(communicator, probe_width,
                                                                   cursor.model.placement.position_scale));
  cursor.block_frame_count = select_block_frame_count(window_frame_count, first_count, sizes);
  if (auto reason = check_block_size(cursor.block_frame_count, scan.frame_count))
    return Outcome(std::move(*reason));
  return Outcome(FirstWindow{std::move(sample->blocks), std::move(window), sample->statistics.error_scale});
}

}  // namespace lockstep::ptycho
