// Adds the positions of a series to its stored scan.
#pragma once

#include "ptycho/control/operations.h"
#include "ptycho/formats/files/file_system_watchdog.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

/// Reads the scan's position file or its claimed acquisitions, and adds them to the stored description and
/// to `description`. Sets the position fields of `outcome`.
Status store_positions(Client& client, const PipelineOptions& options, FileSystemWatchdog& watchdog,
                       const ScanStatus& status, ScanDescription& description, Outcome& outcome);

/// Marks each claimed acquisition of which `description` has every sample. Its stream stays until the scan is
/// deleted, because a backup of the metadata may precede that copy.
Status mark_copied_acquisitions(Client& client, const ScanStatus& status, const ScanDescription& description);
/// Returns the names of the marked streams that the scan still claims.
Result<std::vector<std::string>> list_copied_acquisitions(Client& client, const ScanStatus& status);

}  // namespace lockstep::ptycho
