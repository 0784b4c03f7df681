#include "ptycho/pipeline/live_scan.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep::ptycho {
namespace {

/// The malformed message may have been the start or the end, so the wait ends when no more messages arrive.
constexpr Duration kMalformedStreamTimeout = std::chrono::seconds(3);

constexpr Duration kStopTimeout = std::chrono::seconds(5);

/// Returns kDataLoss if a receiver failure explains a missing start message and no other series is in
/// progress.
Status check_start_messages(const std::vector<ScanStatus>& scans, const PipelineState& state) {
  const auto is_skipped = [](const ScanStatus& scan) { return scan.is_finished && !scan.is_selected(); };
  if (state.count_receiver_restarts() == 0 || !std::ranges::all_of(scans, is_skipped)) return {};
  const ScanStatus* largest_scan = nullptr;
  for (const ScanStatus& scan : scans) {
    if (scan.is_drained_without_restart) continue;
    if (largest_scan == nullptr || scan.frame_count > largest_scan->frame_count) largest_scan = &scan;
  }
  if (largest_scan == nullptr) return {};
  return make_error(ErrorCode::kDataLoss,
                    "a receiver failed before the detector's start message was durable; {0} frames are "
                    "stored as {1}; run `lockstep reconstruct {1}` with --positions, --energy, --distance "
                    "and --pixel-size",
                    largest_scan->frame_count, largest_scan->name);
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
      if (status.is_selected()) {
        scan.status = status;
      } else if (status.is_finished && skipped_scan_names_.insert(status.name).second) {
        progress_.print_message(
            fmt::format("stored {} frames without a start message as {}", status.frame_count, status.name));
      }
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store_.read_state());
    scan.message_status = state.check_messages();
    // A failed scan is reported only once its positions are stored, so that it can be reconstructed again.
    if (scan.status.error.empty() ? scan.status.seal_time > 0 : scan.status.is_finished) return true;
    LOCKSTEP_RETURN_IF_ERROR(check_start_messages(scans, state));
    if (job.has_ended()) {
      return scan.message_status.ok() ? Status(ErrorCode::kCancelled, "the pipeline was stopped")
                                      : scan.message_status;
    }
    const uint64_t message_count = job.stages.front().progress.completed_count;
    if (std::exchange(message_count_, message_count) != message_count || scan.message_status.ok()) {
      stop_time_ = Clock::now() + kMalformedStreamTimeout;
    }
    if (!state.is_stopping && Clock::now() > stop_time_) LOCKSTEP_RETURN_IF_ERROR(store_.request_stop());
    show_progress(scan.status);
    return false;
  }

 private:
  void show_progress(const ScanStatus& status) {
    if (!status.error.empty() && !std::exchange(has_printed_error_, true)) {
      progress_.print_message("the scan is being stored, but cannot be reconstructed: " + status.error);
    }
    progress_.show_text(message_count_ > 0 ? fmt::format("received {} messages", message_count_)
                                           : fmt::format("waiting for a series from {}",
                                                         fmt::join(options_.detector_addresses, ", ")));
  }

  Client& client_;
  const PipelineOptions& options_;
  const JobId job_id_;
  ProgressLine& progress_;
  const PipelineStore store_;
  uint64_t message_count_ = 0;
  TimePoint stop_time_ = Clock::now() + kMalformedStreamTimeout;
  bool has_printed_error_ = false;
  std::set<std::string> skipped_scan_names_;
};

}  // namespace

Result<LiveScan> receive_live_scan(Client& client, PipelineOptions options, ProgressLine& progress) {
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

void delete_live_pipeline(Client& client, const std::string& name) {
  const Result<PipelineState> state = PipelineStore(client, name).read_state();
  if (!state.ok()) return;
  const Result<JobInfo> job = client.wait_for_job(state->job_id, kStopTimeout);
  if (job.ok() && job->has_ended()) std::ignore = client.delete_dataset(name);
}

}  // namespace lockstep::ptycho
