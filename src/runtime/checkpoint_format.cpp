#include "runtime/checkpoint_format.h"

#include <array>

#include "common/record_format.h"

namespace lockstep {
namespace {

constexpr uint32_t kFormatVersion = 2;

using GridShape = std::array<int64_t, 3>;

template <typename T>
Result<T> pop_value(ByteSpan& content) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan record, pop_record(content));
  return decode_value<T>(record);
}

}  // namespace

std::string encode_checkpoint_header(uint32_t rank_count, std::span<const TileGrid> grids) {
  std::string content;
  append_record(content, encode_value(kFormatVersion));
  append_record(content, encode_value(rank_count));
  append_record(content, encode_value(uint64_t{grids.size()}));
  for (const TileGrid& grid : grids) {
    append_record(content, encode_value(GridShape{grid.row_count, grid.column_count, grid.tile_size}));
    append_record(content, to_bytes(grid.fill_value));
  }
  return content;
}

Result<CheckpointHeader> decode_checkpoint_header(ByteSpan content) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint32_t version, pop_value<uint32_t>(content));
  if (version < 1 || version > kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the checkpoint has format version {}, expected 1 to {}", version, kFormatVersion);
  }
  CheckpointHeader header;
  if (version >= 2) {
    LOCKSTEP_ASSIGN_OR_RETURN(header.rank_count, pop_value<uint32_t>(content));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t array_count, pop_value<uint64_t>(content));
  while (header.grids.size() < array_count) {
    LOCKSTEP_ASSIGN_OR_RETURN(const GridShape shape, pop_value<GridShape>(content));
    LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan fill_value, pop_record(content));
    header.grids.push_back({shape[0], shape[1], shape[2], std::string(to_string_view(fill_value))});
  }
  header.shared_state = content;
  return header;
}

uint64_t get_first_tile_key(uint32_t rank_count, std::span<const TileGrid> grids, size_t array_index) {
  uint64_t key = get_rank_state_key(rank_count);
  for (const TileGrid& grid : grids.first(array_index)) key += grid.get_tile_count();
  return key;
}

}  // namespace lockstep
