// The validation of region declarations, and their division into tiles.
#pragma once

#include "collectives/algorithms/reduction_kernels.h"
#include "collectives/shared_memory/node_memory.h"

namespace lockstep::collectives {

struct TileShape {
  size_t get_size_bytes() const { return row_count * row_size_bytes; }

  size_t row_count;
  size_t row_size_bytes;
  DataType type;
};

/// A tile's first element.
struct TileLocation {
  size_t array_index;
  size_t row;
  size_t column;
};

/// Returns the part of `rectangle` that is inside `array`. Fails unless its sides are on the tile grid.
Result<Rectangle> clip_rectangle(const Rectangle& rectangle, const RegionDeclaration& array);

/// Numbers the tiles of a plan's arrays: array by array, and row by row.
class TileGrid {
 public:
  static Result<TileGrid> create(std::span<const RegionDeclaration> arrays);

  uint64_t get_digest() const;
  uint32_t get_tile_index(size_t array_index, int64_t row, int64_t column) const;
  TileShape get_shape(uint32_t tile_index) const;
  TileLocation locate_tile(uint32_t tile_index) const;
  /// Returns the indices of the tiles whose elements are all inside `area`.
  Result<std::vector<uint32_t>> list_enclosed_tiles(size_t array_index, const Rectangle& area) const;

 private:
  std::vector<RegionDeclaration> arrays_;  ///< Without patches.
  std::vector<uint32_t> first_tile_indices_;
};

/// The memory that a patch has for one tile.
struct TileUse {
  uint32_t tile_index;
  uint16_t is_needed;         ///< 0 if it is contributed.
  uint16_t owner_local_rank;  ///< 0 for a node buffer.
  uint64_t offset;            ///< In the node's memory.
  uint64_t row_stride_bytes;
};

/// What one rank declared.
struct RankRegions {
  TileGrid grid;
  std::vector<TileUse> uses;
  std::vector<uint32_t> contributed_indices;           ///< Of this rank's tiles. They may repeat.
  std::vector<SharedBuffer> buffers;                   ///< Contain the patches.
  size_t maximum_offset_bytes = kNodeMemorySizeBytes;  ///< By which all patches can be shifted in `buffers`.
  size_t offset_alignment_bytes = 1;
};

Result<RankRegions> divide_into_tiles(std::span<const RegionDeclaration> arrays, NodeMemory& memory,
                                      uint32_t local_rank);

/// Fails unless the patches can be shifted by `offset_bytes`.
Status check_patch_offset(const RankRegions& regions, size_t offset_bytes);

/// Fails if the memory of a needed tile overlaps that of another use, unless both are the same tile in place.
Status check_aliasing(const RankRegions& regions);

}  // namespace lockstep::collectives
