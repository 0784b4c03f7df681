#include "ptycho/solver/input/frame_placement.h"

#include <cmath>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

Position apply_axes_and_scale(const FramePlacement& placement, Position position) {
  position = {position.row * placement.position_scale, position.column * placement.position_scale};
  if (placement.axes.swaps_axes) {
    position = {position.column / placement.pixel_aspect_ratio, position.row * placement.pixel_aspect_ratio};
  }
  return {placement.axes.negates_y ? -position.row : position.row,
          placement.axes.negates_x ? -position.column : position.column};
}

}  // namespace

PositionMapping::PositionMapping(const ScanSummary& scan, const FramePlacement& placement)
    : scan_(scan), placement_(placement) {
  const double margin = placement.position_mode == PositionMode::kRefined ? kMaximumCorrectionPixels : 0;
  const Position extent = apply_axes_and_scale(placement, scan.position_extent);
  offset_ = {margin - std::min(extent.row, 0.0), margin - std::min(extent.column, 0.0)};
  const Position origin = apply_axes_and_scale(placement, scan.origin);
  const Position last = move_to_object({std::max(extent.row, 0.0), std::max(extent.column, 0.0)});
  scan_.origin = {origin.row - offset_.row, origin.column - offset_.column};
  scan_.margin = margin;
  scan_.object_shape = {static_cast<uint32_t>(last.row + margin) + scan.frame_shape.height,
                        static_cast<uint32_t>(last.column + margin) + scan.frame_shape.width};
}

Position PositionMapping::move_to_object(Position mapped) const {
  const Position position{mapped.row + offset_.row, mapped.column + offset_.column};
  if (placement_.position_mode != PositionMode::kWhole) return position;
  return {std::round(position.row), std::round(position.column)};
}

Position PositionMapping::map_position(Position position) const {
  return move_to_object(apply_axes_and_scale(placement_, position));
}

Result<NodeFrames> place_frames(Communicator& communicator, const NodeFrames& frames,
                                const FramePlacement& placement) {
  const PositionMapping mapping(frames.scan, placement);
  NodeFrames placed = frames;
  placed.scan = mapping.get_placed_scan();
  NodeArrayAllocator allocator;
  allocator.add_array(placed.positions, frames.get_held_positions().size());
  LOCKSTEP_ASSIGN_OR_RETURN(placed.position_buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    std::ranges::transform(frames.get_held_positions(), placed.positions.begin(),
                           [&](Position position) { return mapping.map_position(position); });
  }
  placed.positions = placed.positions.first(frames.positions.size());
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return placed;
}

}  // namespace lockstep::ptycho
