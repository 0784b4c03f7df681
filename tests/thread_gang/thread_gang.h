#pragma once

#include <functional>

#include "lockstep/collectives.h"

namespace lockstep {

/// Calls `function` on one thread per rank, with the real collectives over socket pairs. Returns the first
/// error. No worker aborts the gang, so ranks that wait for a failed one end only after `timeout`.
Status run_thread_gang(const std::vector<uint32_t>& node_rank_counts,
                       const std::function<Status(Communicator&)>& function,
                       Duration timeout = std::chrono::seconds(60));

}  // namespace lockstep
