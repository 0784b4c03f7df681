// The trees of a dense sum. See journal/decisions/counted-sums.md.
#pragma once

#include "lockstep/shared_work.h"

namespace lockstep::collectives {

/// One node's neighbours in a tree.
struct TreeLinks {
  std::optional<uint32_t> parent;
  std::vector<uint32_t> children;
};

/// Arranges the nodes in a square grid, in which a node has links to its row and its column. Two disjoint
/// paths of two links join any two nodes, so a tree avoids the nodes that are not relays without needing a
/// new link.
class RelayGrid {
 public:
  explicit RelayGrid(uint32_t node_count);

  /// The number of trees whose inner nodes differ.
  uint32_t column_count() const { return column_count_; }
  std::vector<uint32_t> list_peers(uint32_t node_index) const;
  /// Returns the other nodes that are peers of both.
  std::vector<uint32_t> list_common_peers(uint32_t first_node, uint32_t second_node) const;

  /// Requires a relay or a leaf in `roles`. Only these have children, and detached nodes are in no tree.
  TreeLinks find_tree_links(std::span<const NodeRole> roles, uint32_t tree_index, uint32_t node_index) const;

 private:
  uint32_t select_root(std::span<const NodeRole> roles, uint32_t tree_index) const;
  uint32_t select_parent(std::span<const NodeRole> roles, uint32_t root, uint32_t node_index) const;

  uint32_t node_count_;
  uint32_t column_count_;
};

}  // namespace lockstep::collectives
