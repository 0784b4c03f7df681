// One seeded simulation: a random cluster, random jobs and random faults (docs/simulation.md).
#pragma once

#include "simulation/model/kernel.h"

namespace lockstep::simulation {

struct ScenarioResult {
  std::string violation;  ///< Empty if every check passed.
  uint64_t step_count = 0;
  BranchCounts branch_counts;
};

/// With `prints_trace`, prints the events to standard error.
ScenarioResult run_scenario(uint64_t seed, bool prints_trace = false);

}  // namespace lockstep::simulation
