// Writes the output records of a finished reconstruction (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/rounds/reconstruction.h"

namespace lockstep::ptycho {

/// `model` is that of `state`, with any later validation. Only rank 0's `phase_seconds` are
/// written.
Status write_solver_output(Gang& gang, const NodeState& state, const Reconstruction& reconstruction,
                           const ScanModel& model, const FitQuality& fit,
                           std::map<std::string, double> phase_seconds);

/// Rank 0 calls it. Writes the warnings about `fit`, the model and encode_summary_record(`summary`).
Status write_summary_records(Gang& gang, const SolverResult& summary, const ScanModel& model,
                             const FitQuality& fit, const SolverParameters& parameters);

}  // namespace lockstep::ptycho
