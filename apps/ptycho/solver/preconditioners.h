// The step size of each pixel: the inverse of how strongly the frames constrain it (docs/solver.md).
#pragma once

#include "ptycho/solver/node_state.h"

namespace lockstep::ptycho {

/// Collective. Computes `object_step_sizes` from `illumination`. `object_sums` is zero before and after.
Status compute_object_step_sizes(Communicator& communicator, const NodeState& state);

/// Collective. Also computes `probe_step_sizes`, from `object`. `scratch` is zero before and after.
Status compute_step_sizes(Communicator& communicator, const NodeState& state, const ProbeSums& scratch);

}  // namespace lockstep::ptycho
