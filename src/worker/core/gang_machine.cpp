#include "worker/core/gang_machine.h"

#include "worker/core/failure.h"

namespace lockstep {

GangMachine::GangMachine(proto::LaunchGang launch, std::shared_ptr<const proto::DefineStage> definition,
                         Callbacks callbacks, TimePoint now)
    : launch_(std::move(launch)),
      definition_(std::move(definition)),
      callbacks_(std::move(callbacks)),
      topology_(launch_),
      clock_(now, 2 * kGangTickInterval),
      exchange_(topology_),
      votes_(topology_),
      path_monitor_(launch_),
      peer_monitor_(topology_, path_monitor_),
      lease_(topology_, now),
      rank_activities_(topology_.local_rank_count()),
      child_stall_reports_(topology_.children().size()) {
  launch_report_.set_attempt_id(launch_.attempt_id());
  wire_up_report_.set_attempt_id(launch_.attempt_id());
}

void GangMachine::start_launch() {
  host_ = callbacks_.create_host(*this);
  if (topology_.is_root()) {
    proto::PeerMessage message;
    message.mutable_data()->Swap(launch_.mutable_data());
    distribute_data(message);
  } else {
    send_tree_ping(topology_.parent(), {});
  }
  host_->launch_ranks();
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
  peer_monitor_.record_message(node_index, message, clock_.get_active_time());
  if (message.has_abort()) return handle_failure(message.abort());
  if (message.has_commit_acknowledged()) return handle_acknowledgement(message.commit_acknowledged());
  if (message.has_ping()) lease_.record_ping(node_index, message.ping());
  if (message.has_ping() && !peer_monitor_.is_tree_neighbour(node_index)) {
    proto::PeerMessage reply;
    reply.mutable_pong();
    send_to_peer(node_index, reply);
  }
  if (const auto child_index = topology_.find_child(node_index)) {
    handle_child_message(*child_index, message);
  } else if (!topology_.is_root() && node_index == topology_.parent()) {
    handle_parent_message(message);
  }
}

void GangMachine::handle_child_message(size_t child_index, proto::PeerMessage& message) {
  if (message.has_ping()) {
    child_stall_reports_[child_index].Swap(message.mutable_ping()->mutable_stalled_ranks());
  } else if (message.has_subtree_launched()) {
    if (!launched_subtrees_.insert(topology_.children()[child_index]).second) return;
    for (const auto& [name, seconds] : message.subtree_launched().phase_seconds())
      record_phase(name, seconds);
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
    if (message.has_data() && !data_) {
      distribute_data(message);
    } else if (message.has_start_ranks() && data_) {
      master_port_ = message.start_ranks().master_port();
      pass_start_fence();
    }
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
  send_to_peer(topology_.parent(), message);
}

void GangMachine::pass_start_fence() {
  state_ = State::kRunning;
  launch_report_.set_has_passed_start_fence(true);
  proto::PeerMessage message;
  message.mutable_start_ranks()->set_master_port(master_port_);
  send_to_children(message);
  if (topology_.is_root()) report_wire_up();
  if (!definition_->program().uses_runtime()) peer_monitor_.add_all_links();
  host_->start_ranks(std::move(*data_));
}

void GangMachine::report_wire_up() {
  proto::WorkerEvent event;
  *event.mutable_gang_wired_up() = wire_up_report_;
  callbacks_.send_to_coordinator(std::move(event));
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

void GangMachine::handle_failure(proto::Failure failure) {
  if (!is_active()) return;
  if (failure.reporting_worker_id() == 0) {
    failure.set_reporting_worker_id(launch_.nodes(topology_.node_index()).address().worker_id());
  }
  failure_ = std::move(failure);
  report_failure();
  abort_attempt(*failure_);
}

void GangMachine::handle_abort_command(const proto::Failure& failure) {
  if (is_active()) abort_attempt(failure);
}

void GangMachine::abort_attempt(const proto::Failure& failure) {
  proto::PeerMessage message;
  *message.mutable_abort() = failure;
  stop_attempt(message);
}

void GangMachine::report_failure() {
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(launch_.attempt_id());
  *event.mutable_gang_failed()->mutable_failure() = *failure_;
  callbacks_.send_to_coordinator(std::move(event));
}

void GangMachine::stop_attempt(proto::PeerMessage& last_message) {
  state_ = State::kStopping;
  // Every peer learns the outcome before its connection closes, so it does not suspect this worker.
  for (const uint32_t node_index : peer_monitor_.get_connected_peers())
    send_to_peer(node_index, last_message);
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
  if (failure_) report_failure();
  if (state_ != State::kRunning || !topology_.is_root()) return;
  report_wire_up();
  if (votes_.is_awaiting_acknowledgement()) send_vote();
}

void GangMachine::send_to_peer(uint32_t node_index, proto::PeerMessage& message) {
  message.set_attempt_id(launch_.attempt_id());
  peer_monitor_.annotate_message(message);
  host_->send_to_peer(node_index, message);
}

void GangMachine::send_to_children(proto::PeerMessage& message) {
  for (const uint32_t child : topology_.children()) send_to_peer(child, message);
}

}  // namespace lockstep
