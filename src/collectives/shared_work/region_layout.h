// The division of a SharedRegion into cells, each of which one node sums.
#pragma once

#include "collectives/shared_work/tile_rectangles.h"
#include "lockstep/shared_work.h"

namespace lockstep::collectives {

/// A tile's indices in the tile grid. Rectangles named `tiles` have the same unit.
struct TilePosition {
  bool is_inside(const Rectangle& tiles) const {
    return row >= tiles.row && row < tiles.end_row() && column >= tiles.column && column < tiles.end_column();
  }

  int32_t row;
  int32_t column;
};

/// The tiles of one rectangle that have items and are in the areas of several nodes.
struct Cell {
  struct User {
    uint32_t node_index;
    uint32_t tile_count;  ///< Of the cell's tiles in the node's area.
  };

  uint32_t index = 0;                ///< Among the cells of all nodes.
  std::vector<TilePosition> tiles;   ///< Row-major.
  std::vector<int32_t> item_counts;  ///< For each of `tiles`.
  std::vector<User> users;           ///< In the order in which they become the owner.
};

/// What one node knows of a SharedRegion. All nodes compute the same cells, without communication.
class RegionLayout {
 public:
  /// The `cell_index` of a tile that only this node has, and of one without items.
  static constexpr uint32_t kPrivateTile = UINT32_MAX;
  static constexpr uint32_t kUnusedTile = UINT32_MAX - 1;

  struct AreaTile {
    uint32_t cell_index;  ///< In cells(), or one of the constants.
    uint32_t index;       ///< In Cell::tiles, or in private_item_counts().
  };

  static Result<RegionLayout> create(const SharedRegion& region, uint32_t node_count, uint32_t node_index,
                                     bool is_single_host);

  uint64_t digest() const { return digest_; }
  int64_t tile_size() const { return tile_size_; }
  /// The cells of which this node is a user, in the order of Cell::index.
  std::span<const Cell> cells() const { return cells_; }
  std::span<const int32_t> private_item_counts() const { return private_item_counts_; }
  const Rectangle& get_node_tiles(uint32_t node_index) const { return node_tiles_[node_index]; }
  const Rectangle& get_own_tiles() const { return node_tiles_[node_index_]; }
  /// Requires `position.is_inside(get_own_tiles())`.
  AreaTile get_area_tile(TilePosition position) const {
    const Rectangle& tiles = get_own_tiles();
    return area_tiles_[(position.row - tiles.row) * tiles.column_count + position.column - tiles.column];
  }

  /// Returns the tiles that `area` touches inside the array.
  Rectangle get_touched_tiles(const Rectangle& area) const {
    return collectives::get_touched_tiles(area.intersect(bounds_), tile_size_);
  }
  /// Returns the elements of `tiles` that are inside the array.
  Rectangle get_elements(const Rectangle& tiles) const {
    return bounds_.intersect(get_tile_elements(tiles, tile_size_));
  }
  Rectangle get_elements(TilePosition position) const {
    return get_elements({position.row, position.column, 1, 1});
  }

  /// Returns the other nodes with which this one will probably exchange messages.
  std::vector<uint32_t> list_peers() const;

  /// See SumExchange::list_stored_areas.
  std::vector<Rectangle> list_stored_areas(std::span<const NodeRole> roles) const;

 private:
  bool stores_tile(TilePosition position, std::span<const NodeRole> roles) const;
  Status set_node_tiles(const SharedRegion& region, uint32_t node_count);
  void index_area_tiles(const SharedRegion& region, int64_t tile_column_count);

  Rectangle bounds_;
  int64_t tile_size_ = 1;
  uint32_t node_index_ = 0;
  uint64_t digest_ = 0;
  std::vector<Rectangle> node_tiles_;
  std::vector<Cell> cells_;
  std::vector<AreaTile> area_tiles_;  ///< Row-major, for get_own_tiles().
  std::vector<int32_t> private_item_counts_;
};

/// Returns the first relay of the cell's users, or else the first leaf.
std::optional<uint32_t> select_owner(const Cell& cell, std::span<const NodeRole> roles);

}  // namespace lockstep::collectives
