#include "worker/server/worker_server.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "cluster/subprocess.h"
#include "common/error_message.h"
#include "common/log.h"
#include "common/random.h"
#include "common/rank_resources.h"
#include "common/run_queue_time.h"
#include "common/signal_file.h"
#include "process/descendant_guard.h"
#include "process/scope_watchdog.h"
#include "utilities/core_count.h"
#include "worker/core/worker_machine.h"
#include "worker/server/coordinator_link.h"
#include "worker/server/gang_driver.h"
#include "worker/server/gang_port.h"
#include "worker/server/job_isolation.h"
#include "worker/server/machine_calibration.h"
#include "worker/server/output_forwarder.h"
#include "worker/server/program_cache.h"
#include "worker/server/retained_memory.h"
#include "worker/server/signs_of_life.h"
#include "worker/server/stateful_services.h"
#include "worker/server/task_driver.h"
#include "worker/server/throughput_meter.h"
#include "worker/server/warm_templates.h"
#include "worker/server/worker_directory.h"

namespace lockstep {
namespace {

/// Commits within this interval share one write of the position file.
constexpr Duration kPositionWriteDelay = std::chrono::milliseconds(500);
constexpr Duration kShutdownTimeout = std::chrono::seconds(2);

proto::RegisterWorker describe_worker(const WorkerConfiguration& configuration) {
  proto::RegisterWorker description;
  description.mutable_address()->set_worker_id(configuration.worker_id);
  description.mutable_address()->set_host(configuration.advertised_host);
  description.mutable_address()->set_failure_domain(configuration.failure_domain);
  description.mutable_address()->set_rack(configuration.rack);
  description.set_slot_count(configuration.slot_count);
  description.set_gpu_count(configuration.gpus.size());
  description.set_memory_bytes(configuration.memory_bytes);
  description.mutable_labels()->Assign(configuration.labels.begin(), configuration.labels.end());
  description.set_pid(getpid());
  description.set_data_directory(configuration.data_directory);
  return description;
}

std::string find_cluster_interface(const WorkerConfiguration& configuration) {
  const std::string name = find_source_interface(configuration.advertised_host);
  // Many systems resolve their own host name to a loopback address.
  return name.empty() || name == "lo" ? find_source_interface(configuration.coordinators[0].host) : name;
}

/// Connects a WorkerMachine to sockets, processes, storage and the clock.
class WorkerServer final : public WorkerHost {
 public:
  WorkerServer(EventLoop& loop, const WorkerConfiguration& configuration, ProcessSupervisor& supervisor,
               ScopeWatchdog& watchdog, JobIsolation& isolation, TlsContext tls_context)
      : loop_(loop),
        configuration_(configuration),
        supervisor_(supervisor),
        watchdog_(watchdog),
        isolation_(isolation),
        link_(loop, std::move(tls_context), make_link_callbacks()),
        link_monitor_(generate_random_id(), Clock::now()),
        gang_port_(loop, configuration.data_key,
                   [this](AttemptId attempt_id) { return machine_->has_attempt_ended(attempt_id); }),
        throughput_meter_(loop, gang_port_,
                          [this](const proto::HealthReport& report) { machine_->add_measurement(report); }),
        slots_(configuration.slot_count, configuration.gpus),
        retained_memory_(
            loop,
            {.worker_memory_bytes = configuration.memory_bytes,
             .slot_count = configuration.slot_count,
             .run_in_background = [this](Callback work) { storage_->run_on_disk_thread(std::move(work)); }}),
        executors_(slots_),
        tick_timer_(loop),
        position_timer_(loop) {}

  Status start_serving() {
    proto::RegisterWorker description = describe_worker(configuration_);
    LOCKSTEP_ASSIGN_OR_RETURN(*description.mutable_write_position(),
                              load_write_position(configuration_.data_directory, configuration_.cluster_id));
    LOCKSTEP_RETURN_IF_ERROR(start_storage());
    description.mutable_address()->set_storage_port(storage_->get_port());
    LOCKSTEP_ASSIGN_OR_RETURN(
        const uint16_t gang_port,
        gang_port_.start_listening(
            {configuration_.listen_host, configuration_.gang_port},
            [this](const proto::Datagram& datagram) { return machine_->handle_datagram(datagram); }));
    description.mutable_address()->set_gang_port(gang_port);
    for (const std::string& address : interface_addresses_) description.add_interface_addresses(address);
    description.set_follows_planned_stop(remove_planned_stop_marker(configuration_.data_directory));
    log_info("worker started: worker_id={} slot_count={} gang_port={} storage_port={}",
             configuration_.worker_id, configuration_.slot_count, gang_port, storage_->get_port());

    programs_.emplace(
        loop_, *storage_,
        ProgramCacheOptions{configuration_.data_directory / kProgramDirectoryName, description.address()});
    machine_.emplace(*this, link_monitor_,
                     WorkerMachineOptions{std::move(description), generate_random_id(),
                                          configuration_.coordinators.size()},
                     Clock::now());
    output_.emplace(*machine_, link_);
    context_.emplace(WorkerContext{loop_, configuration_, *storage_, supervisor_, watchdog_, *programs_,
                                   slots_, *output_, retained_memory_, isolation_,
                                   find_cluster_interface(configuration_)});
    context_->warm_templates = &warm_templates_.emplace(*context_);
    services_.emplace(*context_, executors_, *machine_);
    services_->restore_instances();
    machine_->start_connecting();
    set_tick_interval(machine_->get_tick_interval());
    return {};
  }

  void connect_to_coordinator(size_t coordinator_index, Duration delay) override {
    coordinator_index_ = coordinator_index;
    link_.connect_after(configuration_.coordinators[coordinator_index], delay);
  }

  void send_to_coordinator(const proto::WorkerMessage& message) override { link_.send_message(message); }

  void send_datagram_to_coordinator(size_t coordinator_index, const proto::Datagram& datagram) override {
    gang_port_.send_datagram(configuration_.coordinators[coordinator_index], datagram);
  }

  void send_datagram_to_worker(const proto::WorkerAddress& address,
                               const proto::Datagram& datagram) override {
    gang_port_.send_datagram(get_gang_endpoint(address), datagram);
  }

  uint32_t count_received_bytes() override { return lockstep::count_received_bytes(); }

  std::set<WorkerId> find_signs_of_life(const proto::SilenceQuery& query) override {
    return lockstep::find_signs_of_life(query, interface_addresses_);
  }

  Duration get_run_queue_time() override { return read_run_queue_time(); }

  void measure_throughput(std::vector<proto::WorkerAddress> peers) override {
    throughput_meter_.measure_peers(std::move(peers));
  }

  void measure_machine() override try {
    calibration_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      const uint32_t thread_count = std::min(configuration_.slot_count, count_usable_cores());
      loop_.post([this, stop_token,
                  report = calibrate_machine(thread_count, configuration_.data_directory, stop_token)] {
        if (!stop_token.stop_requested()) machine_->handle_machine_measured(report);
      });
    });
  } catch (const std::system_error& error) {
    log_warning("cannot start the calibration thread: reason={:?}", error.code().message());
    loop_.post([this] { machine_->handle_machine_measured({}); });
  }

  void handle_registration_changed(bool is_registered) override {
    log_info("{} coordinator: address={}", is_registered ? "registered with" : "disconnected from",
             configuration_.coordinators[coordinator_index_].to_string());
    if (!is_registered) return storage_->handle_coordinator_disconnected();
    storage_->handle_coordinator_connected();
    output_->send_retained_logs();
    services_->handle_registered();
  }

  void handle_storage_command(const proto::StorageCommand& command) override {
    storage_->handle_command(command);
  }

  void persist_write_position(const proto::WritePosition& position) override {
    write_position_ = position;
    if (!position_timer_.is_pending())
      position_timer_.start(kPositionWriteDelay, [this] { start_position_write(); });
  }

  /// Blocks until a delayed write of the position is durable.
  void flush_write_position() {
    if (write_position_.job_revision() > 0) start_position_write().wait_for(kShutdownTimeout);
  }

  std::unique_ptr<GangHost> create_gang_host(GangMachine& gang) override {
    // The prefetch may be waiting for the worker that failed the previous attempt.
    if (gang.launch().attempt_number() > 1) prefetches_.erase(JobId{gang.launch().job_id()});
    const RankResources resources = get_rank_resources(gang.definition().stage());
    // An idle executor may hold memory on any GPU.
    executors_.free_slots(resources.gpu_count > 0
                              ? configuration_.slot_count
                              : gang.topology().local_rank_count() * resources.core_count);
    return create_gang_driver(*context_, gang_port_, gang);
  }

  void start_task(proto::LaunchTask launch, std::shared_ptr<const proto::DefineStage> definition) override {
    if (definition->stage().has_stateful_service())
      return services_->start_instance(std::move(launch), std::move(definition));
    const AttemptId attempt_id{launch.attempt().attempt_id()};
    TaskDriver::Callbacks callbacks;
    callbacks.on_started = [this, attempt_id](uint32_t pid) {
      machine_->handle_task_started(attempt_id, pid);
    };
    callbacks.on_finished = [this, attempt_id](proto::TaskFinished outcome) {
      tasks_.erase(attempt_id);
      machine_->handle_task_finished(attempt_id, std::move(outcome));
    };
    tasks_.try_emplace(attempt_id, *context_, executors_, std::move(launch), std::move(definition),
                       std::move(callbacks));
  }

  void kill_task(AttemptId attempt_id) override {
    if (!tasks_.contains(attempt_id)) return services_->kill_instance(attempt_id);
    tasks_.at(attempt_id).kill_task();
  }

  void relocate_service(AttemptId attempt_id) override {
    if (tasks_.contains(attempt_id)) return kill_task(attempt_id);
    services_->relocate_instance(attempt_id);
  }

  /// Stops the loop once the instances of stateful services have returned. A second call stops it at once.
  void shut_down() {
    services_->shut_down([this] { announce_planned_stop(); });
  }

  void prefetch_program(const proto::DefineStage& definition) override {
    // After an error, the launch fetches the program again.
    prefetches_.emplace(JobId{definition.job_id()}, programs_->acquire_program(definition, nullptr, nullptr));
  }

  void release_job(JobId job_id) override {
    prefetches_.erase(job_id);
    executors_.release_job(job_id);
    isolation_.release_job(job_id);
    retained_memory_.release_job(job_id);
  }

 private:
  /// The leader must learn of the stop before a peer reports this worker's closed connections as a failure.
  void announce_planned_stop() {
    if (const Status status = create_planned_stop_marker(configuration_.data_directory); !status.ok())
      log_warning("the planned stop is not recorded: reason={:?}", status.message());
    if (!machine_->is_registered() || stop_timer_.is_pending()) return loop_.stop();
    proto::WorkerEvent event;
    event.set_planned_stop(true);
    machine_->send_event(std::move(event));
    stop_timer_.start(kShutdownTimeout, [this] { loop_.stop(); });
  }

  std::future<void> start_position_write() {
    auto completion = std::make_shared<std::promise<void>>();
    storage_->run_on_disk_thread([directory = configuration_.data_directory,
                                  cluster_id = configuration_.cluster_id, position = write_position_,
                                  completion] {
      const Status status = store_write_position(directory, cluster_id, position);
      if (!status.ok()) log_warning("write position update failed: reason={:?}", status.message());
      completion->set_value();
    });
    return completion->get_future();
  }

  CoordinatorLink::Callbacks make_link_callbacks() {
    CoordinatorLink::Callbacks callbacks;
    callbacks.on_connected = [this] { machine_->handle_connected(); };
    callbacks.on_message = [this](proto::CoordinatorMessage message) {
      for (const proto::Command& command : message.commands()) {
        if (command.has_worker_rejected()) log_connection_error(to_status(command.worker_rejected().error()));
      }
      machine_->handle_message(std::move(message), Clock::now());
    };
    callbacks.on_disconnected = [this](const Status& reason) {
      if (stop_timer_.is_pending()) return loop_.stop();
      log_connection_error(reason);
      machine_->handle_disconnected();
    };
    return callbacks;
  }

  /// Logs an error unless it repeats the previous one of the same coordinator.
  void log_connection_error(const Status& error) {
    if (std::exchange(last_connection_errors_[coordinator_index_], error.message()) == error.message())
      return;
    log_warning("coordinator connection failed: address={} reason={:?}",
                configuration_.coordinators[coordinator_index_].to_string(), error.message());
  }

  Status start_storage() {
    StorageServiceOptions options{.cluster_id = configuration_.cluster_id,
                                  .worker_id = configuration_.worker_id,
                                  .directory = configuration_.data_directory / kStorageDirectoryName,
                                  .listen_host = configuration_.listen_host,
                                  .port = configuration_.storage_port,
                                  .data_key = configuration_.data_key,
                                  .quota_bytes = configuration_.storage_quota_bytes,
                                  .link_monitor = &link_monitor_};
    options.send_report = [this](proto::StorageReport report) {
      proto::WorkerEvent event;
      *event.mutable_storage() = std::move(report);
      if (machine_) machine_->send_event(std::move(event));
    };
    LOCKSTEP_ASSIGN_OR_RETURN(storage_, StorageService::start(loop_, std::move(options)));
    return {};
  }

  void set_tick_interval(Duration interval) {
    if (std::exchange(tick_interval_, interval) != interval)
      tick_timer_.start_periodic(interval, [this] { handle_tick(); });
  }

  void report_disk_speed() {
    const DiskSpeed speed = storage_->take_disk_speed();
    proto::MachineReport report;
    report.set_disk_bytes_per_second(static_cast<float>(speed.write_bytes_per_second));
    report.set_disk_sync_seconds(static_cast<float>(to_seconds(speed.sync_latency)));
    proto::HealthReport measurement;
    if (report.ByteSizeLong() > 0) *measurement.mutable_machine() = report;
    machine_->add_measurement(measurement);
  }

  void handle_tick() {
    watchdog_.renew_lease();
    const TimePoint now = Clock::now();
    report_disk_speed();
    if (const Status status = isolation_.has_jobs() ? isolation_.hide_replaced_paths() : Status();
        !status.ok())
      log_warning("replaced keys are not hidden from jobs: reason={:?}", status.message());
    machine_->handle_tick(now);
    supervisor_.handle_tick(now);
    executors_.kill_expired_executors(now);
    gang_port_.close_expired_connections(now);
    set_tick_interval(machine_->get_tick_interval());
  }

  EventLoop& loop_;
  const WorkerConfiguration& configuration_;
  ProcessSupervisor& supervisor_;
  ScopeWatchdog& watchdog_;
  JobIsolation& isolation_;
  CoordinatorLink link_;
  size_t coordinator_index_ = 0;
  std::map<size_t, std::string> last_connection_errors_;
  proto::WritePosition write_position_;
  LinkMonitor link_monitor_;
  std::unique_ptr<StorageService> storage_;
  GangPort gang_port_;
  ThroughputMeter throughput_meter_;
  SlotTable slots_;
  RetainedMemory retained_memory_;
  std::optional<ProgramCache> programs_;
  std::optional<OutputForwarder> output_;
  std::optional<WorkerContext> context_;
  // These own processes and operations, which must be destroyed before the services above.
  std::optional<WarmTemplates> warm_templates_;
  ExecutorPool executors_;
  std::multimap<JobId, PendingOperation> prefetches_;
  std::map<AttemptId, TaskDriver> tasks_;
  std::optional<StatefulServices> services_;
  std::optional<WorkerMachine> machine_;
  const std::vector<std::string> interface_addresses_ = list_interface_addresses();
  Duration tick_interval_{};
  Timer tick_timer_;
  Timer position_timer_;
  Timer stop_timer_{loop_};
  std::jthread calibration_thread_;
};

Status serve_until_stopped(EventLoop& loop, const WorkerConfiguration& configuration,
                           ProcessSupervisor& supervisor, ScopeWatchdog& watchdog, JobIsolation& isolation) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor stop_signals, create_signal_file({SIGTERM, SIGINT}));
  LOCKSTEP_ASSIGN_OR_RETURN(TlsContext tls_context, TlsContext::load(configuration.credentials));
  WorkerServer server(loop, configuration, supervisor, watchdog, isolation, std::move(tls_context));
  LOCKSTEP_RETURN_IF_ERROR(server.start_serving());
  DescriptorWatcher stop_watcher(loop, stop_signals.get());
  stop_watcher.watch_readable([&] {
    signalfd_siginfo signal_info{};
    if (read(stop_signals.get(), &signal_info, sizeof(signal_info)) > 0) server.shut_down();
  });
  loop.run();
  server.flush_write_position();
  return {};
}

}  // namespace

Status run_worker(const WorkerConfiguration& configuration) {
  std::signal(SIGPIPE, SIG_IGN);
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor directory_lock,
                            open_data_directory(configuration.data_directory));
  std::signal(SIGCHLD, SIG_DFL);
  const Result<std::filesystem::path> cleanup_program = locate_executable("lockstep-cleanup");
  if (!cleanup_program.ok())
    log_warning("processes of jobs may outlive this worker: reason={:?}", cleanup_program.status().message());
  Result<DescendantGuard> descendant_guard =
      DescendantGuard::create(cleanup_program.ok() ? *cleanup_program : "");
  if (!descendant_guard.ok())
    log_warning("processes of jobs may outlive this worker: reason={:?}",
                descendant_guard.status().message());
  // A signal to all processes whose command line has "lockstep" reaches the guard's watcher, but not the
  // watchdog.
  const auto kill_descendants = [&] {
    if (descendant_guard.ok()) kill_marked_descendants(descendant_guard->get_mark());
  };
  LOCKSTEP_ASSIGN_OR_RETURN(ScopeWatchdog watchdog,
                            ScopeWatchdog::create(kWorkerLeaseDuration, kill_descendants));
  LOCKSTEP_ASSIGN_OR_RETURN(JobIsolation isolation, JobIsolation::create(configuration));
  EventLoop loop;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto supervisor, ProcessSupervisor::create(loop));
  Timer watcher_timer(loop);
  watcher_timer.start_periodic(kHeartbeatInterval, [&] {
    const Status status = descendant_guard.ok() ? descendant_guard->replace_killed_watcher() : Status();
    if (!status.ok()) log_warning("processes of jobs may outlive this worker: reason={:?}", status.message());
  });
  LOCKSTEP_RETURN_IF_ERROR(serve_until_stopped(loop, configuration, *supervisor, watchdog, isolation));
  // Descendants that have left their process group are found and killed as their parents exit.
  loop.run_until([&] { return !supervisor->has_children(); }, kShutdownTimeout);
  if (descendant_guard.ok() && !supervisor->has_children()) {
    descendant_guard->cancel_cleanup();
    watchdog.cancel_cleanup();
  }
  return {};
}

}  // namespace lockstep
