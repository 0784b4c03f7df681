// Conversions between vectors of 16-bit floating-point numbers and of `float`, for any instruction set.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

namespace lockstep::collectives {

// The vectors are passed by reference, because the calling convention of wide ones depends on the target.

template <size_t kLaneCount>
struct HalfPrecisionVectors {
  using Value [[gnu::vector_size(4 * kLaneCount)]] = float;
  using Words [[gnu::vector_size(4 * kLaneCount)]] = int32_t;
  using UnsignedWords [[gnu::vector_size(4 * kLaneCount)]] = uint32_t;
  using Halves [[gnu::vector_size(2 * kLaneCount)]] = uint16_t;

  static constexpr int32_t kFloatInfinity = 0x7f80'0000;
};

template <size_t kLaneCount>
struct Bfloat16Lanes : HalfPrecisionVectors<kLaneCount> {
  using Base = HalfPrecisionVectors<kLaneCount>;
  using typename Base::Halves;
  using typename Base::UnsignedWords;
  using typename Base::Value;
  using typename Base::Words;

  [[gnu::always_inline]] static void load_values(const std::byte* input, Value& values) {
    Halves halves;
    std::memcpy(&halves, input, sizeof(halves));
    values = reinterpret_cast<Value>(__builtin_convertvector(halves, UnsignedWords) << 16);
  }

  /// Rounds to the nearest value, and a tie to the even one.
  [[gnu::always_inline]] static void store_values(const Value& values, std::byte* output) {
    const auto bits = reinterpret_cast<UnsignedWords>(values);
    const Words is_nan = (reinterpret_cast<Words>(values) & INT32_MAX) > Base::kFloatInfinity;
    const UnsignedWords rounded = is_nan ? bits | 0x40'0000 : bits + 0x7fff + (bits >> 16 & 1);
    const auto halves = __builtin_convertvector(rounded >> 16, Halves);
    std::memcpy(output, &halves, sizeof(halves));
  }
};

/// No intermediate value is a subnormal `float`, so the processor's flush-to-zero mode changes no result.
template <size_t kLaneCount>
struct Float16Lanes : HalfPrecisionVectors<kLaneCount> {
  using Base = HalfPrecisionVectors<kLaneCount>;
  using typename Base::Halves;
  using typename Base::UnsignedWords;
  using typename Base::Value;
  using typename Base::Words;

  static constexpr int kShift = 13;                   ///< The difference of the significands' widths.
  static constexpr int32_t kBias = (127 - 15) << 23;  ///< The difference of the exponents' biases.
  static constexpr int32_t kSmallestNormal = 0x400;
  static constexpr int32_t kInfinity = 0x7c00;
  static constexpr int32_t kQuietNan = 0x7e00;

  [[gnu::always_inline]] static void load_values(const std::byte* input, Value& values) {
    Halves halves;
    std::memcpy(&halves, input, sizeof(halves));
    const auto bits = __builtin_convertvector(halves, Words);
    const Words magnitude = bits & 0x7fff;
    const Words normal = (magnitude << kShift) + kBias + ((magnitude >= kInfinity) & kBias);
    const auto subnormal = reinterpret_cast<Words>(__builtin_convertvector(magnitude, Value) * 0x1p-24F);
    const auto sign = reinterpret_cast<Words>(reinterpret_cast<UnsignedWords>(bits ^ magnitude) << 16);
    values = reinterpret_cast<Value>((magnitude < kSmallestNormal ? subnormal : normal) | sign);
  }

  /// Rounds to the nearest value, and a tie to the even one.
  [[gnu::always_inline]] static void store_values(const Value& values, std::byte* output) {
    const auto bits = reinterpret_cast<Words>(values);
    const Words magnitude = bits & INT32_MAX;
    Words result = (magnitude - kBias + ((1 << (kShift - 1)) - 1) + (magnitude >> kShift & 1)) >> kShift;
    result = result > kInfinity ? kInfinity : result;
    // The unit in the last place of 0.5 is that of a subnormal result, so this addition does the rounding.
    const Words subnormal = reinterpret_cast<Words>(reinterpret_cast<Value>(magnitude) + 0.5F) - 0x3f00'0000;
    result = magnitude < (kSmallestNormal << kShift) + kBias ? subnormal : result;
    result = magnitude > Base::kFloatInfinity ? kQuietNan : result;
    const auto halves = __builtin_convertvector(result | (bits >> 16 & 0x8000), Halves);
    std::memcpy(output, &halves, sizeof(halves));
  }
};

}  // namespace lockstep::collectives
