#include "collectives/algorithms/reduction_kernels.h"

#include <cstring>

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
  } else {
    // A comparison with a NaN in `left` is false, which keeps it.
    left = (kReduction == Reduction::kMinimum ? right < left : right > left) ? right : left;
    left = right != right ? right : left;  // NOLINT(misc-redundant-expression): true for a NaN.
  }
}

/// Reduces whole groups of `kValueCount` values from `offset` on, and returns the offset of the remainder.
template <Reduction kReduction, typename Value, size_t kValueCount>
[[gnu::always_inline]] inline size_t reduce_groups(Inputs inputs, std::byte* output, size_t offset,
                                                   size_t size_bytes) {
  for (; offset + kValueCount * sizeof(Value) <= size_bytes; offset += kValueCount * sizeof(Value)) {
    Value results[kValueCount];
#pragma GCC unroll 4
    for (size_t index = 0; index < kValueCount; ++index) {
      std::memcpy(&results[index], inputs[0] + offset + index * sizeof(Value), sizeof(Value));
    }
    for (const std::byte* input : inputs.subspan(1)) {
#pragma GCC unroll 4
      for (size_t index = 0; index < kValueCount; ++index) {
        Value operand;
        std::memcpy(&operand, input + offset + index * sizeof(Value), sizeof(Value));
        combine_values<kReduction>(results[index], operand);
      }
    }
#pragma GCC unroll 4
    for (size_t index = 0; index < kValueCount; ++index) {
      std::memcpy(output + offset + index * sizeof(Value), &results[index], sizeof(Value));
    }
  }
  return offset;
}

template <typename T, Reduction kReduction, size_t kVectorSizeBytes>
[[gnu::always_inline]] inline void reduce_vectors(Inputs inputs, std::byte* output, size_t size_bytes) {
  size_t offset = 0;
  if constexpr (std::is_arithmetic_v<T>) {
    using Vector [[gnu::vector_size(kVectorSizeBytes)]] = T;
    offset = reduce_groups<kReduction, Vector, 2>(inputs, output, offset, size_bytes);
  }
  reduce_groups<kReduction, T, 1>(inputs, output, offset, size_bytes);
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
  if constexpr (std::is_arithmetic_v<T>) {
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
  if constexpr (std::is_arithmetic_v<T>) {
    if (reduction == Reduction::kMinimum) return select_instruction_set<T, Reduction::kMinimum>();
    if (reduction == Reduction::kMaximum) return select_instruction_set<T, Reduction::kMaximum>();
  }
  return nullptr;
}

}  // namespace

ReductionKernel find_reduction_kernel(DataType type, Reduction reduction) {
  switch (type) {
    case DataType::kByte:
      return select_reduction<uint8_t>(reduction);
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
