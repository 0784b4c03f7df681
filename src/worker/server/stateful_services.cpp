#include "worker/server/stateful_services.h"

#include "cluster/configuration.h"
#include "common/error_message.h"
#include "common/log.h"
#include "common/stateful_service.h"
#include "worker/core/worker_machine.h"
#include "worker/server/program_cache.h"
#include "worker/server/worker_directory.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

/// An instance that fails more often than this is reported to the coordinator.
constexpr size_t kMaximumRestartCount = 5;
constexpr Duration kRestartCountInterval = std::chrono::seconds(10);
/// Without a coordinator that could replace it, such an instance is restarted after this delay.
constexpr Duration kUnsupervisedRestartDelay = std::chrono::milliseconds(500);
/// A restored instance waits this long for a coordinator, which knows whether it is still needed.
constexpr Duration kRegistrationTimeout = std::chrono::seconds(1);

}  // namespace

StatefulServices::StatefulServices(WorkerContext& context, ExecutorPool& executors, WorkerMachine& machine)
    : context_(context),
      executors_(executors),
      machine_(machine),
      root_directory_(fs::absolute(context.configuration.data_directory) / kStateDirectoryName),
      store_(context.configuration.data_directory / kServiceDirectoryName),
      shutdown_timer_(context.loop) {}

void StatefulServices::restore_instances() {
  for (StoredInstance& stored : store_.load_instances()) {
    const AttemptId attempt_id{stored.launch.attempt().attempt_id()};
    const Status status = context_.programs.import_program(stored.definition.program(),
                                                           store_.get_program_directory(attempt_id));
    if (!status.ok()) {
      log_warning("cannot restore a service instance: reason={:?}", status.message());
      delete_stored_instance(attempt_id);
      continue;
    }
    log_info("restoring a service instance: job_id={} stage={:?}", stored.definition.job_id(),
             stored.definition.stage().name());
    machine_.add_restored_task(stored.launch.attempt());
    Instance& instance = add_instance(
        std::move(stored.launch), std::make_shared<const proto::DefineStage>(std::move(stored.definition)));
    instance.program_lease =
        context_.programs.acquire_program(*instance.definition, nullptr, [](const auto&) {});
    start_process_after(attempt_id, kRegistrationTimeout);
  }
}

void StatefulServices::handle_registered() {
  // The commands that stop obsolete instances follow in the same message, and so precede these starts.
  for (const auto& [attempt_id, instance] : instances_) {
    if (!instance.driver) start_process_after(attempt_id, {});
  }
  report_unused_directories();
}

void StatefulServices::start_instance(proto::LaunchTask launch,
                                      std::shared_ptr<const proto::DefineStage> definition) {
  const AttemptId attempt_id{launch.attempt().attempt_id()};
  if (on_stopped_) return;  // The coordinator replaces the instance when this worker disconnects.
  Instance& instance = add_instance(std::move(launch), std::move(definition));
  instance.program_lease = context_.programs.acquire_program(
      *instance.definition, nullptr,
      std::bind_front(&StatefulServices::store_instance, this, std::cref(instance)));
  start_process(attempt_id);
  report_unused_directories();
}

StatefulServices::Instance& StatefulServices::add_instance(
    proto::LaunchTask launch, std::shared_ptr<const proto::DefineStage> definition) {
  Instance& instance = instances_[{launch.attempt().attempt_id()}];
  instance.stop_signal = launch.attempt().is_stopping() ? kRelocationSignal : 0;
  instance.directory_name =
      make_state_directory_name(definition->user(), definition->stage().stateful_service().state_name());
  instance.launch = std::move(launch);
  instance.definition = std::move(definition);
  return instance;
}

void StatefulServices::store_instance(const Instance& instance, const Result<fs::path>& program_directory) {
  if (!program_directory.ok() || instance.is_killed || instance.stop_signal == kRelocationSignal) return;
  context_.storage.run_on_disk_thread([store = store_, directory = *program_directory,
                                       stored = StoredInstance{*instance.definition, instance.launch}] {
    if (const Status status = store.store_instance(stored, directory); !status.ok())
      log_warning("cannot store a service instance: reason={:?}", status.message());
  });
}

void StatefulServices::delete_stored_instance(AttemptId attempt_id) {
  context_.storage.run_on_disk_thread([store = store_, attempt_id] { store.delete_instance(attempt_id); });
}

void StatefulServices::start_process_after(AttemptId attempt_id, Duration delay) {
  Instance& instance = instances_.at(attempt_id);
  instance.driver.reset();
  instance.start_timer.emplace(context_.loop).start(delay, [this, attempt_id] { start_process(attempt_id); });
}

void StatefulServices::start_process(AttemptId attempt_id) {
  Instance& instance = instances_.at(attempt_id);
  instance.start_timer.reset();
  const fs::path directory = root_directory_ / instance.directory_name;
  std::error_code error;
  fs::create_directories(directory, error);
  if (error)
    log_warning("cannot create a state directory: path={} reason={:?}", directory.native(), error.message());
  TaskDriver::Callbacks callbacks;
  callbacks.on_started = [this, attempt_id, &instance](uint32_t pid) {
    instance.pid = pid;
    machine_.handle_task_started(attempt_id, pid, instance.stop_signal != 0);
  };
  callbacks.on_finished = std::bind_front(&StatefulServices::handle_process_finished, this, attempt_id);
  instance.driver.emplace(context_, executors_, instance.launch, instance.definition, std::move(callbacks),
                          directory, instance.stop_signal);
}

void StatefulServices::kill_instance(AttemptId attempt_id) {
  const auto instance = instances_.find(attempt_id);
  if (instance == instances_.end()) return;
  instance->second.is_killed = true;
  delete_stored_instance(attempt_id);
  // A driver that is killed at once forks no process, and reports the end of the attempt.
  if (!instance->second.driver) start_process(attempt_id);
  instance->second.driver->kill_task();
}

void StatefulServices::relocate_instance(AttemptId attempt_id) {
  if (!instances_.contains(attempt_id)) return;
  delete_stored_instance(attempt_id);
  if (!on_stopped_) request_stop(attempt_id, kRelocationSignal);
}

void StatefulServices::request_stop(AttemptId attempt_id, int signal_number) {
  Instance& instance = instances_.at(attempt_id);
  instance.stop_signal = signal_number;
  if (instance.driver) instance.driver->send_stop_signal(signal_number);
  machine_.handle_task_started(attempt_id, instance.pid, /*is_stopping=*/true);
}

void StatefulServices::shut_down(Callback on_stopped) {
  if (on_stopped_ || instances_.empty()) return on_stopped();
  on_stopped_ = std::move(on_stopped);
  double timeout_seconds = 0;
  for (const auto& [attempt_id, instance] : instances_) {
    request_stop(attempt_id, kWorkerShutdownSignal);
    timeout_seconds =
        std::max(timeout_seconds, instance.definition->stage().stateful_service().shutdown_timeout_seconds());
  }
  log_info("waiting for stateful services: instance_count={} timeout_seconds={}", instances_.size(),
           timeout_seconds);
  shutdown_timer_.start(from_seconds(timeout_seconds), on_stopped_);
}

void StatefulServices::handle_process_finished(AttemptId attempt_id, proto::TaskFinished outcome) {
  Instance& instance = instances_.at(attempt_id);
  if (const std::optional<Duration> delay = admit_restart(instance, outcome)) {
    log_warning("restarting a service instance: job_id={} stage={:?} reason={:?}",
                instance.definition->job_id(), instance.definition->stage().name(),
                outcome.has_failure() ? outcome.failure().error().message()
                                      : "another process sent it a stop signal");
    return start_process_after(attempt_id, *delay);
  }
  instances_.erase(attempt_id);
  // During a shutdown the attempt ends with the connection, so that the coordinator places no other one here.
  if (on_stopped_) return instances_.empty() ? on_stopped_() : void();
  delete_stored_instance(attempt_id);
  report_unused_directories();
  machine_.handle_task_finished(attempt_id, std::move(outcome));
}

std::optional<Duration> StatefulServices::admit_restart(Instance& instance,
                                                        const proto::TaskFinished& outcome) const {
  const bool was_stopped_externally = outcome.attempt().is_stopping() && instance.stop_signal == 0;
  if (instance.is_killed || !(outcome.has_failure() || was_stopped_externally)) return std::nullopt;
  if (to_status(outcome.failure().error()).code() == ErrorCode::kInvalidArgument) return std::nullopt;
  const TimePoint now = Clock::now();
  std::erase_if(instance.restart_times, [&](TimePoint time) { return now - time > kRestartCountInterval; });
  instance.restart_times.push_back(now);
  if (instance.restart_times.size() <= kMaximumRestartCount) return Duration();
  if (machine_.is_registered() || on_stopped_) return std::nullopt;
  return kUnsupervisedRestartDelay;
}

void StatefulServices::report_unused_directories() {
  proto::WorkerEvent event;
  proto::UnusedStateDirectories& report = *event.mutable_unused_state_directories();
  std::error_code error;
  for (const fs::directory_entry& user : fs::directory_iterator(root_directory_, error)) {
    for (const fs::directory_entry& directory : fs::directory_iterator(user, error)) {
      const std::string name = make_state_directory_name(user.path().filename(), directory.path().filename());
      const bool is_used = std::ranges::any_of(
          instances_, [&](const auto& entry) { return entry.second.directory_name == name; });
      if (!is_used && !fs::is_empty(directory, error) && !error) report.add_names(name);
    }
  }
  machine_.send_event(std::move(event));
}

}  // namespace lockstep
