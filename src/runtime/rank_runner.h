#pragma once

#include "lockstep/program.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Calls `function` for the rank that the StartRank in `command` describes, reports the outcome to the worker
/// and returns it. `has_external_communication` means that the ranks may use MPI or PyTorch.
Status run_rank(WorkerChannel& channel, WorkerChannel::Message command,
                const std::function<Status(Gang&)>& function, bool has_external_communication = false);

}  // namespace lockstep
