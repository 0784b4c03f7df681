// Deletes the old scans of a pipeline that has a retention period.
#pragma once

#include "ptycho/control/scan_status.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

/// Deletes all versions of `scan`, and the acquisitions of which it has a copy. Returns kAborted if the
/// scan's stream no longer equals `unchanged_stream`.
Status delete_scan(Client& client, const ScanStatus& scan, const DatasetInfo* unchanged_stream = nullptr);

/// Deletes the scans that were sealed more than PipelineOptions::retention ago, and the oldest ones beyond
/// retention_bytes. It keeps those that have failed, and those that the controller still works on.
Status delete_expired_scans(Client& client, const PipelineOptions& options);

}  // namespace lockstep::ptycho
