// The movement of tiles of 32-bit integers between arrays and records.
#pragma once

#include "collectives/transport/integer_packing.h"
#include "lockstep/checkpoint.h"

namespace lockstep::collectives {

/// Requires an `area` inside the patch's rectangle.
StridedRows get_patch_rows(const ArrayPatch& patch, const Rectangle& area);
/// Returns contiguous rows with the size of `area`.
StridedRows get_contiguous_rows(std::byte* data, const Rectangle& area);

/// Copies or adds `source` to `destination`, which has the same shape.
void merge_rows(const StridedRows& source, const StridedRows& destination, UnpackMode mode);
/// Like merge_rows, and sets `source` to zero.
void move_rows(const StridedRows& source, const StridedRows& destination, UnpackMode mode);

/// Packs tiles of any shape. One that consists of whole blocks needs no copy.
class TilePacker {
 public:
  /// Writes at most get_maximum_packed_size bytes to `output`, and returns their end.
  std::byte* pack_tile(const StridedRows& rows, std::byte* output);
  /// Like pack_tile, and sets `rows` to zero.
  std::byte* pack_and_clear_tile(const StridedRows& rows, std::byte* output);
  /// Removes the tile from the front of `packed`. Returns false if it is malformed.
  [[nodiscard]] bool unpack_tile(ByteSpan& packed, const StridedRows& rows, UnpackMode mode);

 private:
  StridedRows get_buffer_rows(const StridedRows& shape);

  std::vector<std::byte> buffer_;
};

}  // namespace lockstep::collectives
