// The update schedule that a run has used.
#pragma once

#include "ptycho/solver/records/parameters.h"

namespace lockstep::ptycho {

/// Returns the schedule that the solver selects for a model, with every optional field set.
UpdateSchedule find_used_schedule(const SolverParameters& parameters, uint32_t probe_mode_count,
                                  PositionMode position_mode);

}  // namespace lockstep::ptycho
