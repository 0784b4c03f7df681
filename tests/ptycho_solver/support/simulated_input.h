#pragma once

#include "lockstep/job.h"
#include "ptycho/simulation/simulator.h"

namespace lockstep::ptycho {

/// Returns the solver's two inputs for a scan whose detector has the probe's shape: the records that the
/// filter stage would write for a gang of `rank_count`, and the initial probe.
std::vector<UploadedDataset> make_simulated_inputs(const ScanSimulator& simulator, uint32_t rank_count);

}  // namespace lockstep::ptycho
