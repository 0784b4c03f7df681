#include "worker/core/rank_progress.h"

#include "health/timeouts.h"

namespace lockstep {
namespace {

/// A rank that stays in its own code for this long is named if others wait.
constexpr Duration kBlockedRankDuration = std::chrono::seconds(5);

}  // namespace

StallReport RankProgress::collect_stalls(const GangHost& host, Duration active_time) {
  StallReport report;
  const Duration tick_duration = active_time - std::exchange(last_tick_time_, active_time);
  for (uint32_t local_rank = 0; local_rank < ranks_.size(); ++local_rank) {
    Rank& rank = ranks_[local_rank];
    const uint64_t event_count = host.get_progress_count(local_rank) +
                                 exchange_.get_entered_count(local_rank) + exchange_.get_completed_count() +
                                 votes_.get_requested_count(local_rank);
    if (std::exchange(rank.event_count, event_count) != event_count) {
      rank.last_event_time = active_time;
      measure_user_code(rank, {}, {});
      if (!rank.has_finished) continue;
    }
    proto::StalledRanks group;
    *group.mutable_state() = get_rank_state(host, local_rank);
    const RankActivity activity = rank.has_finished ? RankActivity() : host.get_rank_activity(local_rank);
    measure_user_code(rank, activity, tick_duration);
    group.mutable_state()->set_is_blocked_in_user_code(rank.user_code_duration >= kBlockedRankDuration);
    if (group.state().is_blocked_in_user_code())
      group.mutable_state()->mutable_collectives()->set_is_runnable(activity.is_runnable);
    if (activity.stall_timeout > Duration() && rank.user_code_duration >= activity.stall_timeout)
      group.mutable_state()->set_exceeded_stall_timeout_seconds(to_seconds(activity.stall_timeout));
    if (rank.has_finished) {
      if (host.is_transferring(local_rank)) rank.last_transfer_time = active_time;
      // The lease bounds the age of a receiver's state at the root.
      group.mutable_state()->set_has_delivered_messages(active_time - rank.last_transfer_time >=
                                                        kGangLeaseDuration);
    }
    group.add_ranks(topology_.first_local_rank() + local_rank);
    group.set_stalled_seconds(to_seconds(active_time - rank.last_event_time));
    add_stalled_ranks(report, group);
  }
  return report;
}

void RankProgress::measure_user_code(Rank& rank, const RankActivity& activity, Duration tick_duration) {
  if (!activity.is_in_user_code) {
    rank.user_code_duration = {};
    rank.cpu_time.reset();
  } else if (const auto previous_cpu_time = std::exchange(rank.cpu_time, activity.cpu_time)) {
    rank.user_code_duration += activity.is_runnable ? activity.cpu_time - *previous_cpu_time : tick_duration;
  }
}

proto::RankState RankProgress::get_rank_state(const GangHost& host, uint32_t local_rank) const {
  const Rank& rank = ranks_[local_rank];
  proto::RankState state;
  *state.mutable_collectives() = host.get_collective_status(local_rank);
  state.set_entered_fence_count(exchange_.get_entered_count(local_rank));
  state.set_is_in_fence(state.entered_fence_count() > exchange_.get_completed_count());
  state.set_checkpoint_count(rank.checkpoint_count);
  state.set_has_pending_checkpoint(has_pending_checkpoint(local_rank));
  state.set_has_finished(rank.has_finished);
  return state;
}

}  // namespace lockstep
