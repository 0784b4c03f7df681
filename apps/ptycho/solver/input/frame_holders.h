// Selects the nodes that hold each frame. See journal/decisions/shared-frames.md.
#pragma once

#include "lockstep/work_balancer.h"
#include "ptycho/solver/input/frame_division.h"

namespace lockstep::ptycho {

/// plan_holders cuts a share into this many parts along each side.
inline constexpr size_t kPartsPerSide = 4;
inline constexpr size_t kMaximumGroupsPerNode = kPartsPerSide * kPartsPerSide;

/// What a node offers. Equal on all nodes.
struct NodeCapacity {
  float core_share = 1;  ///< Positive. The node's own frames are in proportion to it.
  /// How many frames it can hold, if that is more than its own.
  uint32_t maximum_frame_count = UINT32_MAX;
};

/// Each frame is a work item. The home of its group is its owner.
struct HolderPlan {
  std::vector<WorkGroup> groups;        ///< By ascending home.
  std::vector<uint32_t> group_indices;  ///< Of each frame.
  std::vector<uint32_t> item_ids;       ///< Of each frame.
};

/// Gives each frame an owner, and up to `holder_count` - 1 more holders among the owner's neighbours. `cells`
/// and `read_counts` are as for assign_frames_to_nodes. A frame covers `frame_height` x `frame_width` cells.
///
/// A node holds at most `holder_count` + 1 times its own frames. It borrows only frames near its own, so
/// that a sparse scan, whose object is large beside its frames, shares only those at the owners' edges.
HolderPlan plan_holders(std::span<const FrameCell> cells, std::span<const uint32_t> read_counts,
                        std::span<const NodeCapacity> capacities, uint32_t holder_count, double frame_height,
                        double frame_width);

}  // namespace lockstep::ptycho
