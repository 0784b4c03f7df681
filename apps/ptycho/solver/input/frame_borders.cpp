#include "ptycho/solver/input/frame_borders.h"

#include <algorithm>
#include <map>

namespace lockstep::ptycho {
namespace {

/// A node borrows frames up to its longer side divided by this from its own. It can then process from about
/// 60% to 140% of its share.
constexpr int32_t kSidesPerMargin = 6;
/// Only the shares of coincident frames have more neighbours.
constexpr size_t kMaximumNeighbourCount = 16;

/// An inclusive range of cell coordinates.
struct Interval {
  int32_t first = INT32_MAX;
  int32_t last = -1;

  void include_value(int32_t value) { *this = {std::min(first, value), std::max(last, value)}; }
  bool contains_value(int32_t value) const { return (first <= value) & (value <= last); }
  bool intersects_interval(Interval other) const { return first <= other.last && other.first <= last; }
  int32_t get_distance(int32_t value) const { return std::max({first - value, value - last, 0}); }

  /// Ends on the outermost tile boundary within `margin`, unless less than a quarter of it would remain.
  Interval add_margin(int32_t margin, int32_t tile_size) const {
    const Interval whole{std::max(first - margin, 0), last + margin};
    const Interval aligned{(whole.first + tile_size - 1) / tile_size * tile_size,
                           whole.last / tile_size * tile_size};
    return {4 * (first - aligned.first) >= margin ? aligned.first : whole.first,
            4 * (aligned.last - last) >= margin ? aligned.last : whole.last};
  }
};

struct Neighbour {
  uint32_t node = 0;
  uint32_t border_index = UINT32_MAX;
};

struct Share {
  Interval rows, columns;
  Interval reachable_rows, reachable_columns;
  uint32_t own_count = 0;
  uint32_t borrowed_count = 0;
  std::vector<Neighbour> neighbours;  ///< The nodes that reach some of this share.
};

std::vector<Share> describe_shares(std::span<const FrameCell> cells, std::span<const uint32_t> owners,
                                   uint32_t node_count, FrameCell tile_shape) {
  std::vector<Share> shares(node_count);
  for (size_t index = 0; index < cells.size(); ++index) {
    Share& share = shares[owners[index]];
    share.rows.include_value(cells[index].row);
    share.columns.include_value(cells[index].column);
    ++share.own_count;
  }
  for (Share& share : shares) {
    if (share.own_count == 0) continue;
    const int32_t margin =
        std::max(share.rows.last - share.rows.first, share.columns.last - share.columns.first) /
        kSidesPerMargin;
    share.reachable_rows = share.rows.add_margin(margin, tile_shape.row);
    share.reachable_columns = share.columns.add_margin(margin, tile_shape.column);
  }
  for (uint32_t node = 0; node < node_count; ++node) {
    Share& share = shares[node];
    for (uint32_t step = 1; step < node_count && share.neighbours.size() < kMaximumNeighbourCount; ++step) {
      const uint32_t other = node + step - (node + step < node_count ? 0 : node_count);
      if (shares[other].reachable_rows.intersects_interval(share.rows) &&
          shares[other].reachable_columns.intersects_interval(share.columns))
        share.neighbours.push_back({other});
    }
  }
  return shares;
}

/// Returns the nearest neighbour of `owner` that can borrow a frame at `cell`, or null.
Neighbour* find_borrower(std::span<const Share> shares, Share& owner, FrameCell cell) {
  Neighbour* best = nullptr;
  int32_t best_distance = INT32_MAX;
  for (Neighbour& neighbour : owner.neighbours) {
    const Share& share = shares[neighbour.node];
    if (!share.reachable_rows.contains_value(cell.row) ||
        !share.reachable_columns.contains_value(cell.column) || share.borrowed_count == share.own_count)
      continue;
    const int32_t distance = share.rows.get_distance(cell.row) + share.columns.get_distance(cell.column);
    if (distance >= best_distance) continue;
    best = &neighbour;
    best_distance = distance;
  }
  return best;
}

}  // namespace

BorderPlan plan_borders(std::span<const FrameCell> cells, std::span<const uint32_t> owners,
                        uint32_t node_count, FrameCell tile_shape) {
  std::vector<Share> shares = describe_shares(cells, owners, node_count, tile_shape);
  BorderPlan plan{.slots = std::vector<BorderSlot>(cells.size())};
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> border_indices;
  for (size_t index = 0; index < cells.size(); ++index) {
    const uint32_t owner = owners[index];
    Neighbour* borrower = find_borrower(shares, shares[owner], cells[index]);
    if (borrower == nullptr) continue;
    ++shares[borrower->node].borrowed_count;
    if (borrower->border_index == UINT32_MAX) {
      const auto [entry, is_new] =
          border_indices.try_emplace(std::minmax(owner, borrower->node), plan.borders.size());
      if (is_new) plan.borders.push_back({entry->first.first, entry->first.second});
      borrower->border_index = entry->second;
    }
    Border& border = plan.borders[borrower->border_index];
    plan.slots[index] = {borrower->border_index,
                         owner == border.first_node ? border.split++ : border.frame_count - border.split};
    ++border.frame_count;
  }
  for (size_t index = 0; index < cells.size(); ++index) {
    BorderSlot& slot = plan.slots[index];
    if (slot.has_border() && owners[index] == plan.borders[slot.border_index].second_node)
      slot.offset += plan.borders[slot.border_index].split;
  }
  return plan;
}

}  // namespace lockstep::ptycho
