#include <thread>

#include "ptycho/control/controller.h"
#include "ptycho/control/options_periods.h"
#include "ptycho/pipeline/archiver.h"
#include "ptycho/pipeline/scan_operations.h"
#include "ptycho/pipeline/scan_retention.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/pipeline/storage_probe.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

/// The resolution of the controller's timeouts.
constexpr Duration kWatchTimeout = std::chrono::milliseconds(200);
constexpr Duration kSaveRetryDelay = std::chrono::seconds(5);
constexpr Duration kMaximumRetentionInterval = std::chrono::hours(1);
constexpr Duration kSizeRetentionInterval = std::chrono::seconds(2);
/// A pass lists all old scans that must stay, so it takes at most a tenth of the time.
constexpr int kRetentionIdleFactor = 10;

/// A relative path names a file that was uploaded with the job.
PipelineOptions resolve_paths(PipelineOptions options) {
  ReconstructionOptions& reconstruction = options.reconstruction;
  for (auto* path :
       {&reconstruction.probe_path, &reconstruction.mask_path, &reconstruction.solver_program,
        &reconstruction.user_code.solver.file_path, &reconstruction.user_code.filter.file_path}) {
    if (!path->empty()) *path = get_program_file_path(*path);
  }
  if (!options.positions.empty() && !is_position_url(options.positions)) {
    options.positions = get_program_file_path(options.positions);
  }
  return options;
}

ControllerOptions make_controller_options(const PipelineOptions& options) {
  return {.pipeline_name = options.name,
          .socket_count = options.get_socket_count(),
          .subscribes = options.subscribes(),
          .position_origin = options.positions.empty()            ? PositionOrigin::kNone
                             : is_position_url(options.positions) ? PositionOrigin::kLive
                                                                  : PositionOrigin::kFile,
          .idle_timeout_seconds = to_seconds(options.gateway.idle_timeout),
          .concurrent_scan_count = options.concurrent_scan_count,
          .stops_after_first_scan = options.stops_after_first_scan,
          .has_pandabox = options.positions.starts_with("pandabox://"),
          .skips_solver = options.reconstruction.user_code.skips_solver,
          .options_digest = options.options_digest};
}

Progress make_progress(const PipelineState& state) {
  Progress progress;
  std::map<std::string, double>& metrics = progress.metrics;
  metrics["active_scans"] = static_cast<double>(state.controller.active_scan_names.size());
  metrics["warnings"] =
      static_cast<double>(state.list_warnings().size() + (state.get_error().empty() ? 0 : 1));
  metrics[kGatewayMetricName] = static_cast<double>(
      std::ranges::count_if(state.gateways, [](const auto& entry) { return !entry.second.has_stopped; }));
  for (const auto& [id, gateway] : state.gateways) {
    metrics["spool_bytes"] += static_cast<double>(gateway.spool_bytes);
    const auto free_bytes = static_cast<double>(gateway.spool_free_bytes);
    double& minimum_free_bytes = metrics.try_emplace("spool_free_bytes", free_bytes).first->second;
    minimum_free_bytes = std::min(minimum_free_bytes, free_bytes);
  }
  return progress;
}

/// Runs a Controller. Each operation has a thread, which passes on its outcome when it ends.
class ControllerDriver : public std::enable_shared_from_this<ControllerDriver> {
 public:
  ControllerDriver(std::unique_ptr<Client> client, PipelineOptions options, uint64_t epoch,
                   const ControllerRecord& record)
      : client_(std::move(client)),
        options_(std::move(options)),
        epoch_(epoch),
        operations_(*client_, options_, record.job_id, epoch),
        last_save_number_(record.save_number),
        acknowledged_save_number_(record.save_number),
        controller_(make_controller_options(options_), record) {}

  Status run_until_stopped(Task& task) {
    if (!options_.stops_after_first_scan) start_saving_options();
    if (!options_.archive_directory.empty()) start_archiver();
    Status status = watch_gateways(task);
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    return status;
  }

 private:
  Status watch_gateways(Task& task) {
    PipelineStore store(*client_, options_.name);
    for (std::optional<uint64_t> stop_pass_number;;) {
      const uint64_t acknowledged_save_number = acknowledged_save_number_;
      // If the cluster is unreachable from here, the coordinator starts a controller elsewhere.
      LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store.wait_for_state(kWatchTimeout));
      if (state.controller.job_id > task.job_id()) return {};
      if (state.controller_epoch != epoch_) {
        // A paused worker can neither kill the controller that was replaced nor receive its result.
        fmt::print(stderr, "another controller has started\n");
        std::_Exit(EXIT_FAILURE);
      }
      // The watch may also be behind the latest save.
      if (state.controller.save_number < acknowledged_save_number)
        LOCKSTEP_RETURN_IF_ERROR(exit_if_record_is_rolled_back());
      if (state.controller.has_stopped) {
        if (!stop_pass_number) stop_pass_number = archiver_pass_number_;
        // The pass that was running at the stop may have missed the last scan.
        if (options_.archive_directory.empty() || idle_pass_number_ > *stop_pass_number) return {};
      }
      task.report_progress(make_progress(state));
      start_retention_if_due();
      // A failure moves the controller to another worker. The job of a single scan tolerates only a few.
      if (!options_.stops_after_first_scan || task.attempt_number() < Stage().max_user_failures)
        LOCKSTEP_RETURN_IF_ERROR(storage_probe_.check_storage());
      const std::lock_guard lock(mutex_);
      start_operations(controller_.handle_reports(state.gateways, state.is_stopping, get_unix_time()));
    }
  }

  /// After a restore of the metadata, the controller's memory lacks the scans that have finished since the
  /// backup. The next controller continues them from the restored record.
  Status exit_if_record_is_rolled_back() {
    const uint64_t acknowledged_save_number = acknowledged_save_number_;
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(*client_, options_.name).read_state());
    if (state.controller_epoch != epoch_ || state.controller.save_number >= acknowledged_save_number)
      return {};
    fmt::print(stderr, "the controller's record was rolled back from save_number {} to {}\n",
               acknowledged_save_number, state.controller.save_number);
    std::_Exit(EXIT_FAILURE);
  }

  /// The controller runs one kSaveRecord at a time.
  Outcome save_record(Operation operation) {
    operation.acknowledged_save_number = acknowledged_save_number_;
    operation.record.save_number = ++last_save_number_;
    Outcome outcome = operations_.run_operation(operation);
    if (outcome.status.ok()) acknowledged_save_number_ = operation.record.save_number;
    return outcome;
  }

  Outcome run_operation(const Operation& operation) {
    if (operation.step == Step::kWaitForJob) return operations_.run_operation(operation);
    const TimePoint start_time = storage_probe_.handle_operation_started();
    Outcome outcome =
        operation.step == Step::kSaveRecord ? save_record(operation) : operations_.run_operation(operation);
    storage_probe_.handle_operation_ended(start_time, outcome.status);
    return outcome;
  }

  /// An operation may wait for a job indefinitely, so its thread shares the driver and is never joined.
  void start_operations(std::vector<Operation> operations) {
    for (Operation& operation : operations) {
      std::thread([driver = shared_from_this(), operation = std::move(operation)] {
        const Outcome outcome = driver->run_operation(operation);
        const std::lock_guard lock(driver->mutex_);
        if (!driver->has_ended_)
          driver->start_operations(driver->controller_.handle_outcome(operation, outcome, get_unix_time()));
      }).detach();
    }
  }

  /// The scans do not wait for this, because it needs disk space.
  void start_saving_options() {
    std::thread([driver = shared_from_this()] {
      const OptionsHistory& history = driver->operations_.get_options_history();
      for (Status status; !(status = history.save_options()).ok();
           std::this_thread::sleep_for(kSaveRetryDelay))
        fmt::print(stderr, "cannot save the pipeline's options: {}\n", status.message());
      std::ignore = history.delete_unused_options();
    }).detach();
  }

  void start_archiver() {
    std::thread([driver = shared_from_this()] {
      for (Archiver archiver(*driver->client_, driver->options_); !driver->has_ended_;) {
        const uint64_t pass_number = ++driver->archiver_pass_number_;
        const Result<bool> is_idle = archiver.advance_jobs();
        // A stop must not wait for an error that may last, and the next start continues the archive.
        if (!is_idle.ok() || *is_idle) driver->idle_pass_number_ = pass_number;
        if (is_idle.ok()) continue;
        fmt::print(stderr, "cannot archive scans: {}\n", is_idle.status().message());
        std::this_thread::sleep_for(kSaveRetryDelay);
      }
    }).detach();
  }

  void start_retention_if_due() {
    if (!(options_.retention || options_.retention_bytes) || Clock::now() < next_retention_time_.load())
      return;
    next_retention_time_ = TimePoint::max();
    Duration interval = options_.retention_bytes ? kSizeRetentionInterval : kMaximumRetentionInterval;
    if (options_.retention) interval = std::min(interval, *options_.retention / 10);
    std::thread([driver = shared_from_this(), interval] {
      const TimePoint start_time = Clock::now();
      const Status status = delete_expired_scans(*driver->client_, driver->options_);
      if (!status.ok()) fmt::print(stderr, "cannot delete expired scans: {}\n", status.message());
      driver->next_retention_time_ =
          Clock::now() + std::max(interval, kRetentionIdleFactor * (Clock::now() - start_time));
    }).detach();
  }

  const std::unique_ptr<Client> client_;
  const PipelineOptions options_;
  const uint64_t epoch_;
  ScanOperations operations_;
  StorageProbe storage_probe_{*client_, options_};
  std::atomic<TimePoint> next_retention_time_;
  std::atomic<uint64_t> last_save_number_;
  std::atomic<uint64_t> acknowledged_save_number_;
  std::atomic<uint64_t> archiver_pass_number_ = 0;
  std::atomic<uint64_t> idle_pass_number_ = 0;  ///< Of the latest pass that left nothing to wait for.
  std::mutex mutex_;                            ///< Guards the next two.
  Controller controller_;
  std::atomic<bool> has_ended_ = false;
};

/// An earlier pipeline of this name may have left unused positions without a record.
Result<uint64_t> find_last_acquisition_number(Client& client, const std::string& pipeline_name) {
  const std::string prefix = pipeline_name + "/positions/";
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> streams, client.list_datasets(prefix));
  uint64_t number = 0;
  for (const DatasetInfo& stream : streams)
    number = std::max<uint64_t>(number, std::strtoull(&stream.name[prefix.size()], nullptr, 10));
  return number;
}

/// Keeps a replaced job running while one of its gateways captures or has parts in its spools. The end of the
/// job would kill a gateway that was cut off during the update, with the messages that are in transit to it.
Status wait_for_handover(Client& client, const std::string& pipeline_name, JobId job_id) {
  const auto may_hold_messages = [&](const auto& entry) {
    return entry.second.job_id == job_id && entry.second.may_hold_messages();
  };
  for (PipelineStore store(client, pipeline_name);;) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store.wait_for_state(kWatchTimeout));
    if (std::ranges::none_of(state.gateways, may_hold_messages)) return {};
  }
}

/// Returns once the pipeline has stopped or a later job has replaced this one.
Status control_pipeline(Task& task, const PipelineOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto client, Client::connect());
  const PipelineStore store(*client, options.name);
  LOCKSTEP_ASSIGN_OR_RETURN(PipelineState state, store.read_state());
  ControllerRecord& record = state.controller;
  if (record.job_id > task.job_id()) return {};
  if (record.job_id == JobId()) {
    LOCKSTEP_ASSIGN_OR_RETURN(record.acquisition_count, find_last_acquisition_number(*client, options.name));
  }
  if (std::exchange(record.job_id, task.job_id()) != task.job_id()) restart_pairing(record);
  update_options_periods(make_controller_options(options), {}, record);
  record.socket_count = options.get_socket_count();
  record.is_stopping = record.is_drained = record.has_stopped = false;
  // The job keeps the epochs in the scans' statuses rising after the pipeline's state was deleted.
  const uint64_t epoch = std::max(state.controller_epoch + 1, task.job_id().value << 24);
  LOCKSTEP_RETURN_IF_ERROR(store.begin_epoch(epoch, record));
  return std::make_shared<ControllerDriver>(std::move(client), resolve_paths(options), epoch, record)
      ->run_until_stopped(task);
}

}  // namespace

Status run_controller(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineOptions options, decode_pipeline_options(task.parameters()));
  LOCKSTEP_RETURN_IF_ERROR(control_pipeline(task, options));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  return wait_for_handover(*client, options.name, task.job_id());
}

}  // namespace lockstep::ptycho
