#include "worker/core/gang_machine.h"

#include "worker/core/failure.h"
#include "worker/core/gang_profile.h"

namespace lockstep {
namespace {

/// From LaunchGang to the start fence, including the transfer of the program.
constexpr Duration kNodeLaunchTimeout = std::chrono::seconds(120);
constexpr Duration kCommitRepeatInterval = std::chrono::seconds(2);
constexpr Duration kDefaultCollectiveTimeout = std::chrono::minutes(30);
/// Mismatched votes block the commit at once, but carry only hashes. Within this delay the root's stall
/// diagnosis usually reports the differing arguments instead.
constexpr Duration kVoteMismatchDelay = 6 * kProbeInterval;

/// Adds an entry for each node. Only those of the tree position have content.
proto::LaunchGang expand_tree_position(proto::LaunchGang launch) {
  for (uint32_t index = launch.nodes_size(); index < launch.tree_position().node_count(); ++index) {
    const auto node = launch.tree_position().nodes().find(index);
    *launch.add_nodes() = node == launch.tree_position().nodes().end() ? proto::GangNode() : node->second;
  }
  return launch;
}

}  // namespace

GangMachine::GangMachine(proto::LaunchGang launch, std::shared_ptr<const proto::DefineStage> definition,
                         Callbacks callbacks, LinkMonitor& monitor, TimePoint now)
    : launch_(expand_tree_position(std::move(launch))),
      definition_(std::move(definition)),
      callbacks_(std::move(callbacks)),
      monitor_(monitor),
      topology_(launch_),
      clock_(now, 2 * kProbeInterval),
      exchange_(topology_),
      votes_(topology_),
      peers_(launch_, topology_, monitor),
      lease_(topology_, now),
      progress_(topology_, exchange_, votes_),
      child_stall_reports_(topology_.children().size()) {
  launch_report_.set_attempt_id(launch_.attempt_id());
  wire_up_report_.set_attempt_id(launch_.attempt_id());
}

void GangMachine::start_launch() {
  host_ = callbacks_.create_host(*this);
  if (!topology_.is_root()) return send_ping(topology_.parent(), {});
  proto::PeerMessage message;
  *message.mutable_nodes()->mutable_nodes() = launch_.nodes();
  send_to_children(message);
  message.mutable_data()->Swap(launch_.mutable_data());
  distribute_data(message);
  host_->launch_ranks();
}

void GangMachine::handle_node_list(proto::PeerMessage& message) {
  if (!launch_.has_tree_position() || message.nodes().nodes_size() != launch_.nodes_size()) return;
  send_to_children(message);
  launch_.mutable_nodes()->Swap(message.mutable_nodes()->mutable_nodes());
  launch_.clear_tree_position();
  topology_ = GangTopology(launch_);
  host_->launch_ranks();
}

void GangMachine::handle_tick(TimePoint now) {
  if (!is_active()) return;
  lease_.advance_to(now, clock_.advance_to(now));
  StallReport report;
  if (state_ == State::kRunning) report = progress_.collect_stalls(*host_, clock_.get_active_time());
  for (const StallReport& child_report : child_stall_reports_) {
    for (const proto::StalledRanks& group : child_report) add_stalled_ranks(report, group);
  }
  if (votes_.is_awaiting_acknowledgement() || is_awaiting_batch() || !batches_.has_slots())
    coordinator_wait_time_ = clock_.get_active_time();
  if (auto failure = detect_silence()) return handle_failure(std::move(*failure));
  if (auto failure = detect_stall(report)) return handle_failure(std::move(*failure));
  if (topology_.is_root()) report_blocked_ranks(report);
  for (const uint32_t child : topology_.children()) send_ping(child, {});
  if (!topology_.is_root()) {
    send_ping(topology_.parent(), std::move(report));
  } else if (votes_.is_awaiting_acknowledgement() &&
             clock_.get_active_time() - commit_request_time_ >= kCommitRepeatInterval) {
    send_vote();
  }
}

void GangMachine::report_blocked_ranks(const StallReport& report) {
  // It is repeated in every tick, so that a new leader learns of it.
  // The ranks of a plain program are always in their own code.
  const std::string description = describe_blocked_ranks(
      report, definition_->program().uses_runtime() ? std::optional(topology_.rank_count()) : std::nullopt);
  if (!std::exchange(has_blocked_ranks_, !description.empty()) && description.empty()) return;
  proto::WorkerEvent event;
  event.mutable_gang_stalled()->set_attempt_id(launch_.attempt_id());
  event.mutable_gang_stalled()->set_description(description);
  callbacks_.send_to_coordinator(std::move(event));
}

std::optional<proto::Failure> GangMachine::detect_silence() {
  if (auto failure = peers_.watch_peers(clock_.get_active_time())) return failure;
  if (const auto node_index =
          host_->find_stalled_connection(clock_.get_active_time(), get_connection_timeout())) {
    return peers_.make_failure(
        *node_index, proto::AbortCause::KIND_CONNECTION_STALLED,
        fmt::format("a connection has delivered nothing for {} s", to_seconds(get_connection_timeout())));
  }
  if (const auto node_index = lease_.find_expired_neighbour()) {
    return peers_.make_failure(
        *node_index, proto::AbortCause::KIND_LEASE_EXPIRED,
        fmt::format("it or a worker behind it in the gang's tree has sent no heartbeat for {} s",
                    to_seconds(kGangLeaseDuration)));
  }
  return std::nullopt;
}

std::optional<proto::Failure> GangMachine::detect_stall(const StallReport& report) const {
  const Duration active_time = clock_.get_active_time();
  // A node whose own ranks exist waits longer, so that the failure names the node that is late.
  const bool has_launched = launched_subtrees_.contains(topology_.node_index());
  if (state_ == State::kLaunching &&
      active_time >= kNodeLaunchTimeout + (has_launched ? get_connection_timeout() : Duration{})) {
    const uint32_t worker_id = launch_.nodes(topology_.node_index()).address().worker_id();
    const std::string reason = has_launched ? "" : host_->describe_launch_wait();
    proto::Failure failure = make_infrastructure_failure(
        make_error(ErrorCode::kDeadlineExceeded, "worker {} did not pass the start fence within {} s{}{}",
                   worker_id, to_seconds(kNodeLaunchTimeout), reason.empty() ? "" : ": ", reason));
    failure.set_suspect_worker_id(worker_id);
    failure.mutable_cause()->set_kind(proto::AbortCause::KIND_LAUNCH_TIMEOUT);
    failure.mutable_cause()->set_peer_worker_id(worker_id);
    return failure;
  }
  if (vote_mismatch_time_ && active_time - *vote_mismatch_time_ >= kVoteMismatchDelay)
    return votes_.get_mismatch();
  if (!topology_.is_root()) return std::nullopt;
  if (auto failure = diagnose_rendezvous(report, topology_.rank_count(),
                                         std::bind_front(&GangHost::is_rendezvous_blocked, host_.get())))
    return failure;
  const double timeout_seconds = definition_->stage().collective_timeout_seconds();
  const Duration timeout = timeout_seconds > 0 ? from_seconds(timeout_seconds) : kDefaultCollectiveTimeout;
  // A gang waits for a coordinator without a limit.
  const bool has_waited_for_coordinator =
      coordinator_wait_time_ && active_time - *coordinator_wait_time_ < timeout;
  return diagnose_stall(report, has_waited_for_coordinator ? Duration::max() : timeout);
}

void GangMachine::send_ping(uint32_t node_index, StallReport report) {
  proto::PeerMessage message;
  proto::Ping& ping = *message.mutable_ping();
  ping.mutable_stalled_ranks()->Swap(&report);
  ping.set_is_awaiting_batch(is_awaiting_batch());
  lease_.annotate_ping(node_index, peers_.get_link_silence(), ping);
  send_to_peer(node_index, message);
}

void GangMachine::handle_peer_disconnected(uint32_t node_index, const Status& reason) {
  const auto kind = reason.code() == ErrorCode::kAborted ? proto::AbortCause::KIND_ATTEMPT_ENDED
                                                         : proto::AbortCause::KIND_CONNECTION_FAILED;
  handle_failure(peers_.make_failure(node_index, kind, reason.message()));
}

void GangMachine::handle_ranks_launched(const std::vector<uint32_t>& pids,
                                        const std::map<std::string, double>& phase_seconds) {
  if (state_ != State::kLaunching) return;
  launch_report_.mutable_pids()->Assign(pids.begin(), pids.end());
  proto::WorkerEvent event;
  *event.mutable_gang_launched() = launch_report_;
  callbacks_.send_to_coordinator(std::move(event));
  for (const auto& [name, seconds] : phase_seconds) record_phase(name, seconds);
  launched_subtrees_.insert(topology_.node_index());
  advance_start_fence();
}

void GangMachine::handle_first_barrier(const std::map<std::string, double>& phase_seconds) {
  if (state_ != State::kRunning || !topology_.is_root() || wire_up_report_.has_completed_barrier()) return;
  for (const auto& [name, seconds] : phase_seconds) record_phase(name, seconds);
  wire_up_report_.set_has_completed_barrier(true);
  report_wire_up();
}

void GangMachine::handle_fence(uint32_t local_rank, const KeyValues& entries) {
  if (state_ != State::kRunning) return;
  if (const Status status = exchange_.add_rank_entries(local_rank, entries); !status.ok()) {
    return handle_failure(make_user_failure(status, topology_.first_local_rank() + local_rank));
  }
  advance_fence();
}

void GangMachine::handle_peer_message(uint32_t node_index, proto::PeerMessage message) {
  if (!is_active() || message.attempt_id() != launch_.attempt_id()) return;
  peers_.record_message(node_index);
  if (message.has_abort()) return abort_attempt(message.abort(), /*notifies_coordinator=*/true);
  if (message.has_commit_acknowledged()) return handle_acknowledgement(message.commit_acknowledged());
  if (message.has_ping()) lease_.record_ping(node_index, message.ping());
  if (const auto child_index = topology_.find_child(node_index)) {
    handle_child_message(*child_index, message);
  } else if (!topology_.is_root() && node_index == topology_.parent()) {
    handle_parent_message(message);
  }
}

void GangMachine::handle_child_message(size_t child_index, proto::PeerMessage& message) {
  if (message.has_ping()) {
    child_stall_reports_[child_index].Swap(message.mutable_ping()->mutable_stalled_ranks());
    children_awaiting_batch_.erase(child_index);
    if (message.ping().is_awaiting_batch()) children_awaiting_batch_.insert(child_index);
  } else if (message.has_batch_limits()) {
    if (batches_.raise_limits(message.batch_limits())) send_batch_limits();
  } else if (message.has_subtree_launched()) {
    if (!launched_subtrees_.insert(topology_.children()[child_index]).second) return;
    for (const auto& [name, seconds] : message.subtree_launched().phase_seconds())
      record_phase(name, seconds);
    const auto& node_indices = message.subtree_launched().node_indices_by_address();
    node_indices_by_address_.insert(node_indices.begin(), node_indices.end());
    advance_start_fence();
  } else if (message.has_fence_entered()) {
    exchange_.add_child_entries(child_index, std::move(*message.mutable_fence_entered()));
    advance_fence();
  } else if (message.has_vote()) {
    votes_.add_child_vote(child_index, std::move(*message.mutable_vote()));
    advance_commit();
  }
}

void GangMachine::handle_parent_message(proto::PeerMessage& message) {
  if (state_ == State::kLaunching) {
    if (message.has_nodes()) {
      handle_node_list(message);
    } else if (message.has_data() && !data_) {
      distribute_data(message);
    } else if (message.has_start_ranks() && data_) {
      master_port_ = message.start_ranks().master_port();
      node_indices_by_address_ = message.start_ranks().node_indices_by_address();
      pass_start_fence();
    }
  } else if (message.has_input()) {
    handle_input(std::move(*message.mutable_input()));
  } else if (message.fence_completed().sequence_number() == exchange_.get_completed_count() + 1) {
    complete_fence(message);
  }
}

void GangMachine::distribute_data(proto::PeerMessage& message) {
  send_to_children(message);
  data_ = std::move(*message.mutable_data());
}

void GangMachine::record_phase(const std::string& name, double seconds) {
  double& maximum_seconds = (*wire_up_report_.mutable_phase_seconds())[name];
  maximum_seconds = std::max(maximum_seconds, seconds);
}

void GangMachine::advance_start_fence() {
  if (launched_subtrees_.size() <= topology_.children().size()) return;
  if (topology_.is_root()) return pass_start_fence();
  proto::PeerMessage message;
  *message.mutable_subtree_launched()->mutable_phase_seconds() = wire_up_report_.phase_seconds();
  *message.mutable_subtree_launched()->mutable_node_indices_by_address() = node_indices_by_address_;
  send_to_peer(topology_.parent(), message);
}

void GangMachine::pass_start_fence() {
  state_ = State::kRunning;
  launch_report_.set_has_passed_start_fence(true);
  proto::PeerMessage message;
  message.mutable_start_ranks()->set_master_port(master_port_);
  *message.mutable_start_ranks()->mutable_node_indices_by_address() = node_indices_by_address_;
  send_to_children(message);
  batches_ = BatchLog(definition_->stage(), *data_);
  if (topology_.is_root()) report_wire_up();
  if (topology_.is_root()) send_batch_limits(/*is_repetition=*/true);
  if (!definition_->program().uses_runtime()) peers_.add_all_links(clock_.get_active_time());
  host_->start_ranks(std::move(*data_));
}

std::optional<uint32_t> GangMachine::find_node_with_address(const std::string& address) const {
  const auto entry = node_indices_by_address_.find(address);
  return entry == node_indices_by_address_.end() ? std::nullopt : std::optional(entry->second);
}

void GangMachine::report_wire_up() {
  proto::WorkerEvent event;
  *event.mutable_gang_wired_up() = wire_up_report_;
  callbacks_.send_to_coordinator(std::move(event));
}

void GangMachine::handle_batch_request(uint32_t input_index, uint64_t batch_number) {
  if (state_ == State::kRunning && batches_.record_request(input_index, batch_number)) send_batch_limits();
}

void GangMachine::send_batch_limits(bool is_repetition) {
  if (!batches_.has_batched_input()) return;
  if (!topology_.is_root()) {
    proto::PeerMessage message;
    *message.mutable_batch_limits() = batches_.get_limits();
    return send_to_peer(topology_.parent(), message);
  }
  proto::WorkerEvent event;
  proto::RequestBatches& request = *event.mutable_request_batches();
  request.set_attempt_id(launch_.attempt_id());
  batches_.add_received_prefixes(*request.mutable_received_prefixes());
  *request.mutable_batch_limits() = batches_.get_limits().limits();
  request.set_is_repetition(is_repetition);
  callbacks_.send_to_coordinator(std::move(event));
}

bool GangMachine::is_awaiting_batch() const {
  return batches_.is_awaiting_batch() || !children_awaiting_batch_.empty();
}

void GangMachine::handle_input(proto::GangInput input) {
  if (state_ != State::kRunning) return;
  proto::PeerMessage message;
  *message.mutable_input() = std::move(input);
  send_to_children(message);
  if (batches_.add_input(std::move(*message.mutable_input()))) host_->handle_input_changed();
}

void GangMachine::advance_fence() {
  if (!exchange_.is_subtree_complete()) return;
  Result<proto::FenceEntries> entries = exchange_.pop_subtree_entries();
  if (!entries.ok()) return handle_failure(make_user_failure(entries.status(), topology_.first_local_rank()));
  proto::PeerMessage message;
  if (topology_.is_root()) {
    *message.mutable_fence_completed() = std::move(*entries);
    complete_fence(message);
  } else {
    *message.mutable_fence_entered() = std::move(*entries);
    send_to_peer(topology_.parent(), message);
  }
}

void GangMachine::complete_fence(proto::PeerMessage& message) {
  send_to_children(message);
  exchange_.publish_entries(std::move(*message.mutable_fence_completed()));
  host_->complete_fence();
}

void GangMachine::handle_checkpoint(uint32_t local_rank, const proto::Checkpoint& checkpoint) {
  if (state_ != State::kRunning || progress_.has_finished(local_rank)) return;
  if (progress_.has_pending_checkpoint(local_rank)) {
    const Status status = make_error(
        ErrorCode::kFailedPrecondition,
        "the checkpoint of round {} began before the previous one was acknowledged", checkpoint.round());
    return handle_failure(make_user_failure(status, topology_.first_local_rank() + local_rank));
  }
  proto::Vote vote;
  if (const Status status = batches_.copy_consumed_counts(checkpoint.consumed_batch_counts(),
                                                          *vote.mutable_consumed_batch_counts());
      !status.ok())
    return handle_failure(make_user_failure(status, topology_.first_local_rank() + local_rank));
  progress_.record_checkpoint(local_rank);
  vote.set_round(checkpoint.round());
  vote.set_collective_hash(checkpoint.collective_hash());
  vote.set_expected_key_count(checkpoint.expected_key_count());
  add_rank_vote(local_rank, std::move(vote));
}

void GangMachine::handle_rank_finished(uint32_t local_rank, std::optional<uint64_t> collective_hash) {
  if (state_ != State::kRunning || progress_.has_finished(local_rank)) return;
  progress_.record_finish(local_rank);
  proto::Vote vote;
  vote.set_is_output(true);
  if (collective_hash) vote.set_collective_hash(*collective_hash);
  add_rank_vote(local_rank, std::move(vote));
}

void GangMachine::add_rank_vote(uint32_t local_rank, proto::Vote vote) {
  vote.set_first_rank(topology_.first_local_rank() + local_rank);
  vote.set_has_restored_output(has_restored_output_);
  vote.set_has_kept_header(has_kept_header_);
  votes_.add_rank_vote(local_rank, std::move(vote));
  advance_commit();
}

void GangMachine::handle_blocks_stored(std::vector<proto::Part> parts) {
  if (state_ != State::kRunning) return;
  if (votes_.get_vote().is_output()) votes_.add_profile(host_->get_profile());
  votes_.add_stored_parts(std::move(parts));
  advance_commit();
}

void GangMachine::advance_commit() {
  switch (votes_.take_next_action()) {
    case VoteCollector::Action::kNone:
      break;
    case VoteCollector::Action::kStoreBlocks:
      host_->store_blocks(votes_.get_vote().is_output());
      break;
    case VoteCollector::Action::kSendVote:
      send_vote();
      break;
    case VoteCollector::Action::kReportMismatch:
      vote_mismatch_time_ = clock_.get_active_time();
      break;
  }
}

void GangMachine::send_vote() {
  const proto::Vote& vote = votes_.get_vote();
  if (!topology_.is_root()) {
    proto::PeerMessage message;
    *message.mutable_vote() = vote;
    return send_to_peer(topology_.parent(), message);
  }
  if (vote.has_restored_output() && vote.has_kept_header()) {
    const Status status{
        ErrorCode::kInvalidArgument,
        "the gang has resumed, but a rank that did not call restored_round has repeated the records before "
        "its first communication; call restored_round in every rank and attempt after writing them "
        "(in Python, restore_checkpoint)"};
    return handle_failure(make_user_failure(status, topology_.first_local_rank()));
  }
  proto::WorkerEvent event;
  proto::CommitGang& request = *event.mutable_commit_gang();
  request.set_attempt_id(launch_.attempt_id());
  request.set_sequence_number(vote.sequence_number());
  request.set_is_output(vote.is_output());
  request.set_round(vote.round());
  request.set_has_restored_output(vote.has_restored_output());
  request.set_expected_key_count(vote.expected_key_count());
  *request.mutable_manifest()->mutable_parts() = vote.parts();
  // Every node's batches have passed through the root.
  batches_.add_received_prefixes(*request.mutable_received_prefixes());
  *request.mutable_consumed_batch_counts() = vote.consumed_batch_counts();
  request.mutable_consumed_batch_counts()->Resize(request.received_prefixes_size(), 0);
  if (vote.is_output()) {
    *request.mutable_profile() = summarize_profiles(vote.profiles());
    const uint32_t partition_count = definition_->stage().output_partition_count();
    request.mutable_manifest()->set_partition_count(partition_count > 0 ? partition_count
                                                                        : topology_.rank_count());
  }
  commit_request_time_ = clock_.get_active_time();
  callbacks_.send_to_coordinator(std::move(event));
}

void GangMachine::handle_commit_result(const proto::CommitResult& result) {
  if (state_ != State::kRunning || result.sequence_number() != votes_.get_vote().sequence_number()) return;
  const Status status = to_status(result.error());
  // The outcome is unknown, and handle_tick repeats the request.
  if (status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kDeadlineExceeded) return;
  if (!status.ok()) {
    proto::Failure failure = make_infrastructure_failure(status);
    failure.set_is_user_failure(status.code() == ErrorCode::kInvalidArgument);
    return handle_failure(std::move(failure));
  }
  proto::CommitAcknowledged acknowledgement;
  acknowledgement.set_sequence_number(result.sequence_number());
  *acknowledgement.mutable_position() = result.position();
  *acknowledgement.mutable_consumed_batch_counts() = votes_.get_vote().consumed_batch_counts();
  handle_acknowledgement(acknowledgement);
}

void GangMachine::handle_acknowledgement(const proto::CommitAcknowledged& acknowledgement) {
  if (!votes_.is_awaiting_acknowledgement() ||
      acknowledgement.sequence_number() != votes_.get_vote().sequence_number()) {
    return;
  }
  const bool is_output = votes_.get_vote().is_output();
  batches_.release_batches(acknowledgement.consumed_batch_counts());
  votes_.complete_commit();
  callbacks_.record_commit(acknowledgement.position());
  proto::PeerMessage message;
  *message.mutable_commit_acknowledged() = acknowledgement;
  if (is_output) return stop_attempt(message);
  send_to_children(message);
  host_->acknowledge_checkpoint();
  advance_commit();
}

void GangMachine::handle_failure(proto::Failure failure) {
  if (!is_active()) return;
  if (failure.reporting_worker_id() == 0) {
    failure.set_reporting_worker_id(launch_.nodes(topology_.node_index()).address().worker_id());
  }
  abort_attempt(failure, /*notifies_coordinator=*/true);
}

void GangMachine::handle_abort_command(const proto::Failure& failure) {
  if (is_active()) abort_attempt(failure, /*notifies_coordinator=*/false);
}

void GangMachine::abort_attempt(const proto::Failure& failure, bool notifies_coordinator) {
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(launch_.attempt_id());
  *event.mutable_gang_failed()->mutable_failure() = failure;
  callbacks_.record_abort(event.gang_failed());
  if (notifies_coordinator) callbacks_.send_to_coordinator(std::move(event));
  proto::PeerMessage message;
  *message.mutable_abort() = failure;
  stop_attempt(message);
}

void GangMachine::stop_attempt(proto::PeerMessage& last_message) {
  state_ = State::kStopping;
  // Every neighbour learns the outcome before its connection closes, so it does not suspect this worker.
  for (const uint32_t node_index : topology_.neighbours()) send_to_peer(node_index, last_message);
  host_->stop_ranks(last_message.has_commit_acknowledged());
}

void GangMachine::handle_ranks_stopped() {
  LOCKSTEP_CHECK(state_ == State::kStopping);
  state_ = State::kReleased;
  proto::WorkerEvent event;
  event.mutable_gang_released()->set_attempt_id(launch_.attempt_id());
  callbacks_.send_to_coordinator(std::move(event));
}

void GangMachine::repeat_reports() {
  if (state_ != State::kRunning || !topology_.is_root()) return;
  report_wire_up();
  send_batch_limits(/*is_repetition=*/true);
  if (votes_.is_awaiting_acknowledgement()) send_vote();
}

void GangMachine::send_to_peer(uint32_t node_index, proto::PeerMessage& message) {
  message.set_attempt_id(launch_.attempt_id());
  host_->send_to_peer(node_index, message);
}

void GangMachine::send_to_children(proto::PeerMessage& message) {
  for (const uint32_t child : topology_.children()) send_to_peer(child, message);
}

}  // namespace lockstep
