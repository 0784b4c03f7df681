// Selects the probe, the mode count, the position mode, the axes and the scale by trials (docs/solver.md).
#pragma once

#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/model/object_focus.h"
#include "ptycho/solver/model/scan_model.h"
#include "ptycho/solver/model/trial_sample.h"

namespace lockstep::ptycho {

/// Collective. Sets whatever `parameters` leave open in `model`, and its validation. Returns the initial
/// probe on rank 0. Requires sample.supports_trials().
Result<Probe> select_model(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                           std::span<const float> mean_amplitudes, ScanModel& model);

/// Collective. Runs one trial with rank 0's `probe`, and returns the focus of its object.
/// Requires sample.supports_trials().
Result<ObjectFocus> measure_object_focus(Gang& gang, const TrialSample& sample, const ScanModel& model,
                                         const Probe& probe);

/// Collective. Returns FitQuality::is_curvature_reversed for rank 0's probes. `given_probe` may be empty.
Result<bool> detect_reversed_curvature(Gang& gang, const Probe& given_probe, const Probe& final_probe);

/// The initial probe that a validated model needs: the given one, or its twin from make_twin_probe.
enum class ProbeChoice : uint8_t { kGiven, kTwin };

/// Collective. Tests a reconstruction that turned rank 0's `initial_probe` into its `final_probe`, and sets
/// the validation of `model`. Also corrects its position scale and, if `parameters` allow it, its axes.
/// Requires sample.supports_trials().
Result<ProbeChoice> validate_model(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                                   const Probe& initial_probe, const Probe& final_probe,
                                   const FitQuality& fit, ScanModel& model);

}  // namespace lockstep::ptycho
