#include "ptycho/job/defect_retry.h"

namespace lockstep::ptycho {
namespace {

/// A job may fail without naming a machine, or name one that stays in use.
constexpr uint32_t kMaximumDefectRetryCount = 3;

}  // namespace

std::optional<std::string> describe_defect_retry(const Status& job_error, uint32_t retry_count) {
  if (job_error.code() != ErrorCode::kDefectiveNode || retry_count >= kMaximumDefectRetryCount)
    return std::nullopt;
  return fmt::format("{}; a new job solves the scan from its start", job_error.message());
}

Result<ScanResult> wait_for_scan_result(Client& client, SubmittedScan scan, ProgressLine& progress) {
  for (uint32_t retry_count = 0;; ++retry_count) {
    const Result<JobInfo> job = wait_for_success(client, scan.job_id, make_progress_observer(progress));
    if (job.ok()) return read_scan_result(client, scan, *job);
    if (!check_interruption().ok()) std::ignore = client.cancel_job(scan.job_id);
    std::optional<std::string> warning = describe_defect_retry(job.status(), retry_count);
    if (!warning || !scan.job) return job.status();
    progress.print_message(scan.warnings.emplace_back(std::move(*warning)));
    LOCKSTEP_ASSIGN_OR_RETURN(scan.job_id, client.submit_job(*scan.job));
  }
}

}  // namespace lockstep::ptycho
