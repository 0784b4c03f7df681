#include "scheduler/victim_selection.h"

#include <algorithm>
#include <functional>

#include "scheduler/loading_placement.h"

namespace lockstep::scheduling {
namespace {

/// Counts the slots that a gang could obtain after a set of running gangs has ended.
class ObtainableSlots {
 public:
  ObtainableSlots(const WaitingGang& gang, const SlotSources& sources)
      : gang_(gang),
        sources_(sources),
        count_(gang.reservation.is_loading() ? count_obtainable_loading_slots(gang, sources)
                                             : count_obtainable_slots(gang, sources)) {}

  uint64_t get_count() const { return count_; }

  void set_ended(const Victim& victim, bool has_ended) {
    for (const WorkerSlots& node : victim.gang->nodes)
      set_released(node, victim.gang->rank_resources, has_ended);
    if (victim.producers == nullptr) return;
    for (const WorkerSlots& node : victim.producers->slots.list_descending())
      set_released(node, {}, has_ended);
  }

 private:
  struct Release {
    uint32_t slot_count = 0;
    DeviceAmounts devices;
  };

  void set_released(WorkerSlots node, const RankResources& resources, bool is_released) {
    if (std::ranges::none_of(sources_.tiers, std::bind_front(is_in_tier, node.worker_id))) return;
    Release& release = releases_[node.worker_id];
    count_ -= count_worker_slots(node.worker_id, release);
    const DeviceAmounts devices = DeviceAmounts::for_slots(resources, node.slot_count);
    release.slot_count =
        is_released ? release.slot_count + node.slot_count : release.slot_count - node.slot_count;
    is_released ? release.devices += devices : release.devices -= devices;
    count_ += count_worker_slots(node.worker_id, release);
  }

  uint32_t count_worker_slots(WorkerId worker_id, const Release& release) const {
    const WorkerOffer offer = make_offer(gang_, sources_, worker_id, release.slot_count, release.devices);
    if (!gang_.reservation.is_loading()) return offer.usable_slot_count;
    return std::min(offer.obtainable_slot_count, gang_.reservation.loading_slots.get_count(worker_id));
  }

  const WaitingGang& gang_;
  const SlotSources& sources_;
  uint64_t count_;
  std::unordered_map<WorkerId, Release> releases_;
};

}  // namespace

bool may_preempt_by_priority(const JobEntry& claimant, const JobEntry& job, const GangProgress& progress) {
  // Without an account, no administrator has approved the claimant's priority.
  return job.policy.priority < claimant.policy.priority && !progress.is_last_attempt &&
         (progress.has_checkpoint || job.policy.priority < 0 || claimant.account != nullptr);
}

uint64_t count_slots_after_preemption(const WaitingGang& gang, const SlotSources& sources,
                                      std::span<const Victim> victims) {
  ObtainableSlots slots(gang, sources);
  for (const Victim& victim : victims) slots.set_ended(victim, true);
  return slots.get_count();
}

std::vector<Victim> select_victims(const WaitingGang& gang, const SlotSources& sources,
                                   std::vector<Victim> candidates, uint64_t slot_count, TimePoint now) {
  if (candidates.empty()) return {};
  ObtainableSlots slots(gang, sources);
  if (slots.get_count() >= slot_count) return {};
  const uint64_t missing_count = slot_count - slots.get_count();
  uint64_t candidate_slot_count = 0;
  for (const Victim& victim : candidates)
    candidate_slot_count +=
        victim.gang->slot_count + (victim.producers ? victim.producers->slots.get_total() : 0);
  if (gang.needs_only_slots() && candidate_slot_count < missing_count) return {};

  std::ranges::stable_sort(candidates, {}, [&](const Victim& victim) {
    const RunningGang& other = *victim.gang;
    const double lost_slot_seconds = other.slot_count * to_seconds(now - other.save_time + kRestartDuration);
    return std::tuple(
        other.progress.is_last_attempt, victim.is_protected,
        other.job->policy.priority >= gang.job->policy.priority, !other.progress.has_checkpoint,
        lost_slot_seconds / static_cast<double>(std::min<uint64_t>(other.slot_count, missing_count)));
  });
  size_t count = 0;
  while (slots.get_count() < slot_count) {
    if (count == candidates.size()) return {};
    slots.set_ended(candidates[count++], true);
  }
  std::vector<Victim> victims;
  while (count-- > 0) {
    slots.set_ended(candidates[count], false);
    if (slots.get_count() >= slot_count) continue;
    slots.set_ended(candidates[count], true);
    victims.push_back(candidates[count]);
  }
  return victims;
}

}  // namespace lockstep::scheduling
