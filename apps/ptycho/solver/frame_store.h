// The compressed frames of one node, and their transfer between nodes.
#pragma once

#include <functional>

#include "lockstep/collectives.h"
#include "ptycho/solver/rank_input.h"

namespace lockstep::ptycho {

struct StoredFrame {
  uint64_t record_index = 0;  ///< OwnedInputRecord::record_index.
  InputRecord view;
  ByteSpan entry;  ///< The encoding of both.
};

/// Every rank of a node sees all frames of that node. Copies share their memory.
class FrameStore {
 public:
  /// Collective. Copies the `frames` of the node's ranks.
  static Result<FrameStore> create(Communicator& communicator, std::span<const OwnedInputRecord> frames);

  /// Collective. Moves frames so that each node has a compact share in proportion to the `node_speed` of its
  /// first rank, as in convert_speeds_to_weights. All positions lie from `origin` to `origin` + `extent`.
  Status divide_frames(Communicator& communicator, Position origin, Position extent, float node_speed);

  /// Along a Hilbert curve, so that consecutive frames overlap.
  std::span<const StoredFrame> get_frames() const { return frames_; }
  std::span<const uint32_t> get_node_frame_counts() const { return count_buffer_.as_span<uint32_t>(); }

 private:
  /// Collective over the node. Replaces the frames with the `size_bytes` of entries that each rank writes.
  Status replace_entries(Communicator& communicator, size_t size_bytes,
                         const std::function<void(std::byte*)>& write_entries);
  /// Runs on each node's first rank. Returns the entries of the frames that `frame_nodes` gives to this node.
  Result<std::vector<std::byte>> exchange_entries(Communicator& communicator,
                                                  std::span<const uint32_t> frame_nodes) const;

  SharedBuffer entry_buffer_;
  SharedBuffer count_buffer_;
  std::vector<StoredFrame> frames_;
};

}  // namespace lockstep::ptycho
