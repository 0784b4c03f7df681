#include "ptycho/pipeline/live_scan.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace lockstep::ptycho {
namespace {

/// The malformed message may have been the start or the end, so the wait ends when no more messages arrive.
constexpr Duration kMalformedStreamTimeout = std::chrono::seconds(3);

constexpr Duration kStopTimeout = std::chrono::seconds(5);

/// Returns kDataLoss if a gateway failure explains a missing start message and no other series is in
/// progress.
Status check_start_messages(const std::vector<ScanStatus>& scans) {
  const auto is_skipped = [](const ScanStatus& scan) { return scan.is_finished() && !scan.is_selected(); };
  if (!std::ranges::all_of(scans, is_skipped)) return {};
  const ScanStatus* largest_scan = nullptr;
  for (const ScanStatus& scan : scans) {
    if (!scan.follows_gateway_failure) continue;
    if (largest_scan == nullptr || scan.frame_count > largest_scan->frame_count) largest_scan = &scan;
  }
  if (largest_scan == nullptr) return {};
  return make_lost_start_error(*largest_scan);
}

/// The controller delays the route of a start message without frames for up to the idle timeout.
bool has_unrouted_start(const PipelineState& state) {
  const auto is_unrouted_start = [&](const Part& part) {
    return part.has_start && !state.controller.routes.contains(part.id);
  };
  return std::ranges::any_of(state.gateways, [&](const auto& entry) {
    return state.is_reachable(entry.first) &&
           std::ranges::any_of(entry.second.frames.parts, is_unrouted_start);
  });
}

class LiveScanMonitor {
 public:
  LiveScanMonitor(Client& client, const PipelineOptions& options, JobId job_id, ProgressLine& progress)
      : client_(client),
        options_(options),
        job_id_(job_id),
        progress_(progress),
        store_(client, options.name) {}

  /// Returns whether the scan is sealed.
  Result<bool> update_scan(LiveScan& scan) {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_pipeline_job(client_, job_id_));
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(client_, options_.name));
    for (const ScanStatus& status : scans) {
      // A new version has neither the job nor the error of the previous one.
      if (status.is_selected() || status.name == scan.status.name) {
        scan.status = status;
      } else if (status.is_finished() && skipped_scan_names_.insert(status.name).second) {
        progress_.print_message(
            fmt::format("stored {} frames without a start message as {}", status.frame_count, status.name));
      }
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store_.read_state());
    scan.message_status = state.check_messages();
    // An unreachable gateway may still deliver the start message or the frames.
    const bool is_provisional = std::ranges::any_of(scans, &ScanStatus::is_provisional);
    if (!is_provisional || (scan.status.name.empty() && has_unrouted_start(state)))
      provisional_time_ = Clock::now();
    const bool awaits_gateway = is_provisional && Clock::now() <= provisional_time_ + kNextVersionTimeout;
    // A failed scan is reported only once its positions are stored, so that it can be reconstructed again.
    if (scan.status.error.empty() ? scan.status.is_submitted() : scan.status.is_finished() && !awaits_gateway)
      return true;
    if (!awaits_gateway) LOCKSTEP_RETURN_IF_ERROR(check_start_messages(scans));
    LOCKSTEP_RETURN_IF_ERROR(check_unreachable_gateways(state, scans));
    if (job.has_ended()) {
      return scan.message_status.ok() ? Status(ErrorCode::kCancelled, "the pipeline was stopped")
                                      : scan.message_status;
    }
    uint64_t message_count = 0;
    for (const auto& [id, gateway] : state.gateways) message_count += gateway.message_count;
    if (std::exchange(message_count_, message_count) != message_count || scan.message_status.ok()) {
      stop_time_ = Clock::now() + kMalformedStreamTimeout;
    }
    if (!state.is_stopping && Clock::now() > stop_time_) LOCKSTEP_RETURN_IF_ERROR(store_.request_stop());
    show_progress(scan.status, state);
    return false;
  }

 private:
  /// Nobody can tell a series in an unreachable spool from one that has not begun. kDeadlineExceeded ends the
  /// command, and leaves the pipeline running for the second case.
  Status check_unreachable_gateways(const PipelineState& state, const std::vector<ScanStatus>& scans) {
    const bool has_active_scan = !std::ranges::all_of(scans, &ScanStatus::is_finished);
    for (const auto& [id, gateway] : state.gateways) {
      auto& [revision, change_time] = report_changes_[id];
      if (std::exchange(revision, gateway.revision) != gateway.revision || has_active_scan)
        change_time = Clock::now();
      if (state.is_reachable(id) || !gateway.may_hold_messages() ||
          Clock::now() <= change_time + kNextVersionTimeout)
        continue;
      return make_error(
          ErrorCode::kDeadlineExceeded,
          "the gateway on worker {0} is unreachable, and its spool may hold the series; job {1} "
          "still stores and solves a series that arrives: see `lockstep pipeline status {2}`, or end it with "
          "`lockstep pipeline stop {2}`",
          gateway.worker_id, job_id_, options_.name);
    }
    return {};
  }

  void show_progress(const ScanStatus& status, const PipelineState& state) {
    if (!status.error.empty() && !std::exchange(has_printed_error_, true)) {
      progress_.print_message("the scan is being stored, but cannot be reconstructed: " + status.error);
    }
    std::string text = message_count_ > 0 ? fmt::format("received {} messages", message_count_)
                                          : fmt::format("waiting for a series from {}",
                                                        fmt::join(options_.detector_addresses, ", "));
    // A gateway that fails before it reports a series leaves nothing else that explains the wait.
    for (const std::string& warning : state.list_warnings()) text += "; " + warning;
    progress_.show_text(text);
  }

  Client& client_;
  const PipelineOptions& options_;
  const JobId job_id_;
  ProgressLine& progress_;
  const PipelineStore store_;
  uint64_t message_count_ = 0;
  TimePoint stop_time_ = Clock::now() + kMalformedStreamTimeout;
  TimePoint provisional_time_ = Clock::now();  ///< Since when a scan has been provisional.
  std::map<GatewayId, std::pair<uint64_t, TimePoint>> report_changes_;  ///< The latest revision and its time.
  bool has_printed_error_ = false;
  std::set<std::string> skipped_scan_names_;
};

}  // namespace

Status make_lost_start_error(const ScanStatus& scan) {
  if (scan.frame_count == 0) {
    return make_error(ErrorCode::kDataLoss,
                      "a gateway failed before the detector's start message or any frame of {} was durable",
                      scan.name);
  }
  return make_error(ErrorCode::kDataLoss,
                    "a gateway failed before the detector's start message was durable; {0} frames are "
                    "stored as {1}; run `lockstep reconstruct {1}` with --positions, --energy, --distance "
                    "and --pixel-size",
                    scan.frame_count, scan.name);
}

Result<LiveScan> receive_live_scan(Client& client, PipelineOptions options) {
  ProgressLine progress;
  options.stops_after_first_scan = true;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> earlier_scans, list_scans(client, options.name));
  if (!earlier_scans.empty()) {
    return make_error(ErrorCode::kAlreadyExists, "the scan {} already exists; choose another --name",
                      earlier_scans.front().name);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, submit_pipeline(client, options));
  LiveScan scan;
  LiveScanMonitor monitor(client, options, job_id, progress);
  Status status = wait_for_pipeline_start(client, options, job_id, progress);
  if (status.ok()) status = wait_until([&] { return monitor.update_scan(scan); });
  if (status.ok()) return scan;
  if (status.code() != ErrorCode::kDeadlineExceeded) {
    std::ignore = PipelineStore(client, options.name).request_stop();
    if (scan.status.job_id != JobId()) std::ignore = client.cancel_job(scan.status.job_id);
    delete_live_pipeline(client, options.name);
  }
  return status;
}

Result<bool> wait_for_next_version(Client& client, ScanStatus& scan, const SolverResult& result,
                                   ProgressLine& progress, Duration timeout) {
  const uint32_t version = scan.version;
  // The controller learns of them only when it has read the result too.
  const bool has_late_frames = result.count_late_frames() > 0;
  const TimePoint deadline = Clock::now() + timeout;
  LOCKSTEP_RETURN_IF_ERROR(wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(scan, read_scan_status(client, scan.name));
    if (scan.version > version) return scan.is_submitted() || scan.is_finished();
    if (!(scan.is_provisional || has_late_frames) || Clock::now() > deadline) return true;
    progress.show_text("waiting for a gateway that may hold further frames");
    return false;
  }));
  return scan.version > version;
}

Result<bool> wait_for_next_job(Client& client, ScanStatus& scan, const Status& job_error,
                               ProgressLine& progress) {
  // The controller records any other cause before it ends a job.
  const bool has_defect = job_error.code() == ErrorCode::kDefectiveNode;
  if (has_defect) progress.print_message(job_error.message());
  const JobId failed_job_id = scan.job_id;
  const auto has_next_job = [&] { return has_defect && scan.is_submitted() && scan.job_id != failed_job_id; };
  LOCKSTEP_RETURN_IF_ERROR(wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_running, is_job_active(client, scan.options_job_id));
    LOCKSTEP_ASSIGN_OR_RETURN(scan, read_scan_status(client, scan.name));
    return has_next_job() || !has_defect || !is_running || !scan.error.empty();
  }));
  return has_next_job();
}

void delete_live_pipeline(Client& client, const std::string& name) {
  const Result<PipelineState> state = PipelineStore(client, name).read_state();
  if (!state.ok()) return;
  const Result<JobInfo> job = client.wait_for_job(state->job_id, kStopTimeout);
  if (job.ok() && job->has_ended()) std::ignore = PipelineStore(client, name).delete_state();
}

}  // namespace lockstep::ptycho
