// Divides the shared tiles of a region into cells of equal traffic. See journal/decisions/counted-sums.md.
#pragma once

#include "collectives/shared_work/count_grid.h"
#include "collectives/shared_work/region_layout.h"

namespace lockstep::collectives {

/// Between the rectangles' centres, in half tiles.
inline int64_t get_squared_distance(const Rectangle& first, const Rectangle& second) {
  const int64_t rows = first.row + first.end_row() - second.row - second.end_row();
  const int64_t columns = first.column + first.end_column() - second.column - second.end_column();
  return rows * rows + columns * columns;
}

struct CellArea {
  Rectangle tiles;
  std::vector<Cell::User> users;  ///< In the order in which they become the owner.
};

/// Returns at most `cell_count` disjoint cells. `holder_counts` has the number of nodes of each shared tile
/// of `grid`, and zero for every other tile. The first users of the cells differ where they can.
std::vector<CellArea> divide_into_cells(const Rectangle& grid, const CountGrid<int64_t>& holder_counts,
                                        std::span<const Rectangle> node_tiles, uint32_t cell_count);

}  // namespace lockstep::collectives
