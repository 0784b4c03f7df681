#include <unistd.h>

#include <future>

#include "ptycho/pipeline/gateway_instance.h"
#include "ptycho/pipeline/message_socket.h"
#include "ptycho/pipeline/services.h"
#include "utilities/service_metrics.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

constexpr Duration kUpdateInterval = std::chrono::milliseconds(10);
/// An unchanged metric is repeated for a new leader.
constexpr Duration kMetricInterval = std::chrono::seconds(1);
/// Exceeds the interval in which Task::report_progress drops a call.
constexpr Duration kMetricCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kOrphanSearchInterval = std::chrono::seconds(5);
/// A worker's shutdown waits this long for a spool that does not shrink.
constexpr Duration kShutdownForwardingTimeout = std::chrono::seconds(2);

std::string get_worker_variable(const char* name) {
  const char* value = std::getenv(name);
  LOCKSTEP_CHECK(value != nullptr);
  return value;
}

std::string make_directory_name(const SpoolOrigin& origin) {
  return fmt::format("job-{}-{:x}", origin.job_id, origin.options_digest);
}

/// The directories of earlier releases have no digest.
SpoolOrigin parse_directory_name(const std::string& name) {
  char* end = nullptr;
  const JobId job_id{std::strtoull(&name[name.find('-') + 1], &end, 10)};
  return {job_id, *end == '-' ? std::strtoull(end + 1, nullptr, 16) : 0};
}

class GatewayService {
 public:
  GatewayService(Task& task, PipelineOptions options)
      : task_(task),
        options_(std::move(options)),
        identity_{.job_id = task.job_id(),
                  .socket_index = options_.socket_index,
                  .is_standby = task.task_index() > 0,
                  .worker_id = static_cast<uint32_t>(std::stoul(get_worker_variable("LOCKSTEP_WORKER_ID"))),
                  .pid = static_cast<uint32_t>(::getpid()),
                  .start_time = get_unix_time(),
                  .heartbeat_host = get_worker_variable("LOCKSTEP_WORKER_HOST"),
                  .spool_origin = {task.job_id(), options_.options_digest}},
        own_directory_(task.state_directory() / make_directory_name(identity_.spool_origin)) {}

  Status run_until_finished() {
    LOCKSTEP_ASSIGN_OR_RETURN(instances_[own_directory_],
                              GatewayInstance::open(options_, identity_, own_directory_));
    std::future<void> pending_report;  // Must not outlive the task, unlike this object.
    while (!instances_.empty()) {
      const StopRequest stop_request = task_.get_stop_request();
      for (const auto& [directory, instance] : instances_)
        LOCKSTEP_RETURN_IF_ERROR(instance->advance_state(stop_request));
      extend_shutdown();
      report_active_captures(pending_report);
      adopt_orphaned_spools();
      remove_finished_instances();
      if (has_shutdown_stalled(stop_request)) break;
      std::this_thread::sleep_for(kUpdateInterval);
    }
    return {};
  }

  bool has_instances() const { return !instances_.empty(); }

 private:
  /// `cluster stop` waits while the state directory changes (docs/services.md).
  void extend_shutdown() const {
    if (std::ranges::none_of(instances_, [](const auto& entry) { return entry.second->delays_shutdown(); }))
      return;
    std::error_code error;  // A failed disk cannot keep the series anyway.
    fs::last_write_time(task_.state_directory(), fs::file_time_type::clock::now(), error);
  }

  void report_active_captures(std::future<void>& pending_report) {
    const TimePoint now = Clock::now();
    // `pipeline stop` does not wait for the series of a pipeline for one scan either.
    if (options_.stops_after_first_scan || now < next_metric_check_time_) return;
    if (pending_report.valid() && pending_report.wait_for(Duration()) != std::future_status::ready) return;
    next_metric_check_time_ = now + kMetricCheckInterval;
    const auto count = static_cast<double>(std::ranges::count_if(
        instances_, [](const auto& entry) { return entry.second->is_scan_in_progress(); }));
    if (std::exchange(active_capture_count_, count) == count && now < next_metric_time_) return;
    next_metric_time_ = now + kMetricInterval;
    // The call can block on a paused worker, which must not delay the heartbeats.
    pending_report = std::async(std::launch::async, [this, count] {
      task_.report_progress({.metrics = {{kActiveCaptureMetricName, count}, {kCaptureReportMetricName, 1}}});
    });
  }

  /// An earlier job of the pipeline leaves its spools behind if it is cancelled.
  void adopt_orphaned_spools() {
    if (Clock::now() < next_search_time_) return;
    next_search_time_ = Clock::now() + kOrphanSearchInterval;
    GatewayReport identity = identity_;
    identity.is_leaving = true;
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(task_.state_directory(), error)) {
      identity.spool_origin = parse_directory_name(entry.path().filename());
      const JobId job_id = identity.spool_origin.job_id;
      if (job_id == JobId() || job_id >= task_.job_id() || instances_.contains(entry.path())) continue;
      auto instance = GatewayInstance::open(options_, identity, entry.path());
      if (instance.ok()) instances_[entry.path()] = std::move(*instance);
    }
  }

  void remove_finished_instances() {
    for (auto& [directory, instance] : instances_) {
      if (!instance->is_finished()) continue;
      instance.reset();
      std::error_code error;  // A spool that still has records keeps the directory.
      fs::remove(directory, error);
    }
    std::erase_if(instances_, [](const auto& entry) { return entry.second == nullptr; });
  }

  bool has_shutdown_stalled(StopRequest stop_request) {
    const TimePoint now = Clock::now();
    uint64_t spool_bytes = 0;
    bool is_capturing = false;
    for (const auto& [directory, instance] : instances_) {
      spool_bytes += instance->get_spool_bytes();
      is_capturing |= instance->is_capturing();
    }
    if (std::exchange(spool_bytes_, spool_bytes) != spool_bytes || is_capturing ||
        stop_request != StopRequest::kWorkerShutdown)
      progress_time_ = now;
    return now > progress_time_ + kShutdownForwardingTimeout;
  }

  Task& task_;
  const PipelineOptions options_;
  const GatewayReport identity_;
  const fs::path own_directory_;
  std::map<fs::path, std::unique_ptr<GatewayInstance>> instances_;
  TimePoint next_search_time_;
  TimePoint next_metric_check_time_;
  TimePoint next_metric_time_;
  double active_capture_count_ = 0;
  uint64_t spool_bytes_ = 0;
  TimePoint progress_time_ = Clock::now();
};

}  // namespace

Status run_gateway(Task& task) {
  retain_message_memory();
  LOCKSTEP_ASSIGN_OR_RETURN(PipelineOptions options, decode_pipeline_options(task.parameters()));
  auto service = std::make_unique<GatewayService>(task, std::move(options));
  Status status = service->run_until_finished();
  // An instance's destructor waits for its requests to a cluster that may be shutting down as a whole. Its
  // spools are fsynced by now, and are forwarded after the worker's restart.
  if (service->has_instances()) std::thread([unfinished = std::move(service)] {}).detach();
  return status;
}

}  // namespace lockstep::ptycho
