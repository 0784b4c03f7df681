#pragma once

#include <functional>

#include "collectives/communicator_factory.h"

namespace lockstep {

/// Calls `function` on one thread per rank, with the real collectives over socket pairs. Returns the first
/// error. No worker aborts the gang, so ranks that wait for a failed one end only after `timeout`.
/// `adjust_options` is called on each rank's thread.
Status run_thread_gang(const std::vector<uint32_t>& node_rank_counts,
                       const std::function<Status(Communicator&)>& function,
                       Duration timeout = std::chrono::seconds(60),
                       const std::function<void(CommunicatorOptions&)>& adjust_options = {});

}  // namespace lockstep
