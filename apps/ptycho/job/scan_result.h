// The committed image of a reconstruction job, and where its time went.
#pragma once

#include "lockstep/client.h"
#include "ptycho/formats/scan_geometry.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// A submitted reconstruction. Times are in seconds since the Unix epoch.
struct SubmittedScan {
  std::string source;
  std::optional<SeriesId> series;
  JobId job_id;
  ScanGeometry geometry;
  uint64_t expected_frame_count = 0;
  double end_time = 0;                ///< The source had sent its last frame.
  double seal_time = 0;               ///< Every frame was durable, and the stream was sealed.
  std::vector<std::string> warnings;  ///< From the acquisition of the scan.
  bool is_queued = false;             ///< As in ScanStatus.
  std::string user_metadata;          ///< As in ScanMetadata.
  Settings settings;
  std::shared_ptr<const Job> job;  ///< Null if a pipeline has submitted it.
};

using PhaseSeconds = std::vector<std::pair<std::string, double>>;

struct ScanResult {
  SubmittedScan scan;
  SolverResult solution;
  uint32_t attempt_count = 0;
  double scan_to_result_seconds = 0;  ///< From the scan's end until the image had been read.
  PhaseSeconds phase_seconds;         ///< In order. They add up to scan_to_result_seconds.
  /// The warnings of `scan`, those for missing frames and positions, and those of `solution`.
  std::vector<std::string> warnings;
};

/// Reads the image of `job`, which has succeeded.
Result<ScanResult> read_scan_result(Client& client, const SubmittedScan& scan, const JobInfo& job);

/// Returns the value of ScanResult::warnings.
std::vector<std::string> collect_warnings(const SubmittedScan& scan, const SolverResult& solution);

/// Fails if write_result_files would refuse `path`. Call it before a long computation.
Status check_result_paths(const std::filesystem::path& path);

/// Writes the result file at `path`, and its picture at `picture_path` or else at get_picture_path(path).
Status write_result_files(const std::filesystem::path& path, const ScanResult& result,
                          const std::string& command, const std::filesystem::path& picture_path = {},
                          const Settings& further_settings = {});

std::filesystem::path get_picture_path(std::filesystem::path result_path);

/// Returns text such as "516 frames: 510 used, 4 blank, 2 missing; 1 duplicate".
std::string describe_frame_counts(const FrameAccounting& frames);

}  // namespace lockstep::ptycho
