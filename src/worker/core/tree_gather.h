#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace lockstep {

/// Collects a sequence of rounds, each with one value from every contributor.
template <typename Value>
class TreeGather {
 public:
  explicit TreeGather(size_t contributor_count) : queues_(contributor_count) {}

  /// Adds the contributor's value for its next round.
  void add_value(size_t contributor_index, Value value) {
    queues_[contributor_index].push_back(std::move(value));
  }

  /// Returns the number of values that the contributor has added since construction.
  uint64_t get_added_count(size_t contributor_index) const {
    return popped_round_count_ + queues_[contributor_index].size();
  }

  bool is_round_complete() const {
    return std::ranges::none_of(queues_, [](const auto& queue) { return queue.empty(); });
  }

  /// Removes the oldest round and returns it in contributor order. Requires is_round_complete().
  std::vector<Value> pop_round() {
    std::vector<Value> values;
    for (std::vector<Value>& queue : queues_) {
      values.push_back(std::move(queue.front()));
      queue.erase(queue.begin());
    }
    ++popped_round_count_;
    return values;
  }

 private:
  std::vector<std::vector<Value>> queues_;
  uint64_t popped_round_count_ = 0;
};

}  // namespace lockstep
