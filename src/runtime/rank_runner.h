#pragma once

#include "lockstep/program.h"
#include "runtime/worker_channel.h"

namespace lockstep {

struct RankOptions {
  bool has_external_communication = false;  ///< The ranks may use MPI or PyTorch.
  bool recovers_omitted_records = false;    ///< As in FunctionRegistry.
};

/// Calls `function` for the rank that the StartRank in `command` describes, reports the outcome to the worker
/// and returns it.
Status run_rank(WorkerChannel& channel, WorkerChannel::Message command,
                const std::function<Status(Gang&)>& function, RankOptions options);

}  // namespace lockstep
