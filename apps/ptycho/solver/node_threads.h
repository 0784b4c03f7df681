// Lets a node's first rank use the cores of the ranks that sleep.
#pragma once

#include <functional>

#include "lockstep/status.h"

namespace lockstep::ptycho {

/// Calls `function` for each index below `item_count`, on the calling thread and at most `thread_count` - 1
/// others. Returns the first error.
Status run_on_threads(size_t item_count, size_t thread_count, const std::function<Status(size_t)>& function);

}  // namespace lockstep::ptycho
