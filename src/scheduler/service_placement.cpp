#include "scheduler/service_placement.h"

#include <algorithm>

namespace lockstep::scheduling {

std::vector<WorkerId> rank_service_workers(const WorkerTable& workers, const WorkerPool& pool) {
  std::vector<WorkerId> worker_ids;
  for (const WorkerTier& tier : pool.tiers) {
    const auto tier_offset = std::ssize(worker_ids);
    for (const auto& [load, worker_id] : tier.service_loads.get_entries()) worker_ids.push_back(worker_id);
    std::ranges::sort(worker_ids.begin() + tier_offset, worker_ids.end(), {}, [&](WorkerId worker_id) {
      const WorkerEntry& worker = *workers.find_worker(worker_id);
      return std::tuple(worker.gang_slot_count + worker.reserved_slot_count > 0, worker.service_count,
                        -int64_t{worker_id.value});
    });
  }
  return worker_ids;
}

}  // namespace lockstep::scheduling
