// A logarithmic integer scale of intensities. Its sums and histograms do not depend on the order of the
// frames, and one huge value barely moves its mean.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace lockstep::ptycho {

/// The steps of a float's representation in one level: 16 levels for each factor of 2.
inline constexpr uint32_t kFloatStepsPerLevel = 1 << 19;

/// Returns about 16 log2(1 + `intensity`). The result is exact on every CPU, and 0 for a negative intensity.
constexpr uint32_t convert_to_level(float intensity) {
  return (std::bit_cast<uint32_t>(std::clamp(1 + intensity, 1.0F, 0x1p60F)) - std::bit_cast<uint32_t>(1.0F)) /
         kFloatStepsPerLevel;
}

inline constexpr uint32_t kLevelCount = convert_to_level(0x1p60F) + 1;

/// Returns the lowest intensity of `level`, which may have a fractional part.
constexpr float convert_to_intensity(double level) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(1.0F) +
                              static_cast<uint32_t>(level * kFloatStepsPerLevel)) -
         1;
}

}  // namespace lockstep::ptycho
