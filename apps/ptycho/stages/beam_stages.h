// The task stages that find the beam centre of a scan whose metadata has none. Both need the filter plan.
#pragma once

#include "lockstep/stage_context.h"

namespace lockstep::ptycho {

inline constexpr char kMeasureBeamFunctionName[] = "measure_beam";
inline constexpr char kLocateBeamFunctionName[] = "locate_beam";

/// Input 0: stored frames. Output, to the only partition of a shuffle: their profile, if they include a
/// sample.
Status run_measure_beam_task(Task& task);

/// Input 0: the output of run_measure_beam_task. Output: one result of encode_beam_center_record.
Status run_locate_beam_task(Task& task);

}  // namespace lockstep::ptycho
