// The overlap and the latency trend of consecutive scans. Every scan must have a result.
#pragma once

#include "scan/benchmark_run.h"

namespace lockstep::ptycho {

/// Returns the time for which `scan` was being sent while the gang of `previous` was running.
double compute_overlap_seconds(const ScanMeasurement& previous, const ScanMeasurement& scan);

/// Returns kFailedPrecondition unless each scan overlaps the previous one.
Status check_overlap(std::span<const ScanMeasurement> scans);

/// Returns c of the least-squares fit latency = a + b * duration + c * index, in seconds per scan.
double compute_latency_trend(std::span<const ScanMeasurement> scans);

}  // namespace lockstep::ptycho
