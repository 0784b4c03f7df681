#include "scheduler/gang_packing.h"

#include <algorithm>

#include "lockstep/status.h"

namespace lockstep::scheduling {
namespace {

WorkerSlots limit_to_missing(const WaitingGang& gang, WorkerSlots slots) {
  return {slots.worker_id, std::min(slots.slot_count, gang.count_missing_slots())};
}

/// A ready gang evicts the tasks on the slots that it takes, so a lender keeps those to which it has no
/// right.
const WorkerRanking& get_donor_slots(const WaitingGang& gang, const Reservation& donor) {
  const EffectivePriority priority = gang.reservation.priority;
  const bool borrows = gang.request.is_ready && !donor.is_ready;
  if (borrows && donor.priority > priority) return donor.idle_slots;
  const bool keeps_own_tasks =
      (borrows && donor.priority == priority) || !donor.job->guaranteed_tasks.empty();
  return keeps_own_tasks ? donor.lendable_slots : donor.slots;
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
    reserve_up_to(worker_id, gang.slot_count);
  for (const WorkerSlots& node : gang.previous_slots) reserve_up_to(node.worker_id, node.slot_count);
  reserve_from_ranking(gang, tier.free_slots,
                       [&](WorkerSlots slots) { ledger.reserve_free_slots(gang.reservation, slots); });
}

void reserve_donor_slots(SlotLedger& ledger, WaitingGang& gang, const WorkerTier& tier, Reservation& donor) {
  if (gang.count_missing_slots() == 0) return;
  for (const WorkerSlots& slots : get_donor_slots(gang, donor).list_descending()) {
    if (!tier.contains(slots.worker_id)) continue;
    ledger.transfer_slots(donor, gang.reservation, limit_to_missing(gang, slots));
    if (gang.count_missing_slots() == 0) return;
  }
}

/// Takes the youngest tasks, which lose the least work. The oldest therefore finish even if gangs keep
/// arriving.
void reserve_task_slots(SlotLedger& ledger, WaitingGang& gang, const WorkerTable& workers,
                        const WorkerTier& tier, EffectivePriority priority) {
  std::vector<std::pair<AllocationId, WorkerId>> tasks;
  for (const auto& [count, worker_id] : tier.task_slots_by_priority.at(priority).get_entries()) {
    for (const AllocationId task : workers.find_worker(worker_id)->tasks_by_priority.at(priority))
      tasks.emplace_back(task, worker_id);
  }
  std::ranges::sort(tasks, std::greater());
  tasks.resize(std::min<size_t>(tasks.size(), gang.count_missing_slots()));
  WorkerRanking selected_slots;
  for (const auto& [task, worker_id] : tasks) selected_slots.add_count(worker_id, 1);
  for (const WorkerSlots& slots : selected_slots.list_descending())
    ledger.reserve_task_slots(gang.reservation, slots, priority);
}

/// Raises the reservation's slots on one worker of `tier` to `node.slot_count`.
void reserve_node(SlotLedger& ledger, WaitingGang& gang, const WorkerTier& tier,
                  std::span<Reservation* const> donors, WorkerSlots node) {
  Reservation& reservation = gang.reservation;
  const auto select_slots = [&](const WorkerRanking& source) {
    const uint32_t held_count = std::min(node.slot_count, reservation.slots.get_count(node.worker_id));
    return WorkerSlots{node.worker_id,
                       std::min(node.slot_count - held_count, source.get_count(node.worker_id))};
  };
  if (const WorkerSlots slots = select_slots(tier.free_slots); slots.slot_count > 0)
    ledger.reserve_free_slots(reservation, slots);
  for (Reservation* donor : donors) {
    if (const WorkerSlots slots = select_slots(get_donor_slots(gang, *donor)); slots.slot_count > 0)
      ledger.transfer_slots(*donor, reservation, slots);
  }
  const auto& levels = tier.task_slots_by_priority;
  for (auto level = levels.begin(); level != levels.end() && level->first < reservation.priority;) {
    const EffectivePriority priority = level->first;
    if (const WorkerSlots slots = select_slots(level->second); slots.slot_count > 0)
      ledger.reserve_task_slots(reservation, slots, priority);
    level = levels.upper_bound(priority);  // The reservation may have erased `level`.
  }
}

uint64_t count_slots_in_tier(const WorkerRanking& slots, const WorkerTier& tier) {
  uint64_t count = 0;
  for (const auto& [slot_count, worker_id] : slots.get_entries())
    count += tier.contains(worker_id) ? slot_count : 0;
  return count;
}

std::vector<WorkerOffer> list_offers(const WaitingGang& gang, const SlotSources& sources) {
  std::vector<WorkerOffer> offers;
  for (const WorkerTier& tier : sources.tiers) {
    for (const auto& [count, worker_id] : tier.total_slots.get_entries()) {
      const WorkerOffer offer = make_offer(gang, sources, worker_id);
      if (offer.obtainable_slot_count > 0 && offer.capacity_slot_count > 0) offers.push_back(offer);
    }
  }
  return offers;
}

/// Examines all workers only if those of the reservation are not enough.
RankPacking plan_ranks(const WaitingGang& gang, const SlotSources& sources) {
  std::vector<WorkerOffer> offers;
  for (const auto& [count, worker_id] : gang.reservation.slots.get_entries())
    offers.push_back(make_offer(gang, sources, worker_id));
  const auto holds_whole_ranks = [&](const WorkerOffer& offer) {
    return offer.held_slot_count <= offer.usable_slot_count &&
           offer.held_slot_count % gang.request.rank_resources.core_count == 0;
  };
  if (gang.reservation.slots.get_total() == gang.slot_count && std::ranges::all_of(offers, holds_whole_ranks))
    return {.nodes = gang.reservation.slots.list_descending(), .is_complete = true};
  std::ranges::copy_if(list_offers(gang, sources), std::back_inserter(offers),
                       [](const WorkerOffer& offer) { return offer.held_slot_count == 0; });
  return pack_ranks(std::move(offers), gang.slot_count, gang.request.rank_resources);
}

}  // namespace

WorkerOffer make_offer(const WaitingGang& gang, const SlotSources& sources, WorkerId worker_id,
                       uint32_t extra_slot_count, const DeviceAmounts& released_devices) {
  const WorkerEntry* worker = sources.workers.find_worker(worker_id);
  if (worker == nullptr) return {};
  const uint32_t held_count = gang.reservation.slots.get_count(worker_id);
  uint32_t count = held_count + extra_slot_count;
  for (const WorkerTier& tier : sources.tiers) {
    if (!tier.contains(worker_id)) continue;
    count += tier.free_slots.get_count(worker_id);
    for (const Reservation* donor : sources.donors)
      count += get_donor_slots(gang, *donor).get_count(worker_id);
    for (const auto& [priority, tasks] : tier.task_slots_by_priority)
      count += priority < gang.reservation.priority ? tasks.get_count(worker_id) : 0;
  }
  DeviceAmounts devices = worker->devices;
  devices -= DeviceAmounts(worker->gang_devices) -= released_devices;
  const auto is_donor = [&](const Reservation* other) {
    return std::ranges::count(sources.donors, other) > 0;
  };
  for (const Reservation* other : worker->reservations) {
    if (other != &gang.reservation && !other->is_loading() && !is_donor(other))
      devices -= DeviceAmounts::for_slots(other->rank_resources, other->slots.get_count(worker_id));
  }
  for (const Reservation* other : worker->loading_reservations) {
    if (other != &gang.reservation &&
        !(sources.preempts_loading_donors && is_donor(other) && other->priority <= gang.reservation.priority))
      devices -= other->get_loading_devices(worker_id);
  }
  const RankResources& resources = gang.request.rank_resources;
  return {.worker_id = worker_id,
          .condition = worker->condition,
          .held_slot_count = held_count,
          .obtainable_slot_count = count,
          .usable_slot_count = count_fitting_slots(resources, count, devices),
          .capacity_slot_count = count_fitting_slots(resources, worker->slot_count, worker->devices)};
}

uint64_t count_capacity_slots(const WaitingGang& gang, const WorkerTable& workers,
                              std::span<const WorkerTier> tiers) {
  uint64_t count = 0;
  for (const WorkerTier& tier : tiers) {
    if (gang.needs_only_slots()) {
      count += tier.total_slots.get_total();
      continue;
    }
    for (const auto& [slot_count, worker_id] : tier.total_slots.get_entries())
      count += count_fitting_slots(gang.request.rank_resources, slot_count,
                                   workers.find_worker(worker_id)->devices);
  }
  return count;
}

bool can_complete_reservation(const WaitingGang& gang, const SlotSources& sources) {
  if (!gang.needs_only_slots()) return plan_ranks(gang, sources).is_complete;
  const uint32_t missing_count = gang.count_missing_slots();
  uint64_t available_count = 0;
  for (const WorkerTier& tier : sources.tiers)
    available_count += tier.count_available_slots(gang.reservation.priority);

  // The totals decide most cases without a scan of the donors' workers.
  uint64_t upper_bound = available_count;
  for (const Reservation* donor : sources.donors) upper_bound += get_donor_slots(gang, *donor).get_total();
  if (upper_bound < missing_count) return false;

  for (const Reservation* donor : sources.donors) {
    if (available_count >= missing_count) break;
    for (const WorkerTier& tier : sources.tiers)
      available_count += count_slots_in_tier(get_donor_slots(gang, *donor), tier);
  }
  return available_count >= missing_count;
}

void grow_reservation(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources) {
  if (!gang.needs_only_slots())
    return move_reservation(ledger, gang, sources, plan_ranks(gang, sources).nodes);
  for (const WorkerTier& tier : sources.tiers) {
    if (gang.count_missing_slots() == 0) return;
    reserve_free_slots(ledger, gang, tier);
    for (Reservation* donor : sources.donors) reserve_donor_slots(ledger, gang, tier, *donor);
    const auto has_evictable_tasks = [&] {
      return gang.count_missing_slots() > 0 && !tier.task_slots_by_priority.empty() &&
             tier.task_slots_by_priority.begin()->first < gang.reservation.priority;
    };
    // The tasks that produce its input end before the gang starts, so their slots cost no eviction.
    if (!gang.request.is_ready && has_evictable_tasks())
      ledger.reserve_owner_task_slots(gang.reservation, tier, gang.count_missing_slots());
    while (has_evictable_tasks())
      reserve_task_slots(ledger, gang, sources.workers, tier, tier.task_slots_by_priority.begin()->first);
  }
}

uint32_t count_obtainable_slots(const WaitingGang& gang, const SlotSources& sources, WorkerId worker_id) {
  return make_offer(gang, sources, worker_id).usable_slot_count;
}

uint64_t count_obtainable_slots(const WaitingGang& gang, const SlotSources& sources) {
  uint64_t count = 0;
  if (!gang.needs_only_slots()) {
    for (const WorkerOffer& offer : list_offers(gang, sources)) count += offer.usable_slot_count;
    return count;
  }
  for (const WorkerTier& tier : sources.tiers) {
    count += tier.count_available_slots(gang.reservation.priority) +
             count_slots_in_tier(gang.reservation.slots, tier);
    for (const Reservation* donor : sources.donors)
      count += count_slots_in_tier(get_donor_slots(gang, *donor), tier);
  }
  return count;
}

void move_reservation(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources,
                      std::span<const WorkerSlots> nodes) {
  Reservation& reservation = gang.reservation;
  WorkerRanking excess_slots = reservation.slots;
  for (const WorkerSlots& node : nodes) {
    for (const WorkerTier& tier : sources.tiers) {
      if (tier.contains(node.worker_id)) reserve_node(ledger, gang, tier, sources.donors, node);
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
  const AllocationId allocation_id =
      ledger.allocate_gang({reservation.stage, gang.job, nodes, reservation.rank_resources,
                            reservation.progress, reservation.priority.is_guaranteed});
  decisions.gangs.push_back(
      {allocation_id, reservation.stage, convert_to_ranks(std::move(nodes), reservation.rank_resources)});
}

}  // namespace lockstep::scheduling
