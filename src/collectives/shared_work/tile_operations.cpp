#include "collectives/shared_work/tile_operations.h"

#include "utilities/vector_clones.h"

namespace lockstep::collectives {
namespace {

/// A tile's rows are too short for memcpy and memset.
template <bool kWrites, bool kAdds, bool kClears>
void transfer_rows(StridedRows source, StridedRows destination) {
  using Vector [[gnu::vector_size(32), gnu::may_alias, gnu::aligned(4)]] = uint32_t;
  using Word [[gnu::may_alias]] = uint32_t;
  const size_t size_bytes = source.row_size_bytes;
  for (size_t row = 0; row < source.row_count; ++row) {
    size_t offset = 0;
    for (; offset + sizeof(Vector) <= size_bytes; offset += sizeof(Vector)) {
      Vector* const input = reinterpret_cast<Vector*>(source.data + offset);
      Vector* const output = reinterpret_cast<Vector*>(destination.data + offset);
      if constexpr (kWrites) *output = kAdds ? *output + *input : *input;
      if constexpr (kClears) *input = Vector{};
    }
    for (; offset < size_bytes; offset += sizeof(Word)) {
      Word* const input = reinterpret_cast<Word*>(source.data + offset);
      Word* const output = reinterpret_cast<Word*>(destination.data + offset);
      if constexpr (kWrites) *output = kAdds ? *output + *input : *input;
      if constexpr (kClears) *input = 0;
    }
    source.data += source.stride_bytes;
    destination.data += destination.stride_bytes;
  }
}

LOCKSTEP_VECTOR_CLONES void clear_rows(const StridedRows& rows) {
  transfer_rows<false, false, true>(rows, rows);
}

}  // namespace

StridedRows get_patch_rows(const ArrayPatch& patch, const Rectangle& area) {
  std::byte* const data = static_cast<std::byte*>(patch.data) +
                          (area.row - patch.rectangle.row) * patch.row_stride_bytes +
                          (area.column - patch.rectangle.column) * sizeof(int32_t);
  StridedRows rows = get_contiguous_rows(data, area);
  rows.stride_bytes = patch.row_stride_bytes;
  return rows;
}

StridedRows get_contiguous_rows(std::byte* data, const Rectangle& area) {
  const size_t row_size_bytes = area.column_count * sizeof(int32_t);
  return {data, static_cast<size_t>(area.row_count), row_size_bytes, row_size_bytes};
}

LOCKSTEP_VECTOR_CLONES void merge_rows(const StridedRows& source, const StridedRows& destination,
                                       UnpackMode mode) {
  mode == UnpackMode::kAdd ? transfer_rows<true, true, false>(source, destination)
                           : transfer_rows<true, false, false>(source, destination);
}

LOCKSTEP_VECTOR_CLONES void move_rows(const StridedRows& source, const StridedRows& destination,
                                      UnpackMode mode) {
  mode == UnpackMode::kAdd ? transfer_rows<true, true, true>(source, destination)
                           : transfer_rows<true, false, true>(source, destination);
}

StridedRows TilePacker::get_buffer_rows(const StridedRows& shape) {
  buffer_.resize(shape.row_count * shape.row_size_bytes);
  return {buffer_.data(), shape.row_count, shape.row_size_bytes, shape.row_size_bytes};
}

std::byte* TilePacker::pack_tile(const StridedRows& rows, std::byte* output) {
  if (rows.has_whole_blocks()) return pack_rows(rows, output);
  merge_rows(rows, get_buffer_rows(rows), UnpackMode::kReplace);
  return pack_integers(buffer_, output);
}

std::byte* TilePacker::pack_and_clear_tile(const StridedRows& rows, std::byte* output) {
  std::byte* const end = pack_tile(rows, output);
  // A block of zeros takes one byte.
  if (static_cast<size_t>(end - output) * kPackingBlockSizeBytes != rows.row_count * rows.row_size_bytes)
    clear_rows(rows);
  return end;
}

bool TilePacker::unpack_tile(ByteSpan& packed, const StridedRows& rows, UnpackMode mode) {
  if (rows.has_whole_blocks()) return unpack_rows(packed, rows, mode);
  const StridedRows values = get_buffer_rows(rows);
  if (!unpack_integers(packed, buffer_, UnpackMode::kReplace)) return false;
  merge_rows(values, rows, mode);
  return true;
}

}  // namespace lockstep::collectives
