#include "ptycho/pipeline/scan_operations.h"

#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/live_scan.h"
#include "ptycho/pipeline/scan_positions.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {
namespace {

/// An earlier controller may have completed the step and sealed the stream.
Status ignore_sealed_stream(Status status) {
  return status.code() == ErrorCode::kFailedPrecondition ? Status() : std::move(status);
}

Status wait_for_job(Client& client, JobId job_id, Outcome& outcome) {
  JobInfo job;
  for (OutputPreparer preparer;;) {
    LOCKSTEP_ASSIGN_OR_RETURN(job, wait_for_job_or_interruption(client, job_id, std::chrono::seconds(1)));
    if (job.has_ended()) break;
    LOCKSTEP_RETURN_IF_ERROR(preparer.update_connections(client, job));
  }
  if (job.state == JobState::kSucceeded) return {};
  outcome.is_job_retryable = job.error.code() == ErrorCode::kResourceExhausted;
  // The job's own code could make the controller repeat the wait.
  return make_error(ErrorCode::kInternal, "job {}: {}", job_id, job.error.message());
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
      return store_positions(client_, options_, status, description, outcome);
    }
    case Step::kSealDescription:
      return ignore_not_found(client_.seal_stream(scan.get_description_name()));
    case Step::kStartSolver:
      return start_solver(scan, operation.earlier_scan_name);
    case Step::kWaitForJob:
      return wait_for_job(client_, status.job_id, outcome);
    case Step::kSelectResultFile:
      if (!options_.output_directory.empty()) outcome.result.file = select_result_path(status);
      return {};
    case Step::kDeliverResult:
      return deliver_result(status, outcome.result);
    case Step::kCleanUp:
      return clean_up(status);
    case Step::kSaveStatus:
      return write_scan_status(client_, status, epoch_);
    case Step::kLoadScan: {
      LOCKSTEP_ASSIGN_OR_RETURN(outcome.scans.emplace_back(), read_scan_status(client_, status.name));
      return {};
    }
    case Step::kLoadSeries:
      return load_series(status.series, outcome.scans);
    case Step::kSaveRecord:
      return store_.save_record(epoch_, operation.record);
    case Step::kDeleteReport:
      return store_.delete_report(operation.gateway_id);
    case Step::kRequestStop:
      return store_.request_stop();
  }
  return make_error(ErrorCode::kInternal, "unknown step {}", static_cast<int>(operation.step));
}

Status ScanOperations::load_series(const SeriesId& series, std::vector<ScanStatus>& scans) {
  for (uint32_t generation = 1;; ++generation) {
    Result<ScanStatus> status = read_scan_status(client_, make_scan_name(options_.name, series, generation));
    if (!status.ok()) return ignore_not_found(status.status());
    scans.push_back(std::move(*status));
  }
}

Status ScanOperations::create_stream(const ScanStatus& status) {
  const StoredScan scan(client_, status.get_stream_name());
  LOCKSTEP_RETURN_IF_ERROR(client_.create_stream(scan.get_name(), {.required_labels = labels_}));
  if (status.version == 1) return {};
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
  return {};
}

Result<ScanDescription> ScanOperations::read_job_description(const Operation& operation, Outcome& outcome) {
  const ScanStatus& status = operation.scan;
  LOCKSTEP_ASSIGN_OR_RETURN(ScanDescription description,
                            StoredScan(client_, status.get_stream_name()).read_description());
  if (!is_position_url(options_.positions)) {
    // The control system may write the file of a series during or after the scan.
    if (!options_.has_position_file_per_series()) {
      LOCKSTEP_RETURN_IF_ERROR(store_positions(client_, options_, status, description, outcome));
    } else if (description.metadata.frame_count > 0) {
      std::ignore = store_positions(client_, options_, status, description, outcome);
    }
  }
  if (description.metadata.series) return description;
  if (operation.earlier_scan_name.empty()) return make_lost_start_error(status);
  const Result<ScanDescription> earlier = StoredScan(client_, operation.earlier_scan_name).read_description();
  LOCKSTEP_RETURN_IF_ERROR(earlier.status().with_context("the start message did not arrive"));
  description.metadata = earlier->metadata;
  description.metadata.frame_count = 0;
  description.metadata.series = status.series;
  return description;
}

Status ScanOperations::submit_job(const Operation& operation, Outcome& outcome) {
  const StoredScan scan(client_, operation.scan.get_stream_name());
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client_.get_dataset(scan.get_name()));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, read_job_description(operation, outcome));
  std::unique_lock lock(hdf5_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(ReconstructionJob reconstruction,
                            make_reconstruction_job(client_, scan, description, options_.reconstruction));
  lock.unlock();
  LOCKSTEP_RETURN_IF_ERROR(ignore_sealed_stream(scan.append_description_record(
      encode_geometry_record(reconstruction.geometry, reconstruction.settings), labels_)));
  LOCKSTEP_RETURN_IF_ERROR(
      ignore_sealed_stream(scan.store_initial_probe(reconstruction.initial_probe, labels_)));
  reconstruction.job.submission_key = fmt::format("{}@{}", scan.get_name(), stream.creation_time);
  if (operation.scan.retry_count > 0)
    reconstruction.job.submission_key += fmt::format("/{}", operation.scan.retry_count);
  Stage& solver = reconstruction.job.stages.back();
  solver.reserves_slots = operation.reserves_slots;
  solver.saved_name = scan.get_result_name();
  solver.permits_repartitioning = true;
  solver.inputs = {solver.inputs.front(),
                   {.source = StreamSource{scan.get_probe_name()}, .is_broadcast = true}};
  LOCKSTEP_ASSIGN_OR_RETURN(outcome.job_id, client_.submit_job(reconstruction.job));
  return {};
}

Status ScanOperations::start_solver(const StoredScan& scan, const std::string& last_solved_name) {
  const auto store_latest_probe = [&]() -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto reader,
                              client_.open_dataset(StoredScan(client_, last_solved_name).get_result_name()));
    LOCKSTEP_ASSIGN_OR_RETURN(const SolverResult latest, read_solver_result(*reader, 0));
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, scan.read_description());
    if (!description.geometry || latest.probe.shape != description.geometry->frame_shape) return {};
    return ignore_sealed_stream(scan.store_initial_probe(latest.probe, labels_));
  };
  if (options_.reuses_probe && !last_solved_name.empty())
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(store_latest_probe()));
  return client_.seal_stream(scan.get_probe_name());
}

Status ScanOperations::deliver_result(const ScanStatus& status, ResultSummary& summary) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client_.wait_for_job(status.job_id, Duration()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SubmittedScan submitted, read_submitted_scan(client_, status));
  LOCKSTEP_ASSIGN_OR_RETURN(ScanResult result, read_scan_result(client_, submitted, job));
  mark_if_provisional(status, result);
  const FrameAccounting& frames = result.solution.frame_accounting;
  summary = {.is_delivered = true,
             .frame_counts = count_frames(frames),
             .warnings = result.warnings,
             .scan_to_result_seconds = result.scan_to_result_seconds};
  fmt::print("{}: {}; error {:.5f}; {:.1f} s after the scan\n", status.get_stream_name(),
             describe_frame_counts(frames), result.solution.error, result.scan_to_result_seconds);
  if (status.selected_result_file.empty()) return {};
  std::error_code error;  // write_result_files reports a missing directory.
  std::filesystem::create_directories(options_.output_directory, error);
  const std::lock_guard lock(hdf5_mutex_);
  summary.file = status.selected_result_file;
  const Status written = write_result_files(summary.file, result, "lockstep pipeline " + options_.name);
  // The result stays in the cluster, so a full output disk fails the scan instead of blocking the pipeline.
  return written.ok() ? written : Status(ErrorCode::kInternal, written.message());
}

/// A new version replaces the scan's own file. Another file may be the only copy of the result of a deleted
/// scan that had the same name.
std::filesystem::path ScanOperations::select_result_path(const ScanStatus& status) const {
  if (!status.result.file.empty()) return status.result.file;
  const std::string stem = status.name.substr(options_.name.size() + 1);
  std::filesystem::path path = options_.output_directory / (stem + ".h5");
  std::error_code error;
  for (uint32_t number = 2;
       std::filesystem::exists(path, error) || std::filesystem::exists(get_picture_path(path), error);
       ++number) {
    path.replace_filename(fmt::format("{}.{}.h5", stem, number));
  }
  return path;
}

Status ScanOperations::clean_up(const ScanStatus& status) {
  const StoredScan scan(client_, status.get_stream_name());
  if (!status.error.empty()) {
    fmt::print(stderr, "{}: {}\n", scan.get_name(), status.error);
    if (status.job_id != JobId()) std::ignore = client_.cancel_job(status.job_id);
  } else if (status.job_id == JobId()) {
    fmt::print("{}: stored {} frames\n", scan.get_name(), status.frame_count);
  }
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(client_.delete_dataset(scan.get_probe_name())));
  for (const std::string& name : status.position_stream_names) {
    // An open stream belongs to an unreachable gateway, which has further positions.
    const Result<DatasetInfo> stream = client_.get_dataset(name);
    if (status.has_positions && stream.ok() && stream->is_sealed)
      LOCKSTEP_RETURN_IF_ERROR(client_.delete_dataset(name));
  }
  if (status.version < 3 || !status.error.empty()) return {};
  return StoredScan(client_, make_version_name(status.name, status.version - 1)).delete_datasets();
}

}  // namespace lockstep::ptycho
