// The part of a SchedulingPass that takes slots from running gangs.
#include <algorithm>

#include "lockstep/status.h"
#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {

const std::set<const RunningGang*>& SchedulingPass::get_protected_gangs() {
  if (protected_gangs_) return *protected_gangs_;
  std::vector<const RunningGang*> gangs;
  for (const auto& [allocation_id, gang] : ledger_.get_gangs()) {
    if (!gang.is_guaranteed && gang.progress.preemption_count >= options_.protection_preemption_count)
      gangs.push_back(&gang);
  }
  std::ranges::sort(gangs, {}, &RunningGang::stage);
  protected_gangs_.emplace();
  if (gangs.empty()) return *protected_gangs_;
  const auto slot_count = static_cast<int64_t>(workers_.acquire_pool({})->get_live_slot_count());
  int64_t budget =
      std::min(slot_count / 2, slot_count - static_cast<int64_t>(accounts_.count_guaranteed_slots()));
  for (const RunningGang* gang : gangs) {
    // The oldest is protected whatever its size, so each one's turn comes.
    if (gang != gangs.front() && gang->slot_count > budget) continue;
    budget -= gang->slot_count;
    protected_gangs_->insert(gang);
  }
  return *protected_gangs_;
}

std::vector<Victim> SchedulingPass::list_preemptible_gangs(const JobEntry& claimant, bool is_guaranteed) {
  std::vector<Victim> victims;
  for (const auto& [allocation_id, gang] : ledger_.get_gangs()) {
    if (gang.is_guaranteed) continue;
    const bool is_outranked = may_preempt_by_priority(claimant, *gang.job, gang.progress);
    if (!is_outranked && !(is_guaranteed && gang.job->account != claimant.account)) continue;
    const bool is_protected = get_protected_gangs().contains(&gang);
    if (is_protected && !is_guaranteed) continue;
    const auto producers = queues_.producers.find(gang.stage);
    victims.push_back({&gang, is_protected,
                       producers == queues_.producers.end() ? nullptr : &producers->second.reservation});
  }
  return victims;
}

bool SchedulingPass::preempt_gangs(const WaitingGang& gang, const SlotSources& sources, uint64_t slot_count,
                                   std::optional<TimePoint>& start_time) {
  // A loading gang moves instead of preempting an equal, whose nodes it merely happens to share.
  const bool is_guaranteed = gang.reservation.priority.is_guaranteed && !gang.reservation.is_loading();
  const std::vector<Victim> victims =
      select_victims(gang, sources, list_preemptible_gangs(*gang.job, is_guaranteed), slot_count, now_);
  if (victims.empty()) {
    start_time.reset();
    return false;
  }
  if (!start_time) start_time = now_;
  const TimePoint deadline = *start_time + options_.checkpoint_timeout;
  for (const Victim& victim : victims) {
    const RunningGang& other = *victim.gang;
    const bool awaits_checkpoint = other.checkpoint_interval && other.save_time < *start_time &&
                                   std::max(now_, other.save_time + *other.checkpoint_interval) < deadline;
    const bool ends_soon = other.expected_end_time && std::max(now_, *other.expected_end_time) < deadline;
    if (awaits_checkpoint || ends_soon) continue;
    const JobId job_id = gang.reservation.stage.job_id;
    add_preemption(other.stage,
                   may_preempt_by_priority(*gang.job, *other.job, other.progress) && !victim.is_protected
                       ? fmt::format("job {} has a higher priority and needs its slots", job_id)
                       : fmt::format("job {} needs the slots that its account guarantees", job_id));
  }
  return true;
}

void SchedulingPass::add_preemption(StageKey stage, std::string reason) {
  if (!preempted_stages_.insert(stage).second) return;
  decisions_.preemptions.push_back({stage, std::move(reason)});
  decisions_.is_truncated = true;
}

}  // namespace lockstep::scheduling
