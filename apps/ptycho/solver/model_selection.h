// Selects the probe, the mode count, the position mode and the axes by trials (docs/solver.md).
#pragma once

#include "ptycho/solver/scan_model.h"
#include "ptycho/solver/trial_sample.h"

namespace lockstep::ptycho {

/// Collective. Sets whatever `parameters` leave open in `model`, and its validation. Returns the initial
/// probe on rank 0. Requires sample.supports_trials().
Result<Probe> select_model(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                           std::span<const float> mean_amplitudes, ScanModel& model);

/// Collective. Tests a reconstruction that turned rank 0's `initial_probe` into its `final_probe`, and sets
/// the validation of `model`. Also changes its axes, if `parameters` allow it and others fit much better.
/// Requires sample.supports_trials().
Status validate_model(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                      const Probe& initial_probe, const Probe& final_probe, ScanModel& model);

}  // namespace lockstep::ptycho
