#include "ptycho/solver/live/live_scan_plan.h"

#include <cmath>

#include "ptycho/solver/live/block_reader.h"

namespace lockstep::ptycho {
namespace {

/// A window holds whole tiles of its own grid. Their pixels beyond its frames must not be final, or its
/// preview would show them with the initial value.
constexpr int64_t kWindowMarginPixels = 64;

}  // namespace

Result<LiveScanPlan> LiveScanPlan::read_input(Gang& gang) {
  LiveScanPlan plan;
  if (gang.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(plan.batch_plan_, read_scan_plan(*gang.open_input(kPlanInputIndex)));
    plan.positions_.swap(plan.batch_plan_.positions);
    Position first{HUGE_VAL, HUGE_VAL};
    Position last{-HUGE_VAL, -HUGE_VAL};
    for (Position& position : plan.positions_) {
      position = round_input_position(position);
      first = {std::fmin(first.row, position.row), std::fmin(first.column, position.column)};
      last = {std::fmax(last.row, position.row), std::fmax(last.column, position.column)};
    }
    for (Position& position : plan.positions_)
      position = {position.row - first.row, position.column - first.column};
    plan.scan_ = {.frame_shape = plan.batch_plan_.frame_shape,
                  .origin = first,
                  .position_extent = {last.row - first.row, last.column - first.column},
                  .frame_count = first.row <= last.row ? plan.positions_.size() : 0};
  }
  LOCKSTEP_RETURN_IF_ERROR(
      gang.communicator().broadcast(std::as_writable_bytes(std::span(&plan.scan_, 1)), 0));
  return plan;
}

Result<BlockSizes> LiveScanPlan::select_block_sizes(Communicator& communicator, double probe_width,
                                                    double position_scale) const {
  BlockSizes sizes;
  if (communicator.rank() == 0) sizes = ptycho::select_block_sizes(positions_, probe_width / position_scale);
  LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast(std::as_writable_bytes(std::span(&sizes, 1)), 0));
  return sizes;
}

Result<ObjectCanvas> LiveScanPlan::create_canvas(Communicator& nodes, const FramePlacement& placement) const {
  const PositionMapping mapping(scan_, placement);
  const CanvasTiling tiling(mapping.get_placed_scan().object_shape);
  std::vector<uint32_t> end_frame_indices(tiling.get_tile_count());
  for (size_t index = 0; index < positions_.size(); ++index) {
    if (std::isnan(positions_[index].row)) continue;
    const Position position = mapping.map_position(positions_[index]);
    const Rectangle reach = get_reachable_area(position, position, mapping.get_placed_scan());
    for (const uint32_t tile_index : tiling.list_tiles(
             {reach.row - kWindowMarginPixels, reach.column - kWindowMarginPixels,
              reach.row_count + 2 * kWindowMarginPixels, reach.column_count + 2 * kWindowMarginPixels}))
      end_frame_indices[tile_index] = static_cast<uint32_t>(index + 1);
  }
  LOCKSTEP_RETURN_IF_ERROR(nodes.broadcast<uint32_t>(end_frame_indices, 0));
  return ObjectCanvas(nodes, tiling, std::move(end_frame_indices));
}

}  // namespace lockstep::ptycho
