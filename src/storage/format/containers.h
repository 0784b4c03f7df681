// Helpers for ranges, including protobuf's repeated fields.
#pragma once

#include <algorithm>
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

}  // namespace lockstep::storage
