// Resumes a reconstruction from the frames that an earlier attempt's nodes held (docs/solver.md).
#pragma once

#include "ptycho/solver/recovery/retained_share.h"
#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

struct ResumedScan {
  LoadedScan loaded;  ///< Its frames need decode_deferred_frames.
  FrameStatistics statistics;
  KnownLayout layout;
  /// On each node's first rank. It may still be sending frames to joining nodes, so flush it before the end.
  std::unique_ptr<NodeTransport> transport;
};

/// Collective over the node. Leaves the node's frames and the layout of `state` to later attempts.
Status retain_scan(Gang& gang, const LoadedScan& loaded, const FrameStatistics& statistics,
                   const NodeState& state);

/// Collective. Replaces load_scan, unless there is no checkpoint or no node has retained some frame.
///
/// A node without a share takes that of a lost node, and returns when the other holders have sent it the
/// frames. They do not wait for it, so no collective of all nodes should come between this and the rounds.
Result<std::optional<ResumedScan>> resume_scan(Gang& gang);

}  // namespace lockstep::ptycho
