// Short Fourier transforms, unrolled at compile time. Each SIMD lane holds an independent transform.
#pragma once

#include <numbers>

#include "ptycho/solver/kernel/simd_vector.h"

namespace lockstep::ptycho {
namespace {

/// The sign of the transform's exponent.
enum Direction { kForward = -1, kBackward = 1 };

/// Returns `value` * exp(kDirection 2 pi sqrt(-1) kIndex / kSize).
template <Direction kDirection, size_t kSize, size_t kIndex>
ComplexVector rotate_value(const ComplexVector& value) {
  constexpr double kAngle = int{kDirection} * 2 * std::numbers::pi * kIndex / kSize;
  const auto cosine = static_cast<float>(__builtin_cos(kAngle));
  const auto sine = static_cast<float>(__builtin_sin(kAngle));
  const ComplexVector factor{broadcast_value(cosine), broadcast_value(sine)};
  const auto [real, imaginary] = value;
  if (sine == cosine) return ComplexVector{real - imaginary, imaginary + real} * factor.real;
  if (sine == -cosine) return ComplexVector{real + imaginary, imaginary - real} * factor.real;
  return value * factor;
}

/// Stores even + w * odd and even - w * odd for w = exp(kDirection 2 pi sqrt(-1) kIndex / kSize). Six fused
/// multiply-adds would suffice, but Zen 3 executes none of them in a cycle in which it stores a vector.
template <Direction kDirection, size_t kSize, size_t kIndex, typename Store>
void compute_butterfly(const ComplexVector& even, const ComplexVector& odd, Store store) {
  constexpr size_t kUpperIndex = kIndex + kSize / 2;
  if constexpr (4 * kIndex == kSize) {
    store(kDirection == kForward ? kIndex : kUpperIndex,
          {even.real + odd.imaginary, even.imaginary - odd.real});
    store(kDirection == kForward ? kUpperIndex : kIndex,
          {even.real - odd.imaginary, even.imaginary + odd.real});
  } else {
    const ComplexVector product = kIndex == 0 ? odd : rotate_value<kDirection, kSize, kIndex>(odd);
    store(kIndex, {even.real + product.real, even.imaginary + product.imaginary});
    store(kUpperIndex, {even.real - product.real, even.imaginary - product.imaginary});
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
    ComplexVector sines = differences[0] * broadcast_value(static_cast<float>(__builtin_sin(kAngle)));
    unroll_loop<kPairCount>([&](size_t pair) {
      const auto add_term = [](const ComplexVector& value, double factor, ComplexVector& sum) {
        const FloatVector factors = broadcast_value(static_cast<float>(factor));
        sum = {multiply_add(value.real, factors, sum.real),
               multiply_add(value.imaginary, factors, sum.imaginary)};
      };
      const double angle = kAngle * static_cast<double>(pair + 1);
      add_term(sums[pair], __builtin_cos(angle), cosines);
      if (pair > 0) add_term(differences[pair], __builtin_sin(angle), sines);
    });
    store(kIndex, {cosines.real - sines.imaginary, cosines.imaginary + sines.real});
    store(kSize - kIndex, {cosines.real + sines.imaginary, cosines.imaginary - sines.real});
  });
}

/// Given output kIndex of the transforms of the inputs 4n + j in `values[j]`, replaces `values[m]` with
/// output kIndex + m * kSize / 4 of the whole transform. Its eight vectors fit the registers of AVX2.
template <Direction kDirection, size_t kSize, size_t kIndex>
void combine_quarters(ComplexVector (&values)[4]) {
  if constexpr (8 * kIndex % kSize != 0) {  // Three rotations instead of the butterflies' four.
    values[1] = rotate_value<kDirection, kSize, kIndex>(values[1]);
    values[2] = rotate_value<kDirection, kSize, 2 * kIndex>(values[2]);
    values[3] = rotate_value<kDirection, kSize, 3 * kIndex>(values[3]);
    return combine_quarters<kDirection, 4, 0>(values);
  }
  constexpr size_t kQuarter = kSize / 4;
  const auto make_store = [](ComplexVector* outputs) {
    return [=](size_t index, const ComplexVector& value) { ArrayStore{outputs}(index / kQuarter, value); };
  };
  ComplexVector even[2];
  ComplexVector odd[2];
  compute_butterfly<kDirection, kSize / 2, kIndex>(values[0], values[2], make_store(even));
  compute_butterfly<kDirection, kSize / 2, kIndex>(values[1], values[3], make_store(odd));
  compute_butterfly<kDirection, kSize, kIndex>(even[0], odd[0], make_store(values));
  compute_butterfly<kDirection, kSize, kIndex + kQuarter>(even[1], odd[1], make_store(values));
}

/// Returns the least multiple of `factor` that equals 1 modulo the coprime `modulus`.
constexpr size_t find_unit_multiple(size_t factor, size_t modulus) {
  size_t multiple = factor;
  while (multiple % modulus != 1) multiple += factor;
  return multiple;
}

/// Transforms the values `load(index)` and calls `store(index, value)`, after the last load.
template <Direction kDirection, size_t kSize, size_t kStride = 1, typename Load, typename Store>
void transform_values(Load load, Store store, size_t first_index = 0) {
  if constexpr (kSize == 2) {
    compute_butterfly<kDirection, 2, 0>(load(first_index), load(first_index + kStride), store);
  } else if constexpr (kSize % 2 == 1) {
    transform_odd_size<kDirection, kSize>([&](size_t index) { return load(first_index + index * kStride); },
                                          store);
  } else if constexpr (constexpr size_t kEvenSize = kSize & -kSize; kEvenSize < kSize) {
    // The prime-factor algorithm: transforms of coprime sizes combine without twiddle factors.
    constexpr size_t kOddSize = kSize / kEvenSize;
    ComplexVector rows[kEvenSize][kOddSize];
    unroll_loop<kOddSize>([&](size_t column) {
      transform_values<kDirection, kEvenSize>(
          [&](size_t row) {
            return load(first_index + (row * kOddSize + column * kEvenSize) % kSize * kStride);
          },
          [&](size_t row, const ComplexVector& value) { ArrayStore{rows[row]}(column, value); });
    });
    unroll_loop<kEvenSize>([&](size_t row) {
      transform_odd_size<kDirection, kOddSize>(
          [&](size_t column) { return rows[row][column]; },
          [&](size_t column, const ComplexVector& value) {
            constexpr size_t kRowStep = find_unit_multiple(kOddSize, kEvenSize);
            constexpr size_t kColumnStep = find_unit_multiple(kEvenSize, kOddSize);
            store((row * kRowStep + column * kColumnStep) % kSize, value);
          });
    });
  } else if constexpr (kSize > 8) {
    ComplexVector quarters[4][kSize / 4];
    unroll_loop<4>([&](size_t quarter) {
      transform_values<kDirection, kSize / 4, 4 * kStride>(load, ArrayStore{quarters[quarter]},
                                                           first_index + quarter * kStride);
    });
    unroll_loop<kSize / 4>([&](auto index) {
      ComplexVector values[4];
      unroll_loop<4>([&](size_t quarter) { ArrayStore{values}(quarter, quarters[quarter][index]); });
      combine_quarters<kDirection, kSize, decltype(index)::value>(values);
      unroll_loop<4>([&](size_t quarter) { store(index + quarter * kSize / 4, values[quarter]); });
    });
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

/// One step of a longer transform. Forward, it multiplies each output but the first by `get_twiddle(index)`.
/// Backward, it multiplies the inputs by the conjugates.
template <Direction kDirection, size_t kSize, typename GetTwiddle, typename Load, typename Store>
void transform_with_twiddles(GetTwiddle get_twiddle, Load load, Store store) {
  transform_values<kDirection, kSize>(
      [&](size_t index) {
        const ComplexVector value = load(index);
        return kDirection == kForward || index == 0 ? value : multiply_conjugate(value, get_twiddle(index));
      },
      [&](size_t index, const ComplexVector& value) {
        if (kDirection == kBackward || index == 0) return store(index, value);
        store(index, value * get_twiddle(index));
      });
}

/// Calls `function` with `radix`, which is an element of the array kRadices, as a std::integral_constant.
template <const auto& kRadices, typename Function>
void dispatch_radix(size_t radix, Function function) {
  unroll_loop<sizeof(kRadices) / sizeof(kRadices[0])>([&](auto index) {
    constexpr size_t kRadix = kRadices[decltype(index)::value];
    if (radix == kRadix) function(std::integral_constant<size_t, kRadix>());
  });
}

}  // namespace
}  // namespace lockstep::ptycho
