#include "scheduler/loading_placement.h"

#include <algorithm>
#include <functional>

#include "scheduler/node_layout.h"

namespace lockstep::scheduling {
namespace {

/// The offer's held_slot_count, by which pack_ranks breaks ties, counts the slots that cost no eviction.
WorkerOffer make_loading_offer(const WaitingGang& gang, const SlotSources& sources, WorkerId worker_id,
                               uint32_t predecessor_slot_count) {
  const WorkerEntry& worker = *sources.workers.find_worker(worker_id);
  uint32_t shared_count = predecessor_slot_count;
  for (const Reservation* other : worker.loading_reservations) {
    const uint32_t awaited_count =
        other->loading_slots.get_count(worker_id) - other->slots.get_count(worker_id);
    shared_count -= std::min(shared_count, awaited_count);
  }
  WorkerOffer offer = make_offer(gang, sources, worker_id, shared_count);
  offer.held_slot_count = gang.reservation.idle_slots.get_count(worker_id) + shared_count +
                          std::max<int64_t>(worker.count_unclaimed_slots(), 0);
  if (offer.held_slot_count >= std::min(offer.usable_slot_count, gang.slot_count)) return offer;
  for (const auto& [priority, tasks] : worker.tasks_by_priority) {
    if (!tasks.empty()) offer.oldest_task_id = std::min(offer.oldest_task_id, tasks.begin()->value);
  }
  return offer;
}

/// Returns the nodes in the order of their workers, or none.
std::vector<WorkerSlots> pack_offers(const WaitingGang& gang, std::vector<WorkerOffer> offers) {
  RankPacking packing = pack_ranks(std::move(offers), gang.slot_count, gang.request.rank_resources);
  if (!packing.is_complete) return {};
  std::ranges::sort(packing.nodes, {}, &WorkerSlots::worker_id);
  return std::move(packing.nodes);
}

std::vector<WorkerOffer> list_loading_offers(const WaitingGang& gang, const SlotSources& sources,
                                             const WorkerRanking& predecessor_slots) {
  std::vector<WorkerOffer> offers;
  for (const WorkerTier& tier : sources.tiers) {
    for (const auto& [count, worker_id] : tier.total_slots.get_entries())
      offers.push_back(make_loading_offer(gang, sources, worker_id, predecessor_slots.get_count(worker_id)));
  }
  for (const auto& [count, worker_id] : gang.reservation.slots.get_entries()) {
    if (std::ranges::none_of(sources.tiers, std::bind_front(is_in_tier, worker_id)))
      offers.push_back(make_offer(gang, sources, worker_id));
  }
  return offers;
}

std::vector<WorkerSlots> list_obtainable_loading_slots(const WaitingGang& gang, const SlotSources& sources) {
  std::vector<WorkerSlots> nodes;
  for (const auto& [count, worker_id] : gang.reservation.loading_slots.get_entries())
    nodes.push_back({worker_id, std::min(count, make_offer(gang, sources, worker_id).obtainable_slot_count)});
  return nodes;
}

}  // namespace

DeviceAmounts sum_held_devices(const WorkerEntry& worker) {
  DeviceAmounts devices = worker.gang_devices;
  for (const Reservation* reservation : worker.loading_reservations)
    devices += reservation->get_loading_devices(worker.worker_id);
  return devices;
}

std::vector<WorkerSlots> select_loading_nodes(const WaitingGang& gang, const SlotSources& sources) {
  std::vector<WorkerSlots> nodes = match_previous_nodes(gang, sources);
  if (nodes.empty()) nodes = pack_offers(gang, list_loading_offers(gang, sources, {}));
  return nodes;
}

std::vector<WorkerSlots> select_shared_nodes(const WaitingGang& gang, const SlotSources& sources,
                                             const WorkerRanking& predecessor_slots) {
  std::vector<WorkerOffer> offers = list_loading_offers(gang, sources, predecessor_slots);
  std::vector<WorkerOffer> predecessor_offers;
  std::ranges::copy_if(offers, std::back_inserter(predecessor_offers), [&](const WorkerOffer& offer) {
    return predecessor_slots.get_count(offer.worker_id) > 0;
  });
  std::vector<WorkerSlots> nodes = pack_offers(gang, std::move(predecessor_offers));
  return nodes.empty() ? pack_offers(gang, std::move(offers)) : nodes;
}

std::vector<WorkerSlots> select_overlapping_nodes(const WaitingGang& gang, const SlotSources& sources,
                                                  const WorkerRanking& claimable_slots,
                                                  const WorkerRanking& preemptible_slots) {
  std::vector<std::tuple<WorkerCondition, int64_t, uint32_t, WorkerId>> workers;
  for (const WorkerTier& tier : sources.tiers) {
    for (const auto& [slot_count, worker_id] : tier.total_slots.get_entries()) {
      const WorkerEntry& worker = *sources.workers.find_worker(worker_id);
      int64_t excess_count =
          int64_t{worker.gang_slot_count} - preemptible_slots.get_count(worker_id) - slot_count;
      for (const Reservation* other : worker.loading_reservations)
        excess_count += other->loading_slots.get_count(worker_id);
      workers.emplace_back(worker.condition, excess_count, worker.gang_slot_count, worker_id);
    }
  }
  std::ranges::sort(workers);
  std::vector<WorkerSlots> nodes;
  uint32_t missing_count = gang.slot_count;
  for (const auto& [condition, excess_count, gang_slot_count, worker_id] : workers) {
    const WorkerOffer offer = make_offer(gang, sources, worker_id, claimable_slots.get_count(worker_id));
    const uint32_t count = std::min(offer.usable_slot_count, missing_count);
    if (count > 0) nodes.push_back({worker_id, count});
    missing_count -= count;
    if (missing_count == 0) break;
  }
  std::ranges::sort(nodes, {}, &WorkerSlots::worker_id);
  return nodes;
}

uint32_t count_obtainable_loading_slots(const WaitingGang& gang, const SlotSources& sources) {
  uint32_t count = 0;
  for (const WorkerSlots& node : list_obtainable_loading_slots(gang, sources)) count += node.slot_count;
  return count;
}

void reserve_loading_slots(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources) {
  std::vector<WorkerSlots> nodes = list_obtainable_loading_slots(gang, sources);
  if (!gang.request.is_ready) {
    // It evicts no task for the slots that its predecessor will release.
    const WorkerRanking predecessor_slots = ledger.list_predecessor_slots(*gang.job);
    for (auto& [worker_id, slot_count] : nodes) {
      const int64_t remaining_count = int64_t{gang.reservation.loading_slots.get_count(worker_id)} -
                                      predecessor_slots.get_count(worker_id);
      const int64_t idle_count =
          gang.reservation.slots.get_count(worker_id) +
          std::max<int64_t>(sources.workers.find_worker(worker_id)->count_unclaimed_slots(), 0);
      slot_count = std::min<int64_t>(slot_count, std::max(remaining_count, idle_count));
    }
  }
  const auto is_unchanged = [&](const WorkerSlots& node) {
    return gang.reservation.slots.get_count(node.worker_id) == node.slot_count;
  };
  uint64_t count = 0;
  for (const WorkerSlots& node : nodes) count += node.slot_count;
  if (count != gang.reservation.slots.get_total() || !std::ranges::all_of(nodes, is_unchanged))
    move_reservation(ledger, gang, sources, nodes);
}

}  // namespace lockstep::scheduling
