#include "collectives/region/region_tiles.h"

namespace lockstep::collectives {
namespace {

constexpr int64_t kMaximumSideLength = int64_t{1} << 31;
constexpr uint32_t kMaximumChannelCount = 65536;
constexpr uint64_t kMaximumTileCount = uint64_t{1} << 30;

size_t get_tile_column_count(const RegionDeclaration& array) {
  return divide_rounding_up(array.column_count, array.tile_size);
}

Status check_range(std::string_view name, int64_t value, int64_t minimum, int64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, expected {} to {}", name, value, minimum,
                    maximum);
}

Status check_shape(const RegionDeclaration& array) {
  LOCKSTEP_RETURN_IF_ERROR(check_range("row_count", array.row_count, 0, kMaximumSideLength));
  LOCKSTEP_RETURN_IF_ERROR(check_range("column_count", array.column_count, 0, kMaximumSideLength));
  LOCKSTEP_RETURN_IF_ERROR(check_range("tile_size", array.tile_size, 1, kMaximumSideLength));
  LOCKSTEP_RETURN_IF_ERROR(check_range("channel_count", array.channel_count, 1, kMaximumChannelCount));
  return check_range("type", static_cast<int>(array.type), 0, kDataTypeCount - 1);
}

Status check_rectangle(const Rectangle& rectangle) {
  LOCKSTEP_RETURN_IF_ERROR(check_range("row", rectangle.row, -kMaximumSideLength, kMaximumSideLength));
  LOCKSTEP_RETURN_IF_ERROR(check_range("column", rectangle.column, -kMaximumSideLength, kMaximumSideLength));
  LOCKSTEP_RETURN_IF_ERROR(check_range("row_count", rectangle.row_count, 0, kMaximumSideLength));
  return check_range("column_count", rectangle.column_count, 0, kMaximumSideLength);
}

Status retain_memory(ByteSpan bytes, NodeMemory& memory, std::vector<SharedBuffer>& buffers) {
  const ByteSpan last = buffers.empty() ? ByteSpan() : buffers.back().bytes();
  if (bytes.data() >= last.data() && bytes.data() + bytes.size() <= last.data() + last.size()) return {};
  std::optional<SharedBuffer> buffer = memory.retain_buffer(bytes);
  if (!buffer) return make_error(ErrorCode::kInvalidArgument, "its memory is not inside one SharedBuffer");
  buffers.push_back(*std::move(buffer));
  return {};
}

Status add_patch(const RegionDeclaration& array, size_t array_index, const ArrayPatch& patch, bool is_needed,
                 NodeMemory& memory, uint32_t local_rank, RankRegions& regions) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Rectangle area, clip_rectangle(patch.rectangle, array));
  if (area.is_empty()) return {};
  const size_t element_size = get_element_size(array.type) * array.channel_count;
  LOCKSTEP_RETURN_IF_ERROR(
      check_range("row_stride_bytes", static_cast<int64_t>(patch.row_stride_bytes),
                  area.row_count > 1 ? area.column_count * static_cast<int64_t>(element_size) : 0,
                  static_cast<int64_t>(kNodeMemorySizeBytes) / patch.rectangle.row_count));
  const auto get_offset = [&](int64_t row, int64_t column) {
    return memory.get_offset(patch.data) + (row - patch.rectangle.row) * patch.row_stride_bytes +
           (column - patch.rectangle.column) * element_size;
  };
  const uint64_t offset = get_offset(area.row, area.column);
  const ByteSpan bytes(memory.get_address(offset),
                       get_offset(area.end_row() - 1, area.end_column()) - offset);
  LOCKSTEP_RETURN_IF_ERROR(retain_memory(bytes, memory, regions.buffers));
  regions.maximum_offset_bytes =
      std::min<size_t>(regions.maximum_offset_bytes,
                       std::to_address(regions.buffers.back().bytes().end()) - std::to_address(bytes.end()));
  regions.offset_alignment_bytes = std::max(regions.offset_alignment_bytes, get_element_size(array.type));
  const auto owner_local_rank = static_cast<uint16_t>(memory.may_be_node_buffer(offset) ? 0 : local_rank);
  for (int64_t row = area.row; row < area.end_row(); row += array.tile_size) {
    for (int64_t column = area.column; column < area.end_column(); column += array.tile_size) {
      regions.uses.push_back({regions.grid.get_tile_index(array_index, row, column), is_needed,
                              owner_local_rank, get_offset(row, column), patch.row_stride_bytes});
      if (!is_needed) regions.contributed_indices.push_back(regions.uses.back().tile_index);
    }
  }
  return {};
}

}  // namespace

Result<Rectangle> clip_rectangle(const Rectangle& rectangle, const RegionDeclaration& array) {
  LOCKSTEP_RETURN_IF_ERROR(check_rectangle(rectangle));
  const Rectangle area = rectangle.intersect({0, 0, array.row_count, array.column_count});
  const int64_t tile_size = array.tile_size;
  if (area.is_empty() || (area.row % tile_size == 0 && area.column % tile_size == 0 &&
                          (area.end_row() % tile_size == 0 || area.end_row() == array.row_count) &&
                          (area.end_column() % tile_size == 0 || area.end_column() == array.column_count))) {
    return area;
  }
  return make_error(ErrorCode::kInvalidArgument, "a side is not on the grid of tile_size {}", tile_size);
}

Result<TileGrid> TileGrid::create(std::span<const RegionDeclaration> arrays) {
  TileGrid grid;
  uint64_t tile_count = 0;
  for (const RegionDeclaration& array : arrays) {
    LOCKSTEP_RETURN_IF_ERROR(check_shape(array).with_context(fmt::format("array {}", grid.arrays_.size())));
    grid.arrays_.push_back(
        {array.row_count, array.column_count, array.tile_size, array.type, array.channel_count});
    grid.first_tile_indices_.push_back(static_cast<uint32_t>(tile_count));
    tile_count += divide_rounding_up(array.row_count, array.tile_size) * get_tile_column_count(array);
    if (tile_count > kMaximumTileCount) {
      return make_error(ErrorCode::kInvalidArgument, "the arrays have more than {} tiles; increase tile_size",
                        kMaximumTileCount);
    }
  }
  return grid;
}

uint64_t TileGrid::get_digest() const {
  uint64_t digest = 0;
  for (const RegionDeclaration& array : arrays_) {
    for (const int64_t field : {array.row_count, array.column_count, array.tile_size,
                                static_cast<int64_t>(array.type), int64_t{array.channel_count}}) {
      digest = extend_hash(digest, field);
    }
  }
  return digest;
}

uint32_t TileGrid::get_tile_index(size_t array_index, int64_t row, int64_t column) const {
  const RegionDeclaration& array = arrays_[array_index];
  return static_cast<uint32_t>(first_tile_indices_[array_index] +
                               row / array.tile_size * get_tile_column_count(array) +
                               column / array.tile_size);
}

TileLocation TileGrid::locate_tile(uint32_t tile_index) const {
  const auto first_index = std::ranges::upper_bound(first_tile_indices_, tile_index) - 1;
  const size_t array_index = first_index - first_tile_indices_.begin();
  const RegionDeclaration& array = arrays_[array_index];
  return {array_index, (tile_index - *first_index) / get_tile_column_count(array) * array.tile_size,
          (tile_index - *first_index) % get_tile_column_count(array) * array.tile_size};
}

Result<std::vector<uint32_t>> TileGrid::list_enclosed_tiles(size_t array_index, const Rectangle& area) const {
  if (array_index >= arrays_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "array_index {} is not below the plan's array count {}",
                      array_index, arrays_.size());
  }
  const RegionDeclaration& array = arrays_[array_index];
  LOCKSTEP_RETURN_IF_ERROR(check_rectangle(area));
  const Rectangle bounds{0, 0, array.row_count, array.column_count};
  const Rectangle clipped = area.intersect(bounds);
  const int64_t size = array.tile_size;
  std::vector<uint32_t> tile_indices;
  for (int64_t row = clipped.row / size * size; row < clipped.end_row(); row += size) {
    for (int64_t column = clipped.column / size * size; column < clipped.end_column(); column += size) {
      const Rectangle tile = bounds.intersect({row, column, size, size});
      if (!tile.is_empty() && tile.intersect(clipped) == tile)
        tile_indices.push_back(get_tile_index(array_index, row, column));
    }
  }
  return tile_indices;
}

TileShape TileGrid::get_shape(uint32_t tile_index) const {
  const auto [array_index, row, column] = locate_tile(tile_index);
  const RegionDeclaration& array = arrays_[array_index];
  const size_t tile_size = array.tile_size;
  return {
      std::min(tile_size, array.row_count - row),
      std::min(tile_size, array.column_count - column) * get_element_size(array.type) * array.channel_count,
      array.type};
}

Result<RankRegions> divide_into_tiles(std::span<const RegionDeclaration> arrays, NodeMemory& memory,
                                      uint32_t local_rank) {
  RankRegions regions;
  LOCKSTEP_ASSIGN_OR_RETURN(regions.grid, TileGrid::create(arrays));
  for (size_t index = 0; index < arrays.size(); ++index) {
    for (const bool is_needed : {false, true}) {
      for (const ArrayPatch& patch : is_needed ? arrays[index].needed : arrays[index].contributed) {
        const Status status = add_patch(arrays[index], index, patch, is_needed, memory, local_rank, regions);
        if (status.ok()) continue;
        const Rectangle& area = patch.rectangle;
        return status.with_context(fmt::format("the patch of {} x {} elements at ({}, {}) of array {}",
                                               area.row_count, area.column_count, area.row, area.column,
                                               index));
      }
    }
  }
  return regions;
}

Status check_patch_offset(const RankRegions& regions, size_t offset_bytes) {
  if (offset_bytes % regions.offset_alignment_bytes != 0) {
    return make_error(ErrorCode::kInvalidArgument, "offset_bytes {} is not a multiple of the value size {}",
                      offset_bytes, regions.offset_alignment_bytes);
  }
  if (offset_bytes <= regions.maximum_offset_bytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "offset_bytes {} moves a patch out of its SharedBuffer, expected at most {}",
                    offset_bytes, regions.maximum_offset_bytes);
}

Status check_aliasing(const RankRegions& regions) {
  struct TileRow {
    uint64_t offset;
    uint64_t end_offset;
    uint64_t identity;  ///< The tile index and the row.
    bool is_needed;
  };
  std::vector<TileRow> rows;
  for (const TileUse& use : regions.uses) {
    const TileShape shape = regions.grid.get_shape(use.tile_index);
    for (uint64_t row = 0, offset = use.offset; row < shape.row_count;
         ++row, offset += use.row_stride_bytes) {
      rows.push_back(
          {offset, offset + shape.row_size_bytes, uint64_t{use.tile_index} << 32 | row, use.is_needed != 0});
    }
  }
  std::ranges::stable_sort(rows, {}, &TileRow::offset);
  uint64_t used_end_offset = 0;
  uint64_t needed_end_offset = 0;
  for (size_t index = 0; index < rows.size();) {
    TileRow row = rows[index];
    for (; index < rows.size() && rows[index].offset == row.offset && rows[index].identity == row.identity;
         ++index) {
      row.is_needed |= rows[index].is_needed;
    }
    if (row.offset < (row.is_needed ? used_end_offset : needed_end_offset)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the memory of a needed patch is also declared for other elements, at tile {}",
                        row.identity >> 32);
    }
    used_end_offset = std::max(used_end_offset, row.end_offset);
    if (row.is_needed) needed_end_offset = row.end_offset;
  }
  return {};
}

}  // namespace lockstep::collectives
