// Gangs whose workers have no leader.
#include <gtest/gtest-spi.h>

#include "simulation/simulated_scan.h"

namespace lockstep::simulation {
namespace {

/// A gang runs for minutes on one of six workers.
class IsolationTest : public testing::Test {
 protected:
  IsolationTest() {
    const auto find_gang_worker = [this] {
      return std::ranges::any_of(scan_.cluster.workers, [this](const auto& entry) {
        worker_id_ = entry.first;
        return has_gang();
      });
    };
    EXPECT_TRUE(scan_.kernel.run_until(find_gang_worker, 3 * kScanDuration));
    world_.slowdowns[worker_id_].cpu_factor = 100'000;
    scan_.kernel.run_for(2s);
    for (const auto& [worker_id, worker] : scan_.cluster.workers)
      world_.causes.record_fault(CauseChecker::Severity::kFailure, {worker_id}, kFaultDuration);
    EXPECT_TRUE(has_gang());
  }

  ~IsolationTest() override { EXPECT_EQ(scan_.kernel.get_violation(), ""); }

  bool has_gang() const {
    return std::ranges::any_of(scan_.cluster.workers.at(worker_id_)->get_gang_nodes(),
                               [](const auto& entry) { return entry.second->is_running(); });
  }

  void cut_from_other_workers(MachineId machine, Duration duration) {
    for (const auto& [worker_id, worker] : scan_.cluster.workers) {
      if (worker_id == worker_id_) continue;
      world_.network.cut_link(get_worker_machine(worker_id), machine, duration);
      world_.network.cut_link(machine, get_worker_machine(worker_id), duration);
    }
  }

  SimulatedScan scan_{1};
  World& world_ = scan_.cluster.world;
  WorkerId worker_id_;
};

TEST_F(IsolationTest, IsolatedWorkerStopsItsGang) {
  world_.network.isolate_machine(get_worker_machine(worker_id_), kFaultDuration);
  scan_.kernel.run_for(kAbortLimit);
  EXPECT_FALSE(has_gang());
}

TEST_F(IsolationTest, WorkerStopsItsGangIfOnlyTheOthersHaveALeader) {
  world_.network.cut_link(get_worker_machine(worker_id_), get_coordinator_machine(0), kFaultDuration);
  scan_.kernel.run_for(kAbortLimit);
  EXPECT_FALSE(has_gang());
}

TEST_F(IsolationTest, LeaderOnTheMinoritySideDoesNotDelayTheStop) {
  cut_from_other_workers(get_worker_machine(worker_id_), kFaultDuration);
  cut_from_other_workers(get_coordinator_machine(0), kFaultDuration);
  world_.network.isolate_machine(kMetadataMachine, kFaultDuration);
  scan_.kernel.run_for(kAbortLimit);
  EXPECT_FALSE(has_gang());
}

// Known issue: the workers of this side cannot tell the partition from an outage of the coordinators.
TEST_F(IsolationTest, GangStopsOnTheSideOfAPartitionWithMostWorkers) {
  for (const auto& [worker_id, worker] : scan_.cluster.workers) {
    const MachineId minority_machine = get_worker_machine({worker_id_.value % 6 + 1});
    if (get_worker_machine(worker_id) == minority_machine) continue;
    for (const MachineId machine : {minority_machine, get_coordinator_machine(0)}) {
      world_.network.cut_link(get_worker_machine(worker_id), machine, kFaultDuration);
      world_.network.cut_link(machine, get_worker_machine(worker_id), kFaultDuration);
    }
  }
  scan_.kernel.run_for(kAbortLimit);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_gang()), "has_gang");
}

// Known issue: the witnesses answer during the failover, although they had a leader long after this worker.
TEST_F(IsolationTest, FailoverDoesNotDelayTheStopOfAWorkerThatWasCutOffEarlier) {
  world_.network.cut_link(get_worker_machine(worker_id_), get_coordinator_machine(0), kFaultDuration);
  scan_.kernel.run_for(5s);
  scan_.cluster.crash_coordinator(0, 3s);
  scan_.kernel.run_for(kAbortLimit - 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_gang()), "has_gang");
  scan_.kernel.run_for(kWitnessLeaseDuration);
  EXPECT_FALSE(has_gang());
}

// Known issue: the lease does not count a pause of the worker's process, although its ranks run meanwhile.
TEST_F(IsolationTest, PauseDoesNotDelayTheStopOfAnIsolatedWorker) {
  world_.network.isolate_machine(get_worker_machine(worker_id_), kFaultDuration);
  scan_.kernel.pause_process(scan_.cluster.workers.at(worker_id_)->get_lifetime(), 5s);
  scan_.kernel.run_for(kAbortLimit);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_gang()), "has_gang");
  scan_.kernel.run_for(5s);
  EXPECT_FALSE(has_gang());
}

// Known issue: this worker cannot rule out that a leader retries its gang.
TEST_F(IsolationTest, GangOfAWorkerWithoutPeersWaitsForACoordinator) {
  scan_.cluster.crash_coordinator(0, 20s);
  cut_from_other_workers(get_worker_machine(worker_id_), 15s);
  scan_.kernel.run_for(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gang()), "has_gang");
}

TEST_F(IsolationTest, OnlyRemainingWorkerIsNoMajorityOnceOthersCanReturn) {
  for (uint32_t offset = 0; offset < 5; ++offset)
    scan_.cluster.crash_worker({(worker_id_.value + offset) % 6 + 1}, 6s);
  scan_.kernel.run_for(5s);
  ASSERT_TRUE(has_gang());
  world_.network.isolate_machine(get_worker_machine(worker_id_), kFaultDuration);
  scan_.kernel.run_for(kAbortLimit);
  EXPECT_FALSE(has_gang());
}

TEST_F(IsolationTest, GangSurvivesAnOutageOfTheCoordinatorAndOfTwoWorkers) {
  scan_.cluster.crash_coordinator(0, 60s);
  for (const uint32_t offset : {0, 1})
    scan_.cluster.crash_worker({(worker_id_.value + offset) % 6 + 1}, kFaultDuration);
  scan_.kernel.run_for(80s);
  EXPECT_EQ(scan_.get_gang_stage().attempts(0).state(), proto::ATTEMPT_STATE_RUNNING);
}

TEST_F(IsolationTest, NextLeaderLearnsWhyTheGangHasStopped) {
  scan_.cluster.crash_coordinator(0, 20s);
  cut_from_other_workers(get_worker_machine(worker_id_), 15s);
  scan_.kernel.run_for(30s);
  EXPECT_THAT(scan_.get_gang_stage().attempts(0).abort_reason(), testing::HasSubstr("had no leader for 9 s"));
}

}  // namespace
}  // namespace lockstep::simulation
