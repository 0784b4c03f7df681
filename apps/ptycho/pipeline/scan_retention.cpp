#include "ptycho/pipeline/scan_retention.h"

#include <cmath>

#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/scan_positions.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kListedDatasetCount = 1000;

double get_retention_seconds(const PipelineOptions& options) {
  return options.retention ? to_seconds(*options.retention) : HUGE_VAL;
}

/// Without an archive, `retention_days` is the operator's statement that the only copy may be deleted.
bool is_deletable(const ScanStatus& scan, const PipelineOptions& options) {
  const bool has_copy = scan.is_archived() && scan.archive.omission.empty();
  if (!options.archive_directory.empty() && !has_copy) return false;
  const bool needs_no_result = options.positions.empty() || (scan.skips_solver && has_copy);
  return scan.get_state() == ScanState::kSucceeded ||
         (scan.get_state() == ScanState::kStored && needs_no_result);
}

/// Returns whether the scan of `stream` was deleted.
Result<bool> delete_scan_if_due(Client& client, const PipelineOptions& options, const PipelineState& state,
                                const DatasetInfo& stream, bool exceeds_size) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans,
                            convert_to_scan_statuses(client, options.name, {&stream, 1}));
  if (scans.empty()) return false;
  const ScanStatus& scan = scans.front();
  // No deletion rests on one machine's clock, so the cluster's running time must agree.
  const bool has_expired =
      std::min(get_unix_time() - scan.seal_time, scan.age_seconds) >= get_retention_seconds(options);
  if ((!has_expired && !exceeds_size) || !is_deletable(scan, options) ||
      std::ranges::count(state.controller.active_scan_names, scan.name) > 0)
    return false;
  // The controller saves a new version in the stream's attributes before that version gets any frame.
  const Status status = delete_scan(client, scan, &stream);
  // A scan that has changed, or that a job reads, expires later.
  if (status.code() == ErrorCode::kAborted || status.code() == ErrorCode::kFailedPrecondition) return false;
  LOCKSTEP_RETURN_IF_ERROR(status);
  fmt::print("{}: deleted {}\n", scan.name,
             has_expired ? "after the retention period" : "to keep retention_bytes");
  return true;
}

Result<bool> exceeds_retention_bytes(Client& client, const PipelineOptions& options) {
  if (!options.retention_bytes) return false;
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes, client.sum_dataset_sizes(options.name + "/"));
  return size_bytes > *options.retention_bytes;
}

}  // namespace

Status delete_scan(Client& client, const ScanStatus& scan, const DatasetInfo* unchanged_stream) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto acquisition_names, list_copied_acquisitions(client, scan));
  return StoredScan(client, scan.name).delete_datasets(acquisition_names, unchanged_stream);
}

Status delete_expired_scans(Client& client, const PipelineOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(bool exceeds_size, exceeds_retention_bytes(client, options));
  for (double minimum_time = 0; exceeds_size || options.retention;) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        std::vector<DatasetInfo> datasets,
        client.list_oldest_datasets(options.name + "/", kListedDatasetCount, minimum_time));
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, options.name).read_state());
    std::ranges::stable_sort(datasets, {}, &DatasetInfo::creation_time);
    for (const DatasetInfo& dataset : datasets) {
      if (!exceeds_size && dataset.age_seconds < get_retention_seconds(options)) return {};
      LOCKSTEP_ASSIGN_OR_RETURN(const bool is_deleted,
                                delete_scan_if_due(client, options, state, dataset, exceeds_size));
      if (is_deleted && exceeds_size) {
        LOCKSTEP_ASSIGN_OR_RETURN(exceeds_size, exceeds_retention_bytes(client, options));
      }
    }
    if (datasets.size() < kListedDatasetCount) break;
    minimum_time = std::max(datasets.back().creation_time, std::nextafter(minimum_time, HUGE_VAL));
  }
  return {};
}

}  // namespace lockstep::ptycho
