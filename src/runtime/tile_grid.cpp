#include "runtime/tile_grid.h"

#include <cstring>

namespace lockstep {
namespace {

// A tile takes about 12 bytes of the manifest, which must fit in one etcd transaction.
constexpr size_t kMaximumTileCount = 65536;
constexpr int64_t kMaximumSide = int64_t{1} << 31;

int64_t divide_rounding_up(int64_t value, int64_t divisor) { return (value + divisor - 1) / divisor; }

std::byte* locate_element(const ArrayPatch& patch, int64_t row, int64_t column, size_t element_size_bytes) {
  return static_cast<std::byte*>(patch.data) + (row - patch.rectangle.row) * patch.row_stride_bytes +
         (column - patch.rectangle.column) * element_size_bytes;
}

}  // namespace

Result<TileGrid> TileGrid::create(const RegionArray& array) {
  const auto [smallest_side, largest_side] =
      std::minmax({array.row_count, array.column_count, array.tile_size});
  if (smallest_side < 1 || largest_side > kMaximumSide || array.fill_value.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "row_count {}, column_count {} and tile_size {} must be from 1 to {}, and fill_value "
                      "must hold one element",
                      array.row_count, array.column_count, array.tile_size, kMaximumSide);
  }
  TileGrid grid{array.row_count, array.column_count, array.tile_size,
                std::string(to_string_view(array.fill_value))};
  if (grid.get_tile_count() > kMaximumTileCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tile_size {} gives {} tiles, which exceeds the limit of {}", grid.tile_size,
                      grid.get_tile_count(), kMaximumTileCount);
  }
  const auto is_aligned = [&](int64_t begin, int64_t end, int64_t edge) {
    return begin % grid.tile_size == 0 && (end % grid.tile_size == 0 || end == edge);
  };
  for (const ArrayPatch& patch : array.patches) {
    const Rectangle inside = patch.rectangle.intersect({0, 0, grid.row_count, grid.column_count});
    if (!inside.is_empty() && !(is_aligned(inside.row, inside.end_row(), grid.row_count) &&
                                is_aligned(inside.column, inside.end_column(), grid.column_count))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the patch of {} x {} at ({}, {}) is not aligned to tile_size {}", inside.row_count,
                        inside.column_count, inside.row, inside.column, grid.tile_size);
    }
  }
  return grid;
}

size_t TileGrid::get_tile_count() const {
  return divide_rounding_up(row_count, tile_size) * divide_rounding_up(column_count, tile_size);
}

Rectangle TileGrid::get_tile_rectangle(size_t tile_index) const {
  const auto [tile_row, tile_column] =
      std::div(static_cast<int64_t>(tile_index), divide_rounding_up(column_count, tile_size));
  return Rectangle{tile_row * tile_size, tile_column * tile_size, tile_size, tile_size}.intersect(
      {0, 0, row_count, column_count});
}

size_t TileGrid::get_tile_size_bytes(size_t tile_index) const {
  const Rectangle rectangle = get_tile_rectangle(tile_index);
  return rectangle.row_count * rectangle.column_count * fill_value.size();
}

ArrayPatch TileGrid::view_tile(size_t tile_index, const std::byte* data) const {
  const Rectangle rectangle = get_tile_rectangle(tile_index);
  return {rectangle, const_cast<std::byte*>(data), rectangle.column_count * fill_value.size()};
}

std::vector<size_t> TileGrid::find_intersecting_tiles(const Rectangle& rectangle) const {
  std::vector<size_t> tile_indices;
  const Rectangle inside = rectangle.intersect({0, 0, row_count, column_count});
  if (inside.is_empty()) return tile_indices;
  for (int64_t tile_row = inside.row / tile_size; tile_row * tile_size < inside.end_row(); ++tile_row) {
    for (int64_t tile_column = inside.column / tile_size; tile_column * tile_size < inside.end_column();
         ++tile_column) {
      tile_indices.push_back(tile_row * divide_rounding_up(column_count, tile_size) + tile_column);
    }
  }
  return tile_indices;
}

void TileGrid::copy_elements(const ArrayPatch& source, const ArrayPatch& destination) const {
  const Rectangle common = source.rectangle.intersect(destination.rectangle);
  if (common.is_empty()) return;
  for (int64_t row = common.row; row < common.end_row(); ++row) {
    std::memcpy(locate_element(destination, row, common.column, fill_value.size()),
                locate_element(source, row, common.column, fill_value.size()),
                common.column_count * fill_value.size());
  }
}

void TileGrid::fill_elements(const ArrayPatch& patch) const {
  const Rectangle inside = patch.rectangle.intersect({0, 0, row_count, column_count});
  std::string filled_row;
  for (int64_t column = 0; column < inside.column_count; ++column) filled_row += fill_value;
  copy_elements({.rectangle = inside, .data = filled_row.data(), .row_stride_bytes = 0}, patch);
}

}  // namespace lockstep
