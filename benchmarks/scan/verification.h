// Checks the answers of a benchmark.
#pragma once

#include "scan/benchmark_run.h"

namespace lockstep::ptycho {

/// Returns an error unless the senders dropped no frame, the cluster stored each one, and the result accounts
/// for each frame as the simulator does and, after the default number of rounds, matches its object.
Status verify_scan(const ScanSimulator& simulator, const ScanMeasurement& scan, double image_error);

}  // namespace lockstep::ptycho
