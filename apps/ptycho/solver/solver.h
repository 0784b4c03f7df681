// The gang stage that reconstructs an image (docs/solver.md). Link lockstep_ptycho_solver.
#pragma once

#include "lockstep/gang.h"

namespace lockstep::ptycho {

/// The function of the solver stage.
///   Parameters: encode_solver_parameters.
///   Input 0: frame and rejection records (input_records.h) in any order, duplicates included. A frame is
///     in the partition that TileGrid gives for its position; a rejection may be in any partition.
///   Input 1 (optional, broadcast): at most one probe record. Without one, the probe is estimated.
///   Output: records for read_solver_result.
/// The result depends only on the set of input records and on the parameters.
Status run_solver(Gang& gang);

}  // namespace lockstep::ptycho
