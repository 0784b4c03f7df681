// Solves a range of a pipeline's stored or archived scans again, and writes a result file for each.
#pragma once

#include "ptycho/job/scan_result.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

struct ReprocessingRequest {
  std::string pipeline_name;
  uint64_t first_series_number = 0;
  uint64_t last_series_number = 0;
  /// If it is empty, the files go to that of the pipeline, or else to the current directory.
  std::filesystem::path output_directory;
  std::string command_line;  ///< For the result files.
  /// Gets a copy of each scan's own options.
  std::function<Status(PipelineOptions&)> edit_options;
};

struct ReprocessedScan {
  std::string name;
  Result<ScanResult> result;
  std::filesystem::path result_path;
};

/// Calls `report_scan` for each scan, in the order of the series numbers. A failed scan does not stop the
/// others. Returns kNotFound if the range has no scan. An interruption cancels the jobs.
Status reprocess_scans(Client& client, const ReprocessingRequest& request,
                       const std::function<void(const ReprocessedScan&)>& report_scan);

}  // namespace lockstep::ptycho
