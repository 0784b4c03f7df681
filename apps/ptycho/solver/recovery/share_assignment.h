// Maps the shares of an earlier attempt's layout to the nodes of this attempt.
#pragma once

#include "lockstep/work_balancer.h"

namespace lockstep::ptycho {

/// A share is the set of frames that one node held in the attempt that made the layout. The holders of a
/// layout's groups are share indices.
struct ShareAssignment {
  /// The copy of one of the layout's groups to a joining node.
  struct Transfer {
    uint32_t group_index = 0;
    uint32_t source_node = 0;
    uint32_t destination_node = 0;
  };
  /// Consecutive items of the layout that form one of `groups`.
  struct ItemRange {
    uint32_t first_layout_id = 0;
    uint32_t first_id = 0;
    uint32_t home = 0;
  };

  /// Returns the range that contains the item `layout_id`.
  const ItemRange& find_range(uint32_t layout_id) const;

  std::vector<std::optional<uint32_t>> node_shares;
  std::vector<uint32_t> joining_nodes;  ///< Those that have not retained their share.
  std::vector<Transfer> transfers;
  std::vector<WorkGroup> groups;       ///< With nodes as their holders, by ascending home.
  std::vector<ItemRange> item_ranges;  ///< By ascending `first_layout_id`.
};

/// `retained_shares` has the distinct share that each node has retained, if any. The other nodes take the
/// remaining shares. A group whose home has no node is divided between its other holders.
///
/// Returns nothing if a new layout is needed: no node has retained some item, or too many have no share.
std::optional<ShareAssignment> assign_shares(std::span<const WorkGroup> layout_groups, uint32_t share_count,
                                             std::span<const std::optional<uint32_t>> retained_shares);

}  // namespace lockstep::ptycho
