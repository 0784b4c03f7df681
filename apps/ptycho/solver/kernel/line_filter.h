// The interpolation of one line, which is the real or the imaginary parts of a row.
#pragma once

#include "ptycho/solver/kernel/row_operations.h"

namespace lockstep::ptycho {
namespace {

class TapVectors {
 public:
  explicit TapVectors(const Filter& filter) {
    unroll_loop<kTapCount>([&](size_t tap) { taps_[tap] = broadcast_value(filter.taps[tap]); });
  }

  /// Returns the weighted sum of `load(tap)`.
  template <typename Load>
  FloatVector apply_taps(Load load) const {
    FloatVector sum = taps_[0] * load(std::integral_constant<size_t, 0>());
    unroll_loop<kTapCount - 1>([&](auto index) {
      constexpr std::integral_constant<size_t, decltype(index)::value + 1> kTap;
      sum = multiply_add(taps_[kTap], load(kTap), sum);
    });
    return sum;
  }

 private:
  FloatVector taps_[kTapCount];
};

/// Returns the lanes from kFirstLane of the concatenation of `lower` and `upper`.
template <size_t kFirstLane, size_t... kLanes>
FloatVector select_lanes(FloatVector lower, FloatVector upper, std::index_sequence<kLanes...>) {
  return __builtin_shufflevector(lower, upper, (kFirstLane + kLanes)...);
}

/// Returns the result's first pixel, between cyclic copies of its ends.
inline const float* filter_vertically(const LineFilterOperands operands) {
  // Whole cache lines load twice as fast. Their pixels outside the frame have no effect.
  const size_t skew = reinterpret_cast<uintptr_t>(operands.inputs[0]) / sizeof(float) % kBlockSize;
  float* const output = operands.scratch + kBlockSize;
  const TapVectors taps(operands.vertical);
  for (size_t start = 0; start < operands.width + skew; start += kBlockSize) {
    __builtin_prefetch(operands.next_input - skew + start);
    visit_block_vectors([&](size_t lane) {
      const auto load = [&](size_t tap) {
        return load_vector<FloatVector>(operands.inputs[tap] - skew + start + lane);
      };
      store_vector(taps.apply_taps(load), output + start + lane);
    });
  }
  extend_line(output + skew, operands.width);
  return output + skew;
}

/// Calls `store(RowVector, values)` for each vector of the result.
template <typename Store>
void filter_horizontally(const LineFilterOperands& operands, const float* line, Store store) {
  const TapVectors taps(operands.horizontal);
  line -= operands.horizontal.offset;
  auto upper = load_vector<FloatVector>(line);
  visit_row_vectors(operands.width, [&](RowVector vector) {
    const float* values = line + vector.block * kBlockSize + vector.first_lane;
    if constexpr (kLaneCount == kBlockSize) {
      // Each unaligned load would span two cache lines, and a shuffle is cheaper.
      const FloatVector lower = upper;
      upper = load_vector<FloatVector>(values + kLaneCount);
      store(vector, taps.apply_taps([&](auto tap) {
        return select_lanes<decltype(tap)::value>(lower, upper, std::make_index_sequence<kLaneCount>());
      }));
    } else {
      store(vector, taps.apply_taps([&](size_t tap) { return load_vector<FloatVector>(values + tap); }));
    }
  });
}

[[gnu::flatten]] inline void filter_line(const LineFilterOperands& operands) {
  const float* line = filter_vertically(operands);
  const auto prefetch_output = [next_output = static_cast<const float*>(operands.next_output)](
      RowVector vector) __attribute__((always_inline)) {
    if (vector.first_lane == 0) __builtin_prefetch(next_output + (vector.block + 1) * kBlockSize - 1);
  };
  __builtin_prefetch(operands.next_output);
  if (float* const output = operands.output) {
    filter_horizontally(operands, line, [&](RowVector vector, FloatVector values) {
      prefetch_output(vector);
      store_vector(values, output + vector.block * kBlockSize + vector.first_lane);
    });
    return;
  }
  int32_t* const sums = operands.sums;
  const FloatVector limit = broadcast_value(operands.limit);
  filter_horizontally(operands, line, [&](RowVector vector, FloatVector values) {
    prefetch_output(vector);
    vector.add_terms(round_clamped(values, limit), sums);
  });
}

}  // namespace
}  // namespace lockstep::ptycho
