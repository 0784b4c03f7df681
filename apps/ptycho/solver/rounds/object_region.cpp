#include "ptycho/solver/rounds/object_region.h"

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// The engine's limit for one array of a checkpoint.
constexpr int64_t kMaximumTileCount = 65536;

ObjectTiling select_tiling(const Rectangle& object) {
  for (ObjectTiling tiling;; tiling.tile_width *= 2) {
    const Rectangle tiles = tiling.get_touched_tiles(object);
    if (tiles.row_count * tiles.column_count <= kMaximumTileCount) return tiling;
  }
}

Rectangle get_bounding_area(const NodeFrames& frames) {
  if (frames.positions.empty()) return {};
  const auto [top, bottom] = std::ranges::minmax(frames.get_held_positions(), {}, &Position::row);
  const auto [left, right] = std::ranges::minmax(frames.get_held_positions(), {}, &Position::column);
  return get_reachable_area({top.row, left.column}, {bottom.row, right.column}, frames.scan);
}

/// Returns the pixels of each run of `tiles` for which `is_selected(row, column)` holds.
template <typename Predicate>
std::vector<Rectangle> find_tile_runs(ObjectTiling tiling, const Rectangle& tiles, const Rectangle& object,
                                      Predicate is_selected) {
  std::vector<Rectangle> runs;
  for (int64_t row = tiles.row; row < tiles.end_row(); ++row) {
    for (int64_t column = tiles.column; column < tiles.end_column(); ++column) {
      const int64_t first_column = column;
      while (column < tiles.end_column() && is_selected(row, column)) ++column;
      if (column > first_column)
        runs.push_back(
            object.intersect(tiling.get_tile_pixels({row, first_column, 1, column - first_column})));
    }
  }
  return runs;
}

/// Collective. `region` has its tiling and its area.
Result<std::shared_ptr<const SharedRegion>> gather_gang_region(Communicator& communicator,
                                                               const NodeFrames& frames,
                                                               const ObjectRegion& region) {
  const auto [height, width] = frames.scan.object_shape;
  const Rectangle object_tiles = region.tiling.get_touched_tiles({0, 0, height, width});
  std::span<Rectangle> node_areas;
  std::span<int32_t> frame_counts;
  NodeArrayAllocator allocator;
  allocator.add_array(node_areas, communicator.node_count());
  allocator.add_array(frame_counts, object_tiles.row_count * object_tiles.column_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    // One node writes each area, so an integer sum copies its bits.
    node_areas[communicator.node_index()] = convert_to_planar(region.area);
    for (const Position& position : frames.positions) {
      const Rectangle tiles =
          region.tiling.get_touched_tiles(get_reachable_area(position, position, frames.scan));
      for (int64_t row = tiles.row; row < tiles.end_row(); ++row) {
        for (int32_t& count :
             frame_counts.subspan(row * object_tiles.column_count + tiles.column, tiles.column_count))
          ++count;
      }
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<int32_t>()).wait());
  return std::make_shared<const SharedRegion>(SharedRegion{int64_t{2} * height,
                                                           width,
                                                           region.tiling.tile_width,
                                                           {node_areas.begin(), node_areas.end()},
                                                           {frame_counts.begin(), frame_counts.end()}});
}

}  // namespace

Rectangle ObjectTiling::get_touched_tiles(const Rectangle& area) const {
  const int64_t row = area.row / get_tile_height();
  const int64_t column = area.column / tile_width;
  return {row, column, (area.end_row() + get_tile_height() - 1) / get_tile_height() - row,
          (area.end_column() + tile_width - 1) / tile_width - column};
}

Rectangle ObjectTiling::get_tile_pixels(const Rectangle& tiles) const {
  return {tiles.row * get_tile_height(), tiles.column * tile_width, tiles.row_count * get_tile_height(),
          tiles.column_count * tile_width};
}

Rectangle get_reachable_area(Position first, Position last, const ScanSummary& scan) {
  const Rectangle begin =
      get_frame_area({first.row - scan.margin, first.column - scan.margin}, scan.frame_shape);
  const Rectangle end = get_frame_area({last.row + scan.margin, last.column + scan.margin}, scan.frame_shape);
  return {begin.row, begin.column, end.end_row() - begin.row, end.end_column() - begin.column};
}

Result<ObjectRegion> plan_object_region(Communicator& communicator, const NodeFrames& frames,
                                        AllreduceMode mode, std::shared_ptr<const SharedRegion> gang_region) {
  const Rectangle object{0, 0, frames.scan.object_shape.height, frames.scan.object_shape.width};
  const ObjectTiling tiling = select_tiling(object);
  const Rectangle node_tiles = tiling.get_touched_tiles(get_bounding_area(frames));
  const Rectangle area = object.intersect(tiling.get_tile_pixels(node_tiles));
  const Rectangle bounds = mode == AllreduceMode::kDense ? object : area;
  ObjectRegion region{
      .tiling = tiling, .bounds = bounds, .stride = get_planar_stride(bounds.column_count), .area = area};
  if (!gang_region) {
    LOCKSTEP_ASSIGN_OR_RETURN(gang_region, gather_gang_region(communicator, frames, region));
  }
  LOCKSTEP_CHECK(gang_region->node_areas[communicator.node_index()] == convert_to_planar(area));

  const std::vector<int32_t>& frame_counts = gang_region->tile_item_counts;
  const int64_t column_count = tiling.get_touched_tiles(object).column_count;
  region.patches = find_tile_runs(tiling, node_tiles, object, [&](int64_t row, int64_t column) {
    return frame_counts[row * column_count + column] > 0;
  });
  region.maximum_overlap = static_cast<uint32_t>(std::ranges::max(frame_counts));
  region.used_tile_count = frame_counts.size() - std::ranges::count(frame_counts, 0);
  if (communicator.local_rank() == 0) region.gang_region = std::move(gang_region);
  return region;
}

}  // namespace lockstep::ptycho
