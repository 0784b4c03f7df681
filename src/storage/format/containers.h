// Helpers for ranges, including protobuf's repeated fields.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <numeric>
#include <vector>

namespace lockstep::storage {

template <typename Range, typename Value>
bool contains_value(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

template <typename Range>
std::vector<typename Range::value_type> to_vector(const Range& range) {
  return {range.begin(), range.end()};
}

/// Returns a pointer to the value of `key` in `map`, or nullptr.
template <typename Map, typename Key>
auto* find_value(Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

/// Keeps the `count` elements with the greatest `get_key`, in their order. Of equal ones, it keeps the last.
template <typename Value, typename Projection>
void keep_greatest(std::vector<Value>& values, size_t count, const Projection& get_key) {
  if (values.size() <= count) return;
  std::vector<size_t> indices(values.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::nth_element(
      indices, indices.begin() + static_cast<std::ptrdiff_t>(count), std::greater(),
      [&](size_t index) { return std::pair(std::invoke(get_key, values[index]), index); });
  indices.resize(count);
  std::ranges::sort(indices);
  std::vector<Value> kept;
  for (const size_t index : indices) kept.push_back(std::move(values[index]));
  values = std::move(kept);
}

}  // namespace lockstep::storage
