#include "ptycho/pipeline/scan_processor.h"

#include "ptycho/formats/files/position_file.h"
#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/drain_monitor.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {
namespace {

class ScanProcessor {
 public:
  ScanProcessor(ControllerContext& context, ScanStatus status,
                std::unique_ptr<SolverQueue::Entry> queue_entry)
      : context_(context),
        client_(context.client),
        options_(context.options),
        scan_(client_, status.name),
        queue_entry_(std::move(queue_entry)),
        status_(std::move(status)) {}

  Status process_scan() {
    LOCKSTEP_RETURN_IF_ERROR(wait_for_metadata());
    const bool is_selected = status_.is_selected() || select_scan();
    if (is_selected && !status_.is_selected()) LOCKSTEP_RETURN_IF_ERROR(record_step(submit_job()));
    if (!is_job_active()) queue_entry_.reset();
    if (queue_entry_ && !queue_entry_->may_wait()) LOCKSTEP_RETURN_IF_ERROR(seal_initial_probe());
    LOCKSTEP_RETURN_IF_ERROR(seal_frames());
    // The pairing of live positions must see whether another series follows.
    if (!context_.live_positions) LOCKSTEP_RETURN_IF_ERROR(stop_after_first_scan(is_selected));
    // Live positions cannot be read again, so they are stored even if the job has failed.
    if (is_job_active() || (is_selected && context_.live_positions)) {
      LOCKSTEP_RETURN_IF_ERROR(record_step(complete_description()));
    } else if (needs_live_positions()) {
      const Status status = wait_for_live_positions();
      const bool is_unpaired = status.code() == ErrorCode::kFailedPrecondition;
      if (is_unpaired && status_.warning.empty()) status_.warning = status.message();
      if (!is_unpaired) LOCKSTEP_RETURN_IF_ERROR(record_step(status));
    }
    if (context_.live_positions) {
      context_.live_positions->abandon_series(status_.name);
      LOCKSTEP_RETURN_IF_ERROR(stop_after_first_scan(is_selected));
    }
    LOCKSTEP_RETURN_IF_ERROR(scan_.seal_streams());
    if (is_job_active()) LOCKSTEP_RETURN_IF_ERROR(solve_scan());
    if (!is_selected) {
      fmt::print("{}: stored {} frames{}\n", status_.name, status_.frame_count,
                 has_start_message_ ? "" : " without a start message");
    }
    status_.is_finished = true;
    return write_scan_status(client_, status_);
  }

 private:
  bool select_scan() {
    return has_start_message_ && !options_.positions.empty() &&
           !(options_.stops_after_first_scan && context_.has_started_scan.exchange(true));
  }

  bool is_job_active() const { return status_.job_id != JobId() && status_.error.empty(); }

  Status stop_after_first_scan(bool is_selected) const {
    return is_selected && options_.stops_after_first_scan
               ? PipelineStore(client_, options_.name).request_stop()
               : Status();
  }

  /// Without a start message, a later generation may consist of the late frames of a scan that has positions.
  bool needs_live_positions() const {
    return context_.live_positions && description_.translations.empty() &&
           (has_start_message_ || start_time_ > 0 || is_first_generation(status_.name));
  }

  /// A step that could not reach the cluster is left to the next controller, on another worker.
  Status record_step(const Status& outcome) {
    const bool is_transient =
        outcome.code() == ErrorCode::kUnavailable || outcome.code() == ErrorCode::kDeadlineExceeded;
    return is_transient ? outcome : record_error(outcome);
  }

  /// After an error the scan is still stored, but it is not reconstructed.
  Status record_error(const Status& outcome) {
    if (outcome.ok() || !status_.error.empty()) return {};
    status_.error = outcome.message();
    fmt::print(stderr, "{}: {}\n", status_.name, status_.error);
    LOCKSTEP_RETURN_IF_ERROR(write_scan_status(client_, status_));
    if (status_.job_id != JobId()) std::ignore = client_.cancel_job(status_.job_id);
    return {};
  }

  /// Returns whether the scan has ended.
  Result<bool> refresh_scan() {
    const std::shared_ptr<const PipelineState> state = context_.state.load();
    const SeriesReport report = state->combine_reports(status_.name, 0, options_.get_receiver_count());
    start_time_ = std::max(start_time_, report.start_time);
    status_.end_time = std::max(status_.end_time, report.end_time);
    if (needs_live_positions()) context_.live_positions->update_series(status_.name, *state);
    LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client_.get_dataset(status_.name));
    creation_time_ = stream.creation_time;
    status_.frame_count = stream.record_count;
    status_.is_drained_without_restart |= report.is_drained && state->count_receiver_restarts() == 0;
    // No receiver drains an unreported scan, and the stream's own idle_timeout requires a record.
    if (state->list_open_scans().contains(status_.name)) last_report_time_ = Clock::now();
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_drained, drain_monitor_.check_drained(*state));
    return is_drained || stream.is_sealed ||
           Clock::now() - last_report_time_ > options_.receiver.idle_timeout;
  }

  /// A receiver can fail after it creates the description stream and before it appends the metadata.
  Result<bool> is_start_message_durable() const {
    if (start_time_ > 0 || description_.metadata.frame_count > 0) return true;
    const Result<DatasetInfo> stream = client_.get_dataset(scan_.get_description_name());
    if (stream.status().code() == ErrorCode::kNotFound) return false;
    LOCKSTEP_RETURN_IF_ERROR(stream.status());
    return stream->record_count > 0 && description_.received_frame_indices.empty();
  }

  Status wait_for_metadata() {
    LOCKSTEP_RETURN_IF_ERROR(wait_until([&]() -> Result<bool> {
      LOCKSTEP_ASSIGN_OR_RETURN(const bool has_ended, refresh_scan());
      if (!has_ended && start_time_ == 0) return false;
      LOCKSTEP_ASSIGN_OR_RETURN(description_, scan_.read_description());
      return has_ended || description_.metadata.detector_shape.pixel_count() > 0;
    }));
    LOCKSTEP_ASSIGN_OR_RETURN(has_start_message_, is_start_message_durable());
    return {};
  }

  std::filesystem::path get_position_path() const {
    std::string path = options_.positions;
    for (size_t offset = 0; (offset = path.find(kSeriesPlaceholder)) != std::string::npos;) {
      path.replace(offset, kSeriesPlaceholder.size(), get_series_number(status_.name));
    }
    return path;
  }

  Status store_translations(std::vector<Translation> translations) {
    LOCKSTEP_RETURN_IF_ERROR(scan_.append_description_record(encode_translations_record(0, translations),
                                                             options_.reconstruction.labels));
    description_.translations = std::move(translations);
    return {};
  }

  /// A restarted detector repeats its series numbers, so the file of an earlier series may still exist.
  Result<int64_t> get_unused_position_file_time() const {
    std::error_code error;  // read_position_file reports an absent file.
    const int64_t time =
        std::filesystem::last_write_time(get_position_path(), error).time_since_epoch().count();
    if (error || options_.positions.find(kSeriesPlaceholder) == std::string::npos) return 0;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(client_, options_.name));
    for (const ScanStatus& scan : scans) {
      if (scan.position_file_time != time || get_series_number(scan.name) != get_series_number(status_.name))
        continue;
      return make_error(ErrorCode::kInvalidArgument, "{} has not changed since the scan {} used it",
                        get_position_path().string(), scan.name);
    }
    return time;
  }

  /// The file of an aborted scan may end early, if it has at least `minimum_count` rows.
  Status load_position_file(uint64_t minimum_count) {
    LOCKSTEP_ASSIGN_OR_RETURN(const int64_t file_time, get_unused_position_file_time());
    ScanDescription loaded{{.frame_count = description_.metadata.frame_count}};
    LOCKSTEP_ASSIGN_OR_RETURN(
        loaded.translations,
        read_position_file(get_position_path(), options_.position_stream.metres_per_unit));
    const size_t count = loaded.translations.size();
    if (count < minimum_count || count > loaded.get_frame_count())
      LOCKSTEP_RETURN_IF_ERROR(check_position_count(loaded));
    LOCKSTEP_RETURN_IF_ERROR(store_translations(std::move(loaded.translations)));
    status_.position_file_time = file_time;
    return file_time == 0 ? Status() : write_scan_status(client_, status_);
  }

  Status submit_job() {
    if (description_.translations.empty() && !is_position_url(options_.positions)) {
      // The control system may write the file of a series during or after the scan.
      const uint64_t frame_count = description_.metadata.frame_count;
      if (options_.positions.find(kSeriesPlaceholder) == std::string::npos) {
        LOCKSTEP_RETURN_IF_ERROR(load_position_file(frame_count));
      } else if (frame_count > 0) {
        std::ignore = load_position_file(frame_count);
      }
    }
    std::unique_lock lock(context_.hdf5_mutex);
    LOCKSTEP_ASSIGN_OR_RETURN(ReconstructionJob reconstruction,
                              make_reconstruction_job(client_, scan_, description_, options_.reconstruction));
    lock.unlock();
    if (!description_.geometry) {
      LOCKSTEP_RETURN_IF_ERROR(scan_.append_description_record(
          encode_geometry_record(reconstruction.geometry), options_.reconstruction.labels));
      description_.geometry = reconstruction.geometry;
    }
    reconstruction.job.submission_key = fmt::format("{}@{}", status_.name, creation_time_);
    LOCKSTEP_RETURN_IF_ERROR(
        scan_.store_initial_probe(reconstruction.initial_probe, options_.reconstruction.labels));
    Stage& solver = reconstruction.job.stages.back();
    // A reservation that waits for its turn could hold the slots that the earlier scan needs.
    solver.reserves_slots = !queue_entry_->may_wait();
    solver.saved_name = scan_.get_result_name();
    solver.inputs = {solver.inputs.front(),
                     {.source = StreamSource{scan_.get_probe_name()}, .is_broadcast = true}};
    LOCKSTEP_ASSIGN_OR_RETURN(status_.job_id, client_.submit_job(reconstruction.job));
    return write_scan_status(client_, status_);
  }

  /// The gang starts once this stream and its other input are complete.
  Status seal_initial_probe() {
    const std::shared_ptr<const Probe> probe = options_.reuses_probe ? context_.latest_probe.load() : nullptr;
    if (probe && probe->shape == description_.geometry.value().frame_shape) {
      const Status status = scan_.store_initial_probe(*probe, options_.reconstruction.labels);
      if (status.code() != ErrorCode::kFailedPrecondition) LOCKSTEP_RETURN_IF_ERROR(status);
    }
    return client_.seal_stream(scan_.get_probe_name());
  }

  Status solve_scan() {
    queue_entry_->wait_for_turn();
    LOCKSTEP_RETURN_IF_ERROR(seal_initial_probe());
    const Result<JobInfo> job = wait_for_success(client_, status_.job_id);
    if (!options_.reuses_probe) queue_entry_.reset();
    return job.ok() ? record_step(deliver_result(*job)) : record_error(job.status());
  }

  std::string make_warning() const {
    if (!has_start_message_ && !is_first_generation(status_.name)) {
      return fmt::format(
          "{0} frames arrived without a start message after {1} was sealed; if they belong to it, run "
          "`lockstep reconstruct {1} {2}`",
          status_.frame_count, status_.name.substr(0, status_.name.rfind('_')), status_.name);
    }
    if (status_.end_time == 0 && status_.frame_count < description_.get_frame_count()) {
      return fmt::format("the series ended after {} of {} frames without an end message", status_.frame_count,
                         description_.get_frame_count());
    }
    return drain_monitor_.describe_stall();
  }

  Status seal_frames() {
    if (status_.seal_time > 0) return {};
    LOCKSTEP_RETURN_IF_ERROR(wait_until([&] { return refresh_scan(); }));
    if (needs_live_positions()) {
      // The receivers forget a sealed scan.
      status_.timing = context_.live_positions->end_series(status_.name);
      LOCKSTEP_RETURN_IF_ERROR(write_scan_status(client_, status_));
    }
    LOCKSTEP_RETURN_IF_ERROR(client_.seal_stream(status_.name));
    status_.seal_time = get_unix_time();
    LOCKSTEP_RETURN_IF_ERROR(refresh_scan().status());
    status_.is_queued = queue_entry_ && queue_entry_->may_wait();
    status_.warning = make_warning();
    if (!status_.warning.empty()) fmt::print(stderr, "{}: {}\n", status_.name, status_.warning);
    if (status_.end_time == 0) status_.end_time = status_.seal_time;
    return write_scan_status(client_, status_);
  }

  Status wait_for_live_positions() {
    return context_.live_positions->transfer_translations(
        status_.name, description_.metadata.frame_count, [this](std::vector<Translation> translations) {
          LOCKSTEP_RETURN_IF_ERROR(store_translations(std::move(translations)));
          status_.has_live_positions = true;
          return write_scan_status(client_, status_);
        });
  }

  Status complete_description() {
    if (status_.frame_count == 0) return {ErrorCode::kInvalidArgument, "the series ended without a frame"};
    if (!description_.translations.empty()) return {};
    if (is_position_url(options_.positions))
      return wait_for_live_positions().with_context(options_.positions);
    const TimePoint deadline = Clock::now() + options_.receiver.idle_timeout;
    return wait_until([&]() -> Result<bool> {
      const Status status = load_position_file(status_.frame_count);
      if (!status.ok() && Clock::now() > deadline) return status;
      return status.ok();
    });
  }

  Status deliver_result(const JobInfo& job) {
    if (options_.output_directory.empty() && !options_.reuses_probe) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const SubmittedScan submitted, read_submitted_scan(client_, status_));
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanResult result, read_scan_result(client_, submitted, job));
    context_.latest_probe = std::make_shared<const Probe>(result.solution.probe);
    queue_entry_.reset();
    fmt::print("{}: {}; error {:.5f}; {:.1f} s after the scan\n", status_.name,
               describe_frame_counts(result.solution.frame_accounting), result.solution.error,
               result.scan_to_result_seconds);
    if (options_.output_directory.empty()) return {};
    std::error_code error;  // write_result_files reports a missing directory.
    std::filesystem::create_directories(options_.output_directory, error);
    const std::lock_guard lock(context_.hdf5_mutex);
    return write_result_files(select_result_path(), result, "lockstep pipeline " + options_.name);
  }

  /// An existing file may be the only copy of the result of a deleted scan that had the same name.
  std::filesystem::path select_result_path() const {
    const std::string stem = status_.name.substr(options_.name.size() + 1);
    std::filesystem::path path = options_.output_directory / (stem + ".h5");
    std::error_code error;
    for (uint32_t number = 2;
         std::filesystem::exists(path, error) || std::filesystem::exists(get_picture_path(path), error);
         ++number) {
      path.replace_filename(fmt::format("{}.{}.h5", stem, number));
    }
    return path;
  }

  ControllerContext& context_;
  Client& client_;
  const PipelineOptions& options_;
  const StoredScan scan_;
  DrainMonitor drain_monitor_{scan_, options_};
  std::unique_ptr<SolverQueue::Entry> queue_entry_;
  ScanStatus status_;
  ScanDescription description_;
  bool has_start_message_ = false;
  double start_time_ = 0;
  double creation_time_ = 0;
  TimePoint last_report_time_ = Clock::now();
};

}  // namespace

Status process_scan(ControllerContext& context, const std::string& scan_name,
                    std::unique_ptr<SolverQueue::Entry> queue_entry) {
  Result<ScanStatus> status = read_scan_status(context.client, scan_name);
  if (status.ok() && status->is_finished) return {};
  Status outcome = status.ok()
                       ? ScanProcessor(context, std::move(*status), std::move(queue_entry)).process_scan()
                       : status.status();
  if (context.live_positions) context.live_positions->abandon_series(scan_name);
  return outcome.code() == ErrorCode::kNotFound ? Status() : outcome;  // A user has deleted the scan.
}

}  // namespace lockstep::ptycho
