// Names and writes the result file of a pipeline's scan, in a directory that others may write too.
#pragma once

#include "ptycho/control/scan_status.h"
#include "ptycho/job/scan_result.h"

namespace lockstep::ptycho {

/// Returns the file of the scan's earlier version, or else the first of its names in `directory` that is
/// unused.
std::filesystem::path select_result_path(const std::filesystem::path& directory, const ScanStatus& status);

/// Writes ScanStatus::selected_result_file, or the next name if that is the file of another scan, and returns
/// the path. `check_controller` must fail once this controller has a successor. No other thread may be inside
/// HDF5.
Result<std::filesystem::path> write_scan_result_files(const ScanStatus& status, const ScanResult& result,
                                                      const std::string& command,
                                                      const std::function<Status()>& check_controller);

/// Like write_scan_result_files for a delivered result, unless a user has removed or replaced its file.
Status rewrite_scan_result_files(const ScanStatus& status, ScanResult result, const std::string& command,
                                 const std::function<Status()>& check_controller);

}  // namespace lockstep::ptycho
