// The functions that a program offers to its jobs' stages. Link lockstep_runtime.
#pragma once

#include <functional>
#include <map>

#include "lockstep/gang.h"

namespace lockstep {

struct FunctionRegistry {
  std::map<std::string, std::function<Status(Task&)>> task_functions;  ///< Also for service stages.
  std::map<std::string, std::function<Status(Gang&)>> gang_functions;
  /// Replaces fork(2), for an interpreter that must be told about a fork.
  std::function<int()> fork_process;
};

/// Call it first in main, while the process has one thread. If a worker started this process, it runs the
/// functions that the worker requests and exits. Otherwise it returns, and main continues as a client.
void serve_functions(const FunctionRegistry& registry);

/// For a program that must initialize MPI before it can call serve_functions, as an import of mpi4py does.
/// In the process that would fork a node's ranks, it forks them now, and returns in each once that has its
/// variables. Elsewhere it has no visible effect. `fork_process` is as in FunctionRegistry.
void fork_ranks_early(const std::function<int()>& fork_process = {});

/// For a rank of a program without Program::uses_runtime, such as an MPI program: calls `function` with
/// this rank's Gang and returns its status. Every rank calls it once. The output is committed when all
/// ranks have exited with status 0.
Status run_gang_function(const std::function<Status(Gang&)>& function);

}  // namespace lockstep
