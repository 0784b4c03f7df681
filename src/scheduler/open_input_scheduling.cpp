// The part of a SchedulingPass for gangs whose input is still growing: loading attempts and producers' slots.
#include <algorithm>
#include <functional>

#include "lockstep/status.h"
#include "scheduler/loading_placement.h"
#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {
namespace {

/// While a predecessor runs on a loading gang's nodes, most passes need not examine them.
constexpr Duration kNodeScanInterval = std::chrono::milliseconds(100);

}  // namespace

bool SchedulingPass::try_follow_predecessor(WaitingGang& gang, const SlotSources& sources) {
  uint64_t free_count = gang.reservation.slots.get_total();
  for (const WorkerTier& tier : sources.tiers) free_count += tier.free_slots.get_total();
  if (free_count >= gang.slot_count) return false;
  const bool has_loading_predecessor = std::ranges::any_of(queues_.gangs, [&](const auto& entry) {
    return entry.second.reservation.is_loading() && entry.second.job->has_user_and_priority_of(*gang.job);
  });
  const WorkerRanking predecessor_slots =
      has_loading_predecessor ? WorkerRanking() : ledger_.list_predecessor_slots(*gang.job);
  // After an eviction, may_admit is decided by the next pass.
  if (has_loading_predecessor || (!predecessor_slots.empty() && !decisions_.evictions.empty())) {
    suspend_gang(gang, GangWaitState::kAwaitingPredecessor);
    return true;
  }
  if (predecessor_slots.empty() || !may_accumulate(gang)) return false;
  std::vector<WorkerSlots> nodes = select_shared_nodes(gang, sources, predecessor_slots);
  if (nodes.empty()) return false;
  start_loading(gang, sources, std::move(nodes));
  return true;
}

bool SchedulingPass::try_load_on_used_slots(WaitingGang& gang, const SlotSources& sources) {
  if (!may_admit(gang)) return false;
  WorkerRanking preemptible_slots;
  std::set<const RunningGang*> victims;
  for (const Victim& victim : list_preemptible_gangs(*gang.job, /*is_guaranteed=*/false)) {
    victims.insert(victim.gang);
    for (const WorkerSlots& node : victim.gang->nodes)
      preemptible_slots.add_count(node.worker_id, node.slot_count);
  }
  // A gang that has loaded is one of a series of short ones.
  WorkerRanking claimable_slots = preemptible_slots;
  for (const auto& [allocation_id, other] : ledger_.get_gangs()) {
    if (!other.job->defers_slots || victims.contains(&other)) continue;
    for (const WorkerSlots& node : other.nodes) claimable_slots.add_count(node.worker_id, node.slot_count);
  }
  std::vector<Reservation*> donors = later_reservations_;
  std::ranges::copy_if(unready_reservations_, std::back_inserter(donors),
                       std::not_fn(&Reservation::is_for_producers));
  std::vector<WorkerSlots> nodes =
      select_overlapping_nodes(gang, {workers_, sources.tiers, donors}, claimable_slots, preemptible_slots);
  uint32_t slot_count = 0;
  for (const WorkerSlots& node : nodes) slot_count += node.slot_count;
  const bool shrinks = gang.request.shrinks_at_once && gang.request.minimum_rank_count > 0;
  if (slot_count < (shrinks ? gang.convert_to_slots(gang.request.minimum_rank_count) : gang.slot_count))
    return false;
  gang.slot_count = slot_count;
  start_loading(gang, sources, std::move(nodes));
  return true;
}

void SchedulingPass::start_loading(WaitingGang& gang, const SlotSources& sources,
                                   std::vector<WorkerSlots> nodes) {
  LOCKSTEP_CHECK(!nodes.empty());
  ledger_.set_loading_slots(gang.reservation, nodes);
  reserve_loading_slots(ledger_, gang, sources);
  gang.request.loading_nodes = convert_to_ranks(std::move(nodes), gang.request.rank_resources);
  gang.blocked_time.reset();
  gang.was_complete = true;
  admit_gang(gang, GangWaitState::kLoading);
  decisions_.gangs.push_back({{}, gang.reservation.stage, gang.request.loading_nodes});
}

void SchedulingPass::serve_loading_gang(WaitingGang& gang) {
  admit_gang(gang, GangWaitState::kLoading);
  if (gang.count_missing_slots() > 0) {
    const std::vector<Reservation*> donors = list_donors(gang, /*borrows=*/true);
    const SlotSources sources{workers_, select_tiers(gang, /*accepts_degraded=*/true), donors};
    if (gang.request.is_ready || now_ >= gang.next_node_scan_time) {
      gang.next_node_scan_time = now_ + kNodeScanInterval;
      if (const std::optional<WorkerId> worker_id = find_unusable_loading_worker(gang, sources.tiers))
        return preempt_loading_gang(gang, fmt::format("worker {} no longer accepts the gang", *worker_id));
      reserve_loading_slots(ledger_, gang, sources);
      if (gang.request.is_ready && gang.count_missing_slots() > 0) preempt_or_relocate(gang, sources);
    } else {
      for (const WorkerId worker_id : freed_workers_) {
        const WorkerEntry& worker = workers_.get_worker(worker_id);
        const int64_t count = std::min<int64_t>(worker.count_unclaimed_slots(),
                                                int64_t{gang.reservation.loading_slots.get_count(worker_id)} -
                                                    gang.reservation.slots.get_count(worker_id));
        if (count > 0 && std::ranges::any_of(sources.tiers, std::bind_front(is_in_tier, worker_id)))
          ledger_.reserve_free_slots(gang.reservation, {worker_id, static_cast<uint32_t>(count)});
      }
    }
  }
  if (!gang.request.is_ready) gang.blocked_time.reset();
  if (gang.request.is_ready && gang.count_missing_slots() == 0)
    start_gang(gang, convert_to_slots(gang.request.loading_nodes, gang.request.rank_resources));
}

std::optional<WorkerId> SchedulingPass::find_unusable_loading_worker(
    const WaitingGang& gang, std::span<const WorkerTier> tiers) const {
  for (const auto& [count, worker_id] : gang.reservation.loading_slots.get_entries()) {
    const auto has_slots = [count, worker_id](const WorkerTier& tier) {
      return tier.total_slots.get_count(worker_id) >= count;
    };
    if (std::ranges::none_of(tiers, has_slots) && workers_.get_worker(worker_id).is_live) return worker_id;
  }
  return std::nullopt;
}

void SchedulingPass::preempt_or_relocate(WaitingGang& gang, const SlotSources& sources) {
  if (preempt_gangs(gang, sources, gang.slot_count, gang.preemption_start_time)) return;
  if (!gang.blocked_time) gang.blocked_time = now_;
  if (now_ - *gang.blocked_time < options_.relocation_timeout) return;
  WaitingGang next_attempt;
  next_attempt.job = gang.job;
  next_attempt.request = {.rank_resources = gang.request.rank_resources};
  next_attempt.reservation.priority =
      gang.guaranteed_slot_count > 0 ? kGuaranteedPriority : gang.job->get_priority();
  std::vector<Reservation*> donors{sources.donors.begin(), sources.donors.end()};
  donors.push_back(&gang.reservation);
  const SlotSources next_sources{workers_, sources.tiers, donors, /*preempts_loading_donors=*/true};
  const std::vector<Victim> victims = list_preemptible_gangs(*gang.job, gang.guaranteed_slot_count > 0);
  const uint32_t minimum_count = gang.request.minimum_rank_count;
  if (count_slots_after_preemption(next_attempt, next_sources, victims) >=
      (minimum_count > 0 ? gang.convert_to_slots(minimum_count) : gang.slot_count))
    preempt_loading_gang(gang,
                         "its input is complete, and other work holds its slots while others are available");
}

void SchedulingPass::preempt_loading_donors(const GangPlacement& placement,
                                            std::span<Reservation* const> donors) {
  for (const WorkerSlots& node : placement.workers) {
    const WorkerEntry& worker = workers_.get_worker(node.worker_id);
    for (Reservation* donor : donors) {
      const DeviceAmounts excess = sum_held_devices(worker) -= worker.devices;
      const DeviceAmounts held = donor->get_loading_devices(node.worker_id);
      if ((excess.gpu_count == 0 || held.gpu_count == 0) &&
          (excess.memory_bytes == 0 || held.memory_bytes == 0))
        continue;
      preempt_loading_gang(queues_.gangs.at(donor->stage),
                           fmt::format("job {} is ready and needs its GPUs or memory on worker {}",
                                       placement.stage.job_id, node.worker_id));
    }
  }
}

void SchedulingPass::preempt_loading_gang(WaitingGang& gang, std::string reason) {
  ledger_.set_loading_slots(gang.reservation, {});
  gang.request.loading_nodes.clear();
  gang.request.is_ready = gang.request.can_load = false;
  add_preemption(gang.reservation.stage, std::move(reason));
}

uint64_t SchedulingPass::count_producer_slots(const WaitingGang& gang) const {
  const WaitingGang* producers = queues_.find_producers(gang);
  return producers == nullptr ? 0 : producers->slot_count;
}

bool SchedulingPass::can_complete_producers(const WaitingGang& gang,
                                            std::span<Reservation* const> donors) const {
  const WaitingGang* producers = queues_.find_producers(gang);
  if (producers == nullptr) return true;
  const SlotSources sources{workers_, gang.job->pool->get_live_tiers(), donors};
  return count_obtainable_slots(*producers, sources) + gang.reservation.slots.get_total() >=
         gang.slot_count + producers->slot_count;
}

void SchedulingPass::reserve_producer_slots(WaitingGang& producers, std::span<Reservation* const> donors) {
  release_unhealthy_slots(producers);
  grow_reservation(ledger_, producers, {workers_, producers.job->pool->get_live_tiers(), donors});
}

void SchedulingPass::serve_running_producers(WaitingGang& producers) {
  producers.reservation.priority = producers.job->get_priority();
  reserve_producer_slots(producers, later_reservations_);
  unready_reservations_.push_back(&producers.reservation);
  const auto runs_tasks = [](const WorkerTier& tier) { return !tier.task_slots_by_priority.empty(); };
  if (!producers.reservation.slots.empty() ||
      std::ranges::any_of(producers.job->pool->get_live_tiers(), runs_tasks))
    return producers.blocked_time.reset();
  if (!producers.blocked_time) producers.blocked_time = now_;
  if (now_ - *producers.blocked_time < options_.avoidance_timeout) return;
  producers.blocked_time.reset();
  add_preemption(producers.reservation.stage,
                 "gangs hold all slots that the tasks which produce its input could use");
}

}  // namespace lockstep::scheduling
