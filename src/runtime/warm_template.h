// A process that loads a language's libraries once, and forks the programs of later jobs
// (docs/warm-templates.md).
#pragma once

#include <functional>
#include <string_view>

#include "lockstep/status.h"

namespace lockstep {

/// The Gang of run_rank implements it.
class WarmTemplateRequester {
 public:
  virtual ~WarmTemplateRequester() = default;

  /// Asks the worker for a warm template of this program that has loaded `libraries`.
  virtual Status request_warm_template(std::string_view libraries) = 0;
};

struct WarmTemplateHooks {
  /// Gets the argument of request_warm_template. It must not run a job's code.
  std::function<void(std::string_view libraries)> load_libraries;
  std::function<int()> fork_process;
};

/// Serves the worker that has started this process as a warm template. Returns only in a new process of a
/// job, with the descriptors, environment and directory that an exec would have given it.
void serve_warm_template(const WarmTemplateHooks& hooks);

}  // namespace lockstep
