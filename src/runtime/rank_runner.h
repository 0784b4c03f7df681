#pragma once

#include "lockstep/program.h"
#include "lockstep/rank_handle.h"
#include "runtime/gang_context.h"

namespace lockstep {

/// Calls `function` for the rank that the StartRank in `command` describes, reports the outcome to the worker
/// and returns it.
Status run_rank(WorkerChannel& channel, WorkerChannel::Message command,
                const std::function<Status(Gang&)>& function, RankOptions options);

/// Like run_rank, but leaves the function to the caller.
Result<std::unique_ptr<RankHandle>> open_rank(WorkerChannel channel, WorkerChannel::Message command,
                                              RankOptions options);

}  // namespace lockstep
