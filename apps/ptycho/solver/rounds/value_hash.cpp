#include "ptycho/solver/rounds/value_hash.h"

#include <bit>
#include <cstring>

#include "utilities/vector_clones.h"

namespace lockstep::ptycho {

LOCKSTEP_VECTOR_CLONES uint32_t compute_checksum(std::span<const int32_t> values) {
  uint32_t sum = 0;
  for (const int32_t value : values) sum += static_cast<uint32_t>(value);
  return sum;
}

void seal_values(std::span<const int32_t> values, int32_t& checksum) {
  checksum = 0;
  checksum = static_cast<int32_t>(0 - compute_checksum(values));
}

LOCKSTEP_VECTOR_CLONES uint32_t extend_hash(uint32_t hash, std::span<const std::byte> bytes) {
  constexpr uint32_t kOddMultiplier = 0x9E37'79B1;
  uint32_t sum = 0;
  uint32_t weight = 1;  // Always odd, so each term is a bijection of its value.
  for (size_t index = 0; index < bytes.size() / sizeof(uint32_t); ++index, weight += 2 * kOddMultiplier) {
    uint32_t value = 0;
    std::memcpy(&value, &bytes[index * sizeof(value)], sizeof(value));
    // Without the shift, two wrong signs would cancel.
    sum += (value ^ value >> 16) * weight;
  }
  return std::rotl(hash, 15) * kOddMultiplier + sum;
}

}  // namespace lockstep::ptycho
