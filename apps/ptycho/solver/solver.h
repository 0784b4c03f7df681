// The gang stage that reconstructs an image (docs/solver.md). Link lockstep_ptycho_solver.
#pragma once

#include "lockstep/gang.h"

namespace lockstep::ptycho {

/// The function of the solver stage.
///   Parameters: encode_solver_parameters.
///   Input 0 (may be batched): frame and rejection records (input_records.h) in any order, duplicates
///   included,
///     in the partitions that the plan gives.
///   Input 1 (broadcast): at most one probe record. Without one, the probe is estimated.
///   Input 2 (broadcast): encode_scan_plan.
///   Input 3 (broadcast, only with late positions): the same, with the positions.
///   Output: records for read_solver_result.
/// The result depends only on the set of input records and on the parameters.
Status run_solver(Gang& gang);

}  // namespace lockstep::ptycho
