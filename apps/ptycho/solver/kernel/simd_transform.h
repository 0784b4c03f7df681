// Short Fourier transforms, unrolled at compile time. Each SIMD lane holds an independent transform.
#pragma once

#include <numbers>

#include "ptycho/solver/kernel/simd_vector.h"
#include "ptycho/solver/kernel/tiled_plan.h"

namespace lockstep::ptycho {
namespace {

/// The sign of the transform's exponent.
enum Direction { kForward = -1, kBackward = 1 };

/// Stores even + w * odd and even - w * odd for w = exp(kDirection 2 pi sqrt(-1) kIndex / kSize). With the
/// cosine factored out of w, they take six fused multiply-adds.
template <Direction kDirection, size_t kSize, size_t kIndex, typename Store>
void compute_butterfly(const ComplexVector& even, const ComplexVector& odd, Store store) {
  constexpr size_t kUpperIndex = kIndex + kSize / 2;
  if constexpr (kIndex == 0) {
    store(kIndex, {even.real + odd.real, even.imaginary + odd.imaginary});
    store(kUpperIndex, {even.real - odd.real, even.imaginary - odd.imaginary});
  } else if constexpr (4 * kIndex == kSize) {
    store(kDirection == kForward ? kIndex : kUpperIndex,
          {even.real + odd.imaginary, even.imaginary - odd.real});
    store(kDirection == kForward ? kUpperIndex : kIndex,
          {even.real - odd.imaginary, even.imaginary + odd.real});
  } else {
    constexpr double kAngle = int{kDirection} * 2 * std::numbers::pi * kIndex / kSize;
    const FloatVector cosine = broadcast_value(static_cast<float>(__builtin_cos(kAngle)));
    const FloatVector tangent = broadcast_value(static_cast<float>(__builtin_tan(kAngle)));
    const FloatVector real = multiply_add(-odd.imaginary, tangent, odd.real);
    const FloatVector imaginary = multiply_add(odd.real, tangent, odd.imaginary);
    store(kIndex, {multiply_add(real, cosine, even.real), multiply_add(imaginary, cosine, even.imaginary)});
    store(kUpperIndex,
          {multiply_add(-real, cosine, even.real), multiply_add(-imaginary, cosine, even.imaginary)});
  }
}

struct ArrayStore {
  void operator()(size_t index, const ComplexVector& value) const {
    values[index] = {value.real, value.imaginary};
  }

  ComplexVector* values;
};

/// Evaluates the transform's sums directly. Outputs k and kSize - k share their cosine and sine terms.
template <Direction kDirection, size_t kSize, typename Load, typename Store>
void transform_odd_size(Load load, Store store) {
  constexpr size_t kPairCount = kSize / 2;
  const ComplexVector first = load(0);
  ComplexVector total = first;
  ComplexVector sums[kPairCount];
  ComplexVector differences[kPairCount];
  unroll_loop<kPairCount>([&](size_t pair) {
    const ComplexVector lower = load(pair + 1);
    const ComplexVector upper = load(kSize - 1 - pair);
    sums[pair] = {lower.real + upper.real, lower.imaginary + upper.imaginary};
    differences[pair] = {lower.real - upper.real, lower.imaginary - upper.imaginary};
    total = {total.real + sums[pair].real, total.imaginary + sums[pair].imaginary};
  });
  store(0, total);
  unroll_loop<kPairCount>([&](auto output_pair) {
    constexpr size_t kIndex = decltype(output_pair)::value + 1;
    constexpr double kAngle = int{kDirection} * 2 * std::numbers::pi * kIndex / kSize;
    ComplexVector cosines = first;
    ComplexVector sines{};
    unroll_loop<kPairCount>([&](size_t pair) {
      const auto add_term = [](const ComplexVector& value, double factor, ComplexVector& sum) {
        const FloatVector factors = broadcast_value(static_cast<float>(factor));
        sum = {multiply_add(value.real, factors, sum.real),
               multiply_add(value.imaginary, factors, sum.imaginary)};
      };
      const double angle = kAngle * static_cast<double>(pair + 1);
      add_term(sums[pair], __builtin_cos(angle), cosines);
      add_term(differences[pair], __builtin_sin(angle), sines);
    });
    store(kIndex, {cosines.real - sines.imaginary, cosines.imaginary + sines.real});
    store(kSize - kIndex, {cosines.real + sines.imaginary, cosines.imaginary - sines.real});
  });
}

/// Transforms the values `load(index)` and calls `store(index, value)`, after the last load.
template <Direction kDirection, size_t kSize, size_t kStride = 1, typename Load, typename Store>
void transform_values(Load load, Store store, size_t first_index = 0) {
  if constexpr (kSize == 2) {
    compute_butterfly<kDirection, 2, 0>(load(first_index), load(first_index + kStride), store);
  } else if constexpr (kSize % 2 == 1) {
    transform_odd_size<kDirection, kSize>([&](size_t index) { return load(first_index + index * kStride); },
                                          store);
  } else {
    ComplexVector even[kSize / 2];
    ComplexVector odd[kSize / 2];
    transform_values<kDirection, kSize / 2, 2 * kStride>(load, ArrayStore{even}, first_index);
    transform_values<kDirection, kSize / 2, 2 * kStride>(load, ArrayStore{odd}, first_index + kStride);
    unroll_loop<kSize / 2>([&](auto index) {
      compute_butterfly<kDirection, kSize, decltype(index)::value>(even[index], odd[index], store);
    });
  }
}

/// Computes the two-dimensional transform of the tile `load(row, first_lane)`, and writes its transpose to
/// the blocks `output[row * output_stride]`.
template <Direction kDirection, typename Load>
[[gnu::flatten]] void transform_tile(Load load, ComplexBlock* output, size_t output_stride) {
  Tile transposed;
  for (size_t lane = 0; lane < kBlockSize; lane += kLaneCount) {
    FloatVector real[kBlockSize];
    FloatVector imaginary[kBlockSize];
    transform_values<kDirection, kBlockSize>([&](size_t row) { return load(row, lane); },
                                             [&](size_t row, const ComplexVector& value) {
                                               real[row] = value.real;
                                               imaginary[row] = value.imaginary;
                                             });
    unroll_loop<kBlockSize / kLaneCount>([&](size_t group) {
      const size_t start = group * kLaneCount;
      ComplexBlock* rows = transposed.rows + lane;
      transpose_rows(real + start);
      unroll_loop<kLaneCount>([&](size_t row) { store_vector(real[start + row], rows[row].real + start); });
      transpose_rows(imaginary + start);
      unroll_loop<kLaneCount>(
          [&](size_t row) { store_vector(imaginary[start + row], rows[row].imaginary + start); });
    });
  }
  for (size_t lane = 0; lane < kBlockSize; lane += kLaneCount) {
    transform_values<kDirection, kBlockSize>(
        [&](size_t row) { return load_lanes(transposed.rows[row], lane); },
        [&](size_t row, const ComplexVector& value) {
          store_lanes(value, output[row * output_stride], lane);
        });
  }
}

}  // namespace
}  // namespace lockstep::ptycho
