// Conversions between rectangles of elements and of square tiles.
#pragma once

#include "lockstep/rectangle.h"

namespace lockstep::collectives {

/// Requires an `area` without negative coordinates.
inline Rectangle get_touched_tiles(const Rectangle& area, int64_t tile_size) {
  if (area.is_empty()) return {};
  const int64_t row = area.row / tile_size;
  const int64_t column = area.column / tile_size;
  return {row, column, (area.end_row() - 1) / tile_size + 1 - row,
          (area.end_column() - 1) / tile_size + 1 - column};
}

inline Rectangle get_tile_elements(const Rectangle& tiles, int64_t tile_size) {
  return {tiles.row * tile_size, tiles.column * tile_size, tiles.row_count * tile_size,
          tiles.column_count * tile_size};
}

/// Returns the smallest rectangle that contains both. Only `first` may be empty.
inline Rectangle enclose_rectangles(const Rectangle& first, const Rectangle& second) {
  if (first.is_empty()) return second;
  const int64_t row = std::min(first.row, second.row);
  const int64_t column = std::min(first.column, second.column);
  return {row, column, std::max(first.end_row(), second.end_row()) - row,
          std::max(first.end_column(), second.end_column()) - column};
}

}  // namespace lockstep::collectives
