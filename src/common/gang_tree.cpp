#include "common/gang_tree.h"

#include <algorithm>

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

TreeNeighbours find_tree_neighbours(uint32_t node_index, uint32_t node_count) {
  TreeNeighbours neighbours;
  Subtree subtree{0, node_count};
  while (subtree.root != node_index) {
    neighbours.parent = subtree.root;
    const std::vector<Subtree> children = split_subtree(subtree);
    subtree = *std::ranges::upper_bound(children, node_index, {}, &Subtree::end);
  }
  for (const Subtree& child : split_subtree(subtree)) neighbours.children.push_back(child.root);
  return neighbours;
}

}  // namespace lockstep
