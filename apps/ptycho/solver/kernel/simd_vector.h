// Vectors of the widest type that the including file is compiled for: AVX-512 or AVX2. Every operation is
// exactly specified per element, so results do not depend on the width or on the CPU's vendor.
#pragma once

#include <immintrin.h>

#include <utility>

#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {
// Internal linkage keeps the definitions for different instruction sets apart.
namespace {

#ifdef __AVX512F__
constexpr size_t kLaneCount = 16;
#else
constexpr size_t kLaneCount = 8;
#endif

using FloatVector [[gnu::vector_size(4 * kLaneCount)]] = float;
using IntegerVector [[gnu::vector_size(4 * kLaneCount)]] = int32_t;

template <typename Vector>
Vector load_vector(const void* source) {
  Vector vector;
  __builtin_memcpy(&vector, source, sizeof(vector));
  asm("" : "+v"(vector));  // Otherwise g++ repeats the load for each use.
  return vector;
}

template <typename Vector>
void store_vector(Vector vector, void* destination) {
  __builtin_memcpy(destination, &vector, sizeof(vector));
}

#ifdef __AVX512F__
inline FloatVector broadcast_value(float value) { return _mm512_set1_ps(value); }
inline FloatVector multiply_add(FloatVector left, FloatVector right, FloatVector addend) {
  return _mm512_fmadd_ps(left, right, addend);
}
inline IntegerVector round_clamped(FloatVector values, FloatVector limit) {
  // The masked forms avoid g++ 12's false warning about the undefined operand of the plain ones.
  constexpr __mmask16 kAll = 0xFFFF;
  const FloatVector clamped = _mm512_maskz_min_ps(kAll, _mm512_maskz_max_ps(kAll, values, -limit), limit);
  return IntegerVector(_mm512_maskz_cvtps_epi32(kAll, clamped));
}
inline IntegerVector load_counts(const uint16_t* counts) {
  return IntegerVector(
      _mm512_maskz_cvtepu16_epi32(0xFFFF, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(counts))));
}
inline FloatVector compute_square_root(FloatVector values) { return _mm512_maskz_sqrt_ps(0xFFFF, values); }
inline bool are_all_below(FloatVector values, float limit) {
  return _mm512_cmp_ps_mask(values, broadcast_value(limit), _CMP_NLT_UQ) == 0;
}
/// Reads `lane_count` 32-bit values. The other lanes are 0.
inline IntegerVector load_first_lanes(const void* source, size_t lane_count) {
  return IntegerVector(_mm512_maskz_loadu_epi32((1U << lane_count) - 1, source));
}
inline void store_first_lanes(IntegerVector values, int32_t* destination, size_t lane_count) {
  _mm512_mask_storeu_epi32(destination, (1U << lane_count) - 1, __m512i(values));
}
#else
inline FloatVector broadcast_value(float value) { return _mm256_set1_ps(value); }
inline FloatVector multiply_add(FloatVector left, FloatVector right, FloatVector addend) {
  return _mm256_fmadd_ps(left, right, addend);
}
inline IntegerVector round_clamped(FloatVector values, FloatVector limit) {
  return IntegerVector(_mm256_cvtps_epi32(_mm256_min_ps(_mm256_max_ps(values, -limit), limit)));
}
inline IntegerVector load_counts(const uint16_t* counts) {
  return IntegerVector(_mm256_cvtepu16_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(counts))));
}
inline FloatVector compute_square_root(FloatVector values) { return _mm256_sqrt_ps(values); }
inline bool are_all_below(FloatVector values, float limit) {
  return _mm256_movemask_ps(_mm256_cmp_ps(values, broadcast_value(limit), _CMP_NLT_UQ)) == 0;
}
inline __m256i make_lane_mask(size_t lane_count) {
  return __m256i(IntegerVector{0, 1, 2, 3, 4, 5, 6, 7} < static_cast<int32_t>(lane_count));
}
inline IntegerVector load_first_lanes(const void* source, size_t lane_count) {
  return IntegerVector(
      _mm256_maskload_epi32(static_cast<const int32_t*>(source), make_lane_mask(lane_count)));
}
inline void store_first_lanes(IntegerVector values, int32_t* destination, size_t lane_count) {
  _mm256_maskstore_epi32(destination, make_lane_mask(lane_count), __m256i(values));
}
#endif

struct ComplexVector {
  FloatVector real;
  FloatVector imaginary;
};

inline ComplexVector load_lanes(const ComplexBlock& block, size_t first_lane) {
  return {load_vector<FloatVector>(block.real + first_lane),
          load_vector<FloatVector>(block.imaginary + first_lane)};
}

inline void store_lanes(const ComplexVector& values, ComplexBlock& block, size_t first_lane) {
  store_vector(values.real, block.real + first_lane);
  store_vector(values.imaginary, block.imaginary + first_lane);
}

inline ComplexVector broadcast_lane(const ComplexBlock& block, size_t lane) {
  return {broadcast_value(block.real[lane]), broadcast_value(block.imaginary[lane])};
}

inline ComplexVector operator*(const ComplexVector& values, FloatVector factor) {
  return {values.real * factor, values.imaginary * factor};
}

inline ComplexVector operator*(const ComplexVector& left, const ComplexVector& right) {
  return {multiply_add(-left.imaginary, right.imaginary, left.real * right.real),
          multiply_add(left.imaginary, right.real, left.real * right.imaginary)};
}

/// Returns `left` * conj(`right`).
inline ComplexVector multiply_conjugate(const ComplexVector& left, const ComplexVector& right) {
  return {multiply_add(left.imaginary, right.imaginary, left.real * right.real),
          multiply_add(-left.real, right.imaginary, left.imaginary * right.real)};
}

/// Calls `function` with each std::integral_constant from 0 to kCount - 1.
template <size_t kCount, typename Function>
void unroll_loop(Function function) {
  [&]<size_t... kIndices>(std::index_sequence<kIndices...>) {
    (function(std::integral_constant<size_t, kIndices>()), ...);
  }
  (std::make_index_sequence<kCount>());
}

/// Calls `function` with the first lane of each vector of a block.
template <typename Function>
void visit_block_vectors(Function function) {
  unroll_loop<kBlockSize / kLaneCount>([&](size_t index) { function(index * kLaneCount); });
}

/// Calls `function` with each multiple of kStep below kEnd. AVX-512 unrolls the loop, so that values stay in
/// its 32 registers. AVX2 gains more from short code, which fits the micro-op cache.
template <size_t kEnd, size_t kStep, typename Function>
void run_short_loop(Function function) {
  if constexpr (kLaneCount == kBlockSize) {
    unroll_loop<kEnd / kStep>([&](size_t index) { function(index * kStep); });
  } else {
    size_t end = kEnd;
    asm("" : "+r"(end));  // g++ 12 ignores the pragma against unrolling.
    size_t index = 0;
    do {
      function(index);
      asm volatile("" ::: "memory");  // Otherwise g++ carries loaded values between iterations on the stack.
    } while ((index += kStep) != end);
  }
}

/// Like visit_block_vectors, for a long `function`.
template <typename Function>
void loop_over_block_vectors(Function function) {
  run_short_loop<kBlockSize, kLaneCount>(function);
}

/// Prevents g++ from moving the loads and offsets of an unrolled loop body out of the loop, where they would
/// exceed the registers and be spilled.
template <typename... Values>
void keep_in_registers(Values*&... pointers) {
  ([](auto*& pointer) { asm volatile("" : "+r"(pointer)); }(pointers), ...);
}

/// Makes g++ address with each pointer plus constants, instead of with its origin plus an index. Unlike
/// keep_in_registers, equal calls are merged.
template <typename... Values>
void hide_origin(Values*&... pointers) {
  ([](auto*& pointer) { asm("" : "+r"(pointer)); }(pointers), ...);
}

/// A block has two cache lines. Prefetches the share of them that belongs to the vector at `first_lane`.
/// g++ deletes a call of a function that only prefetches, unless it is inlined first.
template <typename Value>
[[gnu::always_inline]] inline void prefetch_parts(const Value* real, size_t imaginary_offset,
                                                  size_t first_lane) {
  __builtin_prefetch(real + first_lane / kLaneCount * imaginary_offset);
  if constexpr (kLaneCount == kBlockSize) __builtin_prefetch(real + imaginary_offset);
}

template <typename Value>
[[gnu::always_inline]] inline void prefetch_block(const Block<Value>* block, size_t first_lane) {
  prefetch_parts(block->real, kBlockSize, first_lane);
}

}  // namespace
}  // namespace lockstep::ptycho
