#include "ptycho/records/tile_grid.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMinimumTilesPerSide = 8;
constexpr uint64_t kMaximumTilesPerSide = 64;

uint32_t get_wrapped_tile_index(double offset, double tile_size, uint64_t tiles_per_side) {
  const double index = std::fmod(std::floor(offset / tile_size), static_cast<double>(tiles_per_side));
  if (!std::isfinite(index)) return 0;
  return static_cast<uint32_t>(index < 0 ? index + static_cast<double>(tiles_per_side) : index);
}

}  // namespace

uint32_t TileGrid::get_partition_index(Position position) const {
  return static_cast<uint32_t>(
      get_hilbert_index(static_cast<uint32_t>(tiles_per_side),
                        get_wrapped_tile_index(position.row - origin.row, tile_height, tiles_per_side),
                        get_wrapped_tile_index(position.column - origin.column, tile_width, tiles_per_side)));
}

TileGrid make_tile_grid(std::span<const Position> positions, uint32_t rank_count) {
  TileGrid grid;
  if (positions.empty()) return grid;
  grid.tiles_per_side = kMinimumTilesPerSide;
  while (grid.tiles_per_side < kMaximumTilesPerSide && grid.get_partition_count() < rank_count) {
    grid.tiles_per_side *= 2;
  }
  const auto [top, bottom] = std::ranges::minmax(positions, {}, &Position::row);
  const auto [left, right] = std::ranges::minmax(positions, {}, &Position::column);
  grid.origin = {top.row, left.column};
  grid.tile_height = (bottom.row - top.row + 1) / static_cast<double>(grid.tiles_per_side);
  grid.tile_width = (right.column - left.column + 1) / static_cast<double>(grid.tiles_per_side);
  return grid;
}

uint64_t get_hilbert_index(uint32_t side, uint32_t row, uint32_t column) {
  uint64_t index = 0;
  for (uint32_t half = side / 2; half > 0; half /= 2) {
    const bool is_bottom = (row & half) != 0;
    const bool is_right = (column & half) != 0;
    index = 4 * index + (is_right ? (is_bottom ? 2 : 3) : (is_bottom ? 1 : 0));
    if (is_bottom) continue;
    // The curve's first and last quadrants are reflected about a diagonal.
    std::swap(row, column);
    if (is_right) {
      row = ~row;
      column = ~column;
    }
  }
  return index;
}

}  // namespace lockstep::ptycho
