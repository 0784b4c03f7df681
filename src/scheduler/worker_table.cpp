#include "scheduler/worker_table.h"

#include <algorithm>

namespace lockstep::scheduling {
namespace {

// Each pool adds to the cost of reindex_worker, so unused pools are dropped at this count.
constexpr size_t kMaxCachedPoolCount = 8;

bool has_labels(const WorkerEntry& worker, const std::set<std::string>& labels) {
  return std::includes(worker.labels.begin(), worker.labels.end(), labels.begin(), labels.end());
}

void index_tasks(WorkerTier& tier, const WorkerEntry& worker, bool is_preemptible) {
  for (auto level = tier.task_slots_by_priority.begin(); level != tier.task_slots_by_priority.end();) {
    auto& [priority, ranking] = *level;
    if (!is_preemptible || !worker.tasks_by_priority.contains(priority))
      ranking.set_count(worker.worker_id, 0);
    level = ranking.empty() ? tier.task_slots_by_priority.erase(level) : std::next(level);
  }
  if (!is_preemptible) return;
  for (const auto& [priority, tasks] : worker.tasks_by_priority) {
    tier.task_slots_by_priority[priority].set_count(worker.worker_id, tasks.size());
  }
}

void index_in_tier(WorkerTier& tier, const WorkerEntry& worker, bool is_member) {
  const WorkerId worker_id = worker.worker_id;
  if (!is_member && tier.service_loads.get_count(worker_id) == 0) return;
  const int64_t unclaimed_slot_count = worker.count_unclaimed_slots();
  const auto set_count = [&](WorkerRanking& ranking, uint32_t count) {
    ranking.set_count(worker_id, is_member ? count : 0);
  };
  set_count(tier.total_slots, worker.slot_count);
  set_count(tier.free_slots, std::max<int64_t>(unclaimed_slot_count, 0));
  set_count(tier.idle_reserved_slots, worker.reserved_slot_count - worker.borrowed_slot_count);
  set_count(tier.gang_slots, std::min(worker.gang_slot_count, worker.slot_count));
  set_count(tier.severities, worker.condition.severity);
  set_count(tier.service_loads, worker.service_count + 1);
  // Evicting a task from an overcommitted worker would not free a slot.
  index_tasks(tier, worker, is_member && unclaimed_slot_count >= 0);
}

void index_in_pool(WorkerPool& pool, const std::set<std::string>& labels, const WorkerEntry& worker) {
  const bool is_member = worker.accepts_work() && has_labels(worker, labels);
  const size_t tier_index = worker.condition.is_unreachable ? WorkerPool::kUnreachableTier
                                                            : static_cast<size_t>(worker.condition.state);
  for (size_t index = 0; index < pool.tiers.size(); ++index)
    index_in_tier(pool.tiers[index], worker, is_member && index == tier_index);
}

}  // namespace

uint64_t WorkerTier::count_available_slots(EffectivePriority priority) const {
  uint64_t count = free_slots.get_total();
  for (const auto& [task_priority, tasks] : task_slots_by_priority) {
    if (task_priority < priority) count += tasks.get_total();
  }
  return count;
}

uint64_t WorkerPool::count_slots(size_t tier_count) const {
  uint64_t count = 0;
  for (const WorkerTier& tier : std::span(tiers).first(tier_count)) count += tier.total_slots.get_total();
  return count;
}

uint64_t WorkerPool::count_slots_without_gangs() const {
  uint64_t count = 0;
  for (const WorkerTier& tier : get_live_tiers())
    count += tier.total_slots.get_total() - tier.gang_slots.get_total();
  return count;
}

DeviceAmounts DeviceAmounts::for_slots(const RankResources& resources, uint32_t slot_count) {
  const uint64_t rank_count = (slot_count + resources.core_count - 1) / resources.core_count;
  return {rank_count * resources.gpu_count, rank_count * resources.memory_bytes};
}

DeviceAmounts& DeviceAmounts::operator+=(const DeviceAmounts& other) {
  gpu_count += other.gpu_count;
  memory_bytes += other.memory_bytes;
  return *this;
}

DeviceAmounts& DeviceAmounts::operator-=(const DeviceAmounts& other) {
  gpu_count -= std::min(gpu_count, other.gpu_count);
  memory_bytes -= std::min(memory_bytes, other.memory_bytes);
  return *this;
}

int64_t WorkerEntry::count_unclaimed_slots() const {
  int64_t count = int64_t{slot_count} - gang_slot_count - reserved_slot_count;
  for (const auto& [priority, tasks] : tasks_by_priority) count -= std::ssize(tasks);
  return count;
}

WorkerEntry& WorkerTable::get_or_add_worker(WorkerId worker_id) {
  WorkerEntry& worker = workers_[worker_id];
  worker.worker_id = worker_id;
  return worker;
}

const WorkerEntry* WorkerTable::find_worker(WorkerId worker_id) const {
  const auto entry = workers_.find(worker_id);
  return entry == workers_.end() ? nullptr : &entry->second;
}

void WorkerTable::reindex_worker(const WorkerEntry& worker) {
  for (const auto& [labels, pool] : pools_) index_in_pool(*pool, labels, worker);
}

std::shared_ptr<const WorkerPool> WorkerTable::acquire_pool(const std::vector<std::string>& required_labels) {
  const std::set<std::string> labels(required_labels.begin(), required_labels.end());
  if (const auto entry = pools_.find(labels); entry != pools_.end()) return entry->second;
  if (pools_.size() >= kMaxCachedPoolCount) {
    std::erase_if(pools_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  auto pool = std::make_shared<WorkerPool>();
  for (const auto& [worker_id, worker] : workers_) index_in_pool(*pool, labels, worker);
  return pools_[labels] = pool;
}

std::vector<const WorkerEntry*> WorkerTable::list_workers(
    const std::vector<std::string>& required_labels) const {
  const std::set<std::string> labels(required_labels.begin(), required_labels.end());
  std::vector<const WorkerEntry*> workers;
  for (const auto& [worker_id, worker] : workers_) {
    if (has_labels(worker, labels)) workers.push_back(&worker);
  }
  return workers;
}

}  // namespace lockstep::scheduling
