// The record of one scan of a pipeline (docs/formats/stored-scan.md).
#pragma once

#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

/// What one gateway has captured of a scan.
struct ScanSource {
  uint32_t socket_index = 0;
  uint64_t first_sequence_number = 0;
  uint64_t end_sequence_number = 0;
  bool has_start = false;
  bool has_ended = false;
  double start_time = 0;
  double end_time = 0;
  Extent frames;
  uint64_t rising_count = 0;   ///< Of its largest part.
  uint64_t stored_digest = 0;  ///< Part::index_digest of its first part, once that is stored.
  FrameHashes frame_hashes{};  ///< Of its part with the start message.

  friend bool operator==(const ScanSource&, const ScanSource&) = default;
};

struct FrameCounts {
  uint64_t expected = 0;
  uint64_t used = 0;
  uint64_t missing = 0;
  uint64_t duplicate = 0;
  std::map<std::string, uint64_t> rejected_by_reason;

  friend bool operator==(const FrameCounts&, const FrameCounts&) = default;
};

enum class ResultState {
  kAbsent,
  kProvisional,  ///< It lacks frames or positions that a gateway may hold.
  kFinal,
};

struct ResultSummary {
  ResultState state = ResultState::kAbsent;
  FrameCounts frame_counts;
  std::vector<std::string> warnings;  ///< Includes ScanStatus::warnings.
  std::string provisional_warning;    ///< A further one, in ResultState::kProvisional.
  std::string file;
  std::string file_error;             ///< Why the file is absent or outdated. The controller retries it.
  double scan_to_result_seconds = 0;  ///< As in ScanResult.
  double scan_to_file_seconds = 0;    ///< From the scan's end until its first file existed, or 0.

  bool is_delivered() const { return state != ResultState::kAbsent; }

  friend bool operator==(const ResultSummary&, const ResultSummary&) = default;
};

/// Stored beside the ScanStatus, by the archiver and its jobs.
struct ArchiveStatus {
  std::string stem;      ///< The path of the scan's files, without their version and extension.
  uint32_t version = 0;  ///< The latest one whose file has been read back.
  std::string file;      ///< Of that version. Empty if it has no frame.
  std::string omission;  ///< Why that file lacks stored frames.
  std::string error;     ///< Why the current version has no file yet.

  friend bool operator==(const ArchiveStatus&, const ArchiveStatus&) = default;
};

/// Of the live positions of one version.
enum class PairingState {
  kUndecided,
  kPaired,
  kPairedShortSeries,  ///< By arrival times, which a backlog of the position source could imitate.
  kIncomplete,         ///< Positions that a gateway has yet to report could change this.
  kRefused,
  kContradicted,  ///< The streams that an earlier version has read are no longer usable.
};

/// Of the steps of one version.
enum class StepState {
  kRunning,
  kEndingBeforeRetry,  ///< The job has failed for lack of disk space or another resource.
  kAwaitingRetry,
  kFinished,
};

/// What users see. The names are those of `pipeline status`.
enum class ScanState { kReceiving, kQueued, kReconstructing, kSolved, kSucceeded, kFailed, kStored };

struct ScanStatus {
  std::string name;
  SeriesId series;
  std::map<GatewayId, ScanSource> sources;
  uint64_t announced_frame_count = 0;
  double start_time = 0;  ///< Of the first message.
  double end_time = 0;    ///< Of the last message.
  bool has_metadata = false;
  bool has_end_message = false;
  bool has_all_frames = false;  ///< One stored part has every announced frame.
  JobId options_job_id;         ///< The pipeline's job when the series began, or 0 if that is unknown.
  PositionOrigin position_origin = PositionOrigin::kFile;  ///< In the options of that job.
  bool skips_solver = false;           ///< In the same options: frames and positions are only stored.
  bool has_lost_options = false;       ///< The cluster knows neither that job nor one with equal options.
  std::string previous_scan_name;      ///< Whose geometry replaces a lost start message.
  ArrivalOrder previous_scan_order;    ///< Of that scan.
  uint64_t previous_frame_count = 0;   ///< What that scan announced.
  bool has_outdated_geometry = false;  ///< `previous_scan_name` has changed since the seal of this version.

  uint32_t version = 1;  ///< Rises when input arrives after the seal.
  JobId job_id;          ///< 0 until the job of this version is submitted.
  double seal_time = 0;
  uint64_t distinct_frame_count =
      0;  ///< Exact for a finished scan without a result, otherwise an upper bound.
  std::string error;
  std::vector<std::string> warnings;
  bool is_provisional = false;  ///< A gateway may hold input that this version lacks.
  PairingState pairing_state = PairingState::kUndecided;
  bool has_positions = false;
  std::vector<std::string> position_stream_names;  ///< Of the live positions that it has claimed.
  uint64_t claimed_sample_count = 0;               ///< Of those streams that were complete at the claim.
  bool has_pending_positions = false;              ///< It lacks positions that a gateway has yet to report.
  /// While it is provisional, the acquisitions that may be its own. They outlast the controller's record.
  std::vector<Acquisition> acquisitions;
  int64_t position_file_time = 0;  ///< Identifies the version of the series' own position file.
  bool is_queued = false;          ///< At the seal, earlier scans still needed the solver.
  bool follows_gateway_failure = false;
  uint32_t retry_count = 0;  ///< Of the jobs that followed a defect or StepState::kAwaitingRetry.
  /// Saved before the file is written, so that a later controller writes the same file.
  std::string selected_result_file;
  ResultSummary result;
  StepState step_state = StepState::kRunning;
  /// Why its solver or its data make no progress. Later scans do not wait for such a scan.
  std::string blocked_reason;

  // These describe the stream of this version, and are not stored.
  uint64_t frame_count = 0;  ///< Including duplicates.
  uint64_t size_bytes = 0;   ///< Of one replica.
  double creation_time = 0;
  double age_seconds = 0;  ///< As in DatasetInfo.
  bool is_sealed = false;
  ArchiveStatus archive;

  ScanState get_state() const;
  bool is_archived() const { return archive.version == version; }
  /// Returns whether this version has no running steps.
  bool is_finished() const { return step_state >= StepState::kAwaitingRetry; }
  /// Returns whether the live schedule has rejected frames that arrived after their block had closed.
  bool has_late_frames() const;
  bool is_pairing_decided() const { return pairing_state != PairingState::kUndecided; }
  /// Returns whether the controller has tried to reconstruct the scan.
  bool is_selected() const { return job_id != JobId() || !error.empty(); }
  /// Returns whether the frames of this version are complete and have a job.
  bool is_submitted() const { return seal_time > 0 && job_id != JobId(); }
  /// Returns the name of the StoredScan of this version.
  std::string get_stream_name() const;
  /// Adds what `part` says about the scan. It can be repeated, also with a later state of the part.
  void merge_part(GatewayId gateway_id, uint32_t socket_index, const Part& part);

  friend bool operator==(const ScanStatus&, const ScanStatus&) = default;
};

std::string_view get_state_name(ScanState state);
/// Shortens the unique_id and replaces the characters that a scan's name does not allow.
SeriesId normalize_series_id(const SeriesId& series);
/// `generation` counts from 1, and distinguishes the series of a detector that repeats an identifier.
std::string make_scan_name(std::string_view pipeline_name, const SeriesId& series, uint32_t generation);
/// Returns the generation of the scan `name`, or 0 if it is none of the scan `first_name`.
uint32_t parse_generation(std::string_view first_name, std::string_view name);
std::string make_version_name(std::string_view scan_name, uint32_t version);

}  // namespace lockstep::ptycho
