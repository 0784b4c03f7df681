// The part of a SchedulingPass that reserves slots for gangs and starts them.
#include <algorithm>

#include "scheduler/loading_placement.h"
#include "scheduler/node_layout.h"
#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {
namespace {

/// Whether the blocked gang `earlier` accumulates what `later` waits for. Otherwise gangs behind both could
/// keep taking it. A larger rank claims nothing on the workers that are too small for it.
bool claims_resources_of(const WaitingGang& earlier, const WaitingGang& later) {
  const RankResources& first = earlier.request.rank_resources;
  const RankResources& second = later.request.rank_resources;
  return earlier.job->pool == later.job->pool && first.core_count <= second.core_count &&
         first.gpu_count <= second.gpu_count && first.memory_bytes <= second.memory_bytes;
}

}  // namespace

std::span<const WorkerTier> SchedulingPass::select_tiers(const WaitingGang& gang,
                                                         bool accepts_degraded) const {
  const std::span<const WorkerTier> tiers = gang.job->pool->tiers;
  size_t tier_count = accepts_degraded ? 2 : 1;
  while (tier_count < WorkerPool::kUnreachableTier &&
         count_capacity_slots(gang, workers_, tiers.first(tier_count)) < gang.slot_count)
    ++tier_count;
  return tiers.first(tier_count);
}

uint64_t SchedulingPass::count_usable_slots(const WaitingGang& gang) const {
  const std::span<const WorkerTier> tiers = gang.job->pool->tiers;
  // A gang that has had its slots does not wait for other jobs again.
  const bool starts_at_once =
      gang.request.is_ready && (gang.request.is_retry || gang.was_complete || gang.request.shrinks_at_once);
  uint64_t count = starts_at_once
                       ? count_obtainable_slots(gang, {workers_, tiers.first(1), later_reservations_})
                       : count_capacity_slots(gang, workers_, tiers.first(1));
  for (const auto& [severity, worker_id] : tiers[WorkerPool::kDegradedTier].severities.get_entries()) {
    // A gang that needs a worker for its minimum gains nothing by using only some of its slots.
    if (severity >= gang.request.shrink_severity &&
        count >= gang.convert_to_slots(gang.request.minimum_rank_count))
      break;
    const WorkerEntry& worker = workers_.get_worker(worker_id);
    count += starts_at_once
                 ? count_obtainable_slots(gang, {workers_, tiers, later_reservations_}, worker_id)
                 : count_fitting_slots(gang.request.rank_resources, worker.slot_count, worker.devices);
  }
  return count;
}

void SchedulingPass::resize_gang(WaitingGang& gang) {
  const GangRequest& request = gang.request;
  if (request.minimum_rank_count > 0) {
    const uint64_t usable_count = count_usable_slots(gang);
    const uint64_t rank_count = (usable_count - std::min(usable_count, count_producer_slots(gang))) /
                                request.rank_resources.core_count;
    gang.slot_count = std::clamp<uint64_t>(rank_count * request.rank_resources.core_count,
                                           gang.convert_to_slots(request.minimum_rank_count),
                                           gang.convert_to_slots(request.rank_count));
  }
  release_unhealthy_slots(gang);
}

void SchedulingPass::release_unhealthy_slots(WaitingGang& gang) {
  const std::vector<WorkerSlots> unhealthy_slots = list_unhealthy_slots(gang.reservation);
  if (unhealthy_slots.empty()) return;
  const SlotSources healthy_sources{workers_, std::span(gang.job->pool->tiers).first(1)};
  uint64_t obtainable_count = count_obtainable_slots(gang, healthy_sources);
  for (const WorkerSlots& slots : unhealthy_slots) obtainable_count += slots.slot_count;
  for (const WorkerSlots& slots : unhealthy_slots) {
    if (obtainable_count <= gang.slot_count) break;
    const uint32_t count = std::min<uint64_t>(slots.slot_count, obtainable_count - gang.slot_count);
    ledger_.unreserve_slots(gang.reservation, {slots.worker_id, count});
    obtainable_count -= count;
  }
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
  return std::nullopt;
}

void SchedulingPass::serve_gang(WaitingGang& gang) {
  std::erase(later_reservations_, &gang.reservation);
  WaitingGang* producers = queues_.find_producers(gang);
  if (producers != nullptr) std::erase(later_reservations_, &producers->reservation);
  if (gang.reservation.is_loading()) return serve_loading_gang(gang);
  resize_gang(gang);
  if (const std::optional<GangWaitState> state = find_ineligibility(gang)) {
    gang.blocked_time.reset();
    return suspend_gang(gang, *state);
  }
  if (!gang.blocked_time) gang.blocked_time = now_;
  const SlotSources sources{workers_,
                            select_tiers(gang, now_ - *gang.blocked_time >= options_.avoidance_timeout),
                            later_reservations_};
  if (gang.request.can_load && !gang.request.is_ready && try_follow_predecessor(gang, sources)) return;
  // The ranks choose first, because any slot suits a task.
  if (producers != nullptr && !can_complete_reservation(gang, sources))
    ledger_.clear_reservation(producers->reservation);
  if (can_complete_gang(gang, sources)) return complete_gang(gang, sources);
  if (gang.request.is_ready && try_displace_gangs(gang, sources.tiers)) return;
  if (may_accumulate(gang)) {
    accumulate_slots(gang, sources);
  } else if (!try_backfill(gang, sources.tiers)) {
    suspend_gang(gang, GangWaitState::kQueued);
  }
}

void SchedulingPass::suspend_gang(WaitingGang& gang, GangWaitState state) {
  gang.state = state;
  ledger_.clear_reservation(gang.reservation);
  if (WaitingGang* producers = queues_.find_producers(gang))
    ledger_.clear_reservation(producers->reservation);
}

bool SchedulingPass::can_complete_gang(const WaitingGang& gang, const SlotSources& sources) const {
  return can_complete_reservation(gang, sources) && can_complete_producers(gang, sources.donors);
}

std::vector<Reservation*> SchedulingPass::list_overtaken_reservations(const WaitingGang& gang) const {
  std::vector<Reservation*> donors = later_reservations_;
  std::ranges::copy_if(unready_reservations_, std::back_inserter(donors), [&](const Reservation* other) {
    if (other->defers_slots) return other->job->policy.priority <= gang.job->policy.priority;
    // A job's own tasks have no protection against evictions from its reservation.
    return gang.request.reserves_slots && other->job->used_slot_count == 0 &&
           other->job->has_user_and_priority_of(*gang.job);
  });
  return donors;
}

bool SchedulingPass::try_displace_gangs(WaitingGang& gang, std::span<const WorkerTier> tiers) {
  const std::vector<Reservation*> donors = list_overtaken_reservations(gang);
  SlotSources sources{workers_, tiers, donors};
  if (donors.size() == later_reservations_.size() || !can_complete_gang(gang, sources)) {
    sources.preempts_loading_donors = true;
    if (gang.needs_only_slots() || std::ranges::none_of(donors, &Reservation::is_loading) ||
        !can_complete_gang(gang, sources))
      return false;
  }
  complete_gang(gang, sources);
  if (sources.preempts_loading_donors) preempt_loading_donors(decisions_.gangs.back(), donors);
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

bool SchedulingPass::may_accumulate(const WaitingGang& gang) const {
  if (std::ranges::any_of(accumulations_, [&](const Accumulation& earlier) {
        return claims_resources_of(*earlier.gang, gang);
      }))
    return false;
  if (gang.admission_number || gang.request.is_retry) return true;
  return decisions_.evictions.empty() &&
         std::none_of(blocked_task_jobs_.begin(), blocked_task_jobs_.end(), [&](const JobEntry* job) {
           return job->pool == gang.job->pool && job->share != gang.job->share;
         });
}

void SchedulingPass::accumulate_slots(WaitingGang& gang, const SlotSources& sources) {
  grow_reservation(ledger_, gang, sources);
  if (WaitingGang* producers = queues_.find_producers(gang);
      producers != nullptr && can_complete_reservation(gang, sources))
    reserve_producer_slots(*producers, sources.donors);
  admit_gang(gang, GangWaitState::kAccumulating);
  accumulations_.push_back({&gang, compute_backfill_budget(gang)});
}

uint64_t SchedulingPass::compute_backfill_budget(WaitingGang& gang) const {
  if (gang.request.reserves_slots || gang.request.is_retry || !gang.needs_only_slots() ||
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
        gang.job->policy.priority < blocked_gang->job->policy.priority ||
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
