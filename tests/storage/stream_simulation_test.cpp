#include "storage/stream_simulation.h"

#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

/// LOCKSTEP_STREAM_SEEDS selects a longer run.
uint64_t get_seed_count() {
  const char* text = std::getenv("LOCKSTEP_STREAM_SEEDS");
  return text == nullptr ? 300 : std::stoull(text);
}

TEST(StreamSimulationTest, KeepsEachAcknowledgedRecordExactlyOnceUnderFaults) {
  std::map<std::string, size_t> event_counts;
  for (uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    StreamSimulation simulation(seed, event_counts);
    simulation.run_workload();
    ASSERT_OK(simulation.check_stream()) << "seed " << seed;
  }
  for (const char* event :
       {"copies", "crashes within an append", "fenced appends", "old disks", "resumed writers",
        "segments with duplicates", "unknown transaction outcomes", "wiped disks"}) {
    EXPECT_GT(event_counts[event], 0) << event;
    fmt::print("{}: {}\n", event, event_counts[event]);
  }
}

TEST(StreamSimulationTest, ReportsEveryLossOfAcknowledgedRecordsAfterARollbackOfAllDisks) {
  std::map<std::string, size_t> event_counts;
  for (uint64_t seed = 0; seed < get_seed_count(); ++seed)
    ASSERT_OK(StreamSimulation(seed, event_counts).check_rollback_of_all_disks()) << "seed " << seed;
  EXPECT_GT(event_counts["reported losses"], 0);
  EXPECT_GT(event_counts["complete manifests"], 0);
}

}  // namespace
}  // namespace lockstep::storage
