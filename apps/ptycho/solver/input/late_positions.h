// Gives the frames the positions that arrive after the scan.
#pragma once

#include "ptycho/solver/input/node_input.h"

namespace lockstep::ptycho {

/// Collective. Reads the input kLatePlanInputIndex, and sets the position in the record of each own frame. A
/// frame without one leaves `input.sums`, and is rejected as "no_position".
Status apply_late_positions(Gang& gang, NodeInput& input);

}  // namespace lockstep::ptycho
