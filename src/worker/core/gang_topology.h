#pragma once

#include <optional>
#include <vector>

#include "common/gang_tree.h"
#include "proto/worker.pb.h"

namespace lockstep {

/// One node's view of an attempt's ranks and tree. Node 0 is the root, and the tree is numbered in preorder,
/// so that a node's data followed by that of its children is in rank order.
class GangTopology {
 public:
  /// Requires launch.node_index() < launch.nodes_size(). While `launch` has a tree_position, the
  /// functions about ranks are valid only for this node's own.
  explicit GangTopology(const proto::LaunchGang& launch);

  uint32_t node_index() const { return node_index_; }
  uint32_t node_count() const { return first_ranks_.size() - 1; }
  uint32_t rank_count() const { return first_ranks_.back(); }
  uint32_t first_local_rank() const { return first_ranks_[node_index_]; }
  uint32_t local_rank_count() const { return get_rank_count(node_index_); }
  bool is_root() const { return node_index_ == 0; }
  /// Requires !is_root().
  uint32_t parent() const { return parent_; }
  const std::vector<uint32_t>& children() const { return children_; }
  /// The children and the parent.
  const std::vector<uint32_t>& neighbours() const { return neighbours_; }

  uint32_t get_rank_count(uint32_t node_index) const {
    return first_ranks_[node_index + 1] - first_ranks_[node_index];
  }
  /// Requires rank < rank_count().
  uint32_t get_node_of_rank(uint32_t rank) const;
  /// Returns the index of `node_index` in children().
  std::optional<size_t> find_child(uint32_t node_index) const;

 private:
  uint32_t node_index_;
  uint32_t parent_ = 0;
  std::vector<uint32_t> children_;
  std::vector<uint32_t> neighbours_;
  std::vector<uint32_t> first_ranks_;  ///< Ends with the rank count.
};

}  // namespace lockstep
