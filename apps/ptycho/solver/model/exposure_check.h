// Finds the frames whose exposure the rounds have fitted (docs/solver.md).
#pragma once

#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// Of the error without exposures to the error with them, for a warning.
inline constexpr double kMinimumExposureErrorRatio = 1.1;

/// Collective. Each frame of the finished reconstruction `state` is in one rank's `frame_indices`. Returns
/// nothing if exposures explain little of the error of `fit`; a scan with a constant beam then costs no pass
/// over the frames.
Result<std::optional<ExposureSummary>> summarize_exposures(Communicator& communicator, const NodeState& state,
                                                           std::span<const uint32_t> frame_indices,
                                                           const FitQuality& fit);

}  // namespace lockstep::ptycho
