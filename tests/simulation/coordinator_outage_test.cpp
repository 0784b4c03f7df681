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

}  // namespace
}  // namespace lockstep::simulation
