// Starts the reconstruction of a scan file or of a stored scan.
#pragma once

#include "ptycho/formats/files/scan_reader.h"
#include "ptycho/job/job_monitor.h"
#include "ptycho/job/reconstruction_job.h"
#include "ptycho/job/scan_result.h"

namespace lockstep::ptycho {

struct ScanFile {
  std::unique_ptr<ScanReader> reader;
  ScanDescription description;
};

/// Nonempty `translations` replace those of the file, and `metres_per_unit` replaces their unit in the file.
Result<ScanFile> open_scan_file(const std::filesystem::path& path, std::vector<Translation> translations,
                                const GeometryOptions& geometry, std::optional<double> metres_per_unit);

/// Copies `file` to `scan` and seals it, and only then submits the job, so that a killed client leaves no job
/// that waits for frames. Returns kAlreadyExists if `scan` exists. After an error, it deletes what it
/// created.
Result<SubmittedScan> submit_scan_file(Client& client, const ScanFile& file, const StoredScan& scan,
                                       const ReconstructionOptions& options, ProgressLine& progress);

/// Nonempty `translations` replace those of the scan.
Result<SubmittedScan> submit_stored_scan(Client& client, const StoredScan& scan,
                                         std::vector<Translation> translations,
                                         const ReconstructionOptions& options);

}  // namespace lockstep::ptycho
