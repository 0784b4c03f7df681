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

int32_t make_claim(int32_t frame_count, const Communicator& communicator) {
  const auto node_count = static_cast<int32_t>(communicator.node_count());
  return std::min(frame_count, INT32_MAX / node_count - 1) * node_count +
         static_cast<int32_t>(communicator.node_index());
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

void RegionPlanner::add_node_frames(const Communicator& communicator, const NodeFrames& frames,
                                    ObjectTiling tiling) const {
  for (const Position& position : frames.positions) {
    const Rectangle tiles = tiling.get_touched_tiles(get_reachable_area(position, position, frames.scan));
    for (int64_t row = tiles.row; row < tiles.end_row(); ++row) {
      for (int32_t& count :
           frame_counts_.subspan(row * tile_column_count_ + tiles.column, tiles.column_count))
        ++count;
    }
  }
  std::ranges::transform(frame_counts_, claims_.begin(),
                         [&](int32_t count) { return count > 0 ? make_claim(count, communicator) : 0; });
}

Status RegionPlanner::start_plan(Communicator& communicator, const NodeFrames& frames, AllreduceMode mode,
                                 ObjectRegion& region) {
  object_ = {0, 0, frames.scan.object_shape.height, frames.scan.object_shape.width};
  const ObjectTiling tiling = select_tiling(object_);
  const Rectangle object_tiles = tiling.get_touched_tiles(object_);
  tile_column_count_ = object_tiles.column_count;
  const size_t tile_count = object_tiles.row_count * object_tiles.column_count;
  node_tiles_ = tiling.get_touched_tiles(get_bounding_area(frames));
  const Rectangle area = object_.intersect(tiling.get_tile_pixels(node_tiles_));
  const Rectangle bounds = mode == AllreduceMode::kDense ? object_ : area;
  region = {
      .tiling = tiling, .bounds = bounds, .stride = get_planar_stride(bounds.column_count), .area = area};

  std::span<int32_t> sums;
  NodeArrayAllocator allocator;
  const size_t area_value_count = communicator.node_count() * sizeof(Rectangle) / sizeof(int32_t);
  allocator.add_array(sums, area_value_count + tile_count);
  allocator.add_array(claims_, tile_count);
  LOCKSTEP_ASSIGN_OR_RETURN(buffer_, allocator.allocate_arrays(communicator));
  node_areas_ = {reinterpret_cast<Rectangle*>(sums.data()), communicator.node_count()};
  frame_counts_ = sums.last(tile_count);
  if (communicator.local_rank() == 0) {
    // One node writes each area, so an integer sum copies its bits.
    node_areas_[communicator.node_index()] = convert_to_planar(area);
    add_node_frames(communicator, frames, tiling);
  }
  count_request_ = communicator.start_node_allreduce(sums);
  claim_request_ = communicator.start_node_allreduce(claims_, Reduction::kMaximum);
  return {};
}

Status RegionPlanner::finish_plan(const Communicator& communicator, ObjectRegion& region) {
  LOCKSTEP_RETURN_IF_ERROR(claim_request_.wait());
  LOCKSTEP_RETURN_IF_ERROR(count_request_.wait());
  const auto is_owned = [&](int64_t row, int64_t column) {
    const int32_t claim = claims_[row * tile_column_count_ + column];
    return claim > 0 && claim % communicator.node_count() == communicator.node_index();
  };
  region.owned_patches = find_tile_runs(region.tiling, node_tiles_, object_, is_owned);
  region.patches = find_tile_runs(region.tiling, node_tiles_, object_, [&](int64_t row, int64_t column) {
    return frame_counts_[row * tile_column_count_ + column] > 0;
  });
  if (communicator.local_rank() == 0) {
    region.gang_region =
        std::make_shared<SharedRegion>(SharedRegion{2 * object_.row_count,
                                                    object_.column_count,
                                                    region.tiling.tile_width,
                                                    {node_areas_.begin(), node_areas_.end()},
                                                    {frame_counts_.begin(), frame_counts_.end()}});
  }
  region.maximum_overlap = static_cast<uint32_t>(std::ranges::max(frame_counts_));
  return {};
}

}  // namespace lockstep::ptycho
