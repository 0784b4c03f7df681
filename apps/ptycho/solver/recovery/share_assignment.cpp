#include "ptycho/solver/recovery/share_assignment.h"

#include <algorithm>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// A gang that has grown by more than this factor gains more from a new layout than that costs.
constexpr double kMaximumNodesPerShare = 1.25;

using ShareNodes = std::vector<std::optional<uint32_t>>;

/// Returns the nodes of the group's holders that have one.
std::vector<uint32_t> list_holder_nodes(const WorkGroup& group, const ShareNodes& share_nodes) {
  std::vector<uint32_t> nodes;
  for (const uint32_t share : group.get_holders()) {
    if (share_nodes[share]) nodes.push_back(*share_nodes[share]);
  }
  return nodes;
}

/// Gives the shares without a node to the nodes without a share, first those with the fewest other holders.
void add_joining_nodes(std::span<const WorkGroup> layout_groups, ShareNodes& share_nodes,
                       ShareAssignment& assignment) {
  std::vector<std::pair<size_t, uint32_t>> vacancies;
  for (const WorkGroup& group : layout_groups) {
    for (const uint32_t share : group.get_holders()) {
      if (group.item_count > 0 && !share_nodes[share])
        vacancies.emplace_back(list_holder_nodes(group, share_nodes).size(), share);
    }
  }
  std::ranges::sort(vacancies);
  auto node_share = assignment.node_shares.begin();
  for (const auto& [holder_count, share] : vacancies) {
    node_share = std::find(node_share, assignment.node_shares.end(), std::nullopt);
    if (node_share == assignment.node_shares.end()) return;
    if (share_nodes[share]) continue;
    *node_share = share;
    share_nodes[share] = assignment.joining_nodes.emplace_back(node_share - assignment.node_shares.begin());
  }
}

void add_groups(std::span<const WorkGroup> layout_groups, const ShareNodes& share_nodes,
                ShareAssignment& assignment) {
  std::vector<std::pair<WorkGroup, uint32_t>> parts;  // With their first item ID in the layout.
  uint32_t first_layout_id = 0;
  for (const WorkGroup& group : layout_groups) {
    const std::vector<uint32_t> nodes = list_holder_nodes(group, share_nodes);
    const size_t part_count = share_nodes[group.holders[0]] ? 1 : nodes.size();
    for (size_t index = 0; index < part_count; ++index) {
      const IndexRange items = get_equal_part(group.item_count, index, part_count);
      if (items.size() == 0) continue;
      WorkGroup part{static_cast<uint32_t>(items.size()), static_cast<uint32_t>(nodes.size())};
      std::ranges::rotate_copy(nodes, nodes.begin() + static_cast<ptrdiff_t>(index), part.holders.begin());
      parts.emplace_back(part, first_layout_id + items.begin);
    }
    first_layout_id += group.item_count;
  }
  std::ranges::stable_sort(parts, {}, [](const auto& part) { return part.first.holders[0]; });
  uint32_t first_id = 0;
  for (const auto& [group, layout_id] : parts) {
    assignment.groups.push_back(group);
    assignment.item_ranges.push_back({layout_id, first_id, group.holders[0]});
    first_id += group.item_count;
  }
  std::ranges::sort(assignment.item_ranges, {}, &ShareAssignment::ItemRange::first_layout_id);
}

}  // namespace

const ShareAssignment::ItemRange& ShareAssignment::find_range(uint32_t layout_id) const {
  return *std::prev(std::ranges::upper_bound(item_ranges, layout_id, {}, &ItemRange::first_layout_id));
}

std::optional<ShareAssignment> assign_shares(std::span<const WorkGroup> layout_groups, uint32_t share_count,
                                             std::span<const std::optional<uint32_t>> retained_shares) {
  if (static_cast<double>(retained_shares.size()) > kMaximumNodesPerShare * share_count) return std::nullopt;
  ShareNodes retaining_nodes(share_count);
  for (uint32_t node = 0; node < retained_shares.size(); ++node) {
    if (retained_shares[node]) retaining_nodes.at(*retained_shares[node]) = node;
  }
  ShareAssignment assignment{.node_shares = {retained_shares.begin(), retained_shares.end()}};
  ShareNodes share_nodes = retaining_nodes;
  add_joining_nodes(layout_groups, share_nodes, assignment);

  std::vector<uint64_t> sent_item_counts(retained_shares.size());
  for (uint32_t index = 0; index < layout_groups.size(); ++index) {
    const WorkGroup& group = layout_groups[index];
    if (group.item_count == 0) continue;
    const std::vector<uint32_t> sources = list_holder_nodes(group, retaining_nodes);
    if (sources.empty()) return std::nullopt;
    for (const uint32_t share : group.get_holders()) {
      if (share_nodes[share] == retaining_nodes[share]) continue;
      const uint32_t source =
          std::ranges::min(sources, {}, [&](uint32_t node) { return sent_item_counts[node]; });
      sent_item_counts[source] += group.item_count;
      assignment.transfers.push_back({index, source, *share_nodes[share]});
    }
  }
  add_groups(layout_groups, share_nodes, assignment);
  return assignment;
}

}  // namespace lockstep::ptycho
