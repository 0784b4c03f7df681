#include "ptycho/pipeline/scan_result_file.h"

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/formats/files/result_file.h"
#include "ptycho/job/stored_scan.h"
#include "utilities/exclusive_file.h"

namespace lockstep::ptycho {
namespace {

std::filesystem::path make_result_path(const std::filesystem::path& directory, const std::string& scan_name,
                                       uint32_t number) {
  const std::string stem = scan_name.substr(scan_name.rfind('/') + 1);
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

/// Tries `path` and then the scan's numbered names, and returns the first that is unused or `is_replaceable`.
Result<std::filesystem::path> rename_result_files(
    const std::filesystem::path& result_path, const std::filesystem::path& picture_path,
    std::filesystem::path path, const std::string& scan_name,
    const std::function<bool(const std::filesystem::path&)>& is_replaceable) {
  for (uint32_t number = 1;; path = make_result_path(path.parent_path(), scan_name, number++)) {
    const bool replaces_file = is_used_path(path);
    if (replaces_file && !is_replaceable(path)) continue;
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

Result<std::filesystem::path> rename_temporary_files(const ScanStatus& status) {
  const auto [result_path, picture_path] = get_temporary_paths(status, status.version);
  return rename_result_files(result_path, picture_path, status.selected_result_file, status.name,
                             [&](const std::filesystem::path& path) { return is_own_file(path, status); });
}

std::filesystem::path get_directory(const ScanStatus& status) {
  return std::filesystem::path(status.selected_result_file).parent_path();
}

Status create_directory(const ScanStatus& status) {
  std::error_code error;  // check_output_path reports a missing directory.
  std::filesystem::create_directories(get_directory(status), error);
  return check_output_path(status.selected_result_file);
}

/// Holds the mutex only during the fork.
Result<std::string> run_in_child_process(const std::function<Result<std::string>()>& function) {
  std::unique_lock lock(get_hdf5_mutex());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto process, ReaderProcess::start([&](uint64_t) {
                              remove_processor_time_limit();
                              return function();
                            }));
  lock.unlock();
  process->send_request(0);
  return process->receive_response();
}

Result<std::string> write_files(const ScanStatus& status, const ScanResult& result,
                                const std::string& command) {
  Settings settings;
  if (status.is_finished() && status.result.file_error.empty()) {
    if (!is_own_file(status.result.file, status)) return std::string();
    if (const auto count = read_result_configuration(status.result.file, "attempt_count"); count.ok())
      settings["attempt_count"] = *count;
  }
  LOCKSTEP_RETURN_IF_ERROR(create_directory(status));
  remove_temporary_files(status);
  const auto [result_path, picture_path] = get_temporary_paths(status, status.version);
  const Status written = write_result_files(result_path, result, command, picture_path, settings);
  if (written.ok()) return result_path.native();
  remove_temporary_files(status);
  return written;
}

}  // namespace

Result<std::filesystem::path> write_new_result_files(const std::filesystem::path& directory,
                                                     const ScanResult& result, const std::string& command) {
  const std::filesystem::path result_path = directory / (generate_unique_name(".lockstep") + ".tmp");
  const std::filesystem::path picture_path = directory / (generate_unique_name(".lockstep") + ".tmp");
  const auto write_and_rename = [&]() -> Result<std::filesystem::path> {
    LOCKSTEP_RETURN_IF_ERROR(write_result_files(result_path, result, command, picture_path));
    return rename_result_files(result_path, picture_path, make_result_path(directory, result.scan.source, 1),
                               result.scan.source, [](const std::filesystem::path&) { return false; });
  };
  Result<std::filesystem::path> path = write_and_rename();
  std::error_code error;
  for (const auto& temporary_path : {result_path, picture_path})
    std::filesystem::remove(temporary_path, error);
  return path;
}

std::mutex& get_hdf5_mutex() {
  static std::mutex mutex;
  return mutex;
}

Result<std::string> ResultFiles::select_path(const std::filesystem::path& directory,
                                             const ScanStatus& status) {
  if (!status.result.file.empty()) return status.result.file;
  return watchdog_.run_function(directory, 0, [directory, status]() -> Result<std::string> {
    uint32_t number = 1;
    while (is_used_path(make_result_path(directory, status.name, number))) ++number;
    return make_result_path(directory, status.name, number).native();
  });
}

Status ResultFiles::check_directory(const ScanStatus& status) {
  const auto check_access = [status]() -> Result<std::string> {
    LOCKSTEP_RETURN_IF_ERROR(create_directory(status));
    return std::string();
  };
  return watchdog_.run_function(get_directory(status), 0, check_access).status();
}

Result<std::string> ResultFiles::write_temporary_files(const ScanStatus& status,
                                                       std::shared_ptr<const ScanResult> result) {
  constexpr uint64_t kFileBytesPerPixel = 21;
  const uint64_t size_bytes = kFileBytesPerPixel * result->solution.object.values.size();
  return watchdog_.run_function(
      get_directory(status), size_bytes, [status, result = std::move(result), command = command_] {
        return run_in_child_process([&] { return write_files(status, *result, command); });
      });
}

Result<std::string> ResultFiles::publish_files(const ScanStatus& status) {
  return watchdog_.run_function(get_directory(status), 0, [status] {
    return run_in_child_process([&]() -> Result<std::string> {
      const Result<std::filesystem::path> path = rename_temporary_files(status);
      if (path.ok()) return path->native();
      remove_temporary_files(status);
      return path.status();
    });
  });
}

}  // namespace lockstep::ptycho
