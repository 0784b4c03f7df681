#include "collectives/algorithms/reduction_kernels.h"

#include <cstring>

#include "collectives/algorithms/half_precision.h"

namespace lockstep::collectives {
namespace {

using Inputs = std::span<const std::byte* const>;

/// `Value` is a scalar or a vector of the compiler.
template <Reduction kReduction, typename Value>
[[gnu::always_inline]] inline void combine_values(Value& left, const Value& right) {
  if constexpr (kReduction == Reduction::kSum) {
    left += right;
  } else if constexpr (kReduction == Reduction::kProduct) {
    left *= right;
  } else if constexpr (kReduction == Reduction::kBitwiseAnd) {
    left &= right;
  } else if constexpr (kReduction == Reduction::kBitwiseOr) {
    left |= right;
  } else if constexpr (kReduction == Reduction::kBitwiseXor) {
    left ^= right;
  } else {
    // A comparison with a NaN in `left` is false, which keeps it.
    left = (kReduction == Reduction::kMinimum ? right < left : right > left) ? right : left;
    left = right != right ? right : left;  // NOLINT(misc-redundant-expression): true for a NaN.
  }
}

/// Loads and stores `kLaneCount` elements that are computed in their own type. Even one element is a vector,
/// whose narrow integers are not promoted to a signed type.
template <typename T, size_t kLaneCount>
struct Lanes {
  using Value [[gnu::vector_size(kLaneCount * sizeof(T))]] = T;

  [[gnu::always_inline]] static void load_values(const std::byte* input, Value& values) {
    std::memcpy(&values, input, sizeof(values));
  }
  [[gnu::always_inline]] static void store_values(const Value& values, std::byte* output) {
    std::memcpy(output, &values, sizeof(values));
  }
};

template <typename T>
struct Lanes<std::complex<T>, 1> {
  using Value = std::complex<T>;

  static void load_values(const std::byte* input, Value& value) { std::memcpy(&value, input, sizeof(value)); }
  static void store_values(const Value& value, std::byte* output) {
    std::memcpy(output, &value, sizeof(value));
  }
};

template <size_t kLaneCount>
struct Lanes<Float16, kLaneCount> : Float16Lanes<kLaneCount> {};
template <size_t kLaneCount>
struct Lanes<Bfloat16, kLaneCount> : Bfloat16Lanes<kLaneCount> {};

template <typename T>
constexpr bool kIsHalfPrecision = std::same_as<T, Float16> || std::same_as<T, Bfloat16>;
template <typename T>
constexpr bool kIsReal = std::is_arithmetic_v<T> || kIsHalfPrecision<T>;

/// Reduces whole groups of `kValueCount` vectors from `offset` on, and returns the offset of the remainder.
template <Reduction kReduction, typename T, size_t kLaneCount, size_t kValueCount>
[[gnu::always_inline]] inline size_t reduce_groups(Inputs inputs, std::byte* output, size_t offset,
                                                   size_t size_bytes) {
  using Format = Lanes<T, kLaneCount>;
  constexpr size_t kValueSizeBytes = kLaneCount * sizeof(T);
  for (; offset + kValueCount * kValueSizeBytes <= size_bytes; offset += kValueCount * kValueSizeBytes) {
    typename Format::Value results[kValueCount];
#pragma GCC unroll 4
    for (size_t index = 0; index < kValueCount; ++index)
      Format::load_values(inputs[0] + offset + index * kValueSizeBytes, results[index]);
    for (const std::byte* input : inputs.subspan(1)) {
#pragma GCC unroll 4
      for (size_t index = 0; index < kValueCount; ++index) {
        typename Format::Value operand;
        Format::load_values(input + offset + index * kValueSizeBytes, operand);
        combine_values<kReduction>(results[index], operand);
      }
    }
#pragma GCC unroll 4
    for (size_t index = 0; index < kValueCount; ++index)
      Format::store_values(results[index], output + offset + index * kValueSizeBytes);
  }
  return offset;
}

template <typename T, Reduction kReduction, size_t kVectorSizeBytes>
[[gnu::always_inline]] inline void reduce_vectors(Inputs inputs, std::byte* output, size_t size_bytes) {
  size_t offset = 0;
  if constexpr (kIsReal<T>) {
    constexpr size_t kLaneCount = kVectorSizeBytes / (kIsHalfPrecision<T> ? sizeof(float) : sizeof(T));
    offset = reduce_groups<kReduction, T, kLaneCount, 2>(inputs, output, offset, size_bytes);
  }
  reduce_groups<kReduction, T, 1, 1>(inputs, output, offset, size_bytes);
}

template <typename T, Reduction kReduction>
void reduce_portably(Inputs inputs, std::byte* output, size_t size_bytes) {
  reduce_vectors<T, kReduction, 16>(inputs, output, size_bytes);
}

#ifdef __x86_64__
template <typename T, Reduction kReduction>
[[gnu::target("avx2")]] void reduce_with_avx2(Inputs inputs, std::byte* output, size_t size_bytes) {
  reduce_vectors<T, kReduction, 32>(inputs, output, size_bytes);
}

template <typename T, Reduction kReduction>
[[gnu::target("avx512bw,avx512dq")]] void reduce_with_avx512(Inputs inputs, std::byte* output,
                                                             size_t size_bytes) {
  reduce_vectors<T, kReduction, 64>(inputs, output, size_bytes);
}
#endif

template <typename T, Reduction kReduction>
ReductionKernel select_instruction_set() {
#ifdef __x86_64__
  if constexpr (kIsReal<T>) {
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq")) {
      return reduce_with_avx512<T, kReduction>;
    }
    if (__builtin_cpu_supports("avx2")) return reduce_with_avx2<T, kReduction>;
  }
#endif
  return reduce_portably<T, kReduction>;
}

/// Signed integers add and multiply as `Summand` and `Factor`, which wrap. Complex numbers add by component.
template <typename T, typename Summand = T, typename Factor = Summand>
ReductionKernel select_reduction(Reduction reduction) {
  if (reduction == Reduction::kSum) return select_instruction_set<Summand, Reduction::kSum>();
  if (reduction == Reduction::kProduct) return select_instruction_set<Factor, Reduction::kProduct>();
  if constexpr (kIsReal<T>) {
    if (reduction == Reduction::kMinimum) return select_instruction_set<T, Reduction::kMinimum>();
    if (reduction == Reduction::kMaximum) return select_instruction_set<T, Reduction::kMaximum>();
  }
  if constexpr (std::is_integral_v<T>) {
    if (reduction == Reduction::kBitwiseAnd) return select_instruction_set<uint8_t, Reduction::kBitwiseAnd>();
    if (reduction == Reduction::kBitwiseOr) return select_instruction_set<uint8_t, Reduction::kBitwiseOr>();
    if (reduction == Reduction::kBitwiseXor) return select_instruction_set<uint8_t, Reduction::kBitwiseXor>();
  }
  return nullptr;
}

}  // namespace

ReductionKernel find_reduction_kernel(DataType type, Reduction reduction) {
  switch (type) {
    case DataType::kByte:
      return select_reduction<uint8_t>(reduction);
    case DataType::kInt8:
      return select_reduction<int8_t, uint8_t>(reduction);
    case DataType::kInt16:
      return select_reduction<int16_t, uint16_t>(reduction);
    case DataType::kUint16:
      return select_reduction<uint16_t>(reduction);
    case DataType::kFloat16:
      return select_reduction<Float16>(reduction);
    case DataType::kBfloat16:
      return select_reduction<Bfloat16>(reduction);
    case DataType::kInt32:
      return select_reduction<int32_t, uint32_t>(reduction);
    case DataType::kUint32:
      return select_reduction<uint32_t>(reduction);
    case DataType::kInt64:
      return select_reduction<int64_t, uint64_t>(reduction);
    case DataType::kUint64:
      return select_reduction<uint64_t>(reduction);
    case DataType::kFloat32:
      return select_reduction<float>(reduction);
    case DataType::kFloat64:
      return select_reduction<double>(reduction);
    case DataType::kComplex64:
      return select_reduction<std::complex<float>, float, std::complex<float>>(reduction);
    case DataType::kComplex128:
      return select_reduction<std::complex<double>, double, std::complex<double>>(reduction);
  }
  return nullptr;
}

}  // namespace lockstep::collectives
