// The functions that a program offers to its jobs' stages. Link lockstep_runtime.
#pragma once

#include <functional>
#include <map>

#include "lockstep/gang.h"

namespace lockstep {

struct FunctionRegistry {
  std::map<std::string, std::function<Status(Task&)>> task_functions;  ///< Also for service stages.
  std::map<std::string, std::function<Status(Gang&)>> gang_functions;
};

/// Call it first in main, while the process has one thread. If a worker started this process, it runs the
/// functions that the worker requests and exits. Otherwise it returns, and main continues as a client.
void serve_functions(const FunctionRegistry& registry);

}  // namespace lockstep
