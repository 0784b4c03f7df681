#include "ptycho/pipeline/scan_operations.h"

#include <unordered_set>

#include "ptycho/job/defect_retry.h"
#include "ptycho/job/scan_settings.h"
#include "ptycho/pipeline/live_scan.h"
#include "ptycho/pipeline/scan_abort.h"
#include "ptycho/pipeline/scan_positions.h"
#include "ptycho/pipeline/series_position_file.h"
#include "ptycho/pipeline/storage_quota.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/records/scan_plan.h"

namespace lockstep::ptycho {
namespace {

/// An earlier controller may have completed the step and sealed the stream.
Status ignore_sealed_stream(Status status) {
  return status.code() == ErrorCode::kFailedPrecondition ? Status() : std::move(status);
}

/// Returns the job's wait reason if free slots cannot end that wait. The engine gives it only as text.
std::string find_blocked_reason(const JobInfo& job) {
  const size_t offset = job.wait_reason.find("the gang waits for user code");
  if (offset != std::string::npos) return job.wait_reason.substr(offset);
  const bool lacks_data = job.wait_reason.find("unreadable") != std::string::npos ||
                          job.wait_reason.find("without an intact replica") != std::string::npos;
  return lacks_data ? job.wait_reason : std::string();
}

/// Returns early, with `outcome.blocked_reason`, when the job becomes blocked or continues.
Status wait_for_job(Client& client, const ScanStatus& status, Outcome& outcome) {
  constexpr Duration kBlockedJobDuration = std::chrono::seconds(15);
  const JobId job_id = status.job_id;
  TimePoint change_time = Clock::now();
  JobInfo job;
  for (OutputPreparer preparer;;) {
    LOCKSTEP_ASSIGN_OR_RETURN(job, wait_for_job_or_interruption(client, job_id, std::chrono::seconds(1)));
    if (job.has_ended()) break;
    const std::string reason = find_blocked_reason(job);
    if (reason.empty() == status.blocked_reason.empty()) change_time = Clock::now();
    if (Clock::now() - change_time >= kBlockedJobDuration) {
      outcome.blocked_reason = reason;
      return make_error(ErrorCode::kDeadlineExceeded, "job {}: {}", job_id,
                        reason.empty() ? "it continues" : reason);
    }
    LOCKSTEP_RETURN_IF_ERROR(preparer.update_connections(client, job));
  }
  if (job.state == JobState::kSucceeded) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_aborted, is_scan_aborted(client, status.name));
  if (is_aborted) return {ErrorCode::kCancelled, kAbortedScanError};
  if (std::optional<std::string> warning = describe_defect_retry(get_job_error(job), status.retry_count)) {
    outcome.warning = std::move(*warning);
    outcome.needs_new_job = true;
    return {};
  }
  // The lost data may be the job's own program, probe or checkpoint, as after a restore from a backup.
  constexpr uint32_t kMaximumDataLossRetryCount = 2;
  outcome.is_job_retryable =
      job.error.code() == ErrorCode::kResourceExhausted ||
      (job.error.code() == ErrorCode::kDataLoss && status.retry_count < kMaximumDataLossRetryCount);
  // The job's own code could make the controller repeat the wait.
  return {ErrorCode::kInternal, get_job_error(job).message()};
}

/// Reads the frames, unless the gateways' reports show that no index repeats.
Result<uint64_t> count_distinct_frames(const StoredScan& scan, const ScanStatus& status) {
  std::map<uint32_t, uint64_t> rising_counts_by_socket;
  for (const auto& [id, source] : status.sources) {
    uint64_t& count = rising_counts_by_socket[source.socket_index];
    count = std::max(count, source.stored_digest != 0 ? source.rising_count : 0);
  }
  // Each socket has its own share of the indices.
  uint64_t rising_count = 0;
  for (const auto& [socket_index, count] : rising_counts_by_socket) rising_count += count;
  if (rising_count == status.frame_count) return rising_count;
  std::unordered_set<uint64_t> indices;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, scan.open_frames());
  LOCKSTEP_RETURN_IF_ERROR(reader->visit_records([&](ByteSpan record) {
    if (const Result<StoredFrame> frame = parse_stored_frame(record); frame.ok())
      indices.insert(frame->frame_index);
    return Status();
  }));
  return indices.size();
}

void record_file(const Result<std::string>& path, ResultSummary& summary) {
  (path.ok() ? summary.file : summary.file_error) = path.ok() ? *path : path.status().message();
  if (!path.ok()) fmt::print(stderr, "{}\n", summary.file_error);
}

/// With full disks, a scan must still finish, so that it can be deleted.
void print_retention_error(const Status& status) {
  if (!status.ok()) fmt::print(stderr, "cannot keep a copy for the next scan: {}\n", status.message());
}

}  // namespace

Outcome ScanOperations::run_operation(const Operation& operation) {
  Outcome outcome;
  outcome.status = run_step(operation, outcome);
  return outcome;
}

Status ScanOperations::run_step(const Operation& operation, Outcome& outcome) {
  const ScanStatus& status = operation.scan;
  const StoredScan scan(client_, status.get_stream_name());
  switch (operation.step) {
    case Step::kCreateStream:
      return create_stream(status);
    case Step::kSubmitJob:
      return submit_job(operation, outcome);
    case Step::kSealFrames:
      return seal_frames(status, outcome);
    case Step::kStorePositions: {
      LOCKSTEP_ASSIGN_OR_RETURN(ScanDescription description, scan.read_description());
      LOCKSTEP_ASSIGN_OR_RETURN(const auto options, options_history_.load_options(status));
      return store_positions(client_, *options, position_files_, status, description, outcome);
    }
    case Step::kSealDescription:
      return ignore_not_found(client_.seal_stream(scan.get_description_name()));
    case Step::kStartSolver:
      return start_solver(status, operation.earlier_scan_name, outcome);
    case Step::kWaitForJob:
      return wait_for_job(client_, status, outcome);
    case Step::kSelectResultFile: {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto options, options_history_.load_options(status));
      if (!options->output_directory.empty())
        record_file(result_files_.select_path(options->output_directory, status), outcome.result);
      return {};
    }
    case Step::kDeliverResult:
      return deliver_result(status, outcome.result);
    case Step::kRewriteResult:
      return rewrite_result(status, outcome.result);
    case Step::kCleanUp:
      return clean_up(status, outcome);
    case Step::kSaveStatus:
      return write_scan_status(client_, status, epoch_);
    case Step::kLoadScan: {
      LOCKSTEP_ASSIGN_OR_RETURN(outcome.scans.emplace_back(), read_scan_status(client_, status.name));
      return {};
    }
    case Step::kLoadSeries: {
      LOCKSTEP_ASSIGN_OR_RETURN(outcome.scans, list_generations(client_, options_.name, status.series));
      return {};
    }
    case Step::kSaveRecord:
      return store_.save_record(epoch_, operation.record, operation.acknowledged_save_number);
    case Step::kDeleteReport:
      return store_.delete_report(operation.gateway_id);
    case Step::kRequestStop:
      return store_.request_stop();
  }
  return make_error(ErrorCode::kInternal, "unknown step {}", static_cast<int>(operation.step));
}

Status ScanOperations::record_series(const ScanStatus& status) {
  const bool has_file_per_series = status.position_file_time != 0 || options_.has_position_file_per_series();
  if (!has_file_per_series || options_.stops_after_first_scan) return {};
  return record_series_number(client_, options_.name, status);
}

Status ScanOperations::create_stream(const ScanStatus& status) {
  const StoredScan scan(client_, status.get_stream_name());
  if (status.version == 1) {
    LOCKSTEP_RETURN_IF_ERROR(check_storage_quota(client_, scan.get_name(), labels_));
    // The frames are stored even if the options of an earlier job cannot be read now.
    const auto options = options_history_.load_options(status);
    return client_.create_stream(
        scan.get_name(),
        make_scan_stream_options(
            options.ok() && !status.has_lost_options ? (*options)->reconstruction.settings : Settings(),
            labels_));
  }
  LOCKSTEP_RETURN_IF_ERROR(client_.create_stream(scan.get_name(), {.required_labels = labels_}));
  return ignore_sealed_stream(
      scan.copy_description(make_version_name(status.name, status.version - 1), labels_));
}

Status ScanOperations::seal_frames(const ScanStatus& status, Outcome& outcome) {
  const StoredScan scan(client_, status.get_stream_name());
  if (status.version > 1) {
    LOCKSTEP_RETURN_IF_ERROR(
        ignore_sealed_stream(scan.copy_frames(make_version_name(status.name, status.version - 1), labels_)));
  }
  LOCKSTEP_RETURN_IF_ERROR(client_.seal_stream(scan.get_name()));
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client_.get_dataset(scan.get_name()));
  outcome.frame_count = stream.record_count;
  return record_series(status);
}

Result<ScanDescription> ScanOperations::read_job_description(const ScanStatus& status,
                                                             const PipelineOptions& options,
                                                             Outcome& outcome) {
  const StoredScan scan(client_, status.get_stream_name());
  LOCKSTEP_ASSIGN_OR_RETURN(ScanDescription description, scan.read_description());
  if (status.position_origin == PositionOrigin::kFile) {
    // The control system may write the file of a series during or after the scan.
    if (!options.has_position_file_per_series()) {
      LOCKSTEP_RETURN_IF_ERROR(
          store_positions(client_, options, position_files_, status, description, outcome));
    } else if (description.metadata.frame_count > 0) {
      std::ignore = store_positions(client_, options, position_files_, status, description, outcome);
    }
  }
  if (description.metadata.series) {
    description.assumed_metadata.reset();
    return description;
  }
  // A later version inherits the description, but may have another previous scan.
  if (!description.assumed_metadata || status.version > 1) {
    if (status.previous_scan_name.empty()) return make_lost_start_error(status);
    Result<ScanMetadata> previous = previous_scan_.read_metadata(status);
    if (!previous.ok() && previous.status().code() != ErrorCode::kDeadlineExceeded) {
      if (!description.assumed_metadata) return make_lost_start_error(status);
      previous = *description.assumed_metadata;  // A user has deleted that scan since.
    }
    LOCKSTEP_ASSIGN_OR_RETURN(description.assumed_metadata, std::move(previous));
    LOCKSTEP_RETURN_IF_ERROR(ignore_sealed_stream(scan.append_description_record(
        encode_assumed_metadata_record(*description.assumed_metadata), labels_)));
  }
  description.metadata = *description.assumed_metadata;
  return description;
}

Status ScanOperations::submit_job(const Operation& operation, Outcome& outcome) {
  const StoredScan scan(client_, operation.scan.get_stream_name());
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client_.get_dataset(scan.get_name()));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto options, options_history_.load_options(operation.scan));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description,
                            read_job_description(operation.scan, *options, outcome));
  std::unique_lock lock(get_hdf5_mutex());
  LOCKSTEP_ASSIGN_OR_RETURN(
      ReconstructionJob reconstruction,
      make_reconstruction_job(client_, scan, description, options->reconstruction, options->reuses_probe,
                              stream.is_sealed ? 0 : options->get_socket_count()));
  lock.unlock();
  for (const std::string key : kMetadataSettingKeys) {
    if (!description.assumed_metadata || options->reconstruction.settings.contains(key)) continue;
    if (const auto setting = reconstruction.settings.extract(key))
      reconstruction.settings["assumed_" + key] = setting.mapped();
  }
  LOCKSTEP_RETURN_IF_ERROR(ignore_sealed_stream(scan.append_description_record(
      encode_geometry_record(reconstruction.geometry, reconstruction.settings), labels_)));
  LOCKSTEP_RETURN_IF_ERROR(ignore_sealed_stream(scan.store_initial_probe(
      options->reuses_probe ? reconstruction.initial_probe : std::nullopt, labels_)));
  reconstruction.job.submission_key = fmt::format("{}@{}", scan.get_name(), stream.creation_time);
  if (operation.scan.retry_count > 0)
    reconstruction.job.submission_key += fmt::format("/{}", operation.scan.retry_count);
  Stage& solver = reconstruction.job.stages.back();
  solver.saved_name = scan.get_result_name();
  solver.permits_repartitioning = true;
  // The gang loads at once, but takes its slots only after start_solver has sealed this input. That of the
  // live schedule starts only then.
  solver.defers_reservation = !solver.defers_slots;
  const Input probe{
      .source = StreamSource{scan.get_probe_name()}, .is_broadcast = true, .is_batched = solver.defers_slots};
  (options->reuses_probe ? solver.inputs[kProbeInputIndex] : solver.inputs.emplace_back()) = probe;
  LOCKSTEP_ASSIGN_OR_RETURN(outcome.job_id, client_.submit_job(reconstruction.job));
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_aborted, is_scan_aborted(client_, operation.scan.name));
  return is_aborted ? client_.cancel_job(outcome.job_id) : Status();
}

Status ScanOperations::start_solver(const ScanStatus& status, const std::string& last_solved_name,
                                    Outcome& outcome) {
  const StoredScan scan(client_, status.get_stream_name());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto options, options_history_.load_options(status));
  const auto store_latest_probe = [&]() -> Status {
    // After a restore, the stream accepts no record if its blocks were deleted, which also ends the job.
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_active, is_job_active(client_, status.job_id));
    if (!is_active) return {};
    Result<Probe> previous = previous_scan_.read_probe(last_solved_name);
    if (!previous.ok() &&
        (previous.status().code() != ErrorCode::kDeadlineExceeded || !status.blocked_reason.empty())) {
      outcome.warning = "the previous scan's probe was not reused: " + previous.status().message();
      return {};
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const Probe probe, std::move(previous));
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, scan.read_description());
    if (!description.geometry || probe.shape != description.geometry->frame_shape) return {};
    return ignore_sealed_stream(scan.store_initial_probe(probe, labels_));
  };
  if (options->reuses_probe && !last_solved_name.empty())
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(store_latest_probe()));
  return client_.seal_stream(scan.get_probe_name());
}

Status ScanOperations::deliver_result(const ScanStatus& status, ResultSummary& summary) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client_.wait_for_job(status.job_id, Duration()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SubmittedScan submitted, read_submitted_scan(client_, status));
  const auto result = std::make_shared<ScanResult>();
  LOCKSTEP_ASSIGN_OR_RETURN(*result, read_scan_result(client_, submitted, job));
  const FrameAccounting& frames = result->solution.frame_accounting;
  summary = {.state = ResultState::kFinal,
             .frame_counts = count_frames(frames),
             .warnings = result->warnings,
             .scan_to_result_seconds = result->scan_to_result_seconds};
  if (mark_if_provisional(status, *result)) {
    summary.state = ResultState::kProvisional;
    summary.provisional_warning = result->warnings.back();
  }
  fmt::print("{}: {}; error {:.5f}; {:.1f} s after the scan\n", status.get_stream_name(),
             describe_frame_counts(frames), result->solution.error, result->scan_to_result_seconds);
  if (!status.selected_result_file.empty()) LOCKSTEP_RETURN_IF_ERROR(write_files(status, result, summary));
  if (options_.reuses_probe) print_retention_error(previous_scan_.retain_probe(result->solution.probe));
  return {};
}

Status ScanOperations::write_files(const ScanStatus& status, std::shared_ptr<const ScanResult> result,
                                   ResultSummary& summary) {
  Result<std::string> path = result_files_.write_temporary_files(status, std::move(result));
  // A replaced controller must not rename its files.
  LOCKSTEP_RETURN_IF_ERROR(store_.check_epoch(epoch_));
  if (path.ok() && !path->empty()) path = result_files_.publish_files(status);
  record_file(path, summary);
  if (path.ok()) summary.scan_to_file_seconds = get_unix_time() - status.end_time;
  return {};
}

Status ScanOperations::rewrite_result(const ScanStatus& status, ResultSummary& summary) {
  if (status.selected_result_file.empty()) return {};
  if (const Status directory = result_files_.check_directory(status); !directory.ok()) {
    record_file(directory, summary);
    return {};
  }
  // The job's output may have expired.
  const auto result = std::make_shared<ScanResult>();
  LOCKSTEP_ASSIGN_OR_RETURN(*result, read_saved_result(client_, status));
  if (status.result.state == ResultState::kProvisional)
    result->warnings.push_back(status.result.provisional_warning);
  return write_files(status, result, summary);
}

Status ScanOperations::clean_up(const ScanStatus& status, Outcome& outcome) {
  const StoredScan scan(client_, status.get_stream_name());
  if (!status.error.empty()) {
    fmt::print(stderr, "{}: {}\n", scan.get_name(), status.error);
    if (status.job_id != JobId()) std::ignore = client_.cancel_job(status.job_id);
  } else if (status.job_id == JobId()) {
    fmt::print("{}: stored {} frames\n", scan.get_name(), status.frame_count);
  }
  LOCKSTEP_RETURN_IF_ERROR(record_series(status));
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(client_.delete_dataset(scan.get_probe_name())));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, scan.read_description());
  if (status.version == 1 && description.metadata.series && status.is_selected() &&
      !options_.stops_after_first_scan)
    print_retention_error(previous_scan_.retain_metadata(status, description.metadata));
  LOCKSTEP_RETURN_IF_ERROR(mark_copied_acquisitions(client_, status, description));
  if (!status.result.is_delivered()) {
    LOCKSTEP_ASSIGN_OR_RETURN(outcome.distinct_frame_count, count_distinct_frames(scan, status));
  }
  // The earlier versions stay, because a backup of the metadata may have one of them as the latest.
  return {};
}

}  // namespace lockstep::ptycho
