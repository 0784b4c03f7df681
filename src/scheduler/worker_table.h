// The workers' slot counts, indexed so that a placement never scans the workers.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "scheduler/effective_priority.h"
#include "scheduler/worker_ranking.h"

namespace lockstep::scheduling {

/// Indexes a set of workers that accept new work.
struct WorkerTier {
  WorkerRanking total_slots;
  WorkerRanking free_slots;
  WorkerRanking idle_reserved_slots;
  WorkerRanking gang_slots;
  WorkerRanking severities;
  WorkerRanking service_loads;  ///< The instance count plus one, so that every worker has an entry.
  std::map<EffectivePriority, WorkerRanking>
      task_slots_by_priority;  ///< Without the tasks on reserved slots.

  bool contains(WorkerId worker_id) const { return total_slots.get_count(worker_id) > 0; }
  /// Counts the free slots and those of tasks below `priority`.
  uint64_t count_available_slots(EffectivePriority priority) const;
};

inline bool is_in_tier(WorkerId worker_id, const WorkerTier& tier) { return tier.contains(worker_id); }

/// The workers that have a set of labels. Jobs that require the same labels share one pool.
struct WorkerPool {
  static constexpr size_t kHealthyTier = 0;
  static constexpr size_t kDegradedTier = 1;
  /// The preceding tiers are indexed by HealthState. Only service instances use this one.
  static constexpr size_t kUnreachableTier = 3;

  std::array<WorkerTier, kUnreachableTier + 1> tiers;

  /// Counts the slots of the first `tier_count` tiers.
  uint64_t count_slots(size_t tier_count) const;
  std::span<const WorkerTier> get_live_tiers() const { return std::span(tiers).first(kUnreachableTier); }
  uint64_t get_live_slot_count() const { return count_slots(kUnreachableTier); }
  /// Counts the live slots that no running gang holds.
  uint64_t count_slots_without_gangs() const;
};

struct Reservation;

/// What ranks hold on a worker besides slots.
struct DeviceAmounts {
  uint64_t gpu_count = 0;
  uint64_t memory_bytes = 0;

  /// Returns the needs of the ranks on `slot_count` slots, including a rank that has only some of its slots.
  static DeviceAmounts for_slots(const RankResources& resources, uint32_t slot_count);
  DeviceAmounts& operator+=(const DeviceAmounts& other);
  /// Stops at zero.
  DeviceAmounts& operator-=(const DeviceAmounts& other);
  friend bool operator==(const DeviceAmounts&, const DeviceAmounts&) = default;
};

struct WorkerEntry {
  WorkerId worker_id;
  uint32_t slot_count = 0;
  DeviceAmounts devices;
  std::set<std::string> labels;
  bool is_live = false;
  bool is_draining = false;
  WorkerCondition condition;

  uint32_t gang_slot_count = 0;
  DeviceAmounts gang_devices;
  uint32_t reserved_slot_count = 0;
  uint32_t borrowed_slot_count = 0;  ///< The reserved slots that run tasks.
  uint32_t service_count = 0;
  std::map<EffectivePriority, std::set<AllocationId>> tasks_by_priority;  ///< The tasks on unreserved slots.
  std::vector<Reservation*> reservations;
  std::vector<Reservation*> loading_reservations;  ///< Those whose attempt has a node here.

  bool accepts_work() const { return is_live && !is_draining; }
  /// Returns the slots that are neither used nor reserved; negative if adopted work exceeds slot_count.
  int64_t count_unclaimed_slots() const;
};

class WorkerTable {
 public:
  WorkerEntry& get_or_add_worker(WorkerId worker_id);
  WorkerEntry& get_worker(WorkerId worker_id) { return workers_.at(worker_id); }
  const WorkerEntry* find_worker(WorkerId worker_id) const;
  /// Must follow every change to `worker`.
  void reindex_worker(const WorkerEntry& worker);

  /// The pool stays current while the caller holds it. Only its first use scans the workers.
  std::shared_ptr<const WorkerPool> acquire_pool(const std::vector<std::string>& required_labels);
  /// Returns the workers with `required_labels`, live or not.
  std::vector<const WorkerEntry*> list_workers(const std::vector<std::string>& required_labels) const;

 private:
  std::unordered_map<WorkerId, WorkerEntry> workers_;
  std::map<std::set<std::string>, std::shared_ptr<WorkerPool>> pools_;
};

}  // namespace lockstep::scheduling
