#pragma once

#include "lockstep/program.h"
#include "runtime/gang_context.h"

namespace lockstep {

/// Calls `function` for the rank that the StartRank in `command` describes, reports the outcome to the worker
/// and returns it.
Status run_rank(WorkerChannel& channel, WorkerChannel::Message command,
                const std::function<Status(Gang&)>& function, RankOptions options);

}  // namespace lockstep
