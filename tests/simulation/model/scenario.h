// One seeded simulation: a random cluster, random jobs and random faults (docs/simulation.md).
#pragma once

#include "simulation/model/kernel.h"

namespace lockstep::simulation {

struct ScenarioResult {
  std::string violation;  ///< Empty if every check passed.
  uint64_t step_count = 0;
  BranchCounts branch_counts;
};

struct ScenarioOptions {
  bool prints_trace = false;  ///< Prints the events to standard error.
  /// Adds full, failing, hung and corrupt disks, and gives half of the clusters three stream replicas.
  bool has_storage_faults = false;
  /// Adds jobs, priorities, ranges of rank counts, and guarantees that change during the faults.
  bool has_accounts = false;
};

ScenarioResult run_scenario(uint64_t seed, const ScenarioOptions& options = {});

}  // namespace lockstep::simulation
