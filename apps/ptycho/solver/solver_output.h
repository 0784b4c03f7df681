// Writes the output records of a finished reconstruction (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/fit_diagnosis.h"
#include "ptycho/solver/node_state.h"

namespace lockstep::ptycho {

/// Collective. `model` is that of `state`, with any later validation. Only rank 0's `phase_seconds` are
/// written.
Status write_solver_output(Gang& gang, const NodeState& state, const ScanModel& model, const FitQuality& fit,
                           std::map<std::string, double> phase_seconds);

}  // namespace lockstep::ptycho
