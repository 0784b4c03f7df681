#pragma once

#include "lockstep/program.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Calls `function` for the task or service instance of `command`, and reports the outcome to the worker.
/// Returns an error only if that report fails.
Status run_task(WorkerChannel& channel, const proto::RunTask& command,
                const std::function<Status(Task&)>& function);

}  // namespace lockstep
