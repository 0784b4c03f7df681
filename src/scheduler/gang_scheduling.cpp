// The part of a SchedulingPass that reserves slots for gangs and starts them.
#include <algorithm>

#include "scheduler/loading_placement.h"
#include "scheduler/node_layout.h"
#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {

std::span<const WorkerTier> SchedulingPass::select_tiers(const WaitingGang& gang,
                                                         bool accepts_degraded) const {
  const std::span<const WorkerTier> tiers = gang.job->pool->tiers;
  size_t tier_count = accepts_degraded ? 2 : 1;
  while (tier_count < WorkerPool::kUnreachableTier &&
         count_capacity_slots(gang, workers_, tiers.first(tier_count)) < gang.slot_count)
    ++tier_count;
  return tiers.first(tier_count);
}

bool SchedulingPass::has_waiting_producer_gang(StageKey stage) const {
  return std::any_of(
      queues_.gangs.lower_bound({stage.job_id, 0}), queues_.gangs.find(stage),
      [](const auto& entry) { return entry.second.request.is_ready || entry.second.request.reserves_slots; });
}

std::optional<GangWaitState> SchedulingPass::find_ineligibility(const WaitingGang& gang) const {
  const GangRequest& request = gang.request;
  if (!request.is_ready && (!request.reserves_slots || has_waiting_producer_gang(gang.reservation.stage))) {
    return GangWaitState::kInputUnavailable;
  }
  const WaitingGang* producers = queues_.find_producers(gang);
  if (gang.slot_count > count_capacity_slots(gang, workers_, gang.job->pool->get_live_tiers()) ||
      (producers != nullptr &&
       gang.slot_count + producers->slot_count > gang.job->pool->get_live_slot_count()))
    return GangWaitState::kExceedsLiveCapacity;
  if (gang.slot_count + count_input_slots(gang) > gang.job->pool->get_live_slot_count())
    return GangWaitState::kExceedsSpareCapacity;
  return std::nullopt;
}

void SchedulingPass::serve_gang(WaitingGang& gang) {
  std::erase(later_reservations_, &gang.reservation);
  WaitingGang* producers = queues_.find_producers(gang);
  if (producers != nullptr) std::erase(later_reservations_, &producers->reservation);
  unserved_guaranteed_slot_count_ -= gang.guaranteed_slot_count;
  if (gang.reservation.is_loading()) return serve_loading_gang(gang);
  resize_gang(gang);
  if (producers != nullptr) producers->reservation.priority = gang.reservation.priority;
  if (const std::optional<GangWaitState> state = find_ineligibility(gang)) {
    gang.blocked_time.reset();
    return suspend_gang(gang, *state);
  }
  if (!gang.blocked_time) gang.blocked_time = now_;
  std::vector<Reservation*> donors = list_donors(gang, /*borrows=*/false);
  SlotSources sources{workers_, select_tiers(gang, now_ - *gang.blocked_time >= options_.avoidance_timeout),
                      donors};
  const bool loads = gang.request.can_load && !gang.request.is_ready;
  if (loads && try_follow_predecessor(gang, sources)) return;
  // The ranks choose first, because any slot suits a task.
  if (producers != nullptr && !can_complete_reservation(gang, sources))
    ledger_.clear_reservation(producers->reservation);
  if (can_complete_gang(gang, sources)) return complete_gang(gang, sources);
  if (loads && try_load_on_used_slots(gang, sources)) return;
  if (gang.request.is_ready && !(unready_reservations_.empty() && later_reservations_.empty())) {
    sources.donors = donors = list_donors(gang, /*borrows=*/true);
    if (try_borrow_slots(gang, sources)) return;
  }
  if (may_accumulate(gang)) {
    accumulate_slots(gang, sources);
  } else if (!try_backfill(gang, sources.tiers)) {
    suspend_gang(gang, GangWaitState::kQueued);
  }
}

void SchedulingPass::suspend_gang(WaitingGang& gang, GangWaitState state) {
  gang.state = state;
  gang.preemption_start_time.reset();
  ledger_.clear_reservation(gang.reservation);
  if (WaitingGang* producers = queues_.find_producers(gang))
    ledger_.clear_reservation(producers->reservation);
}

bool SchedulingPass::can_complete_gang(const WaitingGang& gang, const SlotSources& sources) const {
  if (!can_complete_reservation(gang, sources) || !can_complete_producers(gang, sources.donors)) return false;
  const uint32_t input_slot_count = count_input_slots(gang);
  return input_slot_count == 0 ||
         gang.slot_count + input_slot_count <= gang.job->pool->count_slots_without_gangs();
}

bool SchedulingPass::try_borrow_slots(WaitingGang& gang, SlotSources sources) {
  const std::span<Reservation* const> donors = sources.donors;
  if (!can_complete_gang(gang, sources)) {
    sources.preempts_loading_donors = true;
    if (gang.needs_only_slots() || std::ranges::none_of(donors, &Reservation::is_loading) ||
        !can_complete_gang(gang, sources))
      return false;
  }
  std::vector<Reservation*> victims;
  std::ranges::copy_if(donors, std::back_inserter(victims), [&](const Reservation* donor) {
    return donor->priority <= gang.reservation.priority;
  });
  complete_gang(gang, sources);
  if (sources.preempts_loading_donors) preempt_loading_donors(decisions_.gangs.back(), victims);
  return true;
}

void SchedulingPass::complete_gang(WaitingGang& gang, const SlotSources& sources) {
  if (gang.request.can_load && !gang.request.is_ready)
    return start_loading(gang, sources, select_loading_nodes(gang, sources));
  const bool held_slots = !gang.reservation.slots.empty();
  const bool lacked_slots = gang.count_missing_slots() > 0;
  std::vector<WorkerSlots> nodes;
  if (gang.request.is_ready || lacked_slots) nodes = match_previous_nodes(gang, sources);
  if (!nodes.empty()) move_reservation(ledger_, gang, sources, nodes);
  grow_reservation(ledger_, gang, sources);
  if (held_slots && gang.needs_only_slots() && !gang.request.is_retry)
    compact_reservation(ledger_, gang.reservation, freed_workers_);
  if (WaitingGang* producers = queues_.find_producers(gang))
    reserve_producer_slots(*producers, sources.donors);
  if (!gang.request.is_ready) {
    gang.blocked_time.reset();
    gang.was_complete = true;
    if (lacked_slots || gang.state != GangWaitState::kReserved)
      decisions_.reservations.push_back(
          {{},
           gang.reservation.stage,
           convert_to_ranks(gang.reservation.slots.list_descending(), gang.request.rank_resources)});
    admit_gang(gang, GangWaitState::kReserved);
    return;
  }
  start_gang(gang, nodes.empty() ? order_reserved_workers(gang) : std::move(nodes));
}

void SchedulingPass::start_gang(WaitingGang& gang, std::vector<WorkerSlots> nodes) {
  ledger_.set_loading_slots(gang.reservation, {});
  allocate_reservation(ledger_, gang, std::move(nodes), decisions_);
  queues_.gangs.erase(decisions_.gangs.back().stage);
}

void SchedulingPass::admit_gang(WaitingGang& gang, GangWaitState state) {
  gang.state = state;
  if (!gang.admission_number) gang.admission_number = ++queues_.admission_count;
  if (!gang.request.is_ready) unready_reservations_.push_back(&gang.reservation);
}

bool SchedulingPass::may_admit(const WaitingGang& gang) const {
  if (gang.admission_number || gang.request.is_retry || gang.guaranteed_slot_count > 0) return true;
  return decisions_.evictions.empty() &&
         std::none_of(blocked_task_jobs_.begin(), blocked_task_jobs_.end(), [&](const JobEntry* job) {
           return job->pool == gang.job->pool && job->share != gang.job->share;
         });
}

void SchedulingPass::accumulate_slots(WaitingGang& gang, const SlotSources& sources) {
  grow_reservation(ledger_, gang, sources);
  WaitingGang* producers = queues_.find_producers(gang);
  if (producers != nullptr && can_complete_reservation(gang, sources))
    reserve_producer_slots(*producers, sources.donors);
  admit_gang(gang, GangWaitState::kAccumulating);
  SlotSources all_sources = sources;
  all_sources.preempts_loading_donors = true;
  const uint64_t slot_count = gang.slot_count + count_producer_slots(gang) + count_input_slots(gang) -
                              (producers == nullptr ? 0 : producers->reservation.slots.get_total());
  const bool preempts =
      gang.request.is_ready && preempt_gangs(gang, all_sources, slot_count, gang.preemption_start_time);
  accumulations_.push_back({&gang, preempts ? 0 : compute_backfill_budget(gang)});
}

uint64_t SchedulingPass::compute_backfill_budget(WaitingGang& gang) const {
  const GangRequest& request = gang.request;
  const bool is_urgent = (request.reserves_slots || request.is_retry) && !request.was_preempted;
  if (is_urgent || !request.is_ready || gang.reservation.priority.is_guaranteed || !gang.needs_only_slots() ||
      count_producer_slots(gang) > 0)
    return 0;
  std::erase_if(gang.backfilled_gangs,
                [&](AllocationId other) { return ledger_.get_slot_count(other) == 0; });
  uint64_t backfilled_slot_count = 0;
  for (const AllocationId other : gang.backfilled_gangs)
    backfilled_slot_count += ledger_.get_slot_count(other);
  if (backfilled_slot_count >= gang.count_missing_slots()) return 0;
  const uint64_t limit = std::min(static_cast<uint64_t>(options_.backfill_fraction * gang.slot_count),
                                  gang.job->pool->get_live_slot_count() - gang.slot_count);
  return limit - std::min(limit, backfilled_slot_count);
}

bool SchedulingPass::try_backfill(WaitingGang& gang, std::span<const WorkerTier> tiers) {
  if (!gang.request.is_ready) return false;
  for (auto& [blocked_gang, backfill_slot_budget] : accumulations_) {
    const std::array donors{&blocked_gang->reservation};
    if (gang.slot_count > backfill_slot_budget ||
        gang.reservation.priority < blocked_gang->reservation.priority ||
        !can_complete_gang(gang, {workers_, tiers, donors}))
      continue;
    backfill_slot_budget -= gang.slot_count;
    complete_gang(gang, {workers_, tiers, donors});
    blocked_gang->backfilled_gangs.push_back(decisions_.gangs.back().allocation_id);
    return true;
  }
  return false;
}

}  // namespace lockstep::scheduling
