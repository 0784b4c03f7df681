// The tiles in which a checkpoint stores a RegionArray (docs/formats/checkpoint.md).
#pragma once

#include "lockstep/checkpoint.h"
#include "lockstep/status.h"

namespace lockstep {

/// Tiles are numbered in row-major order. Those at the array's last rows and columns may be smaller.
struct TileGrid {
  int64_t row_count = 0;
  int64_t column_count = 0;
  int64_t tile_size = 1;
  std::string fill_value;

  /// Checks the limits of `array` and the alignment of its patches.
  static Result<TileGrid> create(const RegionArray& array);

  size_t get_tile_count() const;
  Rectangle get_tile_rectangle(size_t tile_index) const;
  size_t get_tile_size_bytes(size_t tile_index) const;
  /// Returns a view of one tile's packed elements at `data`.
  ArrayPatch view_tile(size_t tile_index, const std::byte* data) const;
  std::vector<size_t> find_intersecting_tiles(const Rectangle& rectangle) const;

  /// Copies the elements that both patches hold.
  void copy_elements(const ArrayPatch& source, const ArrayPatch& destination) const;
  /// Sets the elements of `patch` that lie inside the array to fill_value.
  void fill_elements(const ArrayPatch& patch) const;

  friend bool operator==(const TileGrid&, const TileGrid&) = default;
};

}  // namespace lockstep
