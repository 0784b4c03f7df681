// Finds the series directly before a scan, whose geometry replaces a lost start message.
#pragma once

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

ArrivalOrder get_arrival_order(const ScanStatus& scan);
ArrivalOrder get_arrival_order(GatewayId gateway_id, const Part& part);

DescribedScan make_described_scan(const ScanStatus& scan);

/// Compares the sequence numbers of a gateway that has both series, and otherwise the start times.
bool precedes(const ArrivalOrder& first, const ArrivalOrder& second);

/// Adds or updates `scan`, which has its start message. `described_scans` keeps those that began last, so
/// that no omitted scan lies between one of them and a later series.
void record_described_scan(const ScanStatus& scan, std::vector<DescribedScan>& described_scans);

/// Returns the last of `candidates` before `scan`, or null unless that follows
/// ScanStatus::previous_scan_name.
const DescribedScan* find_nearer_previous_scan(const ScanStatus& scan,
                                               std::span<const DescribedScan> candidates);

}  // namespace lockstep::ptycho
