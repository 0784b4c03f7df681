#include "ptycho/pipeline/reprocessing.h"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "lockstep/local_cluster.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/job/defect_retry.h"
#include "ptycho/job/scan_submission.h"
#include "ptycho/pipeline/options_history.h"
#include "ptycho/pipeline/scan_archive.h"
#include "ptycho/pipeline/scan_result_file.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumSubmittedCount = 64;

/// A scan is in the cluster, or else has an archive file.
struct SourceScan {
  std::optional<ScanStatus> status;
  fs::path archive_path;
};

/// By series number and name.
using SourceScans = std::map<std::pair<uint64_t, std::string>, SourceScan>;

/// Returns the digits with which all numbers of the range begin.
std::string get_common_prefix(const ReprocessingRequest& request) {
  const std::string first = fmt::to_string(request.first_series_number);
  const std::string last = fmt::to_string(request.last_series_number);
  if (first.size() != last.size()) return "";
  return {first.begin(), std::ranges::mismatch(first, last).in1};
}

Result<SourceScans> list_source_scans(Client& client, const ReprocessingRequest& request) {
  const std::string& pipeline_name = request.pipeline_name;
  const std::string prefix = get_common_prefix(request);
  SourceScans sources;
  const auto add_source = [&](const std::string& name, SourceScan source) {
    const uint64_t number = std::strtoull(&name[pipeline_name.size() + 1], nullptr, 10);
    if (number >= request.first_series_number && number <= request.last_series_number)
      sources.try_emplace({number, name}, std::move(source));
  };
  std::set<fs::path> stored_scan_files;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(client, pipeline_name, prefix));
  for (const ScanStatus& scan : scans) {
    add_source(scan.name, {.status = scan});
    stored_scan_files.insert(scan.archive.file);
  }
  for (const auto& [stem, path] : list_archive_files(client, pipeline_name, prefix)) {
    if (!stored_scan_files.contains(path)) add_source(pipeline_name + "/" + stem, {.archive_path = path});
  }
  if (!sources.empty()) return sources;
  return make_error(ErrorCode::kNotFound, "pipeline {} has no scan with a series number from {} to {}",
                    pipeline_name, request.first_series_number, request.last_series_number);
}

class Reprocessor {
 public:
  Reprocessor(Client& client, const ReprocessingRequest& request, const PipelineOptions& options,
              JobId job_id, fs::path output_directory)
      : client_(client),
        request_(request),
        options_(options),
        history_(client, options, job_id),
        output_directory_(std::move(output_directory)) {}

  ~Reprocessor() {
    for (const Submission& submission : submissions_) {
      if (submission.scan.ok()) std::ignore = client_.cancel_job(submission.scan->job_id);
      delete_temporary_scan(submission);
    }
  }

  /// The jobs fill the cluster while a result is being written, unless each needs the previous probe.
  bool can_submit() const { return submissions_.size() < submitted_limit_; }
  bool has_submissions() const { return !submissions_.empty(); }

  void submit_scan(const std::string& name, const SourceScan& source) {
    const std::string temporary_name = source.status ? "" : generate_unique_name("file");
    submissions_.push_back({name, submit_job(source, temporary_name), temporary_name});
    if (Result<SubmittedScan>& scan = submissions_.back().scan; scan.ok()) scan->source = name;
  }

  /// Waits for the oldest job.
  Result<ReprocessedScan> finish_scan() {
    const Submission& submission = submissions_.front();
    ReprocessedScan scan{submission.name, wait_for_result(submission)};
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    if (scan.result.ok()) {
      const Result<fs::path> path =
          write_new_result_files(output_directory_, *scan.result, request_.command_line);
      if (path.ok()) scan.result_path = *path;
      if (!path.ok()) scan.result = path.status();
    }
    if (scan.result.ok()) previous_ = {scan.name, scan.result_path, scan.result->solution.probe.shape};
    progress_.print_message(fmt::format(
        "{}: {}", scan.name, scan.result.ok() ? scan.result_path.native() : scan.result.status().message()));
    delete_temporary_scan(submission);
    submissions_.pop_front();
    return scan;
  }

 private:
  struct Submission {
    std::string name;
    Result<SubmittedScan> scan;
    std::string temporary_name;  ///< Of the cluster's copy of an archive file.
  };

  struct PreviousResult {
    std::string scan_name;
    fs::path path;
    FrameShape probe_shape;
  };

  Result<SubmittedScan> submit_job(const SourceScan& source, const std::string& temporary_name) {
    if (source.status && !source.status->is_sealed)
      return make_error(ErrorCode::kFailedPrecondition, "it is still being written");
    // Keeps the files of the options.
    std::shared_ptr<const PipelineOptions> own_options;
    if (source.status) {
      LOCKSTEP_ASSIGN_OR_RETURN(own_options, history_.load_options(*source.status));
    }
    PipelineOptions options = own_options ? *own_options : options_;
    ReconstructionOptions& reconstruction = options.reconstruction;
    GeometryOptions& geometry = reconstruction.parameters.geometry;
    // An archive file states the geometry of its own scan.
    if (!own_options) geometry = {.crop_size = geometry.crop_size};
    LOCKSTEP_RETURN_IF_ERROR(request_.edit_options(options));
    LOCKSTEP_ASSIGN_OR_RETURN(reconstruction.solver_program, find_program(kSolverProgramName));
    const FrameShape crop_shape{geometry.crop_size, geometry.crop_size};
    if (options.reuses_probe && previous_ &&
        (geometry.crop_size == 0 || previous_->probe_shape == crop_shape)) {
      reconstruction.probe_path = previous_->path;
      reconstruction.settings["probe"] = previous_->path;
      reconstruction.settings["probe_scan"] = previous_->scan_name;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(SubmittedScan scan, submit_source(source, temporary_name, reconstruction));
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client_.get_cluster());
    const size_t gang_slot_count =
        std::stoul(scan.settings.at("ranks")) * reconstruction.parameters.rank_resources.core_count;
    const size_t fitting_count = count_live_slots(cluster, reconstruction.labels) / gang_slot_count;
    submitted_limit_ = options.reuses_probe ? 1 : std::min(fitting_count + 2, kMaximumSubmittedCount);
    return scan;
  }

  Result<SubmittedScan> submit_source(const SourceScan& source, const std::string& temporary_name,
                                      const ReconstructionOptions& options) {
    if (source.status)
      return submit_stored_scan(client_, StoredScan(client_, source.status->get_stream_name()), {}, options);
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanFile file,
                              open_scan_file(source.archive_path, {}, options.parameters.geometry, {}));
    return submit_scan_file(client_, file, StoredScan(client_, temporary_name), options, progress_);
  }

  Result<ScanResult> wait_for_result(const Submission& submission) {
    LOCKSTEP_RETURN_IF_ERROR(submission.scan.status());
    return wait_for_scan_result(client_, *submission.scan, progress_);
  }

  void delete_temporary_scan(const Submission& submission) {
    if (submission.temporary_name.empty() || !submission.scan.ok()) return;
    const Status status = StoredScan(client_, submission.temporary_name).delete_datasets();
    if (!status.ok())
      progress_.print_message(status.with_context("cannot delete " + submission.temporary_name).message());
  }

  Client& client_;
  const ReprocessingRequest& request_;
  const PipelineOptions& options_;
  OptionsHistory history_;
  const fs::path output_directory_;
  ProgressLine progress_;
  std::deque<Submission> submissions_;
  size_t submitted_limit_ = 1;
  std::optional<PreviousResult> previous_;
};

}  // namespace

Status reprocess_scans(Client& client, const ReprocessingRequest& request,
                       const std::function<void(const ReprocessedScan&)>& report_scan) {
  const std::string& name = request.pipeline_name;
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, name).read_state());
  if (state.job_id == JobId()) return make_error(ErrorCode::kNotFound, "no pipeline is named {}", name);
  const Result<std::shared_ptr<PipelineOptions>> options = read_saved_options(client, name, state.job_id);
  if (options.status().code() == ErrorCode::kNotFound) {
    return make_input_error(
        "this build of Lockstep has not saved the options of pipeline {}; run `pipeline update` or `start`",
        name);
  }
  LOCKSTEP_RETURN_IF_ERROR(options.status());
  PipelineOptions edited_options = **options;
  LOCKSTEP_RETURN_IF_ERROR(request.edit_options(edited_options));
  LOCKSTEP_ASSIGN_OR_RETURN(const SourceScans sources, list_source_scans(client, request));

  fs::path directory =
      request.output_directory.empty() ? (*options)->output_directory : request.output_directory;
  std::error_code error;  // check_output_path reports a missing directory.
  directory = fs::absolute(directory.empty() ? "." : directory, error).lexically_normal();
  if (!request.output_directory.empty()) fs::create_directories(directory, error);
  LOCKSTEP_RETURN_IF_ERROR(check_output_path(directory / "result.h5").with_context("--output-directory"));

  Reprocessor reprocessor(client, request, **options, state.job_id, directory);
  for (auto next = sources.begin(); next != sources.end() || reprocessor.has_submissions();) {
    for (; next != sources.end() && reprocessor.can_submit(); ++next)
      reprocessor.submit_scan(next->first.second, next->second);
    LOCKSTEP_ASSIGN_OR_RETURN(const ReprocessedScan scan, reprocessor.finish_scan());
    report_scan(scan);
  }
  return {};
}

}  // namespace lockstep::ptycho
