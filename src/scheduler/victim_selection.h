// Chooses the running gangs that are preempted for a waiting one.
#pragma once

#include "scheduler/gang_packing.h"

namespace lockstep::scheduling {

/// What a gang loses by a preemption besides its work: the launch, and reading its input and checkpoint.
inline constexpr Duration kRestartDuration = std::chrono::seconds(1);

struct Victim {
  const RunningGang* gang = nullptr;
  bool is_protected = false;               ///< It has been preempted too often without progress.
  const Reservation* producers = nullptr;  ///< Its preemption also releases these slots.
};

/// Whether `claimant` may preempt an unprotected gang of `job` that is beyond its account's guarantee.
bool may_preempt_by_priority(const JobEntry& claimant, const JobEntry& job, const GangProgress& progress);

/// Counts the slots that `gang` could obtain if all of `victims` ended.
uint64_t count_slots_after_preemption(const WaitingGang& gang, const SlotSources& sources,
                                      std::span<const Victim> victims);

/// Returns those of `candidates` whose preemption gives `gang` `slot_count` slots and loses the least work.
/// None of them is superfluous. Returns none if it needs none, or if all together are not enough.
std::vector<Victim> select_victims(const WaitingGang& gang, const SlotSources& sources,
                                   std::vector<Victim> candidates, uint64_t slot_count, TimePoint now);

}  // namespace lockstep::scheduling
