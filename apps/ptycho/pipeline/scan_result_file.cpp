#include "ptycho/pipeline/scan_result_file.h"

#include "ptycho/formats/files/result_file.h"
#include "utilities/exclusive_file.h"

namespace lockstep::ptycho {
namespace {

std::filesystem::path make_result_path(const std::filesystem::path& directory, const ScanStatus& status,
                                       uint32_t number) {
  const std::string stem = status.name.substr(status.name.rfind('/') + 1);
  return directory / (number == 1 ? stem + ".h5" : fmt::format("{}.{}.h5", stem, number));
}

/// Such a file may be the only copy of the result of a deleted scan or of another pipeline.
bool is_used_path(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error) || std::filesystem::exists(get_picture_path(path), error);
}

/// Returns whether an earlier version of the scan, or an earlier controller, has written the file at `path`.
bool is_own_file(const std::filesystem::path& path, const ScanStatus& status) {
  const auto has_entry = [&](const std::string& key, const std::string& value) {
    const Result<std::string> entry = read_result_configuration(path, key);
    return entry.ok() && *entry == value;
  };
  return has_entry("source", status.name) &&
         (path == status.result.file || has_entry("job_id", std::to_string(status.job_id.value)));
}

/// Returns the temporary paths of the result file and of the picture.
std::array<std::filesystem::path, 2> get_temporary_paths(const ScanStatus& status, uint32_t version) {
  const std::filesystem::path directory = std::filesystem::path(status.selected_result_file).parent_path();
  const std::string stem = fmt::format(".lockstep-{:x}-{}-{}", std::hash<std::string>()(status.name),
                                       status.options_job_id, version);
  return {directory / (stem + "-result.tmp"), directory / (stem + "-picture.tmp")};
}

/// A replaced controller that resumes then has no older version that it could rename.
void remove_temporary_files(const ScanStatus& status) {
  std::error_code error;
  for (uint32_t version = 1; version <= status.version; ++version) {
    for (const std::filesystem::path& path : get_temporary_paths(status, version))
      std::filesystem::remove(path, error);
  }
}

Result<std::filesystem::path> rename_temporary_files(const ScanStatus& status) {
  const auto [result_path, picture_path] = get_temporary_paths(status, status.version);
  std::filesystem::path path = status.selected_result_file;
  for (uint32_t number = 1;; path = make_result_path(path.parent_path(), status, number++)) {
    const bool replaces_file = is_used_path(path);
    if (replaces_file && !is_own_file(path, status)) continue;
    if ((replaces_file ? std::rename(result_path.c_str(), path.c_str())
                       : rename_exclusively(result_path.c_str(), path.c_str())) == 0)
      break;
    if (errno != EEXIST) return make_errno_error("cannot write " + path.native());
  }
  if (std::rename(picture_path.c_str(), get_picture_path(path).c_str()) != 0)
    return make_errno_error("cannot write " + get_picture_path(path).native());
  LOCKSTEP_RETURN_IF_ERROR(sync_parent_directory(path));
  return path;
}

}  // namespace

std::filesystem::path select_result_path(const std::filesystem::path& directory, const ScanStatus& status) {
  if (!status.result.file.empty()) return status.result.file;
  uint32_t number = 1;
  while (is_used_path(make_result_path(directory, status, number))) ++number;
  return make_result_path(directory, status, number);
}

Result<std::filesystem::path> write_scan_result_files(const ScanStatus& status, const ScanResult& result,
                                                      const std::string& command,
                                                      const std::function<Status()>& check_controller) {
  std::error_code error;  // write_result_files reports a missing directory.
  std::filesystem::create_directories(std::filesystem::path(status.selected_result_file).parent_path(),
                                      error);
  remove_temporary_files(status);
  const auto [result_path, picture_path] = get_temporary_paths(status, status.version);
  const Status written = write_result_files(result_path, result, command, picture_path);
  LOCKSTEP_RETURN_IF_ERROR(check_controller());
  const Result<std::filesystem::path> path = written.ok() ? rename_temporary_files(status) : written;
  if (path.ok()) return *path;
  remove_temporary_files(status);
  // The result stays in the cluster, so a full output disk fails the scan instead of blocking the pipeline.
  return Status(ErrorCode::kInternal, path.status().message());
}

Status rewrite_scan_result_files(const ScanStatus& status, ScanResult result, const std::string& command,
                                 const std::function<Status()>& check_controller) {
  if (!is_own_file(status.result.file, status)) return {};
  if (const auto count = read_result_configuration(status.result.file, "attempt_count"); count.ok())
    result.scan.settings["attempt_count"] = *count;
  return write_scan_result_files(status, result, command, check_controller).status();
}

}  // namespace lockstep::ptycho
