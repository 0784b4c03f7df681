// Floating-point formats of 8 and 16 bits, in which a checkpoint stores the object's state.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace lockstep::ptycho {

/// A sign bit and a magnitude. Magnitude 0 is zero. The others count through the floats with
/// kMantissaBitCount mantissa bits from 2^kMinimumExponent to below 2^(kMinimumExponent + 31).
template <typename CodeType, int kMinimumExponent>
struct ShortFloat {
  using Code = CodeType;

  /// Rounds to the nearest value. It saturates above the range and for NaN, and gives zero below the range.
  static uint32_t encode_value(float value) {
    const auto bits = std::bit_cast<uint32_t>(value);
    const auto rounded = static_cast<int32_t>(((bits & INT32_MAX) + (1u << (kShift - 1))) >> kShift);
    const int32_t magnitude = std::min(std::max(rounded - kOffset, 0), 31 << kMantissaBitCount);
    return bits >> 31 << kSignShift | static_cast<uint32_t>(magnitude);
  }

  static float decode_value(uint32_t code) {
    const uint32_t magnitude = code & ((1u << kSignShift) - 1);
    return std::bit_cast<float>(code >> kSignShift << 31 |
                                (magnitude == 0 ? 0 : (magnitude + kOffset) << kShift));
  }

  static float round_value(float value) { return decode_value(encode_value(value)); }

 private:
  static constexpr int kSignShift = 8 * sizeof(Code) - 1;
  static constexpr int kMantissaBitCount = kSignShift - 5;
  static constexpr int kShift = 23 - kMantissaBitCount;
  static constexpr int32_t kOffset = ((127 + kMinimumExponent) << kMantissaBitCount) - 1;
};

using ObjectFormat = ShortFloat<uint16_t, -20>;
using VelocityFormat = ShortFloat<uint8_t, -26>;
/// Rounding an int32_t to it gives an int32_t.
using SumFormat = ShortFloat<uint8_t, 0>;

}  // namespace lockstep::ptycho
