#include "collectives/region/tile_codec.h"

#include "utilities/vector_clones.h"

namespace lockstep::collectives {
namespace {

/// A tile's rows are too short for the hardware prefetcher, and for a call of memcpy. The next tile usually
/// continues them, so this prefetches its rows.
LOCKSTEP_VECTOR_CLONES void copy_rows(StridedRows source, StridedRows destination) {
  const size_t size_bytes = source.row_size_bytes;
  for (size_t row = 0; row < source.row_count; ++row) {
    size_t offset = 0;
    for (; offset + kCacheLineSizeBytes <= size_bytes; offset += kCacheLineSizeBytes) {
      __builtin_prefetch(source.data + offset + size_bytes + kCacheLineSizeBytes);
      __builtin_prefetch(destination.data + offset + size_bytes + kCacheLineSizeBytes);
      std::memcpy(destination.data + offset, source.data + offset, kCacheLineSizeBytes);
    }
    if (offset < size_bytes)
      std::memcpy(destination.data + offset, source.data + offset, size_bytes - offset);
    source.data += source.stride_bytes;
    destination.data += destination.stride_bytes;
  }
}

/// It depends only on the tile's shape, so the sender and the receiver agree.
bool is_packed_by_rows(const NodeTile& tile) {
  return is_packed_type(tile.shape.type) &&
         StridedRows{nullptr, tile.shape.row_count, tile.shape.row_size_bytes, 0}.has_whole_blocks();
}

bool decode_tile(const NodeTile& tile, ByteSpan& input, const StridedRows& values, UnpackMode mode) {
  if (is_packed_by_rows(tile)) return unpack_rows(input, values, mode);
  const MutableByteSpan output(values.data, tile.shape.get_size_bytes());
  if (is_packed_type(tile.shape.type)) return unpack_integers(input, output, mode);
  if (input.size() < output.size()) return false;
  if (mode == UnpackMode::kAdd) {
    accumulate_bytes(tile.kernel, output, input.data());
  } else {
    copy_bytes(input.first(output.size()), values.data);
  }
  input = input.subspan(output.size());
  return true;
}

}  // namespace

TileCodec::TileCodec(std::span<const NodeTile> tiles) {
  for (const NodeTile& tile : tiles) buffer_.resize(std::max(buffer_.size(), tile.shape.get_size_bytes()));
}

StridedRows TileCodec::get_patch_rows(const NodeTile& tile, const TileUse& use) const {
  return {base_ + use.offset, tile.shape.row_count, tile.shape.row_size_bytes, use.row_stride_bytes};
}

StridedRows TileCodec::get_buffer_rows(const NodeTile& tile) {
  return {buffer_.data(), tile.shape.row_count, tile.shape.row_size_bytes, tile.shape.row_size_bytes};
}

StridedRows TileCodec::gather_terms(const NodeTile& tile) {
  const StridedRows sum = get_buffer_rows(tile);
  bool has_term = false;
  for (const TileUse& use : tile.contributed) {
    if (!is_active(use)) continue;
    if (!std::exchange(has_term, true)) {
      copy_rows(get_patch_rows(tile, use), sum);
      continue;
    }
    for (size_t row = 0; row < sum.row_count; ++row) {
      accumulate_bytes(tile.kernel, {sum.data + row * sum.stride_bytes, sum.row_size_bytes},
                       base_ + use.offset + row * use.row_stride_bytes);
    }
  }
  if (!has_term) std::memset(sum.data, 0, tile.shape.get_size_bytes());
  return sum;
}

StridedRows TileCodec::read_terms(const NodeTile& tile) {
  const bool is_direct =
      is_packed_by_rows(tile) && tile.contributed.size() == 1 && is_active(tile.contributed.front());
  return is_direct ? get_patch_rows(tile, tile.contributed.front()) : gather_terms(tile);
}

StridedRows TileCodec::begin_sum(const NodeTile& tile) {
  return tile.is_in_place() ? read_terms(tile) : gather_terms(tile);
}

void TileCodec::store_sum(const NodeTile& tile, const StridedRows& sum) const {
  for (const TileUse& use : tile.needed) {
    if (!is_active(use)) continue;
    if (const StridedRows rows = get_patch_rows(tile, use); rows.data != sum.data) copy_rows(sum, rows);
  }
}

std::byte* TileCodec::encode_tile(const NodeTile& tile, const StridedRows& values, std::byte* output) {
  if (is_packed_by_rows(tile)) return pack_rows(values, output);
  const size_t size_bytes = tile.shape.get_size_bytes();
  return is_packed_type(tile.shape.type) ? pack_integers({values.data, size_bytes}, output)
                                         : std::copy_n(values.data, size_bytes, output);
}

bool TileCodec::add_terms(const NodeTile& tile, ByteSpan& input, const StridedRows& sum) {
  return decode_tile(tile, input, sum, UnpackMode::kAdd);
}

bool TileCodec::decode_sum(const NodeTile& tile, ByteSpan& input) {
  const StridedRows sum = is_packed_by_rows(tile) && is_active(tile.needed.front())
                              ? get_patch_rows(tile, tile.needed.front())
                              : get_buffer_rows(tile);
  if (!decode_tile(tile, input, sum, UnpackMode::kReplace)) return false;
  store_sum(tile, sum);
  return true;
}

}  // namespace lockstep::collectives
