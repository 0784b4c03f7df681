// Lossless packing of 32-bit integers of small magnitude. See docs/formats/collectives.md.
#pragma once

#include "lockstep/data_type.h"
#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::collectives {

/// Integers are packed in blocks of this size, each with its own bit width. A shorter remainder is copied.
inline constexpr size_t kPackingBlockSizeBytes = 1024;

/// Node and region allreduces send sums of these types packed. See journal/decisions/integer-packing.md.
constexpr bool is_packed_type(DataType type) { return type == DataType::kInt32 || type == DataType::kUint32; }

constexpr size_t get_maximum_packed_size(size_t size_bytes) {
  return size_bytes + size_bytes / kPackingBlockSizeBytes;
}

/// Writes at most get_maximum_packed_size bytes to `output`, and returns their end.
std::byte* pack_integers(ByteSpan values, std::byte* output);

enum class UnpackMode { kReplace, kAdd };

/// Removes the packed form of `values` from the front of `packed`. Returns false if it is malformed.
[[nodiscard]] bool unpack_integers(ByteSpan& packed, MutableByteSpan values, UnpackMode mode);

/// A two-dimensional block has kPackingBlockSizeBytes, in lines of this size.
inline constexpr size_t kPackingLineSizeBytes = 128;
inline constexpr size_t kPackingLineCount = kPackingBlockSizeBytes / kPackingLineSizeBytes;

/// Equally spaced rows of integers.
struct StridedRows {
  /// Whether two-dimensional blocks cover the rows exactly, which pack_rows and unpack_rows require.
  bool has_whole_blocks() const {
    return row_count % kPackingLineCount == 0 && row_size_bytes % kPackingLineSizeBytes == 0;
  }

  std::byte* data;
  size_t row_count;
  size_t row_size_bytes;
  size_t stride_bytes;
};

/// These are like pack_integers and unpack_integers, and need no contiguous copy of `rows`.
std::byte* pack_rows(const StridedRows& rows, std::byte* output);
[[nodiscard]] bool unpack_rows(ByteSpan& packed, const StridedRows& rows, UnpackMode mode);

Status make_malformed_payload_error(uint32_t sender_rank);

}  // namespace lockstep::collectives
