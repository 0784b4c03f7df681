#include "collectives/shared_work/cell_division.h"

#include <numeric>

namespace lockstep::collectives {
namespace {

enum class Axis : uint8_t { kRows, kColumns };

int64_t get_length(const Rectangle& tiles, Axis axis) {
  return axis == Axis::kRows ? tiles.row_count : tiles.column_count;
}

/// Returns the rows or columns of `tiles` from `begin` to `end`, which count from its first.
Rectangle get_range(const Rectangle& tiles, Axis axis, int64_t begin, int64_t end) {
  return axis == Axis::kRows ? Rectangle{tiles.row + begin, tiles.column, end - begin, tiles.column_count}
                             : Rectangle{tiles.row, tiles.column + begin, tiles.row_count, end - begin};
}

/// Bisects recursively. Each cut separates the fewest areas, because a node exchanges messages with the owner
/// of every cell that its area touches.
class CellDivider {
 public:
  CellDivider(const Rectangle& grid, const CountGrid<int64_t>& holder_counts,
              std::span<const Rectangle> node_tiles)
      : node_tiles_(node_tiles), weights_(holder_counts) {
    shared_tiles_.reset(grid);
    for (int64_t row = 0; row < grid.row_count; ++row) {
      for (int64_t column = 0; column < grid.column_count; ++column)
        shared_tiles_.at(row, column) = holder_counts.at(row, column) > 0 ? 1 : 0;
    }
    weights_.accumulate_values();
    shared_tiles_.accumulate_values();
  }

  /// `candidates` includes all users of `tiles`.
  void divide_tiles(Rectangle tiles, std::span<const Cell::User> candidates, int64_t cell_count) {
    if (weights_.sum_rectangle(tiles) == 0) return;
    tiles = trim_tiles(trim_tiles(tiles, Axis::kRows), Axis::kColumns);
    std::vector<Cell::User> users;
    for (const Cell::User& candidate : candidates) {
      if (const uint32_t tile_count = count_shared_tiles(tiles, candidate.node_index))
        users.push_back({candidate.node_index, tile_count});
    }
    const std::optional<Cut> cut = cell_count > 1 ? select_cut(tiles, users, cell_count) : std::nullopt;
    if (!cut) return cells_.push_back({tiles, std::move(users)});
    divide_tiles(get_range(tiles, cut->axis, 0, cut->length), users, cut->cell_count);
    divide_tiles(get_range(tiles, cut->axis, cut->length, get_length(tiles, cut->axis)), users,
                 cell_count - cut->cell_count);
  }

  std::vector<CellArea> release_cells() { return std::move(cells_); }

 private:
  /// Describes the first part.
  struct Cut {
    Axis axis;
    int64_t length;
    int64_t cell_count;
  };

  uint32_t count_shared_tiles(const Rectangle& tiles, uint32_t node_index) const {
    return shared_tiles_.sum_rectangle(tiles.intersect(node_tiles_[node_index]));
  }

  Rectangle trim_tiles(const Rectangle& tiles, Axis axis) const {
    int64_t begin = 0;
    int64_t end = get_length(tiles, axis);
    while (weights_.sum_rectangle(get_range(tiles, axis, begin, begin + 1)) == 0) ++begin;
    while (weights_.sum_rectangle(get_range(tiles, axis, end - 1, end)) == 0) --end;
    return get_range(tiles, axis, begin, end);
  }

  std::optional<Cut> select_cut(const Rectangle& tiles, std::span<const Cell::User> users,
                                int64_t cell_count) const {
    const int64_t weight = weights_.sum_rectangle(tiles);
    std::optional<Cut> best_cut;
    size_t best_divided_count = SIZE_MAX;
    for (const Axis axis : {Axis::kRows, Axis::kColumns}) {
      const int64_t total_length = get_length(tiles, axis);
      if (total_length == 1) continue;
      const auto get_error = [&](int64_t length) {
        return std::abs(weights_.sum_rectangle(get_range(tiles, axis, 0, length)) * cell_count -
                        weight * (cell_count / 2));
      };
      int64_t length = 1;
      for (int64_t other = 2; other < total_length; ++other) {
        if (get_error(other) < get_error(length)) length = other;
      }
      const size_t divided_count = std::ranges::count_if(users, [&](const Cell::User& user) {
        return count_shared_tiles(get_range(tiles, axis, 0, length), user.node_index) % user.tile_count != 0;
      });
      if (divided_count >= best_divided_count) continue;
      best_divided_count = divided_count;
      best_cut = {axis, length, cell_count / 2};
    }
    return best_cut;
  }

  std::span<const Rectangle> node_tiles_;
  CountGrid<int64_t> weights_;
  CountGrid<int32_t> shared_tiles_;
  std::vector<CellArea> cells_;
};

/// Prefers a node that owns no other cell, then one that holds more of the cell, then a nearer one.
void order_users(std::vector<CellArea>& cells, std::span<const Rectangle> node_tiles) {
  std::vector<uint32_t> owned_cell_counts(node_tiles.size());
  const auto get_cost = [&](const CellArea& cell) {
    return [&](const Cell::User& user) {
      return std::tuple(owned_cell_counts[user.node_index], -int64_t{user.tile_count},
                        get_squared_distance(cell.tiles, node_tiles[user.node_index]), user.node_index);
    };
  };
  for (CellArea& cell : cells) {
    std::swap(cell.users.front(), *std::ranges::min_element(cell.users, {}, get_cost(cell)));
    ++owned_cell_counts[cell.users.front().node_index];
  }
  for (CellArea& cell : cells) std::ranges::sort(std::span(cell.users).subspan(1), {}, get_cost(cell));
}

}  // namespace

std::vector<CellArea> divide_into_cells(const Rectangle& grid, const CountGrid<int64_t>& holder_counts,
                                        std::span<const Rectangle> node_tiles, uint32_t cell_count) {
  std::vector<Cell::User> nodes(node_tiles.size());
  for (uint32_t index = 0; index < nodes.size(); ++index) nodes[index].node_index = index;
  CellDivider divider(grid, holder_counts, node_tiles);
  divider.divide_tiles(grid, nodes, cell_count);
  std::vector<CellArea> cells = divider.release_cells();
  order_users(cells, node_tiles);
  return cells;
}

}  // namespace lockstep::collectives
