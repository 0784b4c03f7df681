// Chooses the nodes of a loading attempt, and reserves their slots (docs/scheduling.md).
#pragma once

#include "scheduler/gang_packing.h"

namespace lockstep::scheduling {

/// Returns the GPUs and memory of the worker's running and loading attempts.
DeviceAmounts sum_held_devices(const WorkerEntry& worker);

/// Selects few workers for the gang. Requires can_complete_reservation. A loading attempt cannot move, so
/// this takes the slots of tasks of lower priority where a reservation would wait for them to end.
std::vector<WorkerSlots> select_loading_nodes(const WaitingGang& gang, const SlotSources& sources);

/// Selects nodes that also use `predecessor_slots`, unless another attempt is already loading for those.
/// Returns none if the gang does not fit.
std::vector<WorkerSlots> select_shared_nodes(const WaitingGang& gang, const SlotSources& sources,
                                             const WorkerRanking& predecessor_slots);

/// For a gang that cannot complete a reservation: selects nodes that also use the `claimable_slots` of
/// running gangs, of which `preemptible_slots` are a part. It prefers those that the fewest other attempts
/// will need. Returns as many slots as there are, up to the gang's slot_count.
std::vector<WorkerSlots> select_overlapping_nodes(const WaitingGang& gang, const SlotSources& sources,
                                                  const WorkerRanking& claimable_slots,
                                                  const WorkerRanking& preemptible_slots);

/// Counts the slots of the gang's loading nodes that it has reserved or could take from `sources`.
uint32_t count_obtainable_loading_slots(const WaitingGang& gang, const SlotSources& sources);
/// Changes the reservation to exactly those slots.
void reserve_loading_slots(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources);

}  // namespace lockstep::scheduling
