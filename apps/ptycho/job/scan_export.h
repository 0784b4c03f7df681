// Copies the raw frames of a stored scan to a file (docs/formats/scan-file.md).
#pragma once

#include "ptycho/job/job_monitor.h"
#include "ptycho/job/stored_scan.h"

namespace lockstep::ptycho {

struct ExportSummary {
  uint64_t frame_count = 0;  ///< Without the missing frames.
  uint64_t missing_count = 0;
  uint64_t omitted_count = 0;         ///< Of stored frames. The last warning then names the cause.
  std::vector<std::string> warnings;  ///< Empty if the file has every frame that was announced or stored.
};

/// A detector often reports no distance or beam centre, which the pipeline's `settings` then supply.
ScanMetadata make_effective_metadata(const ScanDescription& description, const Settings& settings);

/// Writes the latest version of the sealed scan `name`. Returns kAlreadyExists instead of replacing a file.
/// Without `omits_lost_frames`, it returns kDataLoss if the cluster has lost a part of the scan.
Result<ExportSummary> export_stored_frames(Client& client, const std::string& name,
                                           const std::filesystem::path& path, bool omits_lost_frames,
                                           ProgressLine& progress);

/// Writes `version` of the scan in the same way, but with bitshuffle-LZ4 chunks. The file gets its name only
/// after it has been read back. It calls `record_progress` for each frame that it writes or reads.
Result<ExportSummary> archive_stored_frames(Client& client, const std::string& name,
                                            const std::string& version, const std::filesystem::path& path,
                                            const std::function<void()>& record_progress);

}  // namespace lockstep::ptycho
