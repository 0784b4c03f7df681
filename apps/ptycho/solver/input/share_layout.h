// Selects the holders of each frame before it arrives. See journal/decisions/warm-start.md.
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/records/scan_plan.h"
#include "ptycho/solver/input/frame_holders.h"

namespace lockstep::ptycho {

struct PlannedFrame {
  static constexpr uint32_t kNoGroup = UINT32_MAX;

  uint32_t group_index = kNoGroup;  ///< kNoGroup for a frame without a position.
  uint32_t partition_index = 0;
  float row = 0;  ///< Relative to the least planned position, like `column`.
  float column = 0;
};

/// Equal on all ranks.
struct ShareLayout {
  FrameShape frame_shape;
  bool is_probe_deferred = false;
  bool has_late_positions = false;
  /// The holders if every planned frame were used. Empty if the plan has no positions, or if a node lacks the
  /// address space for the largest frames.
  std::span<WorkGroup> groups;
  std::span<PlannedFrame> frames;  ///< By frame index.
  SharedBuffer buffer;

  bool is_held(uint64_t frame_index, uint32_t node_index) const {
    return std::ranges::count(get_holders(frame_index), node_index) > 0;
  }
  size_t count_held_frames(uint32_t node_index) const;
  bool is_planned() const { return !groups.empty(); }
  /// Returns nothing for a frame that is not planned.
  std::span<const uint32_t> get_holders(uint64_t frame_index) const {
    if (frame_index >= frames.size() || frames[frame_index].group_index == PlannedFrame::kNoGroup) return {};
    return groups[frames[frame_index].group_index].get_holders();
  }
};

/// Collective. Only rank 0's `plan` counts. With `shares_frames`, nodes on separate machines also hold their
/// neighbours' frames.
Result<ShareLayout> plan_share_layout(Communicator& communicator, const ScanPlan& plan, bool shares_frames);

/// Returns the most nodes that hold one frame.
uint32_t select_holder_count(const Communicator& communicator, bool shares_frames);

/// Collective over the node. The result is valid on its first rank.
Result<NodeCapacity> measure_capacity(Communicator& communicator, size_t frame_size_bytes);

}  // namespace lockstep::ptycho
