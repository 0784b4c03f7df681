// An index of workers by a count, such as their free slots.
#pragma once

#include <optional>
#include <set>
#include <unordered_map>

#include "scheduler/scheduling_types.h"

namespace lockstep::scheduling {

/// Holds only the workers whose count is nonzero. The find_ functions require that there is one.
class WorkerRanking {
 public:
  using Entries = std::set<std::pair<uint32_t, WorkerId>>;

  void set_count(WorkerId worker_id, uint32_t count);
  void add_count(WorkerId worker_id, int64_t difference);

  uint32_t get_count(WorkerId worker_id) const;
  uint64_t get_total() const { return total_; }
  bool empty() const { return entries_.empty(); }
  /// In ascending order of count.
  const Entries& get_entries() const { return entries_; }
  /// Returns a copy, in descending order of count.
  std::vector<WorkerSlots> list_descending() const;

  /// Returns the smallest count of at least `count`, or else the largest. Ties go to the lowest worker_id.
  WorkerSlots find_best_fit(uint32_t count) const;
  /// Returns one of the workers with the largest count. Consecutive values of `index` cycle through them.
  WorkerId find_largest(size_t index) const;
  /// Returns the smallest count. Ties go to the highest worker_id.
  WorkerSlots find_last_smallest() const;
  /// Returns the worker with the smallest count that is not in `excluded_workers`. The ranking may be empty.
  std::optional<WorkerId> find_first_except(const std::set<WorkerId>& excluded_workers) const;

 private:
  Entries entries_;
  std::unordered_map<WorkerId, uint32_t> counts_;
  uint64_t total_ = 0;
};

}  // namespace lockstep::scheduling
