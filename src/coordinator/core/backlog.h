// Divides work that grows with a job among the leader's steps (docs/architecture.md).
#pragma once

#include <deque>
#include <functional>

namespace lockstep::coordinator {

/// The number of tasks or blocks that one activity may process in one step. Each takes about 10 us.
inline constexpr size_t kStepItemCount = 1000;

/// Work that is not urgent, in its order. What remains at the end of a term is dropped.
class Backlog {
 public:
  /// Processes at most `item_budget` items, subtracts their count, and returns whether it has finished.
  using Work = std::function<bool(size_t& item_budget)>;

  void add_work(Work work) { queue_.push_back(std::move(work)); }
  bool is_empty() const { return queue_.empty(); }

  void run_step() {
    for (size_t item_budget = kStepItemCount; !queue_.empty() && queue_.front()(item_budget);)
      queue_.pop_front();
  }

 private:
  std::deque<Work> queue_;
};

}  // namespace lockstep::coordinator
