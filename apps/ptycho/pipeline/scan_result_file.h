// Names and writes the result file of a pipeline's scan, in a directory that others may write too.
#pragma once

#include "ptycho/control/scan_status.h"
#include "ptycho/formats/files/file_system_watchdog.h"
#include "ptycho/job/scan_result.h"

namespace lockstep::ptycho {

/// Writes the files under the first unused name of the scan `result.scan.source`, and returns that path.
Result<std::filesystem::path> write_new_result_files(const std::filesystem::path& directory,
                                                     const ScanResult& result, const std::string& command);

/// Must be held by a thread of the controller while it is inside HDF5, which is not thread-safe.
std::mutex& get_hdf5_mutex();

/// Each call has a deadline, and uses HDF5 only in a child process, so a hung file system blocks nothing
/// else. Thread-safe.
class ResultFiles {
 public:
  /// `command` is recorded in the files.
  explicit ResultFiles(std::string command) : command_(std::move(command)) {}

  /// Returns the file of the scan's earlier version, or else the first of its names in `directory` that is
  /// unused.
  Result<std::string> select_path(const std::filesystem::path& directory, const ScanStatus& status);
  /// Creates the directory of ScanStatus::selected_result_file, and checks that it is writable.
  Status check_directory(const ScanStatus& status);
  /// Returns the temporary path of the result. It is empty, and nothing is written, if the scan has finished
  /// and a user has removed or replaced its file.
  Result<std::string> write_temporary_files(const ScanStatus& status,
                                            std::shared_ptr<const ScanResult> result);
  /// Renames them to ScanStatus::selected_result_file, or to the next name if that is the file of another
  /// scan, and returns the path.
  Result<std::string> publish_files(const ScanStatus& status);

 private:
  const std::string command_;
  FileSystemWatchdog watchdog_;
};

}  // namespace lockstep::ptycho
