// The content of a dataset section: each record is a 32-bit little-endian length and that many bytes.
#pragma once

#include <bit>
#include <cstring>
#include <string>

#include "lockstep/records.h"

namespace lockstep {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kRecordHeaderSizeBytes = sizeof(uint32_t);

inline Status check_record_size(size_t size_bytes) {
  if (size_bytes <= kMaximumRecordSizeBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "a record of {} bytes exceeds the limit of {} bytes",
                    size_bytes, kMaximumRecordSizeBytes);
}

/// Appends `record`, which has passed check_record_size, to `section`.
inline void append_record(std::string& section, ByteSpan record) {
  const auto size_bytes = static_cast<uint32_t>(record.size());
  section.append(reinterpret_cast<const char*>(&size_bytes), kRecordHeaderSizeBytes);
  section.append(to_string_view(record));
}

/// Removes the first record from `section` and returns it.
inline Result<ByteSpan> pop_record(ByteSpan& section) {
  uint32_t size_bytes = 0;
  if (section.size() >= kRecordHeaderSizeBytes) std::memcpy(&size_bytes, section.data(), sizeof(size_bytes));
  if (section.size() < kRecordHeaderSizeBytes + size_bytes) {
    return make_error(ErrorCode::kDataLoss, "a record is truncated to {} bytes", section.size());
  }
  const ByteSpan record = section.subspan(kRecordHeaderSizeBytes, size_bytes);
  section = section.subspan(kRecordHeaderSizeBytes + size_bytes);
  return record;
}

}  // namespace lockstep
