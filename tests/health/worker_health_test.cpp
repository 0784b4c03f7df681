#include "health/worker_health.h"

#include <gmock/gmock.h>

#include <random>

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kWorkerCount = 40;

class WorkerHealthTest : public testing::Test {
 protected:
  using LinkModel = std::function<void(bool touches_worker_7, proto::LinkMeasurement&)>;

  WorkerHealthTest() {
    for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id)
      health_.set_worker_live({worker_id}, true, now_);
  }

  void report_links(uint32_t reporter_id, const std::vector<uint32_t>& peer_ids,
                    proto::LinkState state = proto::LINK_STATE_UNREACHABLE) {
    proto::HealthReport report;
    for (const uint32_t peer_id : peer_ids) {
      proto::LinkReport& link = *report.add_links();
      link.mutable_peer()->set_worker_id(peer_id);
      link.set_state(state);
    }
    health_.record_report({reporter_id}, report, now_);
  }

  /// Each worker reports its links to the next `peer_count` workers.
  void report_ring(uint32_t peer_count, const LinkModel& model) {
    for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
      proto::HealthReport report;
      for (uint32_t offset = 0; offset < peer_count; ++offset) {
        proto::LinkMeasurement& link = *report.add_link_measurements();
        link.set_peer_worker_id((worker_id + offset) % kWorkerCount + 1);
        link.set_packet_count(100);
        model(worker_id == 7 || link.peer_worker_id() == 7, link);
      }
      health_.record_report({worker_id}, report, now_);
    }
  }

  void report_machines(const std::function<void(uint32_t, proto::MachineReport&)>& model) {
    for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
      proto::HealthReport report;
      report.mutable_machine()->set_cpu_share(1);
      model(worker_id, *report.mutable_machine());
      health_.record_report({worker_id}, report, now_);
      health_.update_conditions(now_);
    }
    health_.update_conditions(now_ += 1s);
  }

  void report_pause(uint32_t worker_id) {
    proto::HealthReport report;
    report.mutable_machine()->set_pause_seconds(2);
    health_.record_report({worker_id}, report, now_);
  }

  std::vector<uint32_t> list_workers(HealthState state) {
    health_.update_conditions(now_);
    std::vector<uint32_t> worker_ids;
    for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
      if (health_.get_condition({worker_id}).state == state) worker_ids.push_back(worker_id);
    }
    return worker_ids;
  }
  std::vector<uint32_t> list_degraded() { return list_workers(HealthState::kDegraded); }
  std::vector<uint32_t> list_quarantined() { return list_workers(HealthState::kQuarantined); }

  WorkerHealth health_{HealthTimeouts{}};
  Duration now_{};
};

TEST_F(WorkerHealthTest, QuarantinesCommonEndAndClearsItsPeers) {
  report_links(1, {7});
  EXPECT_THAT(list_degraded(), ElementsAre(1, 7));
  report_links(7, {2});
  EXPECT_THAT(list_degraded(), IsEmpty());
  EXPECT_THAT(list_quarantined(), ElementsAre(7));
  EXPECT_TRUE(health_.get_condition({7}).is_unreachable);
  EXPECT_EQ(health_.get_finding({7}).reason, "its links to workers 1, 2 have failed");
  report_links(7, {1, 2}, proto::LINK_STATE_REACHABLE);
  EXPECT_THAT(list_quarantined(), ElementsAre(7));
  EXPECT_FALSE(health_.get_condition({7}).is_unreachable);
}

TEST_F(WorkerHealthTest, DoesNotQuarantineHealthyPeerOfTwoDefectiveWorkers) {
  report_links(7, {1, 2, 3}, proto::LINK_STATE_SILENT);
  report_links(8, {1, 4, 5}, proto::LINK_STATE_SILENT);
  report_links(1, {7, 8});
  EXPECT_THAT(list_quarantined(), IsEmpty());
  report_links(7, {2, 3});
  report_links(8, {4, 5});
  EXPECT_THAT(list_quarantined(), ElementsAre(7, 8));
  EXPECT_THAT(list_degraded(), IsEmpty());
}

TEST_F(WorkerHealthTest, SilentOrRestartedPeersDoNotImplicateAnyWorker) {
  for (const uint32_t worker_id : {7, 8}) health_.set_worker_live({worker_id}, false, now_);
  report_links(1, {7, 8});
  EXPECT_THAT(list_quarantined(), IsEmpty());
  for (const uint32_t worker_id : {7, 8}) {
    health_.record_worker_lost({worker_id});
    health_.set_worker_live({worker_id}, true, now_);
  }
  report_links(1, {7, 8});
  EXPECT_EQ(list_workers(HealthState::kHealthy).size(), kWorkerCount);
}

TEST_F(WorkerHealthTest, FailuresOfLinksToPausedPeersDoNotImplicateTheReporter) {
  for (const uint32_t worker_id : {7, 8}) {
    health_.set_worker_live({worker_id}, false, now_);
    health_.record_link_failure({1}, {worker_id}, now_);
    health_.set_worker_live({worker_id}, true, now_);
  }
  EXPECT_EQ(list_workers(HealthState::kHealthy).size(), kWorkerCount);
}

TEST_F(WorkerHealthTest, FailuresThatPrecedeTheLossOfThePeersQuarantineNobody) {
  for (const uint32_t peer_id : {7, 8}) health_.record_link_failure({1}, {peer_id}, now_);
  for (const uint32_t peer_id : {3, 4}) health_.record_link_failure({2}, {peer_id}, now_);
  health_.update_conditions(now_);
  for (const uint32_t peer_id : {7, 8}) health_.record_worker_lost({peer_id});
  now_ += kProbeInterval;
  EXPECT_THAT(list_quarantined(), ElementsAre(2));
}

TEST_F(WorkerHealthTest, FailedLinkCountsTowardAQuarantineOnlyOnceThePeerIsHeard) {
  health_.record_activity({7}, now_);
  report_links(1, {5});
  health_.record_link_failure({1}, {7}, now_ += 100ms);
  now_ += 1s;
  EXPECT_THAT(list_quarantined(), IsEmpty());
  health_.record_activity({7}, now_);
  EXPECT_THAT(list_quarantined(), ElementsAre(1));
}

TEST_F(WorkerHealthTest, RestartOfAPeerThatWasNeverLostDoesNotQuarantineTheReporter) {
  health_.record_link_failure({1}, {7}, now_);
  health_.set_worker_live({7}, false, now_);
  health_.set_worker_live({7}, true, now_ += 2s);
  health_.record_activity({7}, now_);
  report_links(1, {5});
  EXPECT_THAT(list_quarantined(), IsEmpty());
}

TEST_F(WorkerHealthTest, QuarantinesAtMostOneTenth) {
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id)
    report_links(worker_id, {10 + worker_id, 20 + worker_id});
  EXPECT_EQ(list_quarantined().size(), 4);
  EXPECT_EQ(list_degraded().size(), 2);
}

TEST_F(WorkerHealthTest, DegradesWorkerWithSlowLinksButNoneOnSlowNetwork) {
  report_ring(2, [](bool, auto& link) { link.set_delivery_bytes_per_second(1e6); });
  EXPECT_THAT(list_degraded(), IsEmpty());
  report_ring(2, [](bool is_slow, auto& link) { link.set_delivery_bytes_per_second(is_slow ? 6e6 : 1e8); });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
  EXPECT_THAT(health_.get_finding({7}).reason, HasSubstr("6.0 MB/s; the median is 100.0 MB/s"));
}

TEST_F(WorkerHealthTest, DegradesWorkerThatLosesOnePercentInEachDirection) {
  report_ring(6, [](bool is_lossy, auto& link) { link.set_lost_packet_count(is_lossy ? 2 : 0); });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, DegradesWorkerThatLosesOnePercentInOneDirection) {
  report_ring(6, [](bool is_lossy, auto& link) { link.set_lost_packet_count(is_lossy ? 1 : 0); });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, DegradesNoWorkerForTheLossOfABusyNetwork) {
  report_ring(6, [](bool is_lossy, auto& link) {
    link.set_packet_count(1000);
    link.set_lost_packet_count(is_lossy ? 6 : 0);
  });
  EXPECT_THAT(list_degraded(), IsEmpty());
  report_ring(6, [](bool is_lossy, auto& link) {
    link.set_packet_count(1000);
    link.set_lost_packet_count(is_lossy ? 14 : 6);
  });
  EXPECT_THAT(list_degraded(), IsEmpty());
}

TEST_F(WorkerHealthTest, DegradesWorkersWhoseLinksAreSlowInOneDirection) {
  for (int test_index = 0; test_index < 2; ++test_index) {
    EXPECT_THAT(list_degraded(), IsEmpty());
    report_ring(2, [](bool touches_worker_7, auto& link) {
      const bool is_from_worker_7 = touches_worker_7 && link.peer_worker_id() != 7;
      link.set_delivery_bytes_per_second(is_from_worker_7 || link.peer_worker_id() == 20 ? 6e6 : 1e8);
    });
  }
  EXPECT_THAT(list_degraded(), ElementsAre(7, 20));
  EXPECT_THAT(health_.get_finding({7}).reason, HasSubstr("its links to workers 8, 9 carry"));
  EXPECT_THAT(health_.get_finding({20}).reason, HasSubstr("its links from workers 18, 19 carry"));
}

TEST_F(WorkerHealthTest, LossOnAFewLinksIsComparedWithAllPacketsOfTheWorker) {
  report_ring(10, [lossy_count = 0](bool touches_worker_7, auto& link) mutable {
    if (touches_worker_7 && ++lossy_count <= 3) link.set_lost_packet_count(4);
  });
  EXPECT_THAT(list_degraded(), IsEmpty());
}

TEST_F(WorkerHealthTest, LossOnOneLinkDegradesNeitherEnd) {
  report_ring(6, [is_first = true](bool touches_worker_7, auto& link) mutable {
    if (touches_worker_7 && std::exchange(is_first, false)) link.set_lost_packet_count(15);
  });
  EXPECT_THAT(list_degraded(), IsEmpty());
}

TEST_F(WorkerHealthTest, HeavyLossOfOneWorkerDoesNotDegradeItsPeers) {
  report_ring(4, [](bool is_lossy, auto& link) { link.set_lost_packet_count(is_lossy ? 30 : 0); });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, UniformRandomLossDegradesNobody) {
  std::mt19937 random(1);
  for (const double probability : {0.0001, 0.001, 0.01, 0.1}) {
    report_ring(6, [&](bool, auto& link) {
      link.set_lost_packet_count(std::binomial_distribution(100, probability)(random));
    });
    EXPECT_THAT(list_degraded(), IsEmpty()) << probability;
  }
}

TEST_F(WorkerHealthTest, ToleratesProcessorsThatDifferByTwoAndUniformOverload) {
  report_machines([](uint32_t worker_id, auto& machine) {
    machine.set_cpu_operations_per_second(worker_id < 5 ? 5e8 : 1e9);
  });
  report_machines([](uint32_t, auto& machine) { machine.set_cpu_operations_per_second(1e8); });
  EXPECT_THAT(list_degraded(), IsEmpty());
  report_machines([](uint32_t worker_id, auto& machine) {
    machine.set_cpu_operations_per_second(worker_id == 7 ? 3e8 : 1e9);
  });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, ComparesCpuSharesOnlyIfMostWorkersAreIdle) {
  report_machines(
      [](uint32_t worker_id, auto& machine) { machine.set_cpu_share(worker_id == 7 ? 0.03F : 0.17F); });
  EXPECT_THAT(list_degraded(), IsEmpty());
  report_machines(
      [](uint32_t worker_id, auto& machine) { machine.set_cpu_share(worker_id == 7 ? 0.5F : 0.98F); });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, WidelyScatteredRatesDegradeNobody) {
  std::mt19937 random(1);
  for (int test_index = 0; test_index < 100; ++test_index) {
    // With the second sigma, one direction of about 4% of the workers is slow in each test.
    std::lognormal_distribution<float> distribution(18, test_index < 50 ? 0.7F : 1.3F);
    report_ring(2, [&](bool, auto& link) { link.set_delivery_bytes_per_second(distribution(random)); });
    ASSERT_THAT(list_degraded(), IsEmpty());
  }
}

TEST_F(WorkerHealthTest, DegradesDiskOnlyAfterConsecutiveSlowMeasurements) {
  for (const uint32_t slow_worker_id : {3, 7, 7, 3})
    report_machines([&](uint32_t worker_id, auto& machine) {
      machine.set_disk_sync_seconds(worker_id == slow_worker_id ? 0.4F : 0.002F);
    });
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, QuarantinesAfterSecondDistinctFailure) {
  health_.record_failure({7}, "first report", now_);
  health_.record_failure({7}, "second report of that fault", now_ += 2s);
  EXPECT_THAT(list_degraded(), ElementsAre(7));
  now_ += 13s;
  report_pause(7);
  EXPECT_THAT(list_quarantined(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, IgnoresPausesOfManyWorkers) {
  for (int repetition = 0; repetition < 5; ++repetition, now_ += 15s) {
    for (uint32_t worker_id = 1; worker_id <= kWorkerCount / 2; ++worker_id) report_pause(worker_id);
  }
  EXPECT_EQ(list_workers(HealthState::kHealthy).size(), kWorkerCount);
}

TEST_F(WorkerHealthTest, DegradesWorkerOnWhichProgramsOfConsecutiveJobsFail) {
  for (const uint64_t job_id : {1, 2}) {
    health_.record_program_failure({5}, {1}, now_);
    health_.record_program_failure({6}, {job_id}, now_);
    health_.record_program_success({6});
    health_.record_program_failure({7}, {job_id}, now_);
  }
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, LinkNearTheThresholdIsNotReleased) {
  health_.record_finding({{7}, proto::WORKER_DEFECT_SLOW_LINK, "slow"}, now_);
  now_ += 20s;
  report_ring(2, [](bool is_slow, auto& link) { link.set_delivery_bytes_per_second(is_slow ? 6e6 : 5e7); });
  health_.update_conditions(now_);
  health_.record_release_test({7}, now_);
  EXPECT_THAT(list_degraded(), ElementsAre(7));
}

TEST_F(WorkerHealthTest, ReleaseNeedsPassedTestAndBackoffDoubles) {
  const Finding finding{{7}, proto::WORKER_DEFECT_SLOW_LINK, "slow"};
  const auto expect_backoff = [&](Duration backoff) {
    EXPECT_THAT(health_.list_release_candidates(now_ += backoff - 1s), IsEmpty());
    EXPECT_THAT(health_.list_release_candidates(now_ += 1s), ElementsAre(WorkerId{7}));
    EXPECT_THAT(list_degraded(), ElementsAre(7));
  };
  health_.record_finding(finding, now_);
  expect_backoff(20s);
  health_.record_finding(finding, now_);
  health_.record_release_test({7}, now_);
  expect_backoff(40s);
  health_.record_release_test({7}, now_);
  EXPECT_THAT(list_degraded(), IsEmpty());
  health_.record_finding(finding, now_);
  expect_backoff(80s);
}

}  // namespace
}  // namespace lockstep
