#include "ptycho/pipeline/scan_retention.h"

#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/scan_positions.h"

namespace lockstep::ptycho {

Status delete_scan(Client& client, const ScanStatus& scan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto acquisition_names, list_copied_acquisitions(client, scan));
  return StoredScan(client, scan.name).delete_datasets(acquisition_names);
}

Status delete_expired_scans(Client& client, const PipelineOptions& options) {
  const double expiry_time = get_unix_time() - to_seconds(options.retention.value());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(client, options.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, options.name).read_state());
  for (const ScanStatus& scan : scans) {
    const bool lacks_result = !options.positions.empty() && scan.job_id == JobId();
    // No deletion rests on one machine's clock, so the cluster's running time must agree.
    if (!scan.is_finished() || !scan.error.empty() || lacks_result ||
        scan.get_state() == ScanState::kSolved || scan.age_seconds < to_seconds(*options.retention) ||
        scan.seal_time > expiry_time ||
        std::ranges::count(state.controller.active_scan_names, scan.name) > 0) {
      continue;
    }
    const Status status = delete_scan(client, scan);
    // A scan that a job reads expires later.
    if (status.code() == ErrorCode::kFailedPrecondition) continue;
    LOCKSTEP_RETURN_IF_ERROR(status);
    fmt::print("{}: deleted after the retention period\n", scan.name);
  }
  return {};
}

}  // namespace lockstep::ptycho
