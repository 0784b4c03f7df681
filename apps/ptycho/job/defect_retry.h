// Solves a scan again after its job has found a machine that computes wrong values (docs/cross-checks.md).
#pragma once

#include "ptycho/job/job_monitor.h"
#include "ptycho/job/scan_result.h"

namespace lockstep::ptycho {

/// Returns the warning with which a scan gets a new job after `job_error`, or nothing if it gets none.
/// `retry_count` jobs have followed its first one.
std::optional<std::string> describe_defect_retry(const Status& job_error, uint32_t retry_count);

/// Waits for the job of `scan` and reads its image. Replaces a job that finds a defect, unless it is a
/// pipeline's. An interruption cancels the job.
Result<ScanResult> wait_for_scan_result(Client& client, SubmittedScan scan, ProgressLine& progress);

}  // namespace lockstep::ptycho
