// The times of docs/failure-detection.md, with the workers and the leader together.
#include "simulation/simulated_scan.h"

namespace lockstep::simulation {
namespace {

constexpr uint32_t kRankCount = 24;
constexpr uint32_t kWorkerCount = kRankCount + 5;
constexpr MachineId kMachine{7};

using Faults = std::map<std::string, std::function<void(SimulatedCluster&)>>;

void cut_from_workers(SimulatedCluster& cluster, MachineId machine, Duration duration = kFaultDuration) {
  for (const auto& [peer_id, peer] : cluster.workers)
    cluster.world.network.cut_link(get_worker_machine(peer_id), machine, duration);
}

void pause_all_workers(SimulatedCluster& cluster, Duration minimum, Duration maximum) {
  Kernel& kernel = cluster.world.kernel;
  for (const auto& [worker_id, worker] : cluster.workers)
    kernel.pause_process(worker->get_lifetime(), kernel.draw_duration(minimum, maximum));
}

/// Returns when the gang runs rounds that together take minutes.
void start_long_gang(SimulatedScan& scan) {
  scan.kernel.run_for(kScanDuration - 1s);
  ASSERT_THAT(scan.wait_for_launch(), testing::Contains(kMachine.value));
  scan.kernel.run_for(500ms);
  for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id)
    scan.cluster.world.slowdowns[{worker_id}].cpu_factor = 1000;
  scan.kernel.run_for(2s);
}

double measure_abort_seconds(SimulatedScan& scan, const std::function<void(SimulatedCluster&)>& start_fault) {
  const double fault_time = scan.kernel.get_seconds();
  for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id)
    scan.cluster.world.causes.record_fault(CauseChecker::Severity::kFailure, {{worker_id}}, kFaultDuration);
  start_fault(scan.cluster);
  scan.kernel.run_for(kAbortLimit);
  const proto::AttemptInfo attempt = scan.get_gang_stage().attempts().at(0);
  EXPECT_EQ(attempt.state(), proto::ATTEMPT_STATE_FENCED);
  return attempt.end_time() - fault_time;
}

TEST(SimulatedFailureDetectionTest, AbortsWithinThreeSeconds) {
  const Faults faults{
      {"isolated",
       [](SimulatedCluster& cluster) { cluster.world.network.isolate_machine(kMachine, kFaultDuration); }},
      {"cut from the workers", [](SimulatedCluster& cluster) { cut_from_workers(cluster, kMachine); }},
      {"cannot receive",
       [](SimulatedCluster& cluster) {
         cut_from_workers(cluster, kMachine);
         cluster.world.network.cut_link(get_coordinator_machine(0), kMachine, kFaultDuration);
       }},
      {"eight neighbours", [](SimulatedCluster& cluster) {
         for (uint32_t offset = 0; offset < 8; ++offset)
           cluster.world.network.isolate_machine({kMachine.value + offset}, kFaultDuration);
       }}};
  for (const auto& [name, start_fault] : faults) {
    for (const Duration phase : {0ms, 300ms, 700ms}) {
      SimulatedScan scan(kRankCount);
      start_long_gang(scan);
      scan.kernel.run_for(phase);
      EXPECT_LE(measure_abort_seconds(scan, start_fault), 3) << name;
    }
  }
}

TEST(SimulatedFailureDetectionTest, EarlierOverloadAndLossDoNotDelayTheAbortAfterAnIsolation) {
  SimulatedScan scan(kRankCount);
  start_long_gang(scan);
  scan.cluster.world.network.get_conditions(kMachine).loss_probability = 0.05;
  pause_all_workers(scan.cluster, 1s, 2s);
  scan.kernel.run_for(3s);
  EXPECT_LE(measure_abort_seconds(scan,
                                  [](SimulatedCluster& cluster) {
                                    cluster.world.network.isolate_machine(kMachine, kFaultDuration);
                                  }),
            3);
}

TEST(SimulatedFailureDetectionTest, NewLeaderDoesNotWaitForANodeThatFailedWithItsPredecessor) {
  for (const bool is_leader_paused : {false, true}) {
    for (const Duration phase : {0ms, 300ms, 700ms}) {
      SimulatedScan scan(kRankCount, /*coordinator_count=*/3);
      start_long_gang(scan);
      scan.kernel.run_for(phase);
      const double abort_seconds = measure_abort_seconds(scan, [&](SimulatedCluster& cluster) {
        const auto leader = std::ranges::find_if(cluster.coordinators, &SimulatedCoordinator::is_leading);
        if (is_leader_paused) {
          scan.kernel.pause_process((*leader)->get_lifetime(), kFaultDuration);
        } else {
          cluster.crash_coordinator(leader - cluster.coordinators.begin(), kFaultDuration);
        }
        cluster.world.network.isolate_machine(kMachine, kFaultDuration);
      });
      EXPECT_LE(abort_seconds, 3.5) << "is_leader_paused: " << is_leader_paused;
    }
  }
}

TEST(SimulatedFailureDetectionTest, NewLeaderLearnsTheCauseOfAFenceThatItsPredecessorDidNotStore) {
  for (const Duration leader_lifetime : {10ms, 200ms, 1200ms}) {
    SimulatedScan scan(kRankCount, /*coordinator_count=*/3);
    start_long_gang(scan);
    measure_abort_seconds(scan, [&](SimulatedCluster& cluster) {
      const auto leader = std::ranges::find_if(cluster.coordinators, &SimulatedCoordinator::is_leading);
      const size_t leader_index = leader - cluster.coordinators.begin();
      for (auto& [worker_id, slowdown] : cluster.world.slowdowns) slowdown.cpu_factor = 1;
      cluster.world.network.cut_link(get_coordinator_machine(leader_index), kMetadataMachine, kFaultDuration);
      cluster.crash_worker({kMachine.value}, kFaultDuration);
      scan.kernel.run_for(leader_lifetime);
      cluster.crash_coordinator(leader_index, kFaultDuration);
    });
    EXPECT_EQ(scan.get_gang_stage().attempts(0).failed_worker_id(), kMachine.value)
        << scan.get_gang_stage().attempts(0).abort_reason();
    EXPECT_THAT(scan.list_workers("degraded"), testing::Each(kMachine.value));
  }
}

TEST(SimulatedFailureDetectionTest, NoSlowdownAborts) {
  const Faults slowdowns{{"15% loss",
                          [](SimulatedCluster& cluster) {
                            cluster.world.network.get_conditions(kMachine).loss_probability = 0.15;
                          }},
                         {"sudden inbound queue",
                          [](SimulatedCluster& cluster) {
                            cluster.world.network.get_conditions(kMachine).inbound_queue_delay = 3s;
                          }},
                         {"queues that grow to 2 s",
                          [](SimulatedCluster& cluster) {
                            LinkConditions& link = cluster.world.network.get_conditions(kMachine);
                            for (link.maximum_queue_delay = 100ms; link.delay < 1900ms; link.delay += 50ms)
                              cluster.world.kernel.run_for(100ms);
                          }},
                         {"uniform overload", [](SimulatedCluster& cluster) {
                            for (int repetition = 0; repetition < 10; ++repetition) {
                              pause_all_workers(cluster, 1s, 4s);
                              cluster.world.kernel.run_for(6s);
                            }
                          }}};
  for (const auto& [name, start_slowdown] : slowdowns) {
    SCOPED_TRACE(name);
    SimulatedScan scan(kRankCount);
    start_long_gang(scan);
    start_slowdown(scan.cluster);
    scan.kernel.run_for(2min);
    EXPECT_EQ(scan.kernel.get_violation(), "");
    if (scan.kernel.get_violation().empty()) {
      EXPECT_EQ(scan.get_gang_stage().attempts(0).state(), proto::ATTEMPT_STATE_RUNNING);
    }
  }
}

TEST(SimulatedFailureDetectionTest, FirstContactInALargeClusterGetsTheLinkTimeout) {
  Kernel kernel(/*seed=*/1, /*prints_trace=*/false);
  SimulatedCluster cluster(kernel, {.slot_counts = std::vector<uint32_t>(130, 1)});
  kernel.run_for(3s);
  for (const auto& [peer_id, peer] : cluster.workers)
    cluster.world.network.cut_link(kMachine, get_worker_machine(peer_id), 6s);
  cut_from_workers(cluster, kMachine, 6s);
  SimulatedClient client(cluster.world, "user");
  const JobWorkload job(cluster.world, client, make_single_stage_job("gang", proto::STAGE_KIND_GANG, 130));
  EXPECT_TRUE(kernel.run_until([&] { return job.is_finished(); }, 60s)) << kernel.get_violation();
}

TEST(SimulatedFailureDetectionTest, RecomputationStartsWithinThreeSecondsOfAReadFromASilentHolder) {
  constexpr Duration kTaskDuration = 1s;
  for (const bool is_paused : {false, true}) {
    Kernel kernel(/*seed=*/1, /*prints_trace=*/false);
    SimulatedCluster cluster(kernel, {.slot_counts = {1, 1, 1, 1, 1},
                                      .minimum_task_duration = kTaskDuration,
                                      .maximum_task_duration = kTaskDuration});
    kernel.run_for(3s);
    proto::JobSpec spec = make_single_stage_job("producer", proto::STAGE_KIND_TASK, 1);
    proto::Stage& consumer = *spec.add_stages();
    consumer = make_single_stage_job("consumer", proto::STAGE_KIND_TASK, 2).stages(0);
    consumer.add_inputs()->set_stage_index(0);
    consumer.mutable_inputs(0)->set_edge(proto::EDGE_KIND_BROADCAST);
    SimulatedClient client(cluster.world, "user");
    const JobWorkload job(cluster.world, client, spec);

    WorkerId holder_id;
    const auto find_new_holder = [&] {
      return std::ranges::any_of(cluster.disks, [&](const auto& entry) {
        return !entry.second.replicas.empty() && entry.first != holder_id &&
               (holder_id = entry.first).value > 0;
      });
    };
    ASSERT_TRUE(kernel.run_until(find_new_holder, 10s)) << kernel.get_violation();
    kernel.run_for(kTaskDuration - 200ms);  // A task reads at its end.
    cluster.world.causes.record_fault(CauseChecker::Severity::kFailure, {holder_id}, kFaultDuration);
    if (is_paused) {
      kernel.pause_process(cluster.workers.at(holder_id)->get_lifetime(), kFaultDuration);
    } else {
      cut_from_workers(cluster, get_worker_machine(holder_id));
    }
    kernel.run_for(200ms + 3s + kTaskDuration);
    EXPECT_TRUE(find_new_holder()) << "is_paused: " << is_paused << kernel.get_violation();
  }
}

}  // namespace
}  // namespace lockstep::simulation
