#include "scheduler/rank_packing.h"

#include <algorithm>
#include <tuple>

namespace lockstep::scheduling {

RankPacking pack_ranks(std::vector<WorkerOffer> offers, uint32_t slot_count, const RankResources& resources) {
  // Of the workers that fit the whole gang, the smallest is the best. Of the others, the largest is.
  std::ranges::sort(offers, {}, [slot_count](const WorkerOffer& offer) {
    return std::tuple(offer.condition, -int64_t{std::min(offer.usable_slot_count, slot_count)},
                      -int64_t{offer.held_slot_count}, ~offer.oldest_task_id, offer.usable_slot_count,
                      offer.worker_id);
  });
  WorkerRanking selected_slots;
  uint32_t missing_count = slot_count;
  for (const WorkerOffer& offer : offers) {
    const uint32_t count = std::min(offer.usable_slot_count, missing_count);
    selected_slots.add_count(offer.worker_id, count);
    missing_count -= count;
  }
  const bool is_complete = missing_count == 0;

  // Any worker may be the first to fit the remaining ranks. They claim their slots on each, or smaller
  // requests would keep taking what becomes free there. No request is smaller than one core and one GPU.
  const bool is_smallest_request = resources == RankResources{.gpu_count = 1};
  for (const WorkerOffer& offer : offers) {
    const uint32_t partial_count =
        std::min(offer.obtainable_slot_count, offer.capacity_slot_count) - offer.usable_slot_count;
    const uint32_t count = std::min(missing_count, partial_count);
    selected_slots.add_count(offer.worker_id, count);
    if (is_smallest_request) missing_count -= count;
  }
  return {selected_slots.list_descending(), is_complete};
}

uint32_t count_fitting_slots(const RankResources& resources, uint32_t slot_count,
                             const DeviceAmounts& devices) {
  return resources.core_count *
         resources.count_fitting_ranks(slot_count, devices.gpu_count, devices.memory_bytes);
}

std::vector<WorkerSlots> convert_to_slots(std::vector<WorkerSlots> ranks, const RankResources& resources) {
  for (WorkerSlots& node : ranks) node.slot_count *= resources.core_count;
  return ranks;
}

std::vector<WorkerSlots> convert_to_ranks(std::vector<WorkerSlots> slots, const RankResources& resources) {
  for (WorkerSlots& node : slots) node.slot_count /= resources.core_count;
  return slots;
}

}  // namespace lockstep::scheduling
