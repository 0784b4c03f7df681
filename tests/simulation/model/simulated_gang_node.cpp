#include "simulation/model/simulated_gang_node.h"

#include "simulation/model/block_access.h"
#include "worker/core/failure.h"

namespace lockstep::simulation {

SimulatedGangNode::SimulatedGangNode(World& world, WorkerId worker_id, const Lifetime& process,
                                     GangMachine& machine, Registry& registry, SimulatedTransfers& transfers,
                                     RetainedStage& retained_stage, EventSender send_event)
    : world_(world),
      worker_id_(worker_id),
      lifetime_(process.create_sibling()),
      machine_(machine),
      registry_(registry),
      transfers_(transfers),
      retained_stage_(retained_stage),
      send_event_(std::move(send_event)),
      attempt_id_(machine.attempt_id()) {
  registry_[attempt_id_] = this;
  world_.checker.record_launch(machine_.launch());
}

SimulatedGangNode::~SimulatedGangNode() {
  registry_.erase(attempt_id_);
  world_.checker.record_node_end(attempt_id_, worker_id_);
}

void SimulatedGangNode::schedule_step(Duration maximum_delay, Action action) {
  world_.kernel.schedule_action(lifetime_,
                                world_.kernel.draw_duration(maximum_delay / 100, maximum_delay) *
                                    world_.slowdowns[worker_id_].cpu_factor,
                                std::move(action));
}

void SimulatedGangNode::attach_peer(uint32_t node_index, std::unique_ptr<Socket> socket) {
  socket->on_frame = [this, node_index](const std::string& frame) {
    peers_[node_index].has_sent_message = true;
    machine_.handle_peer_message(node_index, parse_message<proto::PeerMessage>(frame));
  };
  socket->on_closed = [this, node_index] {
    peers_[node_index].socket.reset();
    const ErrorCode code =
        peers_[node_index].has_sent_message ? ErrorCode::kUnavailable : ErrorCode::kAborted;
    machine_.handle_peer_disconnected(node_index, {code, "connection closed"});
  };
  Peer& peer = peers_[node_index];
  for (std::string& frame : std::exchange(peer.unsent_frames, {})) socket->send_frame(std::move(frame));
  peer.socket = std::move(socket);
  peer.has_connected = true;
}

void SimulatedGangNode::connect_to_peer(uint32_t node_index) {
  proto::GangHello hello;
  hello.set_attempt_id(attempt_id_.value);
  hello.set_source_node_index(machine_.topology().node_index());
  const MachineId target = get_worker_machine({machine_.launch().nodes(node_index).address().worker_id()});
  attach_peer(node_index, world_.network.open_connection(get_worker_machine(worker_id_), lifetime_, target,
                                                         hello.SerializeAsString()));
}

void SimulatedGangNode::send_to_peer(uint32_t node_index, const proto::PeerMessage& message) {
  if (message.has_abort() && message.abort().reporting_worker_id() == worker_id_.value)
    world_.causes.check_cause(machine_.launch(), message.abort());
  Peer& peer = peers_[node_index];
  if (!peer.has_connected && node_index < machine_.topology().node_index()) connect_to_peer(node_index);
  if (peer.socket) {
    peer.socket->send_frame(message.SerializeAsString());
  } else {
    peer.unsent_frames.push_back(message.SerializeAsString());
  }
}

void SimulatedGangNode::crash_rank() {
  world_.checker.record_node_end(attempt_id_, worker_id_);
  schedule_step(10ms, [this] {
    machine_.handle_failure(make_user_failure({ErrorCode::kInternal, "the rank crashed"},
                                              machine_.topology().first_local_rank()));
  });
}

void SimulatedGangNode::deliver_foreign_message() {
  schedule_step(10ms, [this] {
    proto::PeerMessage message;
    message.set_attempt_id(world_.kernel.draw_identifier());
    message.mutable_fence_completed()->set_sequence_number(fence_count_ + 1);
    machine_.handle_peer_message(machine_.topology().parent(), message);
  });
}

void SimulatedGangNode::launch_ranks() {
  const proto::LaunchGang& launch = machine_.launch();
  world_.kernel.print_trace("worker {} launches node {} of job {} stage {} attempt {} ({:016x})", worker_id_,
                            launch.node_index(), launch.job_id(), launch.stage_index(),
                            launch.attempt_number(), attempt_id_.value);
  schedule_step(300ms, [this] {
    world_.checker.record_ranks_created(machine_.launch(), get_stage());
    machine_.handle_ranks_launched(std::vector<uint32_t>(machine_.topology().local_rank_count(), 1), {});
  });
}

void SimulatedGangNode::start_ranks(proto::GangData data) {
  start_time_ = world_.kernel.get_time();
  world_.checker.record_user_code_entry(machine_.launch(), data.restored_round());
  buffer_.emplace(world_.kernel, machine_, data, retained_stage_);
  batch_reader_.emplace(machine_, transfers_, buffer_->get_versions(), data);
  if (data.is_loading()) world_.kernel.count_branch("gang started to load");
  if (std::ranges::any_of(data.consumed_prefixes(), &proto::BatchPrefix::batch_count))
    world_.kernel.count_branch("gang resumed after consumed batches");
  std::vector<SimulatedTransfers::Read> reads;
  for (const proto::Manifest& manifest : data.inputs()) reads.push_back({manifest});
  const bool has_rank_state = get_stage().minimum_rank_count() == 0;
  reads.push_back({data.checkpoint(), has_rank_state ? machine_.topology().first_local_rank() : 0});
  std::set<uint64_t> keys;
  for (const proto::Part& part : data.checkpoint().parts())
    keys.insert(part.section_keys().begin(), part.section_keys().end());
  world_.kernel.check_invariant(
      data.restored_round() == 0 || keys.size() == (has_rank_state ? machine_.topology().rank_count() : 1),
      "P4: job {} restored a partial checkpoint", machine_.launch().job_id());
  schedule_step(100ms, [this, reads, restored_round = data.restored_round()] {
    transfer_ =
        transfers_.read_sections(reads, std::bind_front(&SimulatedGangNode::load_data, this, restored_round),
                                 std::bind_front(&GangMachine::handle_failure, &machine_));
  });
}

void SimulatedGangNode::load_data(uint64_t restored_round, const std::vector<Sections>& sections) {
  for (size_t index = 0; index + 1 < sections.size(); ++index)
    input_.add_value(sum_sections(sections[index]));
  restored_round_ = restored_round;
  round_ = restored_round - std::min(restored_round, get_round_offset(get_stage()));
  state_ = sum_sections(sections.back());
  buffer_->add_input(input_, state_);
  read_next_batch();
}

void SimulatedGangNode::read_next_batch() {
  batch_reader_->read_next_batch([this](std::optional<std::pair<uint64_t, Value>> batch) {
    if (!batch) return start_rounds();
    schedule_step(100ms, [this, batch = std::move(*batch)] { add_batch(batch.first, batch.second); });
  });
}

void SimulatedGangNode::add_batch(uint64_t position, Value batch) {
  buffer_->add_input(batch, state_);
  // The restored state has this batch, so only a change of its origins has an effect.
  if (position <= restored_round_) batch.number = 0;
  state_.add_value(batch);
  if (position <= restored_round_ || position % 2 != 0) return read_next_batch();
  save_checkpoint(position, [this] { read_next_batch(); });
}

void SimulatedGangNode::start_rounds() {
  awaits_slots_ = !machine_.get_batches().has_slots();
  if (awaits_slots_) return;
  round_start_time_ = world_.kernel.get_time();
  enter_fence();
}

void SimulatedGangNode::handle_input_changed() {
  schedule_step(1ms, [this] { awaits_slots_ ? start_rounds() : batch_reader_->handle_input_changed(); });
}

std::string SimulatedGangNode::describe_state() const {
  return fmt::format("{:x}/{}/{:x}", attempt_id_.value, round_, state_.compute_checksum());
}

void SimulatedGangNode::enter_fence() {
  const GangTopology& topology = machine_.topology();
  KeyValues entries;
  entries.Add()->set_value(describe_state());
  for (uint32_t local_rank = 0; local_rank < topology.local_rank_count(); ++local_rank) {
    entries[0].set_key(std::to_string(topology.first_local_rank() + local_rank));
    machine_.handle_fence(local_rank, entries);
  }
}

void SimulatedGangNode::complete_fence() {
  ++fence_count_;
  const std::string expected = describe_state();
  for (uint32_t rank = 0; rank < machine_.topology().rank_count(); ++rank) {
    const std::string_view actual = machine_.find_value(std::to_string(rank)).value_or("nothing");
    world_.kernel.check_invariant(actual == expected,
                                  "P2: a fence of job {} returned {} for rank {} instead of {}",
                                  machine_.launch().job_id(), actual, rank, expected);
  }
  if (!get_stage().replaces_stragglers()) return schedule_step(500ms, [this] { finish_round(); });
  const Duration duration =
      world_.kernel.draw_duration(100ms, 200ms) * world_.slowdowns[worker_id_].cpu_factor;
  world_.kernel.schedule_action(lifetime_, duration, [this, duration] {
    report_round(duration);
    finish_round();
  });
}

void SimulatedGangNode::report_round(Duration busy_duration) {
  const TimePoint now = world_.kernel.get_time();
  proto::WorkerEvent event;
  proto::ProcessOutput& output = *event.mutable_process_output();
  output.set_job_id(machine_.launch().job_id());
  output.set_stage_index(machine_.launch().stage_index());
  output.set_attempt_id(attempt_id_.value);
  output.mutable_progress()->set_completed_count(round_ + 1);
  output.mutable_progress()->set_total_count(get_round_count(get_stage()));
  output.mutable_work()->set_work_amount(1);
  output.mutable_work()->set_busy_seconds(to_seconds(busy_duration));
  output.mutable_work()->set_elapsed_seconds(to_seconds(now - std::exchange(round_start_time_, now)));
  send_event_(std::move(event));
}

void SimulatedGangNode::finish_round() {
  machine_.handle_first_barrier({});
  state_ = compute_round(std::move(state_), input_, ++round_);
  continue_after_round();
}

void SimulatedGangNode::continue_after_round() {
  const uint32_t local_rank_count = machine_.topology().local_rank_count();
  if (round_ == get_round_count(get_stage())) {
    for (uint32_t local_rank = 0; local_rank < local_rank_count; ++local_rank)
      machine_.handle_rank_finished(local_rank, round_);
    return;
  }
  if (round_ % get_checkpoint_interval(get_stage()) != 0) return enter_fence();
  save_checkpoint(get_round_offset(get_stage()) + round_, [this] { enter_fence(); });
}

void SimulatedGangNode::save_checkpoint(uint64_t round, Action on_saved) {
  if (pending_checkpoint_) {
    on_checkpoint_acknowledged_ = [this, round, on_saved = std::move(on_saved)] {
      save_checkpoint(round, on_saved);
    };
    return;
  }
  pending_checkpoint_ = {round, state_};
  proto::Checkpoint checkpoint;
  checkpoint.set_round(round);
  batch_reader_->add_consumed_counts(checkpoint);
  for (uint32_t local_rank = 0; local_rank < machine_.topology().local_rank_count(); ++local_rank) {
    const uint32_t rank = machine_.topology().first_local_rank() + local_rank;
    checkpoint.set_expected_key_count(is_writing_rank(get_stage(), rank) ? 1 : 0);
    machine_.handle_checkpoint(local_rank, checkpoint);
  }
  on_saved();
}

Sections SimulatedGangNode::make_sections(bool is_output) const {
  const GangTopology& topology = machine_.topology();
  Sections sections;
  for (uint32_t local_rank = 0; local_rank < topology.local_rank_count(); ++local_rank) {
    const uint32_t rank = topology.first_local_rank() + local_rank;
    if (is_writing_rank(get_stage(), rank))
      sections[rank] = is_output ? compute_rank_output(state_, rank) : pending_checkpoint_.value().second;
    if (is_output) sections[rank].origins[{machine_.launch().stage_index(), 0}] = attempt_id_.value;
  }
  return sections;
}

void SimulatedGangNode::store_blocks(bool is_output) {
  buffer_->get_versions().extend_history();
  schedule_step(300ms, [this, sections = make_sections(is_output)] {
    if (sections.empty()) return machine_.handle_blocks_stored({});
    transfer_ =
        transfers_.write_block(attempt_id_, sections, machine_.launch().replication_factor(),
                               [this](const Result<proto::Part>& part) {
                                 if (!part.ok())
                                   return machine_.handle_failure(make_infrastructure_failure(part.status()));
                                 machine_.handle_blocks_stored({*part});
                               });
  });
}

void SimulatedGangNode::acknowledge_checkpoint() {
  const uint64_t round = std::exchange(pending_checkpoint_, std::nullopt).value().first;
  world_.kernel.print_trace("worker {}: round {} of job {} is acknowledged", worker_id_, round,
                            machine_.launch().job_id());
  world_.checker.record_checkpoint_acknowledgement(machine_.launch(), round);
  if (!machine_.get_batches().has_slots())
    world_.kernel.count_branch("checkpoint acknowledged while loading");
  if (on_checkpoint_acknowledged_) schedule_step(1ms, std::exchange(on_checkpoint_acknowledged_, {}));
}

void SimulatedGangNode::stop_ranks(bool is_committed) {
  world_.kernel.print_trace("worker {} stops its ranks of job {}, committed: {}", worker_id_,
                            machine_.launch().job_id(), is_committed);
  if (!machine_.get_batches().has_slots()) world_.kernel.count_branch("loading gang aborted");
  if (is_committed) world_.checker.record_output_acknowledgement(attempt_id_);
  if (!is_committed)
    world_.causes.check_abort(machine_.launch(), start_time_, round_ == get_round_count(get_stage()),
                              std::ranges::any_of(get_stage().inputs(), &proto::StageInput::is_batched));
  world_.checker.record_node_end(attempt_id_, worker_id_);
  lifetime_ = lifetime_.create_sibling();
  peers_.clear();
  transfer_.reset();
  batch_reader_.reset();
  buffer_.reset();
  schedule_step(100ms, [this] { machine_.handle_ranks_stopped(); });
}

}  // namespace lockstep::simulation
