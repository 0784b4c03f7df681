// The tree over the nodes of a gang attempt (docs/formats/gang-protocol.md).
#pragma once

#include <cstdint>
#include <vector>

namespace lockstep {

/// Three levels below the root hold 584 nodes.
inline constexpr uint32_t kTreeFanout = 8;

struct TreeNeighbours {
  uint32_t parent = 0;  ///< 0 for the root too.
  std::vector<uint32_t> children;
};

/// Node 0 is the root, and the tree is numbered in preorder. Requires `node_index` < `node_count`.
TreeNeighbours find_tree_neighbours(uint32_t node_index, uint32_t node_count);

}  // namespace lockstep
