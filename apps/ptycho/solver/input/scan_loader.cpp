#include "ptycho/solver/input/scan_loader.h"

#include "ptycho/solver/input/frame_exchange.h"
#include "ptycho/solver/input/late_positions.h"
#include "ptycho/solver/input/planned_share.h"
#include "ptycho/solver/input/round_links.h"
#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/node_output.h"
#include "ptycho/solver/screening/input_screening.h"

namespace lockstep::ptycho {
namespace {

/// No node has more frames than planned, so the rounds lose at most the rest of this fraction to a planned
/// layout. With fewer used frames, as after an early end, they are divided again.
constexpr double kMinimumUsedFraction = 0.9;

/// Collective over the node.
Status write_screening_records(Gang& gang, const RankInput& input, ExcludedPixels pixels,
                               const ScanSummary& scan) {
  std::vector<std::string> records;
  if (gang.rank() != 0) pixels.defective_indices.clear();
  if (pixels != ExcludedPixels{}) records.push_back(encode_excluded_pixels_record(pixels));
  if (input.beam_center) records.push_back(encode_beam_center_output_record(*input.beam_center));
  if (const auto warning = make_outlier_warning(scan.outlier_count, scan.frame_count);
      warning && gang.rank() == 0)
    records.push_back(encode_warning_record(*warning));
  for (const std::string& record : records) LOCKSTEP_RETURN_IF_ERROR(gang.write_record(to_bytes(record)));
  const bool has_unused_frames = !input.rejected_frames.empty() || input.duplicate_count > 0;
  const FrameList frames{.rejected_frames = input.rejected_frames, .duplicate_count = input.duplicate_count};
  return write_through_first_rank(gang, has_unused_frames ? encode_frame_list_record(frames) : "");
}

Result<NodeShare> exchange_share(Communicator& communicator, std::vector<OwnedInputRecord> frames,
                                 const ScanSummary& scan, bool shares_frames) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const NodeCapacity capacity,
      measure_capacity(communicator, scan.frame_shape.pixel_count() * get_pixel_size_bytes(scan.pixel_type)));
  return exchange_frames(communicator, std::move(frames),
                         {CellGrid(scan.origin, scan.position_extent), scan.frame_shape,
                          select_holder_count(communicator, shares_frames), capacity});
}

bool is_balanced(const ShareLayout& layout, const ScanSummary& scan) {
  double planned_count = 0;
  for (const WorkGroup& group : layout.groups) planned_count += group.item_count;
  return static_cast<double>(scan.frame_count) >= kMinimumUsedFraction * planned_count;
}

/// Collective. All that follows the end of the input.
Result<NodeFrames> finish_frames(Gang& gang, const ShareLayout& layout, NodeInput input, bool shares_frames,
                                 bool has_restored_output) {
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const SolverParameters parameters, decode_solver_parameters(gang.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const ExcludedPixels pixels,
      screen_input(communicator, parameters.screening, input.sums, input.thread_count, input.rank_input));
  std::optional<PendingScreeningTable> table;
  if (layout.is_planned()) {
    LOCKSTEP_ASSIGN_OR_RETURN(table, PendingScreeningTable::start(communicator, layout, input, pixels));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanSummary scan, summarize_scan(communicator, input.rank_input));
  if (!has_restored_output)
    LOCKSTEP_RETURN_IF_ERROR(write_screening_records(gang, input.rank_input, pixels, scan));
  NodeShare share;
  if (table && is_balanced(layout, scan)) {
    LOCKSTEP_ASSIGN_OR_RETURN(share, table->make_share(input, scan));
  } else {
    input.record_buffer = input.decoded.buffer = {};
    LOCKSTEP_ASSIGN_OR_RETURN(
        share, exchange_share(communicator, std::move(input.rank_input.frames), scan, shares_frames));
  }
  return make_node_frames(communicator, scan, share);
}

}  // namespace

Result<LoadedScan> load_scan(Gang& gang, bool shares_frames) {
  ScanPlan plan;
  if (gang.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(plan, read_scan_plan(*gang.open_input(kPlanInputIndex)));
  }
  return load_scan(gang, plan, shares_frames);
}

Result<LoadedScan> load_scan(Gang& gang, const ScanPlan& plan, bool shares_frames, bool has_restored_output) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ShareLayout layout,
                            plan_share_layout(gang.communicator(), plan, shares_frames));
  LoadedScan loaded;
  if (!layout.is_probe_deferred) {
    LOCKSTEP_ASSIGN_OR_RETURN(loaded.given, load_given_probe(gang, layout.frame_shape));
  }
  if (shares_frames) LOCKSTEP_RETURN_IF_ERROR(open_round_links(gang.communicator(), layout));
  LOCKSTEP_ASSIGN_OR_RETURN(NodeInput input, read_node_input(gang, layout));
  if (layout.has_late_positions) LOCKSTEP_RETURN_IF_ERROR(apply_late_positions(gang, input));
  if (layout.is_probe_deferred) {
    LOCKSTEP_ASSIGN_OR_RETURN(loaded.given, load_given_probe(gang, layout.frame_shape));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      loaded.frames, finish_frames(gang, layout, std::move(input), shares_frames, has_restored_output));
  if (loaded.given.mode_count > 0)
    loaded.given.coverage = compute_coverage(loaded.frames.scan, loaded.given.beam_area);
  return loaded;
}

Result<NodeFrames> distribute_frames(Communicator& communicator, RankInput input, bool shares_frames) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanSummary scan, summarize_scan(communicator, input));
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeShare share,
                            exchange_share(communicator, std::move(input.frames), scan, shares_frames));
  return make_node_frames(communicator, scan, share);
}

}  // namespace lockstep::ptycho
