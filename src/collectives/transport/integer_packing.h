// Lossless packing of 32-bit integers of small magnitude. See docs/formats/collectives.md.
#pragma once

#include "lockstep/data_type.h"
#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::collectives {

/// Integers are packed in blocks of this size, each with its own bit width. A shorter remainder is copied.
inline constexpr size_t kPackingBlockSizeBytes = 1024;

/// Node and region allreduces send sums of these types packed. See journal/integer-packing.md.
constexpr bool is_packed_type(DataType type) { return type == DataType::kInt32 || type == DataType::kUint32; }

constexpr size_t get_maximum_packed_size(size_t size_bytes) {
  return size_bytes + size_bytes / kPackingBlockSizeBytes;
}

/// Writes at most get_maximum_packed_size bytes to `output`, and returns their end.
std::byte* pack_integers(ByteSpan values, std::byte* output);

enum class UnpackMode { kReplace, kAdd };

/// Removes the packed form of `values` from the front of `packed`. Returns false if it is malformed.
[[nodiscard]] bool unpack_integers(ByteSpan& packed, MutableByteSpan values, UnpackMode mode);

Status make_malformed_payload_error(uint32_t sender_rank);

}  // namespace lockstep::collectives
