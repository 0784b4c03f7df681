#include "ptycho/solver/input/frame_placement.h"

#include <cmath>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

Position map_position(const FramePlacement& placement, Position position) {
  position = {position.row * placement.position_scale, position.column * placement.position_scale};
  if (placement.axes.swaps_axes) {
    position = {position.column / placement.pixel_aspect_ratio, position.row * placement.pixel_aspect_ratio};
  }
  return {placement.axes.negates_y ? -position.row : position.row,
          placement.axes.negates_x ? -position.column : position.column};
}

}  // namespace

Result<NodeFrames> place_frames(Communicator& communicator, const NodeFrames& frames,
                                const FramePlacement& placement) {
  const double margin = placement.position_mode == PositionMode::kRefined ? kMaximumCorrectionPixels : 0;
  const Position extent = map_position(placement, frames.scan.position_extent);
  const Position offset{margin - std::min(extent.row, 0.0), margin - std::min(extent.column, 0.0)};
  const auto convert_to_object_position = [&](Position mapped) {
    const Position position{mapped.row + offset.row, mapped.column + offset.column};
    if (placement.position_mode != PositionMode::kWhole) return position;
    return Position{std::round(position.row), std::round(position.column)};
  };

  NodeFrames placed = frames;
  ScanSummary& scan = placed.scan;
  const Position origin = map_position(placement, scan.origin);
  const Position last = convert_to_object_position({std::max(extent.row, 0.0), std::max(extent.column, 0.0)});
  scan.origin = {origin.row - offset.row, origin.column - offset.column};
  scan.margin = margin;
  scan.object_shape = {static_cast<uint32_t>(last.row + margin) + scan.frame_shape.height,
                       static_cast<uint32_t>(last.column + margin) + scan.frame_shape.width};

  NodeArrayAllocator allocator;
  allocator.add_array(placed.positions, frames.get_held_positions().size());
  LOCKSTEP_ASSIGN_OR_RETURN(placed.position_buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    std::ranges::transform(frames.get_held_positions(), placed.positions.begin(), [&](Position position) {
      return convert_to_object_position(map_position(placement, position));
    });
  }
  placed.positions = placed.positions.first(frames.positions.size());
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return placed;
}

}  // namespace lockstep::ptycho
