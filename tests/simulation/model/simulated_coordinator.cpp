#include "simulation/model/simulated_coordinator.h"

#include "common/cpu_time.h"

namespace lockstep::simulation {

SimulatedCoordinator::SimulatedCoordinator(World& world, size_t index)
    : world_(world), machine_(get_coordinator_machine(index)), election_({std::to_string(machine_.value)}) {
  world_.network.add_listener(
      machine_, {&lifetime_, std::bind_front(&SimulatedCoordinator::accept_connection, this),
                 [this](const proto::Datagram& datagram) {
                   return core_ ? core_->handle_datagram(datagram, world_.kernel.get_time()) : std::nullopt;
                 }});
  world_.kernel.schedule_action(lifetime_, world_.kernel.draw_duration(1ms, 50ms), [this] { handle_tick(); });
}

SimulatedCoordinator::~SimulatedCoordinator() { world_.network.remove_listener(machine_); }

void SimulatedCoordinator::handle_tick() {
  const TimePoint now = world_.kernel.get_time();
  // The ElectionDriver does the same, so that the workers leave a leader that may have a successor.
  if ((duration_without_answer_ += 50ms) > 4s && election_.get_epoch()) resign_leadership();
  if (std::optional<Transaction> transaction = election_.poll_transaction(now)) {
    execute_transaction(*std::move(transaction),
                        [this, count = resignation_count_](const TransactionResult& result) {
                          if (count == resignation_count_) handle_election_result(result);
                        });
  }
  call_core([&] { core_->advance_time(now); });
  world_.kernel.schedule_action(lifetime_, 50ms, [this] { handle_tick(); });
}

void SimulatedCoordinator::execute_transaction(Transaction transaction, ResultHandler handle_result) {
  Kernel& kernel = world_.kernel;
  const auto draw_latency = [&] {
    return kernel.draw_duration(300us, kernel.draw_boolean(world_.metadata_fault_probability) ? 3s : 5ms);
  };
  const bool is_reachable = world_.network.can_exchange(machine_, kMetadataMachine);
  const bool is_unknown = !is_reachable || kernel.draw_boolean(world_.metadata_fault_probability);
  // A transaction with an unknown outcome applies before its timeout, after it, or never.
  const Duration apply_delay = is_unknown ? kernel.draw_duration(1ms, 8s) : draw_latency();
  const Duration result_delay = is_unknown ? kernel.draw_duration(1ms, 2s) : apply_delay + draw_latency();

  const auto result = std::make_shared<TransactionResult>();
  if (!is_unknown || (is_reachable && kernel.draw_boolean(0.7))) {
    kernel.schedule_action(apply_delay, [&world = world_, transaction = std::move(transaction), result,
                                         is_unknown, is_late = apply_delay > result_delay] {
      TransactionResult actual = world.metadata.execute_transaction(transaction);
      if (!is_unknown) {
        *result = std::move(actual);
      } else if (actual.outcome == TransactionOutcome::kApplied) {
        world.kernel.count_branch(is_late ? "fault: transaction applied after its timeout"
                                          : "fault: transaction applied with unknown outcome");
      }
    });
  }
  kernel.schedule_action(lifetime_, result_delay,
                         [result, handle_result = std::move(handle_result)] { handle_result(*result); });
}

void SimulatedCoordinator::handle_election_result(const TransactionResult& result) {
  election_.handle_result(result);
  if (result.outcome != TransactionOutcome::kUnknown) duration_without_answer_ = {};
  if (election_.get_epoch() == epoch_) return;
  stop_leading();
  epoch_ = election_.get_epoch();
  if (!epoch_) return;
  world_.kernel.schedule_action(
      lifetime_, world_.kernel.draw_duration(1ms, 200ms),
      [this, generation = core_generation_, snapshot = world_.metadata.read_prefix("")] {
        if (generation == core_generation_) load_core(snapshot);
      });
}

void SimulatedCoordinator::load_core(const MetadataSnapshot& snapshot) {
  Kernel& kernel = world_.kernel;
  kernel.print_trace("coordinator {} leads epoch {}", machine_, *epoch_);
  kernel.count_branch("leader elected");
  // Slow transactions can depose a leader, and its successor fences the attempts that were launching.
  if (world_.metadata_fault_probability > 0)
    world_.causes.record_fault(CauseChecker::Severity::kFailure, {}, {});
  const auto get_confirmation_age = [this] {
    return world_.kernel.get_time() - election_.get_confirmation_time();
  };
  const CoordinatorOptions options{.epoch = *epoch_,
                                   .seed = kernel.draw_identifier(),
                                   .unix_time_seconds = kernel.get_seconds(),
                                   .replication_factor = world_.shape.replication_factor,
                                   .stream_replication_factor = world_.shape.stream_replication_factor,
                                   .resident_dataset_count = world_.shape.pages_out_datasets ? 0 : UINT32_MAX,
                                   .resident_dataset_duration = {},
                                   .compaction_bytes_per_second = 0,  // The simulated stores cannot merge.
                                   .timeouts = world_.shape.timeouts,
                                   .get_confirmation_age = get_confirmation_age,
                                   .paged_output_size_bytes = world_.shape.commits_in_pages ? 0 : SIZE_MAX};
  // The server loads on another thread, so this is not a step.
  Result<std::unique_ptr<CoordinatorCore>> core = CoordinatorCore::load(options, snapshot, kernel.get_time());
  kernel.check_invariant(core.ok(), "the records do not load: {}", core.status().message());
  if (core.ok()) core_ = *std::move(core);
}

void SimulatedCoordinator::stop_leading() {
  if (core_) world_.kernel.count_branch("leader deposed");
  ++core_generation_;
  core_.reset();
  sockets_.clear();
}

void SimulatedCoordinator::accept_connection(std::unique_ptr<Socket> socket, const std::string& user) {
  const ConnectionId connection_id{++connection_count_};
  socket->on_frame = std::bind_front(&SimulatedCoordinator::handle_frame, this, connection_id, user);
  socket->on_closed = [this, connection_id] {
    sockets_.erase(connection_id);
    call_core([&] { core_->handle_connection_closed(connection_id, world_.kernel.get_time()); });
  };
  sockets_[connection_id] = std::move(socket);
}

void SimulatedCoordinator::handle_frame(ConnectionId connection_id, const std::string& user,
                                        const std::string& frame) {
  if (!core_) sockets_.erase(connection_id);
  ++load_.frame_count;
  call_core([&] {
    const TimePoint now = world_.kernel.get_time();
    if (user.empty()) {
      core_->handle_worker_message(connection_id, parse_message<proto::WorkerMessage>(frame), now);
    } else {
      core_->handle_client_request(connection_id, {user, PeerRole::kAdministrator},
                                   parse_message<proto::ClientRequest>(frame), now);
    }
  });
}

void SimulatedCoordinator::call_core(const Action& call) {
  if (!core_) return;
  measure_step(call);
  if (std::exchange(has_scheduled_effects_, true)) return;
  world_.kernel.schedule_action(lifetime_, world_.kernel.draw_duration(10us, 2ms), [this] {
    has_scheduled_effects_ = false;
    if (core_) apply_effects();
  });
}

void SimulatedCoordinator::measure_step(const Action& step) {
  const double start_seconds = get_thread_cpu_seconds();
  step();
  const Duration duration = from_seconds(get_thread_cpu_seconds() - start_seconds);
  load_.busy_duration += duration;
  load_.longest_step_duration = std::max(load_.longest_step_duration, duration);
}

void SimulatedCoordinator::apply_effects() {
  CoordinatorEffects effects;
  measure_step([&] { effects = core_->take_effects(); });
  for (const std::string& line : effects.log_lines) {
    world_.kernel.print_trace("coordinator {}: {}", machine_, line);
    world_.causes.check_log_line(line);
  }
  load_.frame_count += effects.frames.size();
  for (auto& [connection_id, bytes] : effects.frames) {
    if (const auto socket = sockets_.find(connection_id); socket != sockets_.end())
      socket->second->send_frame(std::move(bytes));
  }
  for (const ConnectionId connection_id : effects.closed_connections) sockets_.erase(connection_id);
  if (effects.transaction) {
    ++load_.transaction_count;
    execute_transaction(std::move(*effects.transaction), [this, generation = core_generation_](
                                                             const TransactionResult& result) {
      if (generation != core_generation_) return;
      if (result.outcome == TransactionOutcome::kRejected)
        world_.kernel.count_branch("leader's transaction rejected");
      call_core([&] { core_->handle_transaction_result(result, world_.kernel.get_time()); });
    });
  }
  if (effects.has_backlog) call_core([] {});
  if (effects.stop_reason.ok()) return;
  world_.kernel.check_invariant(effects.stop_reason.code() == ErrorCode::kUnavailable,
                                "the leader stopped: {}", effects.stop_reason.message());
  resign_leadership();
}

void SimulatedCoordinator::resign_leadership() {
  stop_leading();
  if (const std::optional<Revision> epoch = election_.get_epoch())
    execute_transaction(make_resignation(*epoch), [](const TransactionResult&) {});
  election_ = LeaderElection({std::to_string(machine_.value)});
  ++resignation_count_;
}

}  // namespace lockstep::simulation
