#include "simulation/model/simulated_worker.h"

#include "simulation/model/block_access.h"
#include "worker/core/failure.h"

namespace lockstep::simulation {

SimulatedWorker::SimulatedWorker(World& world, WorkerId worker_id, Disk& disk)
    : world_(world),
      worker_id_(worker_id),
      disk_(disk),
      store_(world, worker_id, disk, lifetime_, std::bind_front(&SimulatedWorker::send_storage_report, this)),
      link_monitor_(world.kernel.draw_identifier(), world.kernel.get_time()),
      machine_(*this, link_monitor_, make_machine_options(), world.kernel.get_time()) {
  world_.network.add_listener(
      get_worker_machine(worker_id_),
      {&lifetime_, std::bind_front(&SimulatedWorker::accept_peer, this),
       [this](const proto::Datagram& datagram) { return machine_.handle_datagram(datagram); }});
  machine_.start_connecting();
  schedule_tick();
}

SimulatedWorker::~SimulatedWorker() { world_.network.remove_listener(get_worker_machine(worker_id_)); }

WorkerMachineOptions SimulatedWorker::make_machine_options() const {
  WorkerMachineOptions options{.incarnation = world_.kernel.draw_identifier(),
                               .coordinator_count = world_.shape.coordinator_count};
  proto::WorkerAddress& address = *options.description.mutable_address();
  address.set_worker_id(worker_id_.value);
  address.set_host(fmt::format("worker-{}", worker_id_));
  address.set_failure_domain(address.host());
  options.description.set_slot_count(world_.shape.slot_counts[worker_id_.value - 1]);
  *options.description.mutable_write_position() = disk_.write_position;
  return options;
}

void SimulatedWorker::schedule_tick() {
  world_.kernel.schedule_action(
      lifetime_, machine_.get_tick_interval() + world_.kernel.draw_duration(10us, 20ms), [this] {
        machine_.handle_tick(world_.kernel.get_time());
        schedule_tick();
      });
}

void SimulatedWorker::connect_to_coordinator(size_t coordinator_index, Duration delay) {
  coordinator_socket_.reset();
  connection_attempt_ = lifetime_.create_sibling();
  world_.kernel.schedule_action(connection_attempt_, delay, [this, coordinator_index] {
    coordinator_socket_ = world_.network.open_connection(get_worker_machine(worker_id_), lifetime_,
                                                         get_coordinator_machine(coordinator_index));
    coordinator_socket_->on_frame = [this](const std::string& frame) {
      machine_.handle_message(parse_message<proto::CoordinatorMessage>(frame), world_.kernel.get_time());
    };
    coordinator_socket_->on_closed = [this] { machine_.handle_disconnected(); };
    machine_.handle_connected();
  });
}

void SimulatedWorker::send_to_coordinator(const proto::WorkerMessage& message) {
  coordinator_socket_->send_frame(message.SerializeAsString());
}

void SimulatedWorker::send_datagram_to_coordinator(size_t coordinator_index,
                                                   const proto::Datagram& datagram) {
  world_.network.send_datagram(get_worker_machine(worker_id_), get_coordinator_machine(coordinator_index),
                               datagram);
}

void SimulatedWorker::send_datagram_to_worker(const proto::WorkerAddress& address,
                                              const proto::Datagram& datagram) {
  world_.network.send_datagram(get_worker_machine(worker_id_), get_worker_machine({address.worker_id()}),
                               datagram);
}

uint32_t SimulatedWorker::count_received_bytes() {
  // Only a link with a queue carries bulk data.
  const LinkConditions& link = world_.network.get_conditions(get_worker_machine(worker_id_));
  if (link.maximum_queue_delay > Duration{})
    received_size_bytes_ += static_cast<uint32_t>(link.bytes_per_second * to_seconds(kProbeInterval));
  return received_size_bytes_;
}

void SimulatedWorker::measure_throughput(std::vector<proto::WorkerAddress> peers) {
  const auto get_rate = [this](WorkerId worker_id) {
    return world_.network.get_conditions(get_worker_machine(worker_id)).bytes_per_second;
  };
  for (const proto::WorkerAddress& peer : peers) {
    const WorkerId peer_id{peer.worker_id()};
    if (!world_.network.can_exchange(get_worker_machine(worker_id_), get_worker_machine(peer_id))) continue;
    proto::HealthReport report;
    proto::LinkMeasurement& measurement = *report.add_link_measurements();
    measurement.set_peer_worker_id(peer_id.value);
    measurement.set_delivery_bytes_per_second(
        static_cast<float>(std::min(get_rate(worker_id_), get_rate(peer_id))));
    machine_.add_measurement(report);
  }
}

void SimulatedWorker::measure_machine() {
  world_.kernel.schedule_action(lifetime_, 1s, [this] {
    const auto cpu_factor = static_cast<float>(world_.slowdowns[worker_id_].cpu_factor);
    const auto disk_factor = static_cast<float>(world_.slowdowns[worker_id_].disk_factor);
    proto::MachineReport report;
    report.set_cpu_share(1 / cpu_factor);
    report.set_cpu_operations_per_second(1e9F / cpu_factor);
    report.set_disk_bytes_per_second(3e8F / disk_factor);
    report.set_disk_sync_seconds(0.01F * disk_factor);
    machine_.handle_machine_measured(report);
  });
}

void SimulatedWorker::handle_registration_changed(bool is_registered) {
  world_.kernel.print_trace("worker {} is registered: {}", worker_id_, is_registered);
  if (is_registered) store_.send_inventory();
}

void SimulatedWorker::handle_storage_command(const proto::StorageCommand& command) {
  store_.handle_command(parse_message<storage::wire::WorkerStorageCommand>(command.body()));
}

void SimulatedWorker::send_storage_report(const storage::wire::WorkerStorageReport& report) {
  if (!machine_.is_registered()) return;
  proto::WorkerEvent event;
  event.mutable_storage()->set_body(report.SerializeAsString());
  machine_.send_event(std::move(event));
}

std::unique_ptr<GangHost> SimulatedWorker::create_gang_host(GangMachine& gang) {
  world_.kernel.schedule_action(lifetime_, {}, [this] { route_early_connections(); });
  return std::make_unique<SimulatedGangNode>(world_, worker_id_, lifetime_, gang, gang_nodes_);
}

void SimulatedWorker::accept_peer(std::unique_ptr<Socket> socket, const std::string& hello) {
  const auto connection = early_connections_.insert(
      early_connections_.end(), {parse_message<proto::GangHello>(hello), std::move(socket)});
  connection->socket->on_frame = [this, connection](const std::string& frame) {
    connection->frames.push_back(frame);
    route_early_connections();
  };
  connection->socket->on_closed = [this, connection] { early_connections_.erase(connection); };
}

void SimulatedWorker::route_early_connections() {
  early_connections_.remove_if([&](EarlyConnection& connection) {
    const AttemptId attempt_id{connection.hello.attempt_id()};
    if (machine_.has_attempt_ended(attempt_id)) {
      world_.kernel.count_branch("connection of an ended attempt refused");
      return true;
    }
    GangMachine* gang = machine_.find_gang(attempt_id);
    if (gang == nullptr) return false;
    const uint32_t node_index = connection.hello.source_node_index();
    gang_nodes_.at(attempt_id)->attach_peer(node_index, std::move(connection.socket));
    for (const std::string& frame : connection.frames)
      gang->handle_peer_message(node_index, parse_message<proto::PeerMessage>(frame));
    return true;
  });
}

void SimulatedWorker::start_task(proto::LaunchTask launch,
                                 std::shared_ptr<const proto::DefineStage> definition) {
  Kernel& kernel = world_.kernel;
  const proto::TaskAttempt& attempt = launch.attempt();
  const AttemptId attempt_id{attempt.attempt_id()};
  kernel.print_trace("worker {} starts job {} stage {} task {} ({:016x})", worker_id_, attempt.job_id(),
                     attempt.stage_index(), attempt.task_index(), attempt_id.value);
  kernel.count_branch(attempt.attempt_number() > 1 ? "task repeated" : "task started");
  const Lifetime& task = tasks_.emplace(attempt_id, lifetime_.create_sibling()).first->second;
  kernel.schedule_action(task, 1ms, [this, attempt_id] { machine_.handle_task_started(attempt_id, 1); });
  kernel.schedule_action(
      task, kernel.draw_duration(world_.shape.minimum_task_duration, world_.shape.maximum_task_duration),
      [this, attempt_id, launch = std::move(launch), definition = std::move(definition)] {
        finish_task(attempt_id, execute_task(launch, definition->stage()));
      });
}

Result<proto::Part> SimulatedWorker::execute_task(const proto::LaunchTask& launch,
                                                  const proto::Stage& stage) {
  const proto::TaskAttempt& attempt = launch.attempt();
  Value input;
  for (int index = 0; index < stage.inputs_size(); ++index) {
    std::optional<uint64_t> key;
    if (stage.inputs(index).edge() != proto::EDGE_KIND_BROADCAST) key = attempt.task_index();
    LOCKSTEP_ASSIGN_OR_RETURN(const Sections sections, read_sections(world_, get_worker_machine(worker_id_),
                                                                     launch.inputs(index), key));
    input.add_value(sum_sections(sections));
  }
  if (stage.function() == kNondeterministicFunction)
    input.origins[{attempt.stage_index(), attempt.task_index()}] = attempt.attempt_id();
  std::optional<proto::Part> part = write_block(
      world_, worker_id_, {attempt.attempt_id()},
      compute_task_output(stage, attempt.task_index(), std::move(input)), launch.output_replication_factor());
  if (!part) return Status(ErrorCode::kUnavailable, "too few replica targets are reachable");
  return *std::move(part);
}

void SimulatedWorker::finish_task(AttemptId attempt_id, const Result<proto::Part>& part) {
  world_.kernel.print_trace("worker {} finishes task {:016x}: {}", worker_id_, attempt_id.value,
                            part.ok() ? "ok" : part.status().message());
  tasks_.erase(attempt_id);
  proto::TaskFinished outcome;
  if (part.ok()) {
    *outcome.add_parts() = *part;
  } else {
    *outcome.mutable_failure() = make_infrastructure_failure(part.status());
  }
  machine_.handle_task_finished(attempt_id, std::move(outcome));
}

void SimulatedWorker::kill_task(AttemptId attempt_id) {
  // The task may still succeed before the signal arrives.
  world_.kernel.schedule_action(
      tasks_.at(attempt_id), world_.kernel.draw_duration(100us, 100ms),
      [this, attempt_id] { finish_task(attempt_id, Status(ErrorCode::kAborted, "the task was killed")); });
}

void SimulatedWorker::crash_task() {
  if (!tasks_.empty()) kill_task(tasks_.begin()->first);
}

}  // namespace lockstep::simulation
