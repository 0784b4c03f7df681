#include "ptycho/pipeline/scan_retention.h"

#include <cmath>

#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/scan_positions.h"

namespace lockstep::ptycho {
namespace {

/// Without an archive, `retention_days` is the operator's statement that the only copy may be deleted.
bool is_deletable(const ScanStatus& scan, const PipelineOptions& options) {
  const bool has_copy = scan.is_archived() && scan.archive.omission.empty();
  if (!options.archive_directory.empty() && !has_copy) return false;
  const bool needs_no_result = options.positions.empty() || (scan.skips_solver && has_copy);
  return scan.get_state() == ScanState::kSucceeded ||
         (scan.get_state() == ScanState::kStored && needs_no_result);
}

}  // namespace

Status delete_scan(Client& client, const ScanStatus& scan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto acquisition_names, list_copied_acquisitions(client, scan));
  return StoredScan(client, scan.name).delete_datasets(acquisition_names);
}

Status delete_expired_scans(Client& client, const PipelineOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(client, options.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, options.name).read_state());
  uint64_t size_bytes = 0;
  for (const ScanStatus& scan : scans) size_bytes += scan.size_bytes;
  const double retention_seconds = options.retention ? to_seconds(*options.retention) : HUGE_VAL;
  for (const ScanStatus& scan : scans) {
    // No deletion rests on one machine's clock, so the cluster's running time must agree.
    const bool has_expired =
        std::min(get_unix_time() - scan.seal_time, scan.age_seconds) >= retention_seconds;
    if ((!has_expired && size_bytes <= options.retention_bytes.value_or(UINT64_MAX)) ||
        !is_deletable(scan, options) || std::ranges::count(state.controller.active_scan_names, scan.name) > 0)
      continue;
    const Status status = delete_scan(client, scan);
    // A scan that a job reads expires later.
    if (status.code() == ErrorCode::kFailedPrecondition) continue;
    LOCKSTEP_RETURN_IF_ERROR(status);
    size_bytes -= scan.size_bytes;
    fmt::print("{}: deleted {}\n", scan.name,
               has_expired ? "after the retention period" : "to keep retention_bytes");
  }
  return {};
}

}  // namespace lockstep::ptycho
