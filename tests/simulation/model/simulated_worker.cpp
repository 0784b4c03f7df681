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
      transfers_(world, worker_id, lifetime_, store_, link_monitor_,
                 std::bind_front(&SimulatedWorker::send_storage_report, this)),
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
  address.set_storage_port(worker_id_.value);
  address.set_failure_domain(address.host());
  options.description.set_slot_count(world_.shape.slot_counts[worker_id_.value - 1]);
  options.description.set_memory_bytes(options.description.slot_count() * kSlotMemoryBytes);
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
  if (link.maximum_queue_delay + link.inbound_queue_delay > Duration{})
    received_size_bytes_ += static_cast<uint32_t>(link.bytes_per_second * to_seconds(kProbeInterval));
  return received_size_bytes_;
}

std::set<WorkerId> SimulatedWorker::find_signs_of_life(const proto::SilenceQuery& query) {
  std::set<WorkerId> worker_ids;
  for (const proto::SilenceQuery::Target& target : query.targets()) {
    if (world_.network.has_received_data(get_worker_machine({target.worker_id()}),
                                         get_worker_machine(worker_id_), kSignOfLifeDuration))
      worker_ids.insert({target.worker_id()});
  }
  if (!worker_ids.empty()) world_.kernel.count_branch("silent worker had a sign of life");
  return worker_ids;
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
  if (!is_registered) return;
  store_.send_inventory();
  transfers_.repeat_lookups();
}

void SimulatedWorker::handle_storage_command(const proto::StorageCommand& command) {
  const auto body = parse_message<storage::wire::WorkerStorageCommand>(command.body());
  store_.handle_command(body);
  transfers_.handle_command(body);
}

void SimulatedWorker::send_storage_report(const storage::wire::WorkerStorageReport& report) {
  if (!machine_.is_registered()) return;
  proto::WorkerEvent event;
  event.mutable_storage()->set_body(report.SerializeAsString());
  machine_.send_event(std::move(event));
}

std::unique_ptr<GangHost> SimulatedWorker::create_gang_host(GangMachine& gang) {
  world_.kernel.schedule_action(lifetime_, {}, [this] { route_early_connections(); });
  return std::make_unique<SimulatedGangNode>(
      world_, worker_id_, lifetime_, gang, gang_nodes_, transfers_,
      retained_stages_[{gang.launch().job_id(), gang.launch().stage_index()}],
      std::bind_front(&WorkerMachine::send_event, &machine_));
}

void SimulatedWorker::accept_peer(std::unique_ptr<Socket> socket, const std::string& hello) {
  if (hello == kStorageHello) return transfers_.accept_connection(std::move(socket));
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
  const Lifetime& task = tasks_.emplace(attempt_id, Task{lifetime_.create_sibling()}).first->second.lifetime;
  kernel.schedule_action(task, 1ms, [this, attempt_id] { machine_.handle_task_started(attempt_id, 1); });
  kernel.schedule_action(
      task, kernel.draw_duration(world_.shape.minimum_task_duration, world_.shape.maximum_task_duration),
      [this, launch = std::move(launch), definition = std::move(definition)] {
        read_task_input(launch, definition->stage());
      });
}

void SimulatedWorker::read_task_input(const proto::LaunchTask& launch, const proto::Stage& stage) {
  std::vector<SimulatedTransfers::Read> reads;
  for (int index = 0; index < stage.inputs_size(); ++index) {
    reads.push_back({launch.inputs(index)});
    if (stage.inputs(index).edge() != proto::EDGE_KIND_BROADCAST)
      reads.back().selected_key = launch.attempt().task_index();
  }
  const AttemptId attempt_id{launch.attempt().attempt_id()};
  tasks_.at(attempt_id).transfer = transfers_.read_sections(
      reads, std::bind_front(&SimulatedWorker::write_task_output, this, launch, stage),
      std::bind_front(&SimulatedWorker::fail_task, this, attempt_id));
}

void SimulatedWorker::write_task_output(const proto::LaunchTask& launch, const proto::Stage& stage,
                                        const std::vector<Sections>& inputs) {
  const proto::TaskAttempt& attempt = launch.attempt();
  const AttemptId attempt_id{attempt.attempt_id()};
  Value input;
  for (const Sections& sections : inputs) input.add_value(sum_sections(sections));
  if (stage.function() == kNondeterministicFunction)
    input.origins[{attempt.stage_index(), attempt.task_index()}] = attempt.attempt_id();
  auto on_written = [this, attempt_id](const Result<proto::Part>& part) {
    proto::TaskFinished outcome;
    if (part.ok()) {
      *outcome.add_parts() = *part;
    } else {
      *outcome.mutable_failure() = make_infrastructure_failure(part.status());
      outcome.mutable_failure()->set_suspect_worker_id(worker_id_.value);
    }
    finish_task(attempt_id, std::move(outcome));
  };
  tasks_.at(attempt_id).transfer =
      transfers_.write_block(attempt_id, compute_task_output(stage, attempt.task_index(), std::move(input)),
                             launch.output_replication_factor(), on_written);
}

void SimulatedWorker::fail_task(AttemptId attempt_id, proto::Failure failure) {
  proto::TaskFinished outcome;
  *outcome.mutable_failure() = std::move(failure);
  finish_task(attempt_id, std::move(outcome));
}

void SimulatedWorker::finish_task(AttemptId attempt_id, proto::TaskFinished outcome) {
  world_.kernel.print_trace("worker {} finishes task {:016x}: {}", worker_id_, attempt_id.value,
                            outcome.has_failure() ? outcome.failure().error().message() : "ok");
  tasks_.erase(attempt_id);
  machine_.handle_task_finished(attempt_id, std::move(outcome));
}

void SimulatedWorker::kill_task(AttemptId attempt_id) {
  // The task may still succeed before the signal arrives.
  world_.kernel.schedule_action(
      tasks_.at(attempt_id).lifetime, world_.kernel.draw_duration(100us, 100ms), [this, attempt_id] {
        fail_task(attempt_id, make_infrastructure_failure({ErrorCode::kAborted, "the task was killed"}));
      });
}

void SimulatedWorker::crash_task() {
  if (!tasks_.empty()) kill_task(tasks_.begin()->first);
}

}  // namespace lockstep::simulation
