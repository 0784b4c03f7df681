#include "scheduler/worker_ranking.h"

#include "lockstep/status.h"

namespace lockstep::scheduling {

void WorkerRanking::set_count(WorkerId worker_id, uint32_t count) {
  const uint32_t previous_count = get_count(worker_id);
  if (count == previous_count) return;
  total_ = total_ - previous_count + count;
  entries_.erase({previous_count, worker_id});
  if (count == 0) {
    counts_.erase(worker_id);
    return;
  }
  counts_[worker_id] = count;
  entries_.emplace(count, worker_id);
}

void WorkerRanking::add_count(WorkerId worker_id, int64_t difference) {
  const int64_t count = get_count(worker_id) + difference;
  LOCKSTEP_CHECK(count >= 0);
  set_count(worker_id, static_cast<uint32_t>(count));
}

uint32_t WorkerRanking::get_count(WorkerId worker_id) const {
  const auto entry = counts_.find(worker_id);
  return entry == counts_.end() ? 0 : entry->second;
}

std::vector<WorkerSlots> WorkerRanking::list_descending() const {
  std::vector<WorkerSlots> workers;
  workers.reserve(entries_.size());
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    workers.push_back({entry->second, entry->first});
  }
  return workers;
}

WorkerSlots WorkerRanking::find_best_fit(uint32_t count) const {
  LOCKSTEP_CHECK(!empty());
  const auto entry = entries_.lower_bound({std::min(count, entries_.rbegin()->first), WorkerId{}});
  return {entry->second, entry->first};
}

WorkerId WorkerRanking::find_largest(size_t index) const {
  LOCKSTEP_CHECK(!empty());
  const auto first = entries_.lower_bound({entries_.rbegin()->first, WorkerId{}});
  auto entry = first;
  for (; index > 0; --index) {
    if (++entry == entries_.end()) entry = first;
  }
  return entry->second;
}

WorkerSlots WorkerRanking::find_last_smallest() const {
  LOCKSTEP_CHECK(!empty());
  const auto entry = std::prev(entries_.lower_bound({entries_.begin()->first + 1, WorkerId{}}));
  return {entry->second, entry->first};
}

std::optional<WorkerId> WorkerRanking::find_first_except(const std::set<WorkerId>& excluded_workers) const {
  for (const auto& [count, worker_id] : entries_) {
    if (!excluded_workers.contains(worker_id)) return worker_id;
  }
  return std::nullopt;
}

}  // namespace lockstep::scheduling
