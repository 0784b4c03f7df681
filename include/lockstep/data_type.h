// Element types and reduction operators of collectives.
#pragma once

#include <complex>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace lockstep {

/// kByte reduces as an unsigned 8-bit integer.
enum class DataType : uint8_t {
  kByte,
  kInt32,
  kUint32,
  kInt64,
  kUint64,
  kFloat32,
  kFloat64,
  kComplex64,
  kComplex128,
};

/// Integer sums and products wrap. A NaN operand makes a minimum or maximum NaN. Complex numbers have no
/// minimum or maximum.
enum class Reduction : uint8_t { kSum, kProduct, kMinimum, kMaximum };

constexpr size_t get_element_size(DataType type) {
  constexpr size_t kSizesBytes[] = {1, 4, 4, 8, 8, 4, 8, 8, 16};
  return kSizesBytes[static_cast<size_t>(type)];
}

/// Returns the DataType of `T`, or kByte for any other trivially copyable type.
template <typename T>
constexpr DataType get_data_type() {
  static_assert(std::is_trivially_copyable_v<T>);
  if (std::integral<T> && sizeof(T) == 4) return std::is_signed_v<T> ? DataType::kInt32 : DataType::kUint32;
  if (std::integral<T> && sizeof(T) == 8) return std::is_signed_v<T> ? DataType::kInt64 : DataType::kUint64;
  if (std::same_as<T, float>) return DataType::kFloat32;
  if (std::same_as<T, double>) return DataType::kFloat64;
  if (std::same_as<T, std::complex<float>>) return DataType::kComplex64;
  if (std::same_as<T, std::complex<double>>) return DataType::kComplex128;
  return DataType::kByte;
}

template <typename T>
concept Reducible = std::same_as<T, uint8_t> ||(get_data_type<T>() != DataType::kByte);

}  // namespace lockstep
