#include "collectives/shared_work/relay_grid.h"

#include <gmock/gmock.h>

#include <random>

namespace lockstep::collectives {
namespace {

/// Checks that the tree has every node that is not detached, and returns its depth and its unprepared links.
std::pair<size_t, size_t> check_tree(const RelayGrid& grid, std::span<const NodeRole> roles,
                                     uint32_t tree_index) {
  std::vector<TreeLinks> links(roles.size());
  std::vector<uint32_t> level;
  for (uint32_t node = 0; node < roles.size(); ++node) {
    if (roles[node] == NodeRole::kDetached) continue;
    links[node] = grid.find_tree_links(roles, tree_index, node);
    if (!links[node].parent) level.push_back(node);
  }
  EXPECT_EQ(level.size(), 1);
  size_t depth = 0;
  size_t node_count = 0;
  size_t unprepared_count = 0;
  for (; !level.empty(); ++depth) {
    node_count += level.size();
    for (const uint32_t parent : std::exchange(level, {})) {
      EXPECT_TRUE(links[parent].children.empty() || roles[parent] == std::ranges::min(roles));
      for (const uint32_t child : links[parent].children) {
        EXPECT_EQ(links[child].parent, parent);
        unprepared_count += std::ranges::count(grid.list_peers(parent), child) == 0 ? 1 : 0;
        level.push_back(child);
      }
    }
  }
  EXPECT_EQ(node_count, roles.size() - std::ranges::count(roles, NodeRole::kDetached));
  return {depth - 1, unprepared_count};
}

std::vector<NodeRole> draw_roles(uint32_t node_count, uint32_t relay_percentage, std::mt19937& random) {
  std::vector<NodeRole> roles(node_count);
  for (NodeRole& role : roles)
    role = static_cast<NodeRole>(random() % 100 < relay_percentage ? 0 : 1 + random() % 3);
  roles.back() = std::min(roles.back(), NodeRole::kLeaf);
  return roles;
}

TEST(RelayGridTest, TreesSpanTheNodesForAnyRoles) {
  std::mt19937 random(1);
  for (uint32_t node_count = 1; node_count < 45; ++node_count) {
    const RelayGrid grid(node_count);
    for (const uint32_t relay_percentage : {0, 10, 50, 100}) {
      for (uint32_t tree_index = 0; tree_index < grid.column_count(); ++tree_index)
        EXPECT_LE(check_tree(grid, draw_roles(node_count, relay_percentage, random), tree_index).first, 3);
    }
  }
}

TEST(RelayGridTest, LargeGangsAvoidSlowNodesWithoutNewLinks) {
  std::mt19937 random(2);
  for (const uint32_t node_count : {400, 407, 3200}) {
    const RelayGrid grid(node_count);
    EXPECT_THAT(check_tree(grid, draw_roles(node_count, 100, random), 3), testing::Pair(2, 0));
    for (const uint32_t tree_index : {0U, 7U, grid.column_count() - 1})
      EXPECT_EQ(check_tree(grid, draw_roles(node_count, 85, random), tree_index).second, 0);
  }
}

}  // namespace
}  // namespace lockstep::collectives
