#include "simulation/simulated_scan.h"

namespace lockstep::simulation {
namespace {

TEST(SimulatedCoordinatorOutageTest, FirstWriteOfAGangWaitsForTheCoordinator) {
  SimulatedScan scan(/*rank_count=*/4);
  scan.kernel.run_for(kScanDuration - 1s);
  scan.wait_for_launch();
  for (const auto& coordinator : scan.cluster.coordinators)
    scan.kernel.pause_process(coordinator->get_lifetime(), 100s);
  scan.kernel.run_for(101s);
  EXPECT_EQ(scan.wait_for_success().attempts_size(), 1);
}

TEST(SimulatedCoordinatorOutageTest, GangSurvivesNewWitnessesFromAStaleLeader) {
  SimulatedScan scan(/*rank_count=*/95);
  World& world = scan.cluster.world;
  scan.kernel.run_for(kScanDuration - 1s);
  const std::vector<uint32_t> gang_worker_ids = scan.wait_for_launch();
  scan.kernel.run_for(600ms);
  for (const uint32_t worker_id : gang_worker_ids) world.slowdowns[{worker_id}].cpu_factor = 100'000;
  // The spare workers return after the pause of the leader, which then selects other witnesses.
  for (uint32_t worker_id = 1; worker_id <= 100; ++worker_id) {
    if (std::ranges::count(gang_worker_ids, worker_id) == 0) scan.cluster.crash_worker({worker_id}, 12s);
  }
  scan.kernel.run_for(10s);
  scan.kernel.pause_process(scan.cluster.coordinators[0]->get_lifetime(), 10s);
  world.network.isolate_machine(kMetadataMachine, 20s);
  scan.kernel.run_for(30s);
  ASSERT_EQ(scan.kernel.get_violation(), "");
  EXPECT_EQ(scan.get_gang_stage().attempts(0).state(), proto::ATTEMPT_STATE_RUNNING);
}

}  // namespace
}  // namespace lockstep::simulation
