// The wall clock, in the unit of the times in job_info.h.
#pragma once

#include "lockstep/types.h"

namespace lockstep {

/// Returns the seconds since the Unix epoch.
inline double get_unix_time() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

}  // namespace lockstep
