#include <gtest/gtest-spi.h>

#include "simulation/simulated_scan.h"

namespace lockstep::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

TEST(SimulatedReservationTest, QuarantinesFourPartlyReachableWorkersAndSurvivesLossOfFifth) {
  SimulatedScan scan(399);
  World& world = scan.cluster.world;
  const std::vector<uint32_t> defective_ids{17, 19, 200, 402};
  for (const uint32_t worker_id : defective_ids) {
    world.causes.record_fault(CauseChecker::Severity::kFailure, {{worker_id}}, kFaultDuration);
    for (uint32_t peer_id = 1; peer_id <= 404; ++peer_id) {
      if (peer_id != worker_id && scan.kernel.draw_boolean(0.5))
        world.network.cut_link({worker_id}, {peer_id}, kFaultDuration);
    }
  }
  scan.kernel.run_for(kScanDuration - 1s);
  EXPECT_EQ(scan.list_workers("quarantined"), defective_ids);
  EXPECT_THAT(scan.list_workers("degraded"), IsEmpty());
  EXPECT_THAT(scan.wait_for_launch(), testing::Each(Not(testing::AnyOfArray(defective_ids))));

  world.causes.record_fault(CauseChecker::Severity::kFailure, {{100}}, kFaultDuration);
  world.network.isolate_machine({100}, kFaultDuration);
  scan.cluster.crash_worker({100}, kFaultDuration);
  const proto::StageInfo stage = scan.wait_for_success();
  ASSERT_EQ(stage.attempts_size(), 2);
  EXPECT_EQ(stage.attempts(0).failed_worker_id(), 100);
  EXPECT_EQ(stage.attempts(1).ranks_size(), 399);
}

// Known issue: the leader blames the common end of failed links, although each has another cause.
TEST(SimulatedReservationTest, DoesNotQuarantineTheHealthyPeerOfFaultyWorkers) {
  SimulatedScan scan(4);
  World& world = scan.cluster.world;
  for (const uint32_t worker_id : {1, 3, 4}) {
    world.causes.record_fault(CauseChecker::Severity::kFailure, {{worker_id}}, kFaultDuration);
    world.network.cut_link({worker_id}, {2}, kFaultDuration);
  }
  scan.kernel.run_for(2 * kScanDuration);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scan.kernel.get_violation(), ""), "worker_id=2 health=quarantined");
}

TEST(SimulatedReservationTest, ReplacesWorkerWhoseFaultBeginsFiveSecondsBeforeTheEnd) {
  const std::map<std::string, std::function<void(World&)>> faults{
      {"slow link", [](World& world) { world.network.get_conditions({7}).bytes_per_second = 50e6 / 8; }},
      {"1% loss", [](World& world) { world.network.get_conditions({7}).loss_probability = 0.01; }},
      {"5% loss", [](World& world) { world.network.get_conditions({7}).loss_probability = 0.05; }},
      {"slow processor", [](World& world) { world.slowdowns[{7}].cpu_factor = 3; }},
      {"partial reachability", [](World& world) {
         for (uint32_t peer_id = 2; peer_id < 30; peer_id += 2)
           world.network.cut_link({7}, {peer_id}, kFaultDuration);
       }}};
  for (const auto& [name, start_fault] : faults) {
    for (const Duration lead_time : {5s, 6s, 7s}) {
      SCOPED_TRACE(fmt::format("{}, {} s before the end", name, to_seconds(lead_time)));
      SimulatedScan scan(24);
      scan.kernel.run_for(kScanDuration - lead_time);
      scan.cluster.world.causes.record_fault(CauseChecker::Severity::kSlowdown, {{7}}, kFaultDuration);
      start_fault(scan.cluster.world);
      EXPECT_THAT(scan.wait_for_launch(), Not(Contains(7)));
      EXPECT_EQ(scan.list_workers("healthy").size(), 28);
      EXPECT_EQ(scan.wait_for_success().attempts_size(), 1);
    }
  }
}

}  // namespace
}  // namespace lockstep::simulation
