// Datasets are partitioned sequences of byte records.
#pragma once

#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep {

inline constexpr size_t kMaximumRecordSizeBytes = size_t{1} << 30;

/// Receives one record, which is valid during the call. An error stops the iteration.
using RecordVisitor = std::function<Status(ByteSpan record)>;

/// Iterates over records with bounded memory. Not thread-safe.
class RecordReader {
 public:
  virtual ~RecordReader() = default;

  /// Returns the next record, which is valid until the next call, or nothing after the last.
  virtual Result<std::optional<ByteSpan>> read_next() = 0;

  /// Calls `visitor` for each remaining record.
  Status visit_records(const RecordVisitor& visitor);
  /// Copies the remaining records.
  Result<std::vector<std::string>> read_all();
};

/// Returns the bytes of `value`, for use as a record.
template <typename T>
requires std::is_trivially_copyable_v<T> ByteSpan encode_value(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

/// Reverses encode_value.
template <typename T>
requires std::is_trivially_copyable_v<T> Result<T> decode_value(ByteSpan record) {
  if (record.size() != sizeof(T)) {
    return make_error(ErrorCode::kInvalidArgument, "the record has {} bytes, expected {}", record.size(),
                      sizeof(T));
  }
  T value;
  std::memcpy(&value, record.data(), sizeof(T));
  return value;
}

}  // namespace lockstep
