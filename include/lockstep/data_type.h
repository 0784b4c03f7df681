// Element types and reduction operators of collectives.
#pragma once

#include <complex>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <string_view>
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
  kInt8,
  kInt16,
  kUint16,
  kFloat16,
  kBfloat16,
};
inline constexpr size_t kDataTypeCount = 14;

/// The bits of an IEEE 754 half-precision number, and of the upper half of a `float`. Reductions compute in
/// `float`, and round each partial result that is stored or sent to the nearest value.
struct Float16 {
  uint16_t bits;
};
struct Bfloat16 {
  uint16_t bits;
};

/// Integer sums and products wrap. A NaN operand makes a minimum or maximum NaN. Complex numbers have no
/// minimum or maximum. Only integers have the bitwise reductions, which are the logical ones for 0 and 1.
enum class Reduction : uint8_t { kSum, kProduct, kMinimum, kMaximum, kBitwiseAnd, kBitwiseOr, kBitwiseXor };

constexpr size_t get_element_size(DataType type) {
  constexpr size_t kSizesBytes[kDataTypeCount] = {1, 4, 4, 8, 8, 4, 8, 8, 16, 1, 2, 2, 2, 2};
  return kSizesBytes[static_cast<size_t>(type)];
}

/// Returns the DataType of `T`, or kByte for any other trivially copyable type.
template <typename T>
constexpr DataType get_data_type() {
  static_assert(std::is_trivially_copyable_v<T>);
  if (std::same_as<T, int8_t>) return DataType::kInt8;
  if (std::integral<T> && sizeof(T) == 2) return std::is_signed_v<T> ? DataType::kInt16 : DataType::kUint16;
  if (std::integral<T> && sizeof(T) == 4) return std::is_signed_v<T> ? DataType::kInt32 : DataType::kUint32;
  if (std::integral<T> && sizeof(T) == 8) return std::is_signed_v<T> ? DataType::kInt64 : DataType::kUint64;
  if (std::same_as<T, Float16>) return DataType::kFloat16;
  if (std::same_as<T, Bfloat16>) return DataType::kBfloat16;
  if (std::same_as<T, float>) return DataType::kFloat32;
  if (std::same_as<T, double>) return DataType::kFloat64;
  if (std::same_as<T, std::complex<float>>) return DataType::kComplex64;
  if (std::same_as<T, std::complex<double>>) return DataType::kComplex128;
  return DataType::kByte;
}

/// Identifies an element type that is moved as kByte by its name, which is NumPy's where it has one: "bool".
constexpr uint16_t compute_type_digest(std::string_view type_name) {
  uint32_t hash = 0;
  for (const char character : type_name) hash = (hash ^ static_cast<uint8_t>(character)) * 16'777'619;
  return static_cast<uint16_t>(hash % UINT16_MAX + 1);
}

/// Returns the digest of `T`, or 0 if `T` is `std::byte` or `char`, or has a DataType other than kByte.
template <typename T>
consteval uint16_t get_type_digest() {
  if (get_data_type<T>() != DataType::kByte) return 0;
  if (std::same_as<T, std::byte> || std::same_as<T, char>) return 0;
  if (std::same_as<T, uint8_t>) return compute_type_digest("uint8");
  if (std::same_as<T, bool>) return compute_type_digest("bool");
  return compute_type_digest(__PRETTY_FUNCTION__);
}

template <typename T>
concept Reducible = std::same_as<T, uint8_t> ||(get_data_type<T>() != DataType::kByte);

}  // namespace lockstep
