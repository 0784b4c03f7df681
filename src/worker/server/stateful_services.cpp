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

}  // namespace

StatefulServices::StatefulServices(WorkerContext& context, ExecutorPool& executors, WorkerMachine& machine)
    : context_(context),
      executors_(executors),
      machine_(machine),
      root_directory_(fs::absolute(context.configuration.data_directory) / kStateDirectoryName),
      shutdown_timer_(context.loop) {}

void StatefulServices::start_instance(proto::LaunchTask launch,
                                      std::shared_ptr<const proto::DefineStage> definition) {
  const AttemptId attempt_id{launch.attempt().attempt_id()};
  if (on_stopped_) return;  // The coordinator replaces the instance when this worker disconnects.
  Instance& instance = instances_[attempt_id];
  instance.stop_signal = launch.attempt().is_stopping() ? kRelocationSignal : 0;
  instance.directory_name =
      make_state_directory_name(definition->user(), definition->stage().stateful_service().state_name());
  instance.program_lease = context_.programs.acquire_program(*definition, nullptr, [](const auto&) {});
  instance.launch = std::move(launch);
  instance.definition = std::move(definition);
  start_process(attempt_id);
  report_unused_directories();
}

void StatefulServices::start_process(AttemptId attempt_id) {
  Instance& instance = instances_.at(attempt_id);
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
  instance->second.driver->kill_task();
}

void StatefulServices::relocate_instance(AttemptId attempt_id) {
  if (instances_.contains(attempt_id) && !on_stopped_) request_stop(attempt_id, kRelocationSignal);
}

void StatefulServices::request_stop(AttemptId attempt_id, int signal_number) {
  Instance& instance = instances_.at(attempt_id);
  instance.stop_signal = signal_number;
  instance.driver->send_stop_signal(signal_number);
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
  if (admit_restart(instance, outcome)) {
    log_warning("restarting a service instance: job_id={} stage={:?} reason={:?}",
                instance.definition->job_id(), instance.definition->stage().name(),
                outcome.has_failure() ? outcome.failure().error().message()
                                      : "another process sent it a stop signal");
    return start_process(attempt_id);
  }
  instances_.erase(attempt_id);
  // During a shutdown the attempt ends with the connection, so that the coordinator places no other one here.
  if (on_stopped_) return instances_.empty() ? on_stopped_() : void();
  report_unused_directories();
  machine_.handle_task_finished(attempt_id, std::move(outcome));
}

bool StatefulServices::admit_restart(Instance& instance, const proto::TaskFinished& outcome) {
  const bool was_stopped_externally = outcome.attempt().is_stopping() && instance.stop_signal == 0;
  if (instance.is_killed || !(outcome.has_failure() || was_stopped_externally)) return false;
  if (to_status(outcome.failure().error()).code() == ErrorCode::kInvalidArgument) return false;
  const TimePoint now = Clock::now();
  std::erase_if(instance.restart_times, [&](TimePoint time) { return now - time > kRestartCountInterval; });
  instance.restart_times.push_back(now);
  return instance.restart_times.size() <= kMaximumRestartCount;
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
