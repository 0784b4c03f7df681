// The part of a SchedulingPass that selects a gang's rank count from its range.
#include <algorithm>

#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {
namespace {

/// A gang preempts no other gang if it gets this fraction of the resulting size anyway.
constexpr double kSufficientSizeFraction = 0.75;

uint64_t subtract_saturated(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

uint64_t SchedulingPass::count_usable_slots(const WaitingGang& gang,
                                            std::span<Reservation* const> donors) const {
  const std::span<const WorkerTier> tiers = gang.job->pool->tiers;
  const bool starts_at_once = gang.starts_at_once();
  uint64_t count = starts_at_once ? count_obtainable_slots(gang, {workers_, tiers.first(1), donors})
                                  : count_capacity_slots(gang, workers_, tiers.first(1));
  for (const auto& [severity, worker_id] : tiers[WorkerPool::kDegradedTier].severities.get_entries()) {
    // A gang that needs a worker for its minimum gains nothing by using only some of its slots.
    if (severity >= gang.request.shrink_severity &&
        count >= gang.convert_to_slots(gang.request.minimum_rank_count))
      break;
    const WorkerEntry& worker = workers_.get_worker(worker_id);
    count += starts_at_once
                 ? count_obtainable_slots(gang, {workers_, tiers, donors}, worker_id)
                 : count_fitting_slots(gang.request.rank_resources, worker.slot_count, worker.devices);
  }
  return count;
}

uint32_t SchedulingPass::select_slot_count(const WaitingGang& gang, uint32_t maximum_count) {
  const std::vector<Reservation*> donors = list_donors(gang, /*borrows=*/true);
  const uint64_t usable_count = count_usable_slots(gang, donors);
  const bool is_guaranteed = gang.reservation.priority.is_guaranteed;
  const auto select_count = [&](uint64_t preempted_count) {
    uint64_t count = usable_count + preempted_count;
    if (gang.starts_at_once() && !is_guaranteed) {
      const uint64_t input_count = count_input_slots(gang, /*is_optional=*/gang.request.shrinks_at_once);
      count = std::min(
          count,
          subtract_saturated(gang.job->pool->count_slots_without_gangs() + preempted_count, input_count));
      count = subtract_saturated(count, unserved_guaranteed_slot_count_);
    }
    count = std::min<uint64_t>(subtract_saturated(count, count_producer_slots(gang)), maximum_count);
    return static_cast<uint32_t>(count - count % gang.request.rank_resources.core_count);
  };
  const uint32_t count = select_count(0);
  const bool is_enough = count >= gang.count_required_slots();
  if (!gang.starts_at_once() || (is_enough && count >= kSufficientSizeFraction * maximum_count) ||
      !may_accumulate(gang))
    return count;
  const std::vector<Victim> victims = list_preemptible_gangs(*gang.job, is_guaranteed);
  if (victims.empty()) return count;
  const SlotSources sources{workers_, std::span(gang.job->pool->tiers).first(1), donors};
  const uint32_t larger_count = select_count(count_slots_after_preemption(gang, sources, victims) -
                                             count_obtainable_slots(gang, sources));
  return is_enough && count >= kSufficientSizeFraction * larger_count ? count : larger_count;
}

bool SchedulingPass::try_exceed_guarantee(WaitingGang& gang) {
  const bool is_other_gang_accumulating =
      std::ranges::any_of(later_reservations_, [&](const Reservation* other) {
        return other->is_ready && !other->is_loading() && other->priority >= gang.job->get_priority();
      });
  // The slots that it leaves to other guarantees may not suit them, so that they would preempt it again.
  const bool is_preempted_repeatedly =
      gang.request.progress.preemption_count > 1 && unserved_guaranteed_slot_count_ > 0;
  if (is_other_gang_accumulating || is_preempted_repeatedly) return false;
  gang.reservation.priority = gang.job->get_priority();
  gang.slot_count = select_slot_count(gang, gang.convert_to_slots(gang.request.rank_count));
  if (gang.slot_count > gang.guaranteed_slot_count) return true;
  gang.reservation.priority = kGuaranteedPriority;
  return false;
}

void SchedulingPass::resize_gang(WaitingGang& gang) {
  const GangRequest& request = gang.request;
  if (request.minimum_rank_count > 0) {
    const uint32_t maximum_count = gang.convert_to_slots(request.rank_count);
    const bool has_partial_guarantee =
        gang.reservation.priority.is_guaranteed && gang.guaranteed_slot_count < maximum_count;
    if (!has_partial_guarantee || !try_exceed_guarantee(gang)) {
      gang.slot_count = std::max(
          select_slot_count(gang, has_partial_guarantee ? gang.guaranteed_slot_count : maximum_count),
          gang.convert_to_slots(request.minimum_rank_count));
    }
  }
  release_unhealthy_slots(gang);
  // move_reservation does the same for larger ranks.
  while (gang.needs_only_slots() && gang.reservation.slots.get_total() > gang.slot_count) {
    const auto [count, worker_id] = *gang.reservation.slots.get_entries().begin();
    const uint32_t excess_count = gang.reservation.slots.get_total() - gang.slot_count;
    ledger_.unreserve_slots(gang.reservation, {worker_id, std::min(count, excess_count)});
  }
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

Duration SchedulingPass::estimate_restart_gain(const RunningGang& gang) {
  const uint32_t maximum_count = gang.maximum_rank_count * gang.rank_resources.core_count;
  // One restart for each checkpoint ensures progress, whatever the estimate.
  if (!gang.expected_end_time || gang.progress.preemption_count > 0 || gang.progress.is_last_attempt ||
      gang.slot_count >= kSufficientSizeFraction * maximum_count)
    return {};
  const Duration remaining = *gang.expected_end_time - now_;
  const auto estimate_gain = [&](uint32_t slot_count) {
    const double size_ratio = static_cast<double>(gang.slot_count) / slot_count;
    if (size_ratio > kSufficientSizeFraction) return Duration();
    return remaining - kRestartDuration -
           from_seconds(to_seconds(remaining + (now_ - gang.save_time)) * size_ratio);
  };
  const auto precedes_restart = [&](const auto& entry) {
    const WaitingGang& other = entry.second;
    return other.request.is_ready && other.state != GangWaitState::kExceedsLiveCapacity &&
           other.reservation.priority >= gang.job->get_priority();
  };
  if (estimate_gain(maximum_count) <= Duration() || std::ranges::any_of(queues_.gangs, precedes_restart))
    return {};
  WaitingGang addition;
  addition.job = addition.reservation.job = gang.job;
  addition.request = {.rank_count = gang.maximum_rank_count,
                      .minimum_rank_count = 1,
                      .shrink_severity = 0,
                      .rank_resources = gang.rank_resources,
                      .shrinks_at_once = true};
  addition.reservation.rank_resources = gang.rank_resources;
  addition.reservation.priority = gang.job->get_priority();
  addition.reservation.progress = gang.progress;
  addition.reservation.is_ready = true;
  return estimate_gain(gang.slot_count + select_slot_count(addition, maximum_count - gang.slot_count));
}

void SchedulingPass::grow_gang() {
  std::pair<Duration, StageKey> best;
  for (const auto& [allocation_id, gang] : ledger_.get_gangs())
    best = std::max(best, {estimate_restart_gain(gang), gang.stage});
  if (best.first > Duration()) add_preemption(best.second, "it restarts with more ranks");
}

}  // namespace lockstep::scheduling
