// The live schedule: the rounds on a sliding window of two blocks of frames (docs/live-schedule.md).
#pragma once

#include "ptycho/records/scan_plan.h"
#include "ptycho/solver/rounds/round_driver.h"

namespace lockstep::ptycho {

/// Collective. Reconstructs the scan, and writes the output. If the window cannot give a right image, it
/// writes only a warning with the reason, consumes no input, and returns the plan with which the batch
/// schedule loads it. So does an attempt that restores a checkpoint of the batch schedule.
Result<std::optional<ScanPlan>> run_live_schedule(Gang& gang, const SolverParameters& parameters,
                                                  PhaseTimer& timer);

}  // namespace lockstep::ptycho
