// Checks the answers of a benchmark.
#pragma once

#include "scan/benchmark_run.h"

namespace lockstep::ptycho {

/// Returns an error unless the senders dropped no frame, the cluster stored each one, and the result accounts
/// for each frame as the simulator does and, after the default number of rounds, matches its object.
/// `allows_copies` is for two subscribers, which may both store a frame after a fault.
Status verify_scan(const ScanSimulator& simulator, const ScanMeasurement& scan, double image_error,
                   bool allows_copies);

/// Returns how many generated frames are absent, including those that a sender dropped. With a result, it
/// counts distinct frame indices, so that a duplicate cannot hide a loss.
uint64_t count_lost_frames(const ScanSimulator& simulator, const ScanMeasurement& scan);

}  // namespace lockstep::ptycho
