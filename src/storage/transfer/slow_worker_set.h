// Remembers the workers that another replica has overtaken, so that the next transfer starts elsewhere.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "lockstep/types.h"

namespace lockstep::storage {

/// Membership is only a preference, and expires. Its duration doubles while a worker stays slow.
class SlowWorkerSet {
 public:
  static constexpr Duration kMinimumDuration = std::chrono::seconds(10);
  static constexpr Duration kMaximumDuration = std::chrono::seconds(80);

  void add_worker(uint32_t worker_id, TimePoint now) {
    if (contains_worker(worker_id, now)) return;
    std::erase_if(entries_,
                  [&](const auto& entry) { return now > entry.second.end_time + kMaximumDuration; });
    Entry& entry = entries_[worker_id];
    entry.duration = std::clamp(2 * entry.duration, kMinimumDuration, kMaximumDuration);
    entry.end_time = now + entry.duration;
  }

  bool contains_worker(uint32_t worker_id, TimePoint now) const {
    const auto entry = entries_.find(worker_id);
    return entry != entries_.end() && now < entry->second.end_time;
  }

  std::vector<uint32_t> list_workers(TimePoint now) const {
    std::vector<uint32_t> worker_ids;
    for (const auto& [worker_id, entry] : entries_) {
      if (now < entry.end_time) worker_ids.push_back(worker_id);
    }
    return worker_ids;
  }

 private:
  struct Entry {
    Duration duration{};
    TimePoint end_time;
  };

  std::map<uint32_t, Entry> entries_;
};

}  // namespace lockstep::storage
