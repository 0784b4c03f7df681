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
  const auto reserve_on_worker = [&](WorkerId worker_id) {
    const WorkerSlots slots = limit_to_missing(gang, {worker_id, tier.free_slots.get_count(worker_id)});
    if (slots.slot_count > 0) ledger.reserve_free_slots(gang.reservation, slots);
  };
  for (const auto& [weight, worker_id] : tier.suspicion_weights.get_entries()) reserve_on_worker(worker_id);
  for (const WorkerId worker_id : gang.request.previous_workers) reserve_on_worker(worker_id);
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

/// Puts the new workers at the positions of the lost ones, so that the others keep their ranks and reuse
/// their input.
std::vector<WorkerSlots> order_workers(const WaitingGang& gang) {
  const std::vector<WorkerId>& previous_workers = gang.request.previous_workers;
  std::map<WorkerId, uint32_t> unordered;
  for (const auto& [count, worker_id] : gang.reservation.slots.get_entries()) unordered[worker_id] = count;

  std::vector<WorkerSlots> workers(unordered.size());
  const size_t common_count = std::min(workers.size(), previous_workers.size());
  for (size_t index = 0, offset = 0; index < common_count; ++index) {
    if (const auto node = unordered.extract(previous_workers[index])) {
      workers[index + offset] = {node.key(), node.mapped()};
    } else {
      offset = workers.size() - common_count;
    }
  }
  for (WorkerSlots& slots : workers) {
    if (slots.slot_count > 0) continue;
    const auto node = unordered.extract(unordered.begin());
    slots = {node.key(), node.mapped()};
  }
  return workers;
}

}  // namespace

bool can_complete_reservation(const WaitingGang& gang, const SlotSources& sources) {
  const uint32_t missing_count = gang.count_missing_slots();
  uint64_t available_count = 0;
  for (const WorkerTier& tier : sources.tiers) {
    available_count += tier.free_slots.get_total();
    for (const auto& [priority, tasks] : tier.task_slots_by_priority) {
      if (priority < gang.job->policy.priority) available_count += tasks.get_total();
    }
  }

  // The totals decide most cases without a scan of the donors' workers.
  uint64_t upper_bound = available_count;
  for (const Reservation* donor : sources.donors) upper_bound += donor->slots.get_total();
  if (upper_bound < missing_count) return false;

  for (const Reservation* donor : sources.donors) {
    for (const auto& [slot_count, worker_id] : donor->slots.get_entries()) {
      if (available_count >= missing_count) return true;
      for (const WorkerTier& tier : sources.tiers)
        available_count += tier.contains(worker_id) ? slot_count : 0;
    }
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

void allocate_reservation(SlotLedger& ledger, WaitingGang& gang, SchedulingDecisions& decisions) {
  LOCKSTEP_CHECK(gang.count_missing_slots() == 0);
  Reservation& reservation = gang.reservation;
  const WorkerRanking& free_slots = gang.job->pool->tiers[WorkerPool::kHealthyTier].free_slots;
  std::vector<WorkerSlots> workers = order_workers(gang);
  // A borrower survives if its worker has a free slot that the gang can use instead.
  for (const auto& [worker_id, task] : std::set(reservation.borrowers)) {
    if (free_slots.get_count(worker_id) > 0) {
      ledger.reserve_free_slots(reservation, {worker_id, 1});
    } else {
      decisions.evictions.push_back(ledger.evict_task(task));
    }
  }
  ledger.clear_reservation(reservation);
  const AllocationId allocation_id = ledger.allocate_gang(*gang.job, reservation.stage, workers);
  decisions.gangs.push_back({allocation_id, reservation.stage, std::move(workers)});
}

}  // namespace lockstep::scheduling
