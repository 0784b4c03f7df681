#include "scheduler/gang_packing.h"

#include <algorithm>

#include "lockstep/status.h"

namespace lockstep::scheduling {
namespace {

WorkerSlots limit_to_missing(const WaitingGang& gang, WorkerSlots slots) {
  return {slots.worker_id, std::min(slots.slot_count, gang.count_missing_slots())};
}

/// Calls `reserve`, which removes its argument from `ranking`, until the gang or `ranking` is exhausted.
template <typename Reserve>
void reserve_from_ranking(const WaitingGang& gang, const WorkerRanking& ranking, Reserve reserve) {
  // `reserve` may destroy `ranking` together with its last entry.
  for (uint64_t count = std::min<uint64_t>(ranking.get_total(), gang.count_missing_slots()); count > 0;) {
    const WorkerSlots slots = limit_to_missing(gang, ranking.find_best_fit(count));
    reserve(slots);
    count -= slots.slot_count;
  }
}

void reserve_free_slots(SlotLedger& ledger, WaitingGang& gang, const WorkerTier& tier) {
  if (tier.free_slots.empty()) return;
  const auto reserve_up_to = [&](WorkerId worker_id, uint32_t limit) {
    const uint32_t remainder = limit - std::min(limit, gang.reservation.slots.get_count(worker_id));
    const WorkerSlots slots =
        limit_to_missing(gang, {worker_id, std::min(remainder, tier.free_slots.get_count(worker_id))});
    if (slots.slot_count > 0) ledger.reserve_free_slots(gang.reservation, slots);
  };
  for (const auto& [severity, worker_id] : tier.severities.get_entries())
    reserve_up_to(worker_id, gang.rank_count);
  for (const WorkerSlots& node : gang.request.previous_nodes) reserve_up_to(node.worker_id, node.slot_count);
  reserve_from_ranking(gang, tier.free_slots,
                       [&](WorkerSlots slots) { ledger.reserve_free_slots(gang.reservation, slots); });
}

void reserve_donor_slots(SlotLedger& ledger, WaitingGang& gang, const WorkerTier& tier, Reservation& donor) {
  if (gang.count_missing_slots() == 0) return;
  for (const WorkerSlots& slots : donor.slots.list_descending()) {
    if (!tier.contains(slots.worker_id)) continue;
    ledger.transfer_slots(donor, gang.reservation, limit_to_missing(gang, slots));
    if (gang.count_missing_slots() == 0) return;
  }
}

/// Prefers the tasks on workers that the gang already uses.
void reserve_task_slots(SlotLedger& ledger, WaitingGang& gang, const WorkerTier& tier, int32_t priority) {
  const auto& levels = tier.task_slots_by_priority;
  const auto reserve = [&](WorkerSlots slots) {
    ledger.reserve_task_slots(gang.reservation, slots, priority);
  };
  for (const WorkerSlots& held : gang.reservation.slots.list_descending()) {
    const WorkerSlots slots =
        limit_to_missing(gang, {held.worker_id, levels.at(priority).get_count(held.worker_id)});
    if (slots.slot_count > 0) reserve(slots);
    if (!levels.contains(priority)) return;
  }
  reserve_from_ranking(gang, levels.at(priority), reserve);
}

/// Raises the reservation's slots on one worker of `tier` to `node.slot_count`.
void reserve_node(SlotLedger& ledger, Reservation& reservation, const WorkerTier& tier,
                  std::span<Reservation* const> donors, WorkerSlots node) {
  const auto select_slots = [&](const WorkerRanking& source) {
    const uint32_t held_count = std::min(node.slot_count, reservation.slots.get_count(node.worker_id));
    return WorkerSlots{node.worker_id,
                       std::min(node.slot_count - held_count, source.get_count(node.worker_id))};
  };
  if (const WorkerSlots slots = select_slots(tier.free_slots); slots.slot_count > 0)
    ledger.reserve_free_slots(reservation, slots);
  for (Reservation* donor : donors) {
    if (const WorkerSlots slots = select_slots(donor->slots); slots.slot_count > 0)
      ledger.transfer_slots(*donor, reservation, slots);
  }
  const auto& levels = tier.task_slots_by_priority;
  for (auto level = levels.begin(); level != levels.end();) {
    const int32_t priority = level->first;
    if (const WorkerSlots slots = select_slots(level->second); slots.slot_count > 0)
      ledger.reserve_task_slots(reservation, slots, priority);
    level = levels.upper_bound(priority);  // The reservation may have erased `level`.
  }
}

}  // namespace

uint64_t count_reserved_slots(const Reservation& reservation, const WorkerTier& tier) {
  uint64_t count = 0;
  for (const auto& [slot_count, worker_id] : reservation.slots.get_entries())
    count += tier.contains(worker_id) ? slot_count : 0;
  return count;
}

bool can_complete_reservation(const WaitingGang& gang, const SlotSources& sources) {
  const uint32_t missing_count = gang.count_missing_slots();
  uint64_t available_count = 0;
  for (const WorkerTier& tier : sources.tiers)
    available_count += tier.count_available_slots(gang.job->policy.priority);

  // The totals decide most cases without a scan of the donors' workers.
  uint64_t upper_bound = available_count;
  for (const Reservation* donor : sources.donors) upper_bound += donor->slots.get_total();
  if (upper_bound < missing_count) return false;

  for (const Reservation* donor : sources.donors) {
    if (available_count >= missing_count) break;
    for (const WorkerTier& tier : sources.tiers) available_count += count_reserved_slots(*donor, tier);
  }
  return available_count >= missing_count;
}

void grow_reservation(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources) {
  for (const WorkerTier& tier : sources.tiers) {
    if (gang.count_missing_slots() == 0) return;
    reserve_free_slots(ledger, gang, tier);
    for (Reservation* donor : sources.donors) reserve_donor_slots(ledger, gang, tier, *donor);
    while (gang.count_missing_slots() > 0 && !tier.task_slots_by_priority.empty()) {
      const int32_t lowest_priority = tier.task_slots_by_priority.begin()->first;
      if (lowest_priority >= gang.job->policy.priority) break;
      reserve_task_slots(ledger, gang, tier, lowest_priority);
    }
  }
}

uint32_t count_obtainable_slots(const WaitingGang& gang, const SlotSources& sources, WorkerId worker_id) {
  uint32_t count = gang.reservation.slots.get_count(worker_id);
  for (const WorkerTier& tier : sources.tiers) {
    if (!tier.contains(worker_id)) continue;
    count += tier.free_slots.get_count(worker_id);
    for (const Reservation* donor : sources.donors) count += donor->slots.get_count(worker_id);
    for (const auto& [priority, tasks] : tier.task_slots_by_priority)
      count += priority < gang.job->policy.priority ? tasks.get_count(worker_id) : 0;
  }
  return count;
}

void move_reservation(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources,
                      std::span<const WorkerSlots> nodes) {
  Reservation& reservation = gang.reservation;
  WorkerRanking excess_slots = reservation.slots;
  for (const WorkerSlots& node : nodes) {
    for (const WorkerTier& tier : sources.tiers) {
      if (tier.contains(node.worker_id)) reserve_node(ledger, reservation, tier, sources.donors, node);
    }
    excess_slots.set_count(node.worker_id, reservation.slots.get_count(node.worker_id) - node.slot_count);
  }
  for (const WorkerSlots& slots : excess_slots.list_descending()) ledger.unreserve_slots(reservation, slots);
}

std::vector<WorkerSlots> list_unhealthy_slots(const Reservation& reservation) {
  std::vector<WorkerSlots> workers;
  for (const WorkerTier& tier : reservation.job->pool->tiers) {
    for (const auto& [severity, worker_id] : tier.severities.get_entries()) {
      if (const uint32_t count = reservation.slots.get_count(worker_id))
        workers.push_back({worker_id, count});
    }
  }
  std::ranges::reverse(workers);
  return workers;
}

void compact_reservation(SlotLedger& ledger, Reservation& reservation,
                         std::span<const WorkerId> freed_workers) {
  const WorkerRanking& free_slots = reservation.job->pool->tiers[WorkerPool::kHealthyTier].free_slots;
  const WorkerRanking::Entries& entries = reservation.slots.get_entries();
  for (const WorkerId target : freed_workers) {
    while (free_slots.get_count(target) > 0) {
      const auto source = std::find_if(entries.begin(), entries.end(),
                                       [&](const auto& entry) { return entry.second != target; });
      if (source == entries.end()) break;
      const uint32_t slot_count = std::min(source->first, free_slots.get_count(target));
      // An exchange increases the sum of the squared slot counts, or else keeps it and moves the slots to a
      // worker with room for more. So exchanges cannot cycle.
      const std::pair target_counts(reservation.slots.get_count(target) + slot_count,
                                    free_slots.get_count(target) - slot_count);
      if (target_counts <= std::pair(source->first, free_slots.get_count(source->second))) break;
      ledger.unreserve_slots(reservation, {source->second, slot_count});
      ledger.reserve_free_slots(reservation, {target, slot_count});
    }
  }
}

void allocate_reservation(SlotLedger& ledger, WaitingGang& gang, std::vector<WorkerSlots> nodes,
                          SchedulingDecisions& decisions) {
  LOCKSTEP_CHECK(gang.count_missing_slots() == 0);
  Reservation& reservation = gang.reservation;
  const WorkerRanking& free_slots = gang.job->pool->tiers[WorkerPool::kHealthyTier].free_slots;
  // A borrower survives if its worker has a free slot that the gang can use instead.
  for (const auto& [worker_id, task] : std::set(reservation.borrowers)) {
    if (free_slots.get_count(worker_id) > 0) {
      ledger.reserve_free_slots(reservation, {worker_id, 1});
    } else {
      decisions.evictions.push_back(ledger.evict_task(task));
    }
  }
  ledger.clear_reservation(reservation);
  const AllocationId allocation_id = ledger.allocate_gang(*gang.job, reservation.stage, nodes);
  decisions.gangs.push_back({allocation_id, reservation.stage, std::move(nodes)});
}

}  // namespace lockstep::scheduling
