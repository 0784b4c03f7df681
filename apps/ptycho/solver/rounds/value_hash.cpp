#include "ptycho/solver/rounds/value_hash.h"

#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "utilities/vector_clones.h"

namespace lockstep::ptycho {

uint32_t compute_checksum(std::span<const int32_t> values) { return compute_checksum(values, 1, 0); }

LOCKSTEP_VECTOR_CLONES uint32_t compute_checksum(std::span<const int32_t> first_row, size_t row_count,
                                                 size_t stride) {
  constexpr size_t kLaneCount = 32;
  std::array<uint32_t, kLaneCount> sums{};
  uint32_t remainder_sum = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const int32_t* values = first_row.data() + row * stride;
    size_t index = 0;
    for (; index + kLaneCount <= first_row.size(); index += kLaneCount) {
      // Rows are too short for the CPU to predict them.
      __builtin_prefetch(values + index + 4 * stride);
      __builtin_prefetch(values + index + 4 * stride + kLaneCount / 2);
#pragma omp simd
      for (size_t lane = 0; lane < kLaneCount; ++lane)
        sums[lane] += static_cast<uint32_t>(values[index + lane]);
    }
    for (; index < first_row.size(); ++index) remainder_sum += static_cast<uint32_t>(values[index]);
  }
  return std::reduce(sums.begin(), sums.end(), remainder_sum);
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
