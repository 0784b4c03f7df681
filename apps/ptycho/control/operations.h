// What the controller asks its driver to do. Every operation can be repeated, also by a later controller.
#pragma once

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

struct ControllerOptions {
  std::string pipeline_name;
  uint32_t socket_count = 1;
  bool subscribes = false;
  PositionOrigin position_origin = PositionOrigin::kFile;
  double idle_timeout_seconds = 60;
  uint32_t concurrent_scan_count = 1;
  bool stops_after_first_scan = false;
  bool has_pandabox = false;  ///< As the position source.
  bool skips_solver = false;
  uint64_t options_digest = 0;
  size_t active_scan_limit = 600;  ///< Further series wait in the gateways' spools.
};

enum class Step {
  // The steps of one version of a scan.
  kCreateStream,     ///< A later version starts with the previous description.
  kSubmitJob,        ///< Also stores the positions, if their file exists.
  kSealFrames,       ///< A later version first gets the previous frames.
  kStorePositions,   ///< From their file, or from ScanStatus::position_stream_names.
  kSealDescription,  ///< Completes the input of a job that joins the positions late.
  kStartSolver,      ///< Seals the initial probe, so that the gang starts once its frames are complete.
  kWaitForJob,
  kSelectResultFile,
  kDeliverResult,
  /// Writes the file of a finished scan, after an error or without the warning that it is provisional.
  kRewriteResult,
  kCleanUp,  ///< Cancels the job of a failed scan, and deletes the datasets that are no longer needed.

  kSaveStatus,
  kLoadScan,    ///< Reads the status of ScanStatus::name.
  kLoadSeries,  ///< Reads the status of each generation of ScanStatus::series.
  kSaveRecord,
  kDeleteReport,
  kRequestStop,
};

struct Operation {
  Step step = Step::kSaveRecord;
  ScanStatus scan;
  std::string earlier_scan_name;          ///< Of kStartSolver: the latest solved scan.
  ControllerRecord record;                ///< Of kSaveRecord.
  uint64_t acknowledged_save_number = 0;  ///< Of kSaveRecord. The driver sets it.
  GatewayId gateway_id = 0;               ///< Of kDeleteReport.
};

struct Outcome {
  Status status;
  std::string warning;                           ///< For the scan.
  std::vector<ScanStatus> scans;                 ///< Of kLoadScan and kLoadSeries.
  JobId job_id;                                  ///< Of kSubmitJob.
  bool has_positions = false;                    ///< Of kSubmitJob and kStorePositions.
  int64_t position_file_time = 0;                ///< Of the same steps.
  uint64_t frame_count = 0;                      ///< Of kSealFrames.
  std::optional<uint64_t> distinct_frame_count;  ///< Of kCleanUp, if it had to read the frames.
  bool is_job_retryable = false;                 ///< Of kWaitForJob. See StepState::kAwaitingRetry.
  bool needs_new_job = false;                    ///< Of kWaitForJob. The job has found a defective node.
  ResultSummary result;                          ///< Of kDeliverResult. kSelectResultFile sets only its file.
  std::optional<std::string> blocked_reason;     ///< Of kWaitForJob, which returns when that changes.

  /// Returns whether the operation must be repeated, because the cluster is unreachable or full.
  bool is_transient_failure() const {
    return status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kDeadlineExceeded ||
           status.code() == ErrorCode::kResourceExhausted || status.code() == ErrorCode::kAborted;
  }
};

}  // namespace lockstep::ptycho
