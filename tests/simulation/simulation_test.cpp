#include <gtest/gtest.h>

#include "simulation/model/scenario.h"

namespace lockstep::simulation {
namespace {

TEST(SimulationTest, SeedDeterminesExecution) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const ScenarioResult first = run_scenario(seed);
    const ScenarioResult second = run_scenario(seed);
    EXPECT_EQ(first.step_count, second.step_count) << "seed " << seed;
    EXPECT_EQ(first.branch_counts, second.branch_counts) << "seed " << seed;
  }
}

BranchCounts check_seeds(uint64_t seed_count, const ScenarioOptions& options) {
  BranchCounts branch_counts;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    const ScenarioResult result = run_scenario(seed, options);
    EXPECT_EQ(result.violation, "") << "reproduce with: run_simulation --trace --seed " << seed
                                    << (options.has_storage_faults ? " --storage-faults" : "")
                                    << (options.has_accounts ? " --accounts" : "");
    for (const auto& [name, count] : result.branch_counts) branch_counts[name] += count;
  }
  return branch_counts;
}

TEST(SimulationTest, KeepsPromisesUnderStorageFaults) {
  BranchCounts branch_counts = check_seeds(200, {.has_storage_faults = true});
  for (const std::string_view name : {"fault: full disk", "fault: disk errors", "fault: hung disk",
                                      "disk reported as failed", "corrupt replica detected"}) {
    EXPECT_GT(branch_counts[name], 0U) << name;
  }
}

TEST(SimulationTest, KeepsPromisesWithAccounts) {
  BranchCounts branch_counts = check_seeds(60, {.has_accounts = true});
  for (const std::string_view name :
       {"gang preempted by a higher priority", "gang preempted for a guarantee", "leader deposed"})
    EXPECT_GT(branch_counts[name], 0U) << name;
}

TEST(SimulationTest, KeepsPromisesUnderRandomFaults) {
  BranchCounts branch_counts = check_seeds(400, {});
  for (const std::string_view name : {"gang restored a checkpoint",
                                      "task repeated",
                                      "inventory omitted replicas",
                                      "page-in replayed",
                                      "paged-out replica missing",
                                      "leader deposed",
                                      "leader's transaction rejected",
                                      "stream writer fenced",
                                      "nonempty segment fenced",
                                      "read found no replica",
                                      "block copy found no source",
                                      "connection of an ended attempt refused",
                                      "job succeeded",
                                      "job cancelled",
                                      "worker's read failed",
                                      "worker's write failed",
                                      "worker quarantined",
                                      "straggler replaced",
                                      "gang fenced before its worker was lost",
                                      "gang launched with fewer ranks",
                                      "seed in which nothing may abort",
                                      "fault: transaction applied after its timeout",
                                      "gang ran on an open stream",
                                      "gang resumed after consumed batches",
                                      "retained buffer reused",
                                      "retained buffer had other input",
                                      "checkpoint acknowledged while loading",
                                      "loading gang aborted",
                                      "loading gang preempted for its memory"}) {
    EXPECT_GT(branch_counts[name], 0U) << name;
  }
}

}  // namespace
}  // namespace lockstep::simulation
