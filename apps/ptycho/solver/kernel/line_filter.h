// The interpolation of lines, which are the real or the imaginary parts of rows.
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

constexpr size_t kPrefetchLineCount = 2;

/// Stores the result from element `skew` of `output`.
inline void filter_vertically(const LineFilterOperands& operands, const TapVectors& taps, size_t index,
                              size_t skew, float* output) {
  const float* inputs[kTapCount];
  unroll_loop<kTapCount>([&](size_t tap) { inputs[tap] = operands.get_input(index, tap) - skew; });
  const float* next_input = inputs[kTapCount - 1] + kPrefetchLineCount * operands.input.stride;
  for (size_t start = 0; start < operands.width + skew; start += kBlockSize) {
    __builtin_prefetch(next_input + start);
    visit_block_vectors([&](size_t lane) {
      const auto load = [&](size_t tap) { return load_vector<FloatVector>(inputs[tap] + start + lane); };
      store_vector(taps.apply_taps(load), output + start + lane);
    });
  }
}

/// Calls `store(RowVector, values)` for each vector of the result.
template <typename Store>
void filter_horizontally(size_t width, const TapVectors& taps, const float* line, Store store) {
  auto upper = load_vector<FloatVector>(line);
  visit_row_vectors(width, [&](RowVector vector) {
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

/// Calls `store(RowVector, values, line of output)`.
template <typename Value, typename Store>
void filter_lines_into(const LineFilterOperands operands, PlanarView<Value> output, Store store) {
  const TapVectors vertical(operands.vertical);
  const TapVectors horizontal(operands.horizontal);
  // Whole cache lines load twice as fast. Their pixels outside the frame have no effect.
  const size_t skew = reinterpret_cast<uintptr_t>(operands.input.data) / sizeof(float) % kBlockSize;
  const auto get_line = [&](size_t index) {
    return operands.scratch + index % 2 * operands.get_line_capacity() + kBlockSize;
  };
  filter_vertically(operands, vertical, operands.first_line, skew, get_line(operands.first_line));
  for (size_t index = operands.first_line; index < operands.end_line; ++index, output.data += output.stride) {
    // An unaligned load of recent stores would wait for them, so the next line comes between.
    extend_line(get_line(index) + skew, operands.width);
    if (index + 1 < operands.end_line)
      filter_vertically(operands, vertical, index + 1, skew, get_line(index + 1));
    const Value* next_output = output.data + kPrefetchLineCount * output.stride;
    __builtin_prefetch(next_output);
    filter_horizontally(operands.width, horizontal, get_line(index) + skew - operands.horizontal.offset,
                        [&](RowVector vector, FloatVector values) {
                          if (vector.first_lane == 0)
                            __builtin_prefetch(next_output + (vector.block + 1) * kBlockSize - 1);
                          store(vector, values, output.data);
                        });
  }
}

[[gnu::flatten]] inline void filter_lines(const LineFilterOperands& operands) {
  if (operands.output.data != nullptr) {
    return filter_lines_into(operands, operands.output,
                             [](RowVector vector, FloatVector values, float* line) {
                               store_vector(values, line + vector.block * kBlockSize + vector.first_lane);
                             });
  }
  const FloatVector limit = broadcast_value(operands.limit);
  filter_lines_into(operands, operands.sums, [=](RowVector vector, FloatVector values, int32_t* line) {
    vector.add_terms(round_clamped(values, limit), line);
  });
}

}  // namespace
}  // namespace lockstep::ptycho
