#include "ptycho/solver/object_region.h"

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
  const auto [top, bottom] = std::ranges::minmax(frames.positions, {}, &Position::row);
  const auto [left, right] = std::ranges::minmax(frames.positions, {}, &Position::column);
  return get_reachable_area({top.row, left.column}, {bottom.row, right.column}, frames.scan);
}

/// Row-major maps of all tiles of the object.
struct TileMaps {
  ObjectTiling tiling;
  int64_t column_count = 0;
  std::span<int32_t> node_frame_counts;
  std::span<int32_t> scan_frame_counts;
  /// The greatest claim owns a tile: that of the node with the most frames on it.
  std::span<int32_t> claims;
};

int32_t make_claim(int32_t frame_count, const Communicator& communicator) {
  const auto node_count = static_cast<int32_t>(communicator.node_count());
  return std::min(frame_count, INT32_MAX / node_count - 1) * node_count +
         static_cast<int32_t>(communicator.node_index());
}

void add_node_frames(const NodeFrames& frames, const Communicator& communicator, const TileMaps& maps) {
  for (const Position& position : frames.positions) {
    const Rectangle tiles =
        maps.tiling.get_touched_tiles(get_reachable_area(position, position, frames.scan));
    for (int64_t row = tiles.row; row < tiles.end_row(); ++row) {
      for (int64_t column = tiles.column; column < tiles.end_column(); ++column) {
        const size_t index = row * maps.column_count + column;
        maps.scan_frame_counts[index] = ++maps.node_frame_counts[index];
        maps.claims[index] = make_claim(maps.node_frame_counts[index], communicator);
      }
    }
  }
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
                                        AllreduceMode mode) {
  const Rectangle object{0, 0, frames.scan.object_shape.height, frames.scan.object_shape.width};
  const ObjectTiling tiling = select_tiling(object);
  const Rectangle object_tiles = tiling.get_touched_tiles(object);
  TileMaps maps{.tiling = tiling, .column_count = object_tiles.column_count};
  NodeArrayAllocator allocator;
  for (std::span<int32_t>* map : {&maps.node_frame_counts, &maps.scan_frame_counts, &maps.claims}) {
    allocator.add_array(*map, object_tiles.row_count * object_tiles.column_count);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) add_node_frames(frames, communicator, maps);
  Request count_request = communicator.start_node_allreduce(maps.scan_frame_counts);
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(maps.claims, Reduction::kMaximum).wait());
  LOCKSTEP_RETURN_IF_ERROR(count_request.wait());

  const auto is_touched = [&](int64_t row, int64_t column) {
    return maps.node_frame_counts[row * maps.column_count + column] > 0;
  };
  const auto is_owned = [&](int64_t row, int64_t column) {
    return is_touched(row, column) &&
           maps.claims[row * maps.column_count + column] % communicator.node_count() ==
               communicator.node_index();
  };
  const Rectangle node_tiles = tiling.get_touched_tiles(get_bounding_area(frames));
  const Rectangle bounds =
      mode == AllreduceMode::kDense ? object : object.intersect(tiling.get_tile_pixels(node_tiles));
  return ObjectRegion{.tiling = tiling,
                      .bounds = bounds,
                      .stride = get_planar_stride(bounds.column_count),
                      .patches = find_tile_runs(tiling, node_tiles, object, is_touched),
                      .owned_patches = find_tile_runs(tiling, node_tiles, object, is_owned),
                      .maximum_overlap = static_cast<uint32_t>(std::ranges::max(maps.scan_frame_counts))};
}

}  // namespace lockstep::ptycho
