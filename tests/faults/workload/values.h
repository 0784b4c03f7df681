// The workload's arithmetic, modulo 2^64. faults/oracle.py computes the expected results independently.
#pragma once

#include <random>

#include "lockstep/records.h"

namespace lockstep::faults {

/// The finalizer of SplitMix64.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline uint64_t generate_nonce() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

/// Sets element i to `base` * (2i + 1). The sum of two patterns is the pattern of the sum of their bases,
/// so one number in the history represents a whole buffer.
inline void fill_pattern(std::span<uint64_t> elements, uint64_t base) {
  for (size_t index = 0; index < elements.size(); ++index) elements[index] = base * (2 * index + 1);
}

/// Returns the base of a pattern, or 0 if any element does not belong to it.
inline uint64_t decode_pattern(std::span<const uint64_t> elements) {
  for (size_t index = 0; index < elements.size(); ++index) {
    if (elements[index] != elements[0] * (2 * index + 1)) return 0;
  }
  return elements[0];
}

/// The record of every dataset and checkpoint of the workload.
struct Record {
  uint64_t key = 0;
  uint64_t origin = 0;  ///< Identifies the attempt that produced the value.
  std::array<uint64_t, 510> pattern{};

  uint64_t get_value() const { return decode_pattern(pattern); }
};

inline Record make_record(uint64_t key, uint64_t origin, uint64_t value) {
  Record record{key, origin};
  fill_pattern(record.pattern, value);
  return record;
}

inline Status visit_decoded_records(RecordReader& reader,
                                    const std::function<Status(const Record&)>& visitor) {
  return reader.visit_records([&](ByteSpan bytes) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const Record record, decode_value<Record>(bytes));
    return visitor(record);
  });
}

}  // namespace lockstep::faults
