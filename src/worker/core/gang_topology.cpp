#include "worker/core/gang_topology.h"

#include <algorithm>
#include <span>

#include "lockstep/status.h"

namespace lockstep {

GangTopology::GangTopology(const proto::LaunchGang& launch) : node_index_(launch.node_index()) {
  first_ranks_.push_back(0);
  for (const proto::GangNode& node : launch.nodes())
    first_ranks_.push_back(first_ranks_.back() + node.rank_count());
  LOCKSTEP_CHECK(node_index_ < node_count());
  if (launch.has_tree_position()) {
    const uint32_t missing_rank_count = launch.tree_position().first_rank() - first_local_rank();
    for (uint32_t& first_rank : std::span(first_ranks_).subspan(node_index_))
      first_rank += missing_rank_count;
  }

  TreeNeighbours tree = find_tree_neighbours(node_index_, node_count());
  parent_ = tree.parent;
  children_ = std::move(tree.children);
  neighbours_ = children_;
  if (!is_root()) neighbours_.push_back(parent_);
}

uint32_t GangTopology::get_node_of_rank(uint32_t rank) const {
  return std::ranges::upper_bound(first_ranks_, rank) - first_ranks_.begin() - 1;
}

std::optional<size_t> GangTopology::find_child(uint32_t node_index) const {
  const auto child = std::ranges::find(children_, node_index);
  if (child == children_.end()) return std::nullopt;
  return child - children_.begin();
}

}  // namespace lockstep
