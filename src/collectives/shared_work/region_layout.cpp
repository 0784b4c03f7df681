#include "collectives/shared_work/region_layout.h"

#include <set>

#include "collectives/region/region_tiles.h"
#include "collectives/shared_work/cell_division.h"

namespace lockstep::collectives {
namespace {

/// Links are prepared for this many successive owners of a cell.
constexpr size_t kPreparedOwnerCount = 4;

/// A small gang has few messages anyway, so all its nodes share the summation.
uint32_t select_cell_count(const SharedRegion& region, uint32_t node_count, bool is_single_host) {
  if (region.nodes_per_owner > 0) return divide_rounding_up(node_count, region.nodes_per_owner);
  return is_single_host ? std::max(std::min(node_count, 4U), node_count / 8)
                        : std::max(std::min(node_count, 8U), node_count / 2);
}

uint64_t compute_digest(const SharedRegion& region, std::span<const Rectangle> node_tiles) {
  uint64_t digest = 0;
  const auto add_values = [&digest](std::initializer_list<int64_t> values) {
    for (const int64_t value : values) digest = extend_hash(digest, value);
  };
  add_values({region.row_count, region.column_count, region.tile_size, region.nodes_per_owner});
  for (const Rectangle& tiles : node_tiles)
    add_values({tiles.row, tiles.column, tiles.row_count, tiles.column_count});
  for (const int32_t count : region.tile_item_counts) add_values({count});
  return digest;
}

/// Returns the number of nodes of each tile that has items and several nodes, and zero for the other tiles.
Result<CountGrid<int64_t>> count_holders(const SharedRegion& region, const Rectangle& grid,
                                         std::span<const Rectangle> node_tiles) {
  CountGrid<int64_t> counts;
  counts.reset(grid);
  for (const Rectangle& tiles : node_tiles) counts.mark_rectangle(tiles);
  counts.accumulate_values();
  for (int64_t index = 0; const int32_t item_count : region.tile_item_counts) {
    int64_t& holder_count = counts.at(index / grid.column_count, index % grid.column_count);
    if (item_count < 0 || (item_count > 0 && holder_count == 0)) {
      return make_error(ErrorCode::kInvalidArgument, "tile_item_counts[{}] is {}, expected {}", index,
                        item_count, item_count < 0 ? "at least 0" : "0 for a tile outside all node_areas");
    }
    if (item_count == 0 || holder_count == 1) holder_count = 0;
    ++index;
  }
  return counts;
}

}  // namespace

Result<RegionLayout> RegionLayout::create(const SharedRegion& region, uint32_t node_count,
                                          uint32_t node_index, bool is_single_host) {
  RegionLayout layout;
  layout.node_index_ = node_index;
  LOCKSTEP_RETURN_IF_ERROR(layout.set_node_tiles(region, node_count));
  const Rectangle grid = layout.get_touched_tiles(layout.bounds_);
  if (std::cmp_not_equal(region.tile_item_counts.size(), grid.row_count * grid.column_count)) {
    return make_error(ErrorCode::kInvalidArgument, "tile_item_counts has {} elements, expected {} x {}",
                      region.tile_item_counts.size(), grid.row_count, grid.column_count);
  }
  layout.digest_ = compute_digest(region, layout.node_tiles_);
  LOCKSTEP_ASSIGN_OR_RETURN(const CountGrid<int64_t> holder_counts,
                            count_holders(region, grid, layout.node_tiles_));
  const auto holder_count = node_count - std::ranges::count_if(layout.node_tiles_, &Rectangle::is_empty);
  std::vector<CellArea> areas = divide_into_cells(grid, holder_counts, layout.node_tiles_,
                                                  select_cell_count(region, holder_count, is_single_host));
  for (uint32_t index = 0; index < areas.size(); ++index) {
    auto& [tiles, users] = areas[index];
    if (std::ranges::find(users, node_index, &Cell::User::node_index) == users.end()) continue;
    Cell& cell = layout.cells_.emplace_back(Cell{.index = index, .users = std::move(users)});
    for (auto row = static_cast<int32_t>(tiles.row); row < tiles.end_row(); ++row) {
      for (auto column = static_cast<int32_t>(tiles.column); column < tiles.end_column(); ++column) {
        if (holder_counts.at(row, column) == 0) continue;
        cell.tiles.push_back({row, column});
        cell.item_counts.push_back(region.tile_item_counts[row * grid.column_count + column]);
      }
    }
  }
  layout.index_area_tiles(region, grid.column_count);
  return layout;
}

Status RegionLayout::set_node_tiles(const SharedRegion& region, uint32_t node_count) {
  const RegionDeclaration array{region.row_count, region.column_count, region.tile_size};
  LOCKSTEP_RETURN_IF_ERROR(TileGrid::create({&array, 1}).status());
  if (!region.node_areas.empty() && region.node_areas.size() != node_count) {
    return make_error(ErrorCode::kInvalidArgument, "node_areas has {} elements, expected 0 or node_count {}",
                      region.node_areas.size(), node_count);
  }
  bounds_ = {0, 0, region.row_count, region.column_count};
  tile_size_ = region.tile_size;
  for (const Rectangle& area : region.node_areas) {
    const Result<Rectangle> clipped = clip_rectangle(area, array);
    if (!clipped.ok())
      return clipped.status().with_context(fmt::format("node_areas[{}]", node_tiles_.size()));
    node_tiles_.push_back(get_touched_tiles(*clipped));
  }
  node_tiles_.resize(node_count);
  return {};
}

void RegionLayout::index_area_tiles(const SharedRegion& region, int64_t tile_column_count) {
  const Rectangle& tiles = get_own_tiles();
  area_tiles_.assign(tiles.row_count * tiles.column_count, {kUnusedTile, 0});
  for (uint32_t cell_index = 0; cell_index < cells_.size(); ++cell_index) {
    for (uint32_t index = 0; const TilePosition position : cells_[cell_index].tiles) {
      if (position.is_inside(tiles))
        area_tiles_[(position.row - tiles.row) * tiles.column_count + position.column - tiles.column] = {
            cell_index, index};
      ++index;
    }
  }
  for (int64_t index = 0; AreaTile & tile : area_tiles_) {
    const int32_t item_count =
        region.tile_item_counts[(tiles.row + index / tiles.column_count) * tile_column_count + tiles.column +
                                index % tiles.column_count];
    ++index;
    if (tile.cell_index != kUnusedTile || item_count == 0) continue;
    tile = {kPrivateTile, static_cast<uint32_t>(private_item_counts_.size())};
    private_item_counts_.push_back(item_count);
  }
}

std::vector<uint32_t> RegionLayout::list_peers() const {
  std::set<uint32_t> peers;
  for (uint32_t node_index = 0; node_index < node_tiles_.size(); ++node_index) {
    if (!node_tiles_[node_index].intersect(get_own_tiles()).is_empty()) peers.insert(node_index);
  }
  for (const Cell& cell : cells_) {
    const auto owners = std::span(cell.users).first(std::min(kPreparedOwnerCount, cell.users.size()));
    const bool is_owner = std::ranges::find(owners, node_index_, &Cell::User::node_index) != owners.end();
    for (const Cell::User& user : is_owner ? cell.users : owners) peers.insert(user.node_index);
  }
  peers.erase(node_index_);
  return {peers.begin(), peers.end()};
}

// The nearest holder gives compact areas of similar sizes.
bool RegionLayout::stores_tile(TilePosition position, std::span<const NodeRole> roles) const {
  const uint32_t cell_index = get_area_tile(position).cell_index;
  if (cell_index >= cells_.size()) return cell_index == kPrivateTile;
  const auto get_cost = [&](uint32_t node_index) {
    return std::tuple(roles[node_index],
                      get_squared_distance({position.row, position.column, 1, 1}, node_tiles_[node_index]),
                      node_index);
  };
  const auto own_cost = get_cost(node_index_);
  return std::ranges::none_of(cells_[cell_index].users, [&](const Cell::User& user) {
    return position.is_inside(node_tiles_[user.node_index]) && get_cost(user.node_index) < own_cost;
  });
}

std::vector<Rectangle> RegionLayout::list_stored_areas(std::span<const NodeRole> roles) const {
  const Rectangle& tiles = get_own_tiles();
  std::vector<Rectangle> areas;
  for (auto row = static_cast<int32_t>(tiles.row); row < tiles.end_row(); ++row) {
    for (auto column = static_cast<int32_t>(tiles.column); column < tiles.end_column(); ++column) {
      if (!stores_tile({row, column}, roles)) continue;
      if (areas.empty() || areas.back().row != row || areas.back().end_column() != column)
        areas.push_back({row, column, 1, 0});
      ++areas.back().column_count;
    }
  }
  for (Rectangle& area : areas) area = get_elements(area);
  return areas;
}

std::optional<uint32_t> select_owner(const Cell& cell, std::span<const NodeRole> roles) {
  for (const NodeRole role : {NodeRole::kRelay, NodeRole::kLeaf}) {
    for (const Cell::User& user : cell.users) {
      if (roles[user.node_index] == role) return user.node_index;
    }
  }
  return std::nullopt;
}

}  // namespace lockstep::collectives
