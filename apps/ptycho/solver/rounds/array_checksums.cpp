#include "ptycho/solver/rounds/array_checksums.h"

#include <numeric>

#include "ptycho/solver/rounds/value_hash.h"

namespace lockstep::ptycho {

ArrayChecksums::ArrayChecksums(const NodeState& state)
    : state_(&state), grid_(state.region.tiling.get_touched_tiles(state.region.area)) {
  ++grid_.row_count;
  ++grid_.column_count;
  std::vector<Rectangle> areas;
  for (const Rectangle& area : state.region.gang_region->node_areas)
    areas.push_back(convert_from_planar(area).intersect(state.region.area));
  node_counts_ = count_areas(areas);
}

std::vector<int32_t> ArrayChecksums::count_areas(std::span<const Rectangle> areas) const {
  std::vector<int32_t> counts(grid_.row_count * grid_.column_count);
  const auto get_count = [&](int64_t row, int64_t column) -> int32_t& {
    return counts[(row - grid_.row) * grid_.column_count + column - grid_.column];
  };
  for (const Rectangle& area : areas) {
    if (area.is_empty()) continue;
    const Rectangle tiles = state_->region.tiling.get_touched_tiles(area);
    ++get_count(tiles.row, tiles.column);
    --get_count(tiles.row, tiles.end_column());
    --get_count(tiles.end_row(), tiles.column);
    ++get_count(tiles.end_row(), tiles.end_column());
  }
  // Each row adds up to 0, so one prefix sum serves all of them.
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  for (size_t index = grid_.column_count; index < counts.size(); ++index)
    counts[index] += counts[index - grid_.column_count];
  return counts;
}

uint32_t ArrayChecksums::compute_area_checksum(std::span<const int32_t> array,
                                               std::span<const Rectangle> areas) const {
  const ObjectRegion& region = state_->region;
  const std::vector<int32_t> counts = count_areas(areas);
  uint32_t checksum = 0;
  // No run of tiles continues in the next row, because nothing touches the grid's last column.
  for (int64_t begin = 0, end = 0; begin < std::ssize(counts); begin = ++end) {
    while (counts[end] > 0 && (node_counts_[end] > 1 || state_->has_dense_sums)) ++end;
    if (begin == end) continue;
    const Rectangle run = region.area.intersect(region.tiling.get_tile_pixels(
        {grid_.row + begin / grid_.column_count, grid_.column + begin % grid_.column_count, 1, end - begin}));
    const PlanarView<const int32_t> view = region.get_view(array, run);
    checksum +=
        compute_checksum({view.data, static_cast<size_t>(run.column_count)}, 2 * run.row_count, view.stride);
  }
  return checksum;
}

void ArrayChecksums::add_terms(uint32_t round, std::span<const int32_t> terms,
                               std::span<const uint32_t> frame_indices) {
  std::vector<Rectangle> areas;
  areas.reserve(frame_indices.size());
  for (const uint32_t index : frame_indices) areas.push_back(state_->get_frame_reach(index));
  checksums_[round] += compute_area_checksum(terms, areas);
}

void ArrayChecksums::subtract_results(uint32_t round, std::span<const int32_t> sums,
                                      std::span<const Rectangle> patches) {
  checksums_[round] -= compute_area_checksum(sums, patches);
}

uint32_t ArrayChecksums::take_checksum(uint32_t end_round) {
  uint32_t checksum = 0;
  while (!checksums_.empty() && checksums_.begin()->first < end_round)
    checksum += checksums_.extract(checksums_.begin()).mapped();
  return checksum;
}

}  // namespace lockstep::ptycho
