#include "ptycho/pipeline/previous_scan.h"

#include "ptycho/control/scan_order.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {
namespace {

ScanMetadata remove_series_fields(ScanMetadata metadata) {
  metadata.frame_count = 0;
  metadata.series.reset();
  metadata.user_metadata.clear();
  return metadata;
}

/// Returns whether the scan with `successor.previous_scan_name` and `order` is a later series, for which a
/// deletion has freed that name.
bool is_later_series(const ArrivalOrder& order, const ScanStatus& successor) {
  return precedes(successor.previous_scan_order, order) && precedes(get_arrival_order(successor), order);
}

}  // namespace

Status PreviousScan::retain_metadata(const ScanStatus& scan, const ScanMetadata& metadata) {
  std::string record = encode_scan_metadata(remove_series_fields(metadata));
  const std::lock_guard lock(mutex_);
  if (record != retained_metadata_) {
    LOCKSTEP_RETURN_IF_ERROR(metadata_records_.replace_records(record, labels_));
    retained_metadata_ = std::move(record);
  }
  return metadata_records_.set_source_scan(make_described_scan(scan));
}

Status PreviousScan::retain_probe(const Probe& probe) {
  const std::lock_guard lock(mutex_);
  return probe_records_.replace_records(encode_probe_record(probe), labels_);
}

Result<ScanMetadata> PreviousScan::read_metadata(const ScanStatus& successor) {
  const std::string& scan_name = successor.previous_scan_name;
  const Result<ScanStatus> scan = read_scan_status(client_, scan_name);
  if (scan.status().code() == ErrorCode::kDeadlineExceeded) return scan.status();
  if (scan.ok() && is_later_series(get_arrival_order(*scan), successor))
    return make_error(ErrorCode::kNotFound, "scan {} was deleted, and a later series has its name",
                      scan_name);
  // A late start message is only in the later versions, of which the last may have no description yet.
  for (uint32_t version = scan.ok() ? scan->version : 0; version > 0; --version) {
    const auto description = StoredScan(client_, make_version_name(scan_name, version)).read_description();
    if (description.status().code() == ErrorCode::kDeadlineExceeded) return description.status();
    if (description.ok() && description->metadata.series) return remove_series_fields(description->metadata);
  }
  const std::lock_guard lock(mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const DescribedScan source, metadata_records_.read_source_scan());
  if (!source.name.empty() && (source.name != scan_name || is_later_series(source.order, successor)))
    return make_error(ErrorCode::kNotFound, "the retained start message is not that of scan {}", scan_name);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string record, metadata_records_.read_latest_record());
  return decode_scan_metadata(to_bytes(record));
}

Result<Probe> PreviousScan::read_probe(const std::string& scan_name) {
  const auto reader = client_.open_dataset(StoredScan(client_, scan_name).get_result_name());
  Result<SolverResult> result = reader.ok() ? read_solver_result(**reader, 0) : reader.status();
  if (result.ok()) return std::move(result->probe);
  if (result.status().code() == ErrorCode::kDeadlineExceeded) return result.status();
  const std::lock_guard lock(mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string record, probe_records_.read_latest_record());
  return decode_probe_record(to_bytes(record));
}

}  // namespace lockstep::ptycho
