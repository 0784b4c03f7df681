// What the earlier blocks of a scan contribute to the screening of the next one (docs/live-schedule.md).
#pragma once

#include "ptycho/solver/screening/sample_regions.h"

namespace lockstep::ptycho {

/// Without it, a fault that affects most of a block would set the block's medians. Empty except on rank 0.
struct ScreeningContext {
  float gain = 1;                  ///< The TypicalFrame::gain to which all measurements refer.
  FrameDistribution distribution;  ///< Of the earlier frames that were neither dim nor blank.
  std::vector<FrameSummary>
      used_frames;  ///< Of the latest block with any. They are the next one's neighbours.
  std::vector<uint32_t> defective_indices;  ///< Of the latest block with enough frames to find them.

  /// Adds a block's frames to `distribution`, with a weight that lets one block outvote the next.
  void add_distribution(const FrameDistribution& block);
  /// Collective. Replaces `used_frames` by all ranks' `frames`, unless there are none.
  Status gather_used_frames(Communicator& communicator, std::span<const FrameSummary> frames);
  /// Returns whether the whole distribution shows that dim frames were used, as at a dim start of the scan.
  bool has_used_dim_frames() const { return FrameClassifier(distribution, true).has_dim_frames(); }
};

}  // namespace lockstep::ptycho
