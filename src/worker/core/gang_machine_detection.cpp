// GangMachine's periodic work: heartbeats, timeouts and stall reports.
#include "worker/core/failure.h"
#include "worker/core/gang_machine.h"

namespace lockstep {
namespace {

constexpr Duration kCommitRepeatInterval = std::chrono::seconds(2);
constexpr Duration kDefaultCollectiveTimeout = std::chrono::minutes(30);
/// Mismatched votes block the commit at once, but carry only hashes. Within this delay the root's stall
/// diagnosis usually reports the differing arguments instead.
constexpr Duration kVoteMismatchDelay = 6 * kGangTickInterval;

bool is_waiting_for_data(const proto::StalledRanks& group) {
  const proto::CollectiveStatus& status = group.state().collectives();
  return status.entered_count() > status.completed_count() || status.has_awaited_rank();
}

}  // namespace

void GangMachine::handle_tick(TimePoint now) {
  if (!is_active()) return;
  clock_.advance_to(now);
  lease_.advance_to(now);
  StallReport report = collect_local_stalls();
  const bool is_node_blocked = std::ranges::any_of(report, is_waiting_for_data);
  for (const StallReport& child_report : child_stall_reports_) {
    for (const proto::StalledRanks& group : child_report) add_stalled_ranks(report, group);
  }
  if (auto failure = detect_failure(report)) return handle_failure(std::move(*failure));
  send_pings(std::move(report), is_node_blocked);
  for (const uint32_t node_index : path_monitor_.select_paths_to_probe(clock_.get_active_time()))
    host_->probe_path(node_index);
  if (topology_.is_root() && votes_.is_awaiting_acknowledgement() &&
      clock_.get_active_time() - commit_request_time_ >= kCommitRepeatInterval) {
    send_vote();
  }
}

void GangMachine::handle_peer_disconnected(uint32_t node_index, const Status& reason) {
  proto::Failure failure = make_peer_failure(node_index, reason.message());
  if (reason.code() == ErrorCode::kAborted) failure.clear_suspect_worker_id();
  handle_failure(std::move(failure));
}

std::optional<proto::Failure> GangMachine::detect_silence() const {
  if (const auto node_index = path_monitor_.find_cut_path(clock_.get_active_time())) {
    proto::Failure failure = make_peer_failure(*node_index, "its host answers no packet");
    if (path_monitor_.is_isolated(clock_.get_active_time()))
      failure.set_suspect_worker_id(launch_.nodes(topology_.node_index()).address().worker_id());
    return failure;
  }
  if (const auto node_index = peer_monitor_.find_silent_peer(clock_.get_active_time()))
    return make_peer_failure(*node_index, "heartbeat timeout");
  if (!lease_.has_expired()) return std::nullopt;
  return make_infrastructure_failure(make_error(ErrorCode::kUnavailable,
                                                "a worker of the gang has been unreachable for {} s",
                                                to_seconds(kGangLeaseDuration)));
}

std::optional<proto::Failure> GangMachine::detect_failure(const StallReport& report) const {
  if (auto failure = detect_silence()) return failure;
  const Duration active_time = clock_.get_active_time();
  // A node whose own ranks exist waits longer, so that the failure names the node that is late.
  const bool has_launched = launched_subtrees_.contains(topology_.node_index());
  if (state_ == State::kLaunching &&
      active_time >= kNodeLaunchTimeout + (has_launched ? get_connect_timeout() : Duration{})) {
    const uint32_t worker_id = launch_.nodes(topology_.node_index()).address().worker_id();
    proto::Failure failure = make_infrastructure_failure(
        make_error(ErrorCode::kDeadlineExceeded, "worker {} did not pass the start fence within {} s",
                   worker_id, to_seconds(kNodeLaunchTimeout)));
    failure.set_suspect_worker_id(worker_id);
    return failure;
  }
  if (vote_mismatch_time_ && active_time - *vote_mismatch_time_ >= kVoteMismatchDelay)
    return votes_.get_mismatch();
  if (!topology_.is_root()) return std::nullopt;
  const double timeout_seconds = definition_->stage().collective_timeout_seconds();
  return diagnose_stall(report,
                        timeout_seconds > 0 ? from_seconds(timeout_seconds) : kDefaultCollectiveTimeout);
}

proto::Failure GangMachine::make_peer_failure(uint32_t node_index, std::string_view reason) const {
  const uint32_t peer_worker_id = launch_.nodes(node_index).address().worker_id();
  proto::Failure failure = make_infrastructure_failure(
      make_error(ErrorCode::kUnavailable, "worker {} is unreachable from worker {}: {}", peer_worker_id,
                 launch_.nodes(topology_.node_index()).address().worker_id(), reason));
  failure.set_suspect_worker_id(peer_worker_id);
  return failure;
}

StallReport GangMachine::collect_local_stalls() {
  StallReport report;
  if (state_ != State::kRunning) return report;
  for (uint32_t local_rank = 0; local_rank < rank_activities_.size(); ++local_rank) {
    RankActivity& activity = rank_activities_[local_rank];
    const uint64_t event_count = host_->get_progress_count(local_rank) +
                                 exchange_.get_entered_count(local_rank) + exchange_.get_completed_count() +
                                 votes_.get_requested_count(local_rank);
    if (std::exchange(activity.event_count, event_count) != event_count) {
      activity.last_event_time = clock_.get_active_time();
      if (!activity.has_finished) continue;
    }
    proto::StalledRanks group;
    *group.mutable_state() = get_rank_state(local_rank);
    group.add_ranks(topology_.first_local_rank() + local_rank);
    group.set_stalled_seconds(to_seconds(clock_.get_active_time() - activity.last_event_time));
    add_stalled_ranks(report, group);
  }
  return report;
}

proto::RankState GangMachine::get_rank_state(uint32_t local_rank) const {
  const RankActivity& activity = rank_activities_[local_rank];
  proto::RankState state;
  *state.mutable_collectives() = host_->get_collective_status(local_rank);
  state.set_entered_fence_count(exchange_.get_entered_count(local_rank));
  state.set_is_in_fence(state.entered_fence_count() > exchange_.get_completed_count());
  state.set_checkpoint_count(activity.checkpoint_count);
  state.set_has_pending_checkpoint(activity.checkpoint_count > votes_.get_acknowledged_count());
  state.set_has_finished(activity.has_finished);
  return state;
}

void GangMachine::send_pings(StallReport report, bool is_node_blocked) {
  proto::PeerMessage message;
  message.mutable_ping();
  for (const uint32_t node_index :
       peer_monitor_.select_links_to_ping(is_node_blocked, clock_.get_active_time())) {
    send_to_peer(node_index, message);
  }
  for (const uint32_t child : topology_.children()) send_tree_ping(child, {});
  if (!topology_.is_root()) send_tree_ping(topology_.parent(), std::move(report));
}

void GangMachine::send_tree_ping(uint32_t node_index, StallReport report) {
  proto::PeerMessage message;
  proto::Ping& ping = *message.mutable_ping();
  ping.mutable_stalled_ranks()->Swap(&report);
  lease_.annotate_ping(node_index, peer_monitor_.get_link_silence(clock_.get_active_time()), ping);
  send_to_peer(node_index, message);
}

}  // namespace lockstep
