// Chooses the slots of one gang. Every gang first completes a reservation, which then becomes its allocation.
#pragma once

#include <span>

#include "scheduler/rank_packing.h"
#include "scheduler/wait_queues.h"

namespace lockstep::scheduling {

/// Where a gang may take slots: free ones, those of `donors` and those of tasks of lower priority.
struct SlotSources {
  const WorkerTable& workers;
  std::span<const WorkerTier> tiers;     ///< In order of preference.
  std::span<Reservation* const> donors;  ///< In order of preference.
  bool preempts_loading_donors = false;  ///< Whether the GPUs and memory of their attempts are available.
};

/// Counts `extra_slot_count` further slots of the worker as obtainable, and `released_devices` of its gangs.
WorkerOffer make_offer(const WaitingGang& gang, const SlotSources& sources, WorkerId worker_id,
                       uint32_t extra_slot_count = 0, const DeviceAmounts& released_devices = {});

/// Counts the slots that the gang's ranks could use if the workers of `tiers` ran nothing.
uint64_t count_capacity_slots(const WaitingGang& gang, const WorkerTable& workers,
                              std::span<const WorkerTier> tiers);

/// Returns whether grow_reservation would complete the reservation.
bool can_complete_reservation(const WaitingGang& gang, const SlotSources& sources);

/// Reserves as many of the missing slots as `sources` have, on few workers.
void grow_reservation(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources);

/// Counts the slots of the worker that the gang has reserved or could take from `sources`, for whole ranks
/// whose GPUs and memory are available too.
uint32_t count_obtainable_slots(const WaitingGang& gang, const SlotSources& sources, WorkerId worker_id);
/// Sums those counts over the workers of `sources.tiers`.
uint64_t count_obtainable_slots(const WaitingGang& gang, const SlotSources& sources);

/// Changes the reservation to exactly `nodes`, each of which is within count_obtainable_slots.
void move_reservation(SlotLedger& ledger, WaitingGang& gang, const SlotSources& sources,
                      std::span<const WorkerSlots> nodes);

/// Returns the reservation's slots on workers that are not healthy, the worst worker first.
std::vector<WorkerSlots> list_unhealthy_slots(const Reservation& reservation);

/// Exchanges slots on the reservation's least used workers for free slots of `freed_workers`, wherever that
/// concentrates it. Repeated as tasks end, this moves a reservation onto whole workers without any eviction.
void compact_reservation(SlotLedger& ledger, Reservation& reservation,
                         std::span<const WorkerId> freed_workers);

/// Evicts the borrowers of the complete reservation and turns it into an allocation of `nodes`.
void allocate_reservation(SlotLedger& ledger, WaitingGang& gang, std::vector<WorkerSlots> nodes,
                          SchedulingDecisions& decisions);

}  // namespace lockstep::scheduling
