// Ends the reconstruction of a pipeline's scan, whose frames and positions are still stored.
#pragma once

#include "lockstep/client.h"
#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// The error of an aborted scan.
inline constexpr char kAbortedScanError[] = "its reconstruction was aborted; the frames are kept";

/// Marks the scan and cancels its job. Returns kFailedPrecondition if the scan has finished.
Status abort_scan(Client& client, const ScanStatus& scan);

/// The controller calls it after each submission, so that either it or abort_scan cancels the job.
Result<bool> is_scan_aborted(Client& client, const std::string& scan_name);

}  // namespace lockstep::ptycho
