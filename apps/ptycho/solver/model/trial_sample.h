// The few hundred neighbouring frames on which the solver compares models (docs/solver.md).
#pragma once

#include "ptycho/solver/model/frame_statistics.h"

namespace lockstep::ptycho {

struct TrialSample {
  NodeFrames frames;  ///< A copy, not yet placed. A node's held-out frames are its last ones.
  std::vector<uint32_t> unused_nodes;  ///< As in TrialFrames. They take no part in the rounds.
  size_t node_held_out_count = 0;      ///< Frames that a trial predicts but does not fit.
  uint64_t held_out_count = 0;         ///< On all nodes.
  ErrorScale error_scale;

  /// A scan of very few frames may lack fitted or held-out ones.
  bool supports_trials() const { return held_out_count > 0 && held_out_count < frames.scan.frame_count; }
};

/// Collective. Selects the square of positions whose frames have the most contrast, so that the sample does
/// not show an empty part of the object. The selection does not depend on the placement of the ranks.
Result<TrialSample> select_trial_sample(Communicator& communicator, const NodeFrames& frames,
                                        const FrameStatistics& statistics);

}  // namespace lockstep::ptycho
