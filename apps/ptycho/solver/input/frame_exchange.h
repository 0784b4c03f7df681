// Sends each compressed frame from the node that read it to the nodes that will hold it.
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/solver/input/frame_borders.h"
#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

/// How the frames are divided. Equal on all nodes.
struct GangShares {
  std::span<uint32_t> own_counts;  ///< Of each node.
  std::span<Border> borders;       ///< Their splits give each frame to its owner.
  SharedBuffer buffer;
};

struct ReceivedFrame {
  uint64_t record_index = 0;  ///< OwnedInputRecord::record_index.
  BorderSlot slot;
  InputRecord view;
};

/// Equal on the ranks of a node.
struct NodeShare {
  GangShares gang_shares;
  /// The own and the borrowed frames along a Hilbert curve, so that consecutive frames overlap.
  std::vector<ReceivedFrame> frames;
  SharedBuffer buffer;
};

struct ExchangeOptions {
  Position origin;  ///< All positions lie from `origin` to `origin` + `extent`.
  Position extent;
  float node_weight = 1;  ///< Positive. Only this field may differ between nodes.
  bool has_borders = false;
};

/// Gives each node a compact share of the frames in proportion to its weight. Both methods are collective,
/// and other collectives may run between them.
class FrameExchange {
 public:
  /// Copies `frames`. Their record indices ascend through all ranks, and are below `record_count`.
  static Result<FrameExchange> start(Communicator& communicator, std::span<const OwnedInputRecord> frames,
                                     uint64_t record_count, const ExchangeOptions& options);
  Result<NodeShare> receive_share();

 private:
  struct Routes;
  struct ShareSizes {
    uint64_t size_bytes;
    uint64_t border_count;
  };

  /// Runs on each node's first rank.
  Routes route_frames() const;

  Communicator* communicator_ = nullptr;
  ExchangeOptions options_;
  MutableByteSpan read_entries_;
  ShareSizes* share_sizes_ = nullptr;
  /// The weight of each node, then the frame count of each node, then the cell of each input record.
  std::span<uint32_t> table_;
  SharedBuffer buffer_;
  Request table_request_;
};

}  // namespace lockstep::ptycho
