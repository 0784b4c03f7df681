// Maps scan positions to shuffle partitions along a Hilbert curve.
#pragma once

#include <span>

#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// A square grid of tiles, one partition each, that repeats beyond its extent. It affects only the
/// solver's speed, never the image. Trivially copyable, so that it can be part of a stage's parameters.
struct TileGrid {
  Position origin;
  double tile_height = 64;
  double tile_width = 64;
  uint64_t tiles_per_side = 64;  ///< A power of two.

  /// The value for the filter stage's Stage::output_partition_count.
  uint32_t get_partition_count() const { return static_cast<uint32_t>(tiles_per_side * tiles_per_side); }
  uint32_t get_partition_index(Position position) const;
};

/// Returns a grid that covers `positions` with about one tile per rank or more. If the positions are not
/// known before the scan, use a default TileGrid.
TileGrid make_tile_grid(std::span<const Position> positions, uint32_t rank_count);

/// Returns the distance of a cell along the Hilbert curve over a grid of `side` (a power of two) squared.
uint64_t get_hilbert_index(uint32_t side, uint32_t row, uint32_t column);

}  // namespace lockstep::ptycho
