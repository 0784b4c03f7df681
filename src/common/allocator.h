#pragma once

#include <malloc.h>

namespace lockstep {

/// glibc otherwise merges all small freed chunks in one later call, which takes seconds after a large job.
inline void disable_deferred_coalescing() { ::mallopt(M_MXFAST, 0); }

}  // namespace lockstep
