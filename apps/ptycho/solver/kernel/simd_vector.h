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
inline bool are_all_below(FloatVector values, float limit) {
  return _mm512_cmp_ps_mask(values, broadcast_value(limit), _CMP_NLT_UQ) == 0;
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
inline bool are_all_below(FloatVector values, float limit) {
  return _mm256_movemask_ps(_mm256_cmp_ps(values, broadcast_value(limit), _CMP_NLT_UQ)) == 0;
}
#endif

/// Returns 1 / sqrt(`values`) within 5e-6, and a finite value for 0. The hardware's estimate differs between
/// CPUs, so the two Newton steps start from an estimate by integer arithmetic on the exponent.
inline FloatVector compute_reciprocal_square_root(FloatVector values) {
  auto estimate = FloatVector(0x5F37'5A86 - (IntegerVector(values) >> 1));
  const FloatVector negative_half = values * -0.5f;
  estimate *= multiply_add(negative_half * estimate, estimate, broadcast_value(1.5f));
  return estimate * multiply_add(negative_half * estimate, estimate, broadcast_value(1.5f));
}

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

/// Returns the source, among two concatenated vectors, of a lane in one stage of a transposition. Distances
/// 2 and 1 interleave within 128 bits; greater distances exchange groups of that many lanes.
constexpr size_t get_shuffle_source(size_t distance, bool is_second, size_t lane) {
  if (distance < 4) return lane / 4 * 4 + lane % 4 / 2 + (is_second ? 2 : 0) + lane % 2 * kLaneCount;
  return (lane & ~distance) + (is_second ? distance : 0) + ((lane & distance) != 0 ? kLaneCount : 0);
}

template <size_t kDistance, size_t... kLanes>
void shuffle_rows(FloatVector* rows, std::index_sequence<kLanes...>) {
  unroll_loop<kLaneCount / 2>([&](size_t pair) {
    FloatVector* row = rows + pair / kDistance * 2 * kDistance + pair % kDistance;
    const FloatVector first = row[0];
    const FloatVector second = row[kDistance];
    row[0] = __builtin_shufflevector(first, second, get_shuffle_source(kDistance, false, kLanes)...);
    row[kDistance] = __builtin_shufflevector(first, second, get_shuffle_source(kDistance, true, kLanes)...);
  });
}

/// Transposes a square matrix of kLaneCount rows.
inline void transpose_rows(FloatVector* rows) {
  constexpr auto kLanes = std::make_index_sequence<kLaneCount>();
  shuffle_rows<2>(rows, kLanes);
  shuffle_rows<1>(rows, kLanes);
  shuffle_rows<4>(rows, kLanes);
  if constexpr (kLaneCount == 16) shuffle_rows<kLaneCount / 2>(rows, kLanes);
}

}  // namespace
}  // namespace lockstep::ptycho
