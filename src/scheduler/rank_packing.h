// Packs ranks that need several slots, GPUs or memory, all of which must be on one worker.
#pragma once

#include "scheduler/worker_table.h"

namespace lockstep::scheduling {

/// What one worker can give to one gang.
struct WorkerOffer {
  WorkerId worker_id;
  WorkerCondition condition;
  uint32_t held_slot_count = 0;
  uint32_t obtainable_slot_count = 0;  ///< Includes the held slots.
  uint32_t usable_slot_count = 0;      ///< The obtainable slots of whole ranks that could start now.
  uint32_t capacity_slot_count = 0;    ///< What usable_slot_count would be on an idle worker.
  /// The AllocationId of its oldest task, if a loading gang would evict it. The oldest tasks should finish.
  uint64_t oldest_task_id = UINT64_MAX;
};

struct RankPacking {
  std::vector<WorkerSlots> nodes;
  bool is_complete = false;  ///< Otherwise some of the slots are for ranks that still lack a resource.
};

/// Selects `slot_count` slots for ranks with `resources`, on few workers. An incomplete packing
/// can have more slots or fewer.
RankPacking pack_ranks(std::vector<WorkerOffer> offers, uint32_t slot_count, const RankResources& resources);

/// Counts the slots of the whole ranks that fit into `slot_count` slots and `devices`.
uint32_t count_fitting_slots(const RankResources& resources, uint32_t slot_count,
                             const DeviceAmounts& devices);

std::vector<WorkerSlots> convert_to_slots(std::vector<WorkerSlots> ranks, const RankResources& resources);
std::vector<WorkerSlots> convert_to_ranks(std::vector<WorkerSlots> slots, const RankResources& resources);

}  // namespace lockstep::scheduling
