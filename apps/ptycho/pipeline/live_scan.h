// Receives one series from a detector, through a pipeline that stops after it.
#pragma once

#include "ptycho/pipeline/pipeline_job.h"

namespace lockstep::ptycho {

/// How long a client waits for a gateway that may hold frames of its scan.
inline constexpr Duration kNextVersionTimeout = std::chrono::seconds(30);

struct LiveScan {
  ScanStatus status;
  Status message_status;  ///< An error if the gateways have discarded malformed messages.
};

/// Returns once the first series with a start message is sealed and has a job, or has failed. If the client
/// ends earlier without cancelling, the cluster still stores and reconstructs the series.
Result<LiveScan> receive_live_scan(Client& client, PipelineOptions options);

/// Waits at most `timeout` while the scan is provisional. Returns whether `scan` now describes a later
/// version that has a job or has failed. `result` is that of the current version.
Result<bool> wait_for_next_version(Client& client, ScanStatus& scan, const SolverResult& result,
                                   ProgressLine& progress, Duration timeout = kNextVersionTimeout);

/// Follows the failure of the scan's job with `job_error`, and reads `scan` again. Returns whether it has
/// another job, because that one found a defective node.
Result<bool> wait_for_next_job(Client& client, ScanStatus& scan, const Status& job_error,
                               ProgressLine& progress);

/// Deletes the state of that pipeline, but not its scan, if its services end within a few seconds. Call it
/// after the scan's job has ended.
void delete_live_pipeline(Client& client, const std::string& name);

/// Says that a gateway failed before it had stored the start message, and how to reconstruct `scan`.
Status make_lost_start_error(const ScanStatus& scan);

}  // namespace lockstep::ptycho
