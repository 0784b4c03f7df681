#include "ptycho/pipeline/scan_archive.h"

#include <fmt/format.h>

#include <regex>

#include "ptycho/formats/input_error.h"
#include "ptycho/job/scan_export.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

struct ArchiveRequest {
  std::string scan_name;
  std::string directory;
  double creation_time = 0;  ///< Distinguishes the scan from a later one of its name.
  uint32_t version = 0;
};

/// No file is ever replaced, so each version has its own.
fs::path make_archive_path(const std::string& stem, uint32_t version) {
  return version == 1 ? stem + ".nxs" : fmt::format("{}.version-{}.nxs", stem, version);
}

/// A deleted scan with the same name keeps its files.
Result<std::string> select_stem(const ArchiveRequest& request, uint32_t version) {
  const fs::path first_stem = fs::path(request.directory) / request.scan_name;
  std::error_code error;
  // An absent mount must not be replaced by a directory on the worker's own disk.
  fs::create_directory(first_stem.parent_path(), error);
  if (error)
    return make_input_error("cannot create {}: {}", first_stem.parent_path().native(), error.message());
  for (uint32_t number = 1;; ++number) {
    const std::string stem =
        number == 1 ? first_stem.native() : fmt::format("{}.{}", first_stem.native(), number);
    bool is_used = false;
    for (uint32_t other = 1; other <= version; ++other)
      is_used |= fs::exists(make_archive_path(stem, other), error);
    if (!is_used) return stem;
  }
}

/// Returns the scan's status, or kCancelled if the requested version is no longer the scan's latest.
Result<ScanStatus> read_requested_scan(Client& client, const ArchiveRequest& request) {
  Result<ScanStatus> scan = read_scan_status(client, request.scan_name);
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(scan.status()));
  if (scan.ok() && scan->version == request.version && scan->creation_time == request.creation_time)
    return scan;
  return Status(ErrorCode::kCancelled, "the scan has changed");
}

Status archive_scan(Client& client, const ArchiveRequest& request, Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus scan, read_requested_scan(client, request));
  if (scan.is_archived()) return {};
  ArchiveStatus archive = scan.archive;
  archive.error.clear();
  archive.omission.clear();
  if (scan.frame_count > 0) {
    if (!archive.stem.starts_with(request.directory)) {
      LOCKSTEP_ASSIGN_OR_RETURN(archive.stem, select_stem(request, scan.version));
      LOCKSTEP_RETURN_IF_ERROR(write_archive_status(client, scan.name, archive));
    }
    uint64_t step_count = 0;
    const auto report_progress = [&] {
      task.report_progress({.completed_count = ++step_count, .total_count = 2 * scan.frame_count});
    };
    // An earlier attempt may have ended between its rename and its report. Only a new check proves its file.
    Result<ExportSummary> summary = Status(ErrorCode::kAlreadyExists, "");
    for (bool is_first = true; summary.status().code() == ErrorCode::kAlreadyExists; is_first = false) {
      if (!is_first) {
        LOCKSTEP_ASSIGN_OR_RETURN(archive.stem, select_stem(request, scan.version));
      }
      archive.file = make_archive_path(archive.stem, scan.version);
      summary =
          archive_stored_frames(client, scan.name, scan.get_stream_name(), archive.file, report_progress);
    }
    LOCKSTEP_RETURN_IF_ERROR(summary.status());
    if (summary->omitted_count > 0) archive.omission = summary->warnings.back();
  }
  archive.version = scan.version;
  LOCKSTEP_RETURN_IF_ERROR(read_requested_scan(client, request).status());
  return write_archive_status(client, scan.name, archive);
}

}  // namespace

Job make_archive_job(const PipelineOptions& options, const ScanStatus& scan,
                     std::string_view submission_suffix) {
  // A service holds no slot, so neither a gang nor a hung directory makes the other wait.
  Stage stage{.kind = StageKind::kService,
              .function = kArchiveFunctionName,
              .process_count = 1,
              .max_user_failures = 1};
  FieldWriter writer(stage.parameters);
  writer.write_array(scan.name);
  writer.write_array(options.archive_directory.native());
  writer.write_values(scan.creation_time, scan.version);
  return {.name = "archive " + scan.get_stream_name(),
          .stages = {std::move(stage)},
          .required_labels = options.reconstruction.labels,
          .submission_key =
              fmt::format("archive {}@{}/{}", scan.get_stream_name(), scan.creation_time, submission_suffix)};
}

Status run_archive(Task& task) {
  ArchiveRequest request;
  FieldReader reader(to_bytes(task.parameters()));
  reader.read_array(request.scan_name);
  reader.read_array(request.directory);
  reader.read_values(request.creation_time, request.version);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("archive request"));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  const Status status = archive_scan(*client, request, task);
  return status.code() == ErrorCode::kCancelled ? Status() : status;
}

std::map<std::string, fs::path> list_archive_files(Client& client, const std::string& pipeline_name,
                                                   std::string_view series_prefix) {
  const Result<PipelineState> state = PipelineStore(client, pipeline_name).read_state();
  if (!state.ok() || state->archiver.directory.empty()) return {};
  // The groups are the scan's name, its number among equal names, and its version.
  static const std::regex kFileName(R"(([^.]+)(\.\d+)?(?:\.version-(\d{1,9}))?\.nxs)");
  std::map<std::string, std::map<uint64_t, fs::path>> versions_by_stem;
  std::error_code error;
  for (const auto& entry :
       fs::directory_iterator(fs::path(state->archiver.directory) / pipeline_name, error)) {
    const std::string file_name = entry.path().filename();
    std::smatch match;
    if (!file_name.starts_with(series_prefix) || !std::regex_match(file_name, match, kFileName)) continue;
    versions_by_stem[match.str(1) + match.str(2)][match[3].matched ? std::stoul(match.str(3)) : 1] =
        entry.path();
  }
  std::map<std::string, fs::path> paths;
  for (const auto& [stem, versions] : versions_by_stem) paths[stem] = versions.rbegin()->second;
  return paths;
}

Result<fs::path> find_archive_file(Client& client, const std::string& scan_name) {
  const size_t separator = scan_name.find('/');
  const Status not_found(ErrorCode::kNotFound, scan_name + " has no archive file");
  if (separator == std::string::npos || separator == 0) return not_found;
  const std::string series = scan_name.substr(separator + 1);
  std::vector<std::string> paths;
  for (const auto& [stem, path] : list_archive_files(client, scan_name.substr(0, separator), series)) {
    if (stem == series || stem[series.size()] == '-' || stem[series.size()] == '.') paths.push_back(path);
  }
  if (paths.empty()) return not_found;
  if (paths.size() == 1) return fs::path(paths.front());
  return make_input_error("the archive has several scans named {}; give one of {}", scan_name,
                          fmt::join(paths, ", "));
}

}  // namespace lockstep::ptycho
