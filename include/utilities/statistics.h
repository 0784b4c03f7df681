// Order statistics of samples, for applications and benchmarks.
#pragma once

#include <algorithm>
#include <cmath>
#include <concepts>
#include <cstddef>
#include <limits>
#include <vector>

namespace lockstep {

/// Interpolates linearly between the two nearest `values`, as NumPy does. `fraction` is in [0, 1], and no
/// value is NaN. Returns NaN if `values` is empty.
template <std::floating_point Value>
Value compute_quantile(std::vector<Value> values, double fraction) {
  if (values.empty()) return std::numeric_limits<Value>::quiet_NaN();
  double index = 0;
  const double weight = std::modf(fraction * static_cast<double>(values.size() - 1), &index);
  const auto lower = values.begin() + static_cast<std::ptrdiff_t>(index);
  std::ranges::nth_element(values, lower);
  if (weight == 0) return *lower;
  return std::lerp(*lower, *std::min_element(lower + 1, values.end()), static_cast<Value>(weight));
}

template <std::floating_point Value>
Value compute_median(std::vector<Value> values) {
  return compute_quantile(std::move(values), 0.5);
}

}  // namespace lockstep
