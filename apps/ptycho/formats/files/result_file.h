// Writes a reconstruction as one HDF5 file that is both CXI and NeXus (docs/formats/result-file.md).
#pragma once

#include <filesystem>

#include "ptycho/formats/scan_geometry.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// How a result was produced.
struct ResultProvenance {
  std::string command;  ///< The command line.
  /// The options, and further keys such as "source", "job_id", "series_id", "attempt_count" and
  /// "round_count". A key contains no '/'.
  Settings configuration;
  std::vector<std::string> warnings;
  std::string user_metadata;  ///< As in ScanMetadata.
};

/// Fails if `path` is not writable, or if it holds detector frames, which cannot be measured again.
Status check_result_path(const std::filesystem::path& path);

/// Returns an entry of the ResultProvenance::configuration of a result file.
Result<std::string> read_result_configuration(const std::filesystem::path& path, const std::string& key);

/// Replaces the file at `path` atomically and durably, provided that it passes check_result_path.
Status write_result_file(const std::filesystem::path& path, const SolverResult& result,
                         const ScanGeometry& geometry, const ResultProvenance& provenance);

}  // namespace lockstep::ptycho
