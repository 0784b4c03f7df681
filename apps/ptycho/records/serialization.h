// Writes and reads the fields of the solver's records: little-endian values and length-prefixed arrays.
#pragma once

#include <bit>
#include <cstring>
#include <string>

#include "lockstep/records.h"

namespace lockstep::ptycho {

static_assert(std::endian::native == std::endian::little);

/// The first byte of every record (docs/formats/solver-records.md).
inline constexpr uint8_t kSolverRecordVersion = 1;

class FieldWriter {
 public:
  /// Replaces `record` with the version byte.
  explicit FieldWriter(std::string& record) : record_(record) { record_.assign(1, kSolverRecordVersion); }

  template <typename... Values>
  void write_values(const Values&... values) {
    (record_.append(to_string_view(encode_value(values))), ...);
  }

  template <typename Container>
  void write_array(const Container& values) {
    write_values(uint64_t{values.size()});
    record_.append(to_string_view(std::as_bytes(std::span(values))));
  }

 private:
  std::string& record_;
};

/// After a read beyond the end, reads leave their arguments unchanged and get_status returns an error.
class FieldReader {
 public:
  explicit FieldReader(ByteSpan record) : remaining_(record) { read_values(version_); }

  template <typename... Values>
  void read_values(Values&... values) {
    (copy_bytes(read_bytes(1, sizeof(values)), &values), ...);
  }

  /// Returns the bytes of an array without copying them. They have no particular alignment.
  ByteSpan read_array_bytes(size_t element_size_bytes) {
    uint64_t element_count = 0;
    read_values(element_count);
    return read_bytes(element_count, element_size_bytes);
  }

  template <typename Container>
  void read_array(Container& values) {
    constexpr size_t kElementSizeBytes = sizeof(typename Container::value_type);
    const ByteSpan bytes = read_array_bytes(kElementSizeBytes);
    values.resize(bytes.size() / kElementSizeBytes);
    copy_bytes(bytes, values.data());
  }

  ByteSpan get_remaining_bytes() const { return remaining_; }

  Status get_status(std::string_view record_name) const {
    if (is_truncated_) return make_error(ErrorCode::kInvalidArgument, "the {} is truncated", record_name);
    if (version_ != kSolverRecordVersion) {
      return make_error(ErrorCode::kInvalidArgument, "the {} has version {}, expected {}", record_name,
                        version_, kSolverRecordVersion);
    }
    return {};
  }

 private:
  static void copy_bytes(ByteSpan bytes, void* destination) {
    if (!bytes.empty()) std::memcpy(destination, bytes.data(), bytes.size());
  }

  ByteSpan read_bytes(uint64_t element_count, size_t element_size_bytes) {
    is_truncated_ |= element_count > remaining_.size() / element_size_bytes;
    if (is_truncated_) return {};
    const ByteSpan bytes = remaining_.first(element_count * element_size_bytes);
    remaining_ = remaining_.subspan(bytes.size());
    return bytes;
  }

  ByteSpan remaining_;
  bool is_truncated_ = false;
  uint8_t version_ = 0;
};

}  // namespace lockstep::ptycho
