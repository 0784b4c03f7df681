#include "collectives/shared_work/relay_grid.h"

#include <cmath>
#include <numeric>

namespace lockstep::collectives {
namespace {

/// Up to this many nodes form one row, which saves a level of every tree.
constexpr uint32_t kMaximumSingleRowNodeCount = 12;

}  // namespace

RelayGrid::RelayGrid(uint32_t node_count)
    : node_count_(node_count),
      column_count_(node_count <= kMaximumSingleRowNodeCount
                        ? node_count
                        : static_cast<uint32_t>(std::ceil(std::sqrt(node_count)))) {}

std::vector<uint32_t> RelayGrid::list_peers(uint32_t node_index) const {
  std::vector<uint32_t> peers;
  const uint32_t row_begin = node_index - node_index % column_count_;
  for (uint32_t peer = row_begin; peer < std::min(row_begin + column_count_, node_count_); ++peer)
    peers.push_back(peer);
  for (uint32_t peer = node_index % column_count_; peer < node_count_; peer += column_count_)
    peers.push_back(peer);
  std::erase(peers, node_index);
  return peers;
}

std::vector<uint32_t> RelayGrid::list_common_peers(uint32_t first_node, uint32_t second_node) const {
  std::vector<uint32_t> peers = list_peers(first_node);
  const std::vector<uint32_t> others = list_peers(second_node);
  std::erase_if(peers, [&](uint32_t peer) { return std::ranges::count(others, peer) == 0; });
  return peers;
}

// The roots lie on the diagonal of the complete rows. A substitute is in the same column, which no other tree
// uses.
uint32_t RelayGrid::select_root(std::span<const NodeRole> roles, uint32_t tree_index) const {
  const uint32_t row_count = node_count_ / column_count_;
  for (const NodeRole role : {NodeRole::kRelay, NodeRole::kLeaf}) {
    for (uint32_t step = 0; step < row_count * column_count_; ++step) {
      const uint32_t root =
          (tree_index + step) % row_count * column_count_ + (tree_index + step / row_count) % column_count_;
      if (roles[root] == role) return root;
    }
    const auto last_row = roles.subspan(size_t{row_count} * column_count_);
    if (const auto root = std::ranges::find(last_row, role); root != last_row.end())
      return node_count_ - (last_row.end() - root);
  }
  abort_on_failed_check(__FILE__, __LINE__, "a tree needs a relay or a leaf");
}

uint32_t RelayGrid::select_parent(std::span<const NodeRole> roles, uint32_t root, uint32_t node_index) const {
  const uint32_t row = node_index / column_count_;
  const uint32_t column = node_index % column_count_;
  const uint32_t root_row = root / column_count_;
  const uint32_t root_column = root % column_count_;
  if (row == root_row || column == root_column) return root;
  const auto get_node = [this](uint32_t any_row, uint32_t any_column) {
    return any_row * column_count_ + any_column;
  };
  const auto is_relay = [&](uint32_t node) { return node < node_count_ && roles[node] == NodeRole::kRelay; };
  if (is_relay(get_node(row, root_column))) return get_node(row, root_column);
  if (is_relay(get_node(root_row, column))) return get_node(root_row, column);
  // Otherwise take a neighbour that has one of these two parents.
  for (uint32_t step = 1; step < column_count_; ++step) {
    const uint32_t other_column = (column + step) % column_count_;
    if (is_relay(get_node(row, other_column)) && is_relay(get_node(root_row, other_column)))
      return get_node(row, other_column);
    const uint32_t other_row = (row + step) % column_count_;
    if (is_relay(get_node(other_row, column)) && is_relay(get_node(other_row, root_column)))
      return get_node(other_row, column);
  }
  return root;
}

TreeLinks RelayGrid::find_tree_links(std::span<const NodeRole> roles, uint32_t tree_index,
                                     uint32_t node_index) const {
  const uint32_t root = select_root(roles, tree_index);
  TreeLinks links;
  if (node_index == root) {
    links.children.resize(node_count_);
    std::iota(links.children.begin(), links.children.end(), 0);
  } else {
    links.parent = select_parent(roles, root, node_index);
    if (roles[node_index] == NodeRole::kRelay) links.children = list_peers(node_index);
  }
  std::erase_if(links.children, [&](uint32_t child) {
    return child == root || roles[child] == NodeRole::kDetached ||
           select_parent(roles, root, child) != node_index;
  });
  // Followers come last, because nothing waits for them.
  std::ranges::stable_sort(links.children, {}, [&](uint32_t child) { return roles[child]; });
  return links;
}

}  // namespace lockstep::collectives
