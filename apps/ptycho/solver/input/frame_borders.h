// Selects the frames that two neighbouring nodes both hold. See journal/decisions/frame-shares.md.
#pragma once

#include "ptycho/solver/input/frame_division.h"

namespace lockstep::ptycho {

/// An ordered set of frames that either of two nodes can process.
struct Border {
  uint32_t first_node = 0;
  uint32_t second_node = 0;
  uint32_t frame_count = 0;
  uint32_t split = 0;  ///< `first_node` processes the frames with a lower offset, and `second_node` the rest.

  uint32_t get_processing_node(uint32_t offset) const { return offset < split ? first_node : second_node; }
};

/// The position of a frame in its border.
struct BorderSlot {
  uint32_t border_index = UINT32_MAX;
  uint32_t offset = 0;

  bool has_border() const { return border_index != UINT32_MAX; }
};

struct BorderPlan {
  std::vector<Border> borders;    ///< Their splits give each frame to its owner.
  std::vector<BorderSlot> slots;  ///< Of each frame.
};

/// Gives a second node to the frames near the edge of their owner's rectangle. `owners` is a result of
/// assign_frames_to_nodes. A node borrows at most as many frames as it owns, and prefers those that add no
/// object tile to its region. `tile_shape` is the positive size of a tile in cells.
BorderPlan plan_borders(std::span<const FrameCell> cells, std::span<const uint32_t> owners,
                        uint32_t node_count, FrameCell tile_shape);

}  // namespace lockstep::ptycho
