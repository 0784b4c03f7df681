#include "worker/core/gang_topology.h"

#include <algorithm>

#include "lockstep/status.h"

namespace lockstep {
namespace {

/// The nodes from `root` to before `end`.
struct Subtree {
  uint32_t root = 0;
  uint32_t end = 0;
};

std::vector<Subtree> split_subtree(Subtree subtree) {
  const uint32_t first_descendant = subtree.root + 1;
  const uint32_t descendant_count = subtree.end - first_descendant;
  const uint32_t child_count = std::min(descendant_count, kTreeFanout);
  std::vector<Subtree> children;
  for (uint32_t index = 0; index < child_count; ++index) {
    children.push_back({first_descendant + descendant_count * index / child_count,
                        first_descendant + descendant_count * (index + 1) / child_count});
  }
  return children;
}

}  // namespace

GangTopology::GangTopology(const proto::LaunchGang& launch) : node_index_(launch.node_index()) {
  first_ranks_.push_back(0);
  for (const proto::GangNode& node : launch.nodes())
    first_ranks_.push_back(first_ranks_.back() + node.rank_count());
  LOCKSTEP_CHECK(node_index_ < node_count());

  Subtree subtree{0, node_count()};
  while (subtree.root != node_index_) {
    parent_ = subtree.root;
    const std::vector<Subtree> children = split_subtree(subtree);
    subtree = *std::ranges::upper_bound(children, node_index_, {}, &Subtree::end);
  }
  for (const Subtree& child : split_subtree(subtree)) children_.push_back(child.root);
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
