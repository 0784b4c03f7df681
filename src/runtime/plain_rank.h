#pragma once

#include "lockstep/rank_handle.h"

namespace lockstep {

/// Like open_gang, but always in this copy of the runtime.
Result<std::unique_ptr<RankHandle>> open_plain_rank();

/// Returns a handle from liblockstep_rank.so, or null if this process neither has nor may later load it.
Result<std::unique_ptr<RankHandle>> open_rank_of_shared_library();

}  // namespace lockstep
