#include "simulation/model/fault_injector.h"

namespace lockstep::simulation {

FaultInjector::FaultInjector(SimulatedCluster& cluster, SimulatedClient& administrator,
                             std::deque<JobWorkload>& jobs, Duration duration, bool has_storage_faults)
    : cluster_(cluster),
      world_(cluster.world),
      kernel_(world_.kernel),
      administrator_(administrator),
      jobs_(jobs),
      injection_end_time_(kernel_.get_time() + duration),
      maximum_interval_(kernel_.draw_duration(2s, 10s)) {
  add_slowdowns();
  schedule_fault();
  if (kernel_.draw_boolean(0.1)) {
    kernel_.count_branch("seed in which nothing may abort");
    return;
  }
  add_process_faults();
  add_network_faults();
  add_disk_faults();
  add_client_faults();
  if (has_storage_faults) add_storage_faults();
  world_.network.on_connection_reset = [this](MachineId first, MachineId second) {
    world_.causes.record_fault(CauseChecker::Severity::kFailure, {{first.value}, {second.value}}, {});
  };

  constexpr std::array kFrameFaultProbabilities{0.0, 0.0, 0.001, 0.01};
  constexpr std::array kMetadataFaultProbabilities{0.0, 0.02, 0.2};
  world_.network.set_fault_probability(kernel_.draw_element(kFrameFaultProbabilities));
  world_.metadata_fault_probability = kernel_.draw_element(kMetadataFaultProbabilities);
  kernel_.schedule_action(duration, [this] {
    world_.network.set_fault_probability(0);
    world_.metadata_fault_probability = 0;
  });
}

void FaultInjector::add_fault_type(std::string_view name, Scope scope,
                                   std::function<void(const Target&)> inject) {
  if (kernel_.draw_boolean(0.5)) fault_types_.push_back({name, scope, std::move(inject)});
}

void FaultInjector::add_slowdowns() {
  const auto set_conditions = [this](const Target& target, const LinkConditions& conditions) {
    set_temporarily(world_.network.get_conditions(get_worker_machine(target.worker_id)), conditions,
                    target.duration);
  };
  add_fault_type("fault: slow link", Scope::kSlowWorker, [=](const Target& target) {
    set_conditions(target, {.bytes_per_second = 10e6 / 8, .delay = 100ms, .maximum_queue_delay = 600ms});
  });
  add_fault_type("fault: packet loss", Scope::kSlowWorker,
                 [=](const Target& target) { set_conditions(target, {.loss_probability = 0.05}); });
  add_fault_type("fault: slow CPU", Scope::kSlowWorker, [this](const Target& target) {
    set_temporarily(world_.slowdowns[target.worker_id], {.cpu_factor = 8}, target.duration);
  });
  add_fault_type("fault: slow disk", Scope::kSlowWorker, [this](const Target& target) {
    set_temporarily(world_.slowdowns[target.worker_id], {.disk_factor = 40}, target.duration);
  });
  add_fault_type("fault: short worker pause", Scope::kSlowWorker, [this](const Target& target) {
    pause_worker(target.worker_id, std::min<Duration>(target.duration, 500ms));
  });
}

void FaultInjector::add_process_faults() {
  add_fault_type("fault: repeated worker pauses", Scope::kWorker, [this](const Target& target) {
    for (const int index : {0, 2, 4}) {
      kernel_.schedule_action(target.duration * index / 5,
                              [this, target] { pause_worker(target.worker_id, target.duration / 5); });
    }
  });
  add_fault_type("fault: worker crash", Scope::kWorker,
                 [this](const Target& target) { cluster_.crash_worker(target.worker_id, target.duration); });
  add_fault_type("fault: worker pause", Scope::kWorker,
                 [this](const Target& target) { pause_worker(target.worker_id, target.duration); });
  add_fault_type("fault: rank and task crash", Scope::kWorker, [this](const Target& target) {
    const auto& worker = cluster_.workers[target.worker_id];
    if (!worker) return;
    worker->crash_task();
    if (!worker->get_gang_nodes().empty()) worker->get_gang_nodes().begin()->second->crash_rank();
  });
  add_fault_type("fault: coordinator crash", Scope::kOther, [this](const Target& target) {
    cluster_.crash_coordinator(target.coordinator_index, target.duration);
  });
  add_fault_type("fault: coordinator pause", Scope::kOther, [this](const Target& target) {
    if (const auto& coordinator = cluster_.coordinators[target.coordinator_index])
      kernel_.pause_process(coordinator->get_lifetime(), target.duration);
  });
}

void FaultInjector::add_network_faults() {
  Network& network = world_.network;
  const auto cut_random_directions = [this](MachineId first, MachineId second, Duration duration) {
    const uint32_t directions = kernel_.draw_integer(1, 3);
    if ((directions & 1) != 0) world_.network.cut_link(first, second, duration);
    if ((directions & 2) != 0) world_.network.cut_link(second, first, duration);
  };
  add_fault_type("fault: worker isolation", Scope::kWorker, [this, &network](const Target& target) {
    network.isolate_machine(get_worker_machine(target.worker_id), target.duration);
    world_.checker.record_silence(target.worker_id, target.duration);
  });
  add_fault_type("fault: cut between workers", Scope::kLink, [=](const Target& target) {
    cut_random_directions(get_worker_machine(target.worker_id), get_worker_machine(target.peer_id),
                          target.duration);
  });
  add_fault_type("fault: flapping link", Scope::kWorker, [this, &network](const Target& target) {
    for (const int index : {0, 2, 4, 6}) {
      kernel_.schedule_action(target.duration * index / 7, [&network, target] {
        network.isolate_machine(get_worker_machine(target.worker_id), target.duration / 7);
      });
    }
  });
  add_fault_type("fault: partial reachability", Scope::kWorker, [=, this](const Target& target) {
    for (const auto& [peer_id, peer] : cluster_.workers) {
      if (!kernel_.draw_boolean(0.5)) continue;
      cut_random_directions(get_worker_machine(target.worker_id), get_worker_machine(peer_id),
                            target.duration);
      // Nothing distinguishes a worker that two others do not reach from one that does not reach them.
      std::map<WorkerId, TimePoint>& end_times = cut_end_times_[peer_id];
      std::erase_if(end_times,
                    [this](const auto& entry) { return entry.second + kAbortLimit < kernel_.get_time(); });
      end_times[target.worker_id] =
          std::max(end_times[target.worker_id], kernel_.get_time() + target.duration);
      if (end_times.size() > 1)
        world_.causes.record_fault(CauseChecker::Severity::kSlowdown, {peer_id}, target.duration);
    }
  });
  add_fault_type("fault: cut between worker and coordinator", Scope::kWorker, [=](const Target& target) {
    cut_random_directions(get_worker_machine(target.worker_id),
                          get_coordinator_machine(target.coordinator_index), target.duration);
  });
  add_fault_type("fault: coordinator isolation", Scope::kOther, [&network](const Target& target) {
    network.isolate_machine(get_coordinator_machine(target.coordinator_index), target.duration);
  });
  add_fault_type("fault: cut between coordinator and metadata store", Scope::kOther,
                 [&network](const Target& target) {
                   network.cut_link(get_coordinator_machine(target.coordinator_index), kMetadataMachine,
                                    target.duration);
                 });
  add_fault_type("fault: metadata store outage", Scope::kOther, [&network](const Target& target) {
    network.isolate_machine(kMetadataMachine, target.duration);
  });
  add_fault_type("fault: client isolation", Scope::kOther, [&network](const Target& target) {
    network.isolate_machine(kClientMachine, target.duration);
  });
  add_fault_type("fault: message of another attempt", Scope::kOther, [this](const Target& target) {
    const auto& worker = cluster_.workers[target.worker_id];
    if (!worker) return;
    for (const auto& [attempt_id, node] : worker->get_gang_nodes()) node->deliver_foreign_message();
  });
}

void FaultInjector::add_disk_faults() {
  add_fault_type("fault: worker power loss", Scope::kWorker,
                 [this](const Target& target) { cut_worker_power(target.worker_id, target.duration); });
  if (kernel_.draw_boolean(0.3)) {
    add_fault_type("fault: cluster power loss", Scope::kOther, [this](const Target& target) {
      const auto draw_downtime = [&] { return kernel_.draw_duration(target.duration / 4, target.duration); };
      for (const auto& [worker_id, disk] : cluster_.disks) cut_worker_power(worker_id, draw_downtime());
      for (size_t index = 0; index < cluster_.coordinators.size(); ++index)
        cluster_.crash_coordinator(index, draw_downtime());
    });
  }
  add_fault_type("fault: empty disk", Scope::kWorker, [this](const Target& target) {
    cluster_.crash_worker(target.worker_id, target.duration);
    if (!std::exchange(has_lost_disk_, true)) cluster_.disks[target.worker_id] = {kernel_.draw_identifier()};
  });
  add_fault_type("fault: old disk", Scope::kWorker, [this](const Target& target) {
    if (std::exchange(has_lost_disk_, true)) return;
    kernel_.schedule_action(target.duration / 2, [this, target, old_disk = cluster_.disks[target.worker_id]] {
      cluster_.crash_worker(target.worker_id, target.duration / 2);
      cluster_.disks[target.worker_id] = old_disk;
    });
  });
}

void FaultInjector::add_storage_faults() {
  // Each type has three entries, so that they are frequent among all others.
  for (int count = 0; count < 3; ++count) {
    for (const auto& [name, fault] : {std::pair("fault: full disk", DiskFault::kFull),
                                      {"fault: disk errors", DiskFault::kError},
                                      {"fault: hung disk", DiskFault::kHang}}) {
      add_fault_type(name, Scope::kWorker, [this, fault = fault](const Target& target) {
        const Duration duration = 3 * target.duration;  // Up to twice the timeout of the DiskWatchdog.
        extend_fault(target.worker_id, duration);
        if (world_.running_stores.contains(target.worker_id))
          world_.running_stores.at(target.worker_id)->start_disk_fault(fault, duration);
      });
    }
    add_fault_type("fault: corrupt replicas", Scope::kWorker, [this](const Target& target) {
      if (std::exchange(has_lost_disk_, true)) return;
      for (auto& [key, replica] : cluster_.disks[target.worker_id].replicas)
        replica.is_corrupt = kernel_.draw_boolean(0.7);
      const Duration scrub_delay = 3 * target.duration;
      extend_fault(target.worker_id, scrub_delay);
      kernel_.schedule_action(scrub_delay, [this, target] {
        if (world_.running_stores.contains(target.worker_id))
          world_.running_stores.at(target.worker_id)->scrub_replicas();
      });
    });
  }
}

void FaultInjector::extend_fault(WorkerId worker_id, Duration duration) {
  last_effect_end_time_ = std::max(last_effect_end_time_, kernel_.get_time() + duration);
  world_.causes.record_fault(CauseChecker::Severity::kFailure, {worker_id}, duration);
}

void FaultInjector::add_client_faults() {
  add_fault_type("fault: stream writer crash", Scope::kOther, [this](const Target&) {
    for (JobWorkload& job : jobs_) job.crash_stream_writer();
  });
  add_fault_type("fault: job cancellation", Scope::kOther, [this](const Target&) {
    if (!jobs_.empty()) kernel_.draw_element(jobs_).cancel_job();
  });
  add_fault_type("fault: worker draining", Scope::kOther, [this](const Target& target) {
    set_draining(target.worker_id, true);
    // A delayed copy of the request, on an abandoned connection, can follow the first revocation.
    for (const Duration delay : {target.duration, 4 * kMaxFaultDuration}) {
      kernel_.schedule_action(delay, [this, target] { set_draining(target.worker_id, false); });
    }
  });
}

void FaultInjector::schedule_fault() {
  kernel_.schedule_action(kernel_.draw_duration(10ms, maximum_interval_), [this] {
    if (kernel_.get_time() > injection_end_time_ || fault_types_.empty()) return;
    const FaultType& type = kernel_.draw_element(fault_types_);
    const Target target = draw_target();
    kernel_.count_branch(type.name);
    kernel_.print_trace("{} (worker {}, peer {}, coordinator {}) for {:.3f} s", type.name, target.worker_id,
                        target.peer_id, get_coordinator_machine(target.coordinator_index),
                        to_seconds(target.duration));
    last_effect_end_time_ = std::max(last_effect_end_time_, kernel_.get_time() + target.duration);
    std::set<WorkerId> worker_ids;
    if (type.scope != Scope::kOther) worker_ids.insert(target.worker_id);
    if (type.scope == Scope::kLink) worker_ids.insert(target.peer_id);
    world_.causes.record_fault(type.scope == Scope::kSlowWorker ? CauseChecker::Severity::kSlowdown
                                                                : CauseChecker::Severity::kFailure,
                               std::move(worker_ids), target.duration);
    type.inject(target);
    schedule_fault();
  });
}

FaultInjector::Target FaultInjector::draw_target() {
  Target target{.worker_id = {kernel_.draw_integer(1, cluster_.workers.size())},
                .peer_id = {kernel_.draw_integer(1, cluster_.workers.size())},
                .coordinator_index = kernel_.draw_integer(0, cluster_.coordinators.size() - 1),
                .duration = kernel_.draw_duration(kernel_.draw_boolean(0.5) ? 20ms : 2s, kMaxFaultDuration)};
  for (size_t index = 0; index < cluster_.coordinators.size(); ++index) {
    const auto& coordinator = cluster_.coordinators[index];
    if (coordinator && coordinator->is_leading() && kernel_.draw_boolean(0.7))
      target.coordinator_index = index;
  }
  return target;
}

void FaultInjector::pause_worker(WorkerId worker_id, Duration duration) {
  const auto& worker = cluster_.workers[worker_id];
  if (!worker || worker->get_lifetime().is_paused()) return;
  kernel_.pause_process(worker->get_lifetime(), duration);
  world_.checker.record_pause(worker_id, duration);
}

void FaultInjector::cut_worker_power(WorkerId worker_id, Duration downtime) {
  world_.causes.record_fault(CauseChecker::Severity::kFailure, {worker_id}, downtime);
  // The peers learn that the connections are closed only when the machine is back.
  world_.network.isolate_machine(get_worker_machine(worker_id), downtime);
  cluster_.crash_worker(worker_id, downtime);
  cluster_.disks[worker_id].drop_unsynced_writes();
}

void FaultInjector::set_draining(WorkerId worker_id, bool is_draining) {
  storage::wire::CatalogRequest request;
  request.mutable_set_draining()->set_worker_id(worker_id.value);
  request.mutable_set_draining()->set_is_draining(is_draining);
  administrator_.send_catalog_request(request, [](const auto&) {});
}

}  // namespace lockstep::simulation
