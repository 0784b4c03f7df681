// Sends each compressed frame from the node that read it to the nodes that will hold it.
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/solver/input/frame_holders.h"
#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

struct ReceivedFrame {
  uint64_t record_index = 0;  ///< OwnedInputRecord::record_index.
  uint32_t item_id = 0;       ///< In NodeShare::groups.
  bool is_own = false;
  InputRecord view;
};

/// Equal on the ranks of a node.
struct NodeShare {
  std::span<WorkGroup> groups;  ///< Equal on all nodes.
  SharedBuffer group_buffer;
  /// The own and then the borrowed frames, each along a Hilbert curve, so that consecutive frames overlap.
  std::vector<ReceivedFrame> frames;
  ExcludedPixels excluded_pixels;  ///< Equal on all nodes. Those that the records do not mark as invalid.
  SharedBuffer buffer;
};

struct ExchangeOptions {
  Position origin;  ///< All positions lie from `origin` to `origin` + `extent`.
  Position extent;
  FrameShape frame_shape;
  uint32_t holder_count = 1;  ///< The most nodes that hold one frame.
  NodeCapacity capacity;      ///< Only this field may differ between nodes.
};

/// Gives each node a compact share of the frames, and copies of its neighbours'. Both methods are collective,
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
    uint64_t group_count;
  };

  /// Runs on each node's first rank.
  Routes route_frames() const;

  Communicator* communicator_ = nullptr;
  ExchangeOptions options_;
  MutableByteSpan read_entries_;
  ShareSizes* share_sizes_ = nullptr;
  /// The NodeCapacity of each node, then the frame count of each node, then the cell of each input record.
  std::span<uint32_t> table_;
  SharedBuffer buffer_;
  Request table_request_;
};

}  // namespace lockstep::ptycho
