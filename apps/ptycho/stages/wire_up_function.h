// The gang function of `lockstep bench wire-up`, which the solver's executable registers.
#pragma once

#include "lockstep/gang.h"

namespace lockstep::ptycho {

inline constexpr char kWireUpFunctionName[] = "wire_up";

/// Puts one value, enters a fence, gets and verifies a value of the next node, and enters a barrier.
Status run_wire_up_rank(Gang& gang);

}  // namespace lockstep::ptycho
