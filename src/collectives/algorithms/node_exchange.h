// The exchange of one block between every pair of nodes. journal/decisions/all-to-all.md compares the two
// routes.
#pragma once

#include "collectives/transport/messenger.h"

namespace lockstep::collectives {

/// The data that one node sends to another, or the memory that receives it.
struct NodeBlock {
  void append_piece(ByteSpan piece);
  void append_block(const NodeBlock& block);

  std::vector<ByteSpan> pieces;
  uint64_t size_bytes = 0;
  uint64_t digest = 0;  ///< Of the appended sizes. The sender's and the receiver's must be equal.
};

Task send_block(Messenger& messenger, Envelope envelope, NodeBlock block);
Task receive_block(Messenger& messenger, Envelope envelope, NodeBlock block);

/// Runs on the first rank of every node, with a block for each node. The nodes form a square grid, and a
/// block travels along a row and a column, so a node needs about 2 sqrt(node_count) connections.
Task exchange_over_grid(Messenger& messenger, const Topology& topology, const OperationRecord& record,
                        uint64_t tag, std::vector<NodeBlock> outgoing, std::vector<NodeBlock> incoming);

}  // namespace lockstep::collectives
