// tests/simulation/failure_detection_test.cpp covers the monitor together with the leader.
#include "health/link_monitor.h"

#include <gtest/gtest.h>

#include <random>

#include "health/loss_meter.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

proto::WorkerAddress make_address(uint32_t gang_port = 1) {
  proto::WorkerAddress address;
  address.set_worker_id(2);
  address.set_gang_port(gang_port);
  return address;
}

/// The monitor watches worker 2, of which only gang port 1 is open.
class LinkMonitorTest : public testing::Test {
 protected:
  LinkMonitorTest() { watch_peer_for(2s); }

  void advance_time(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kProbeInterval) {
      for (const proto::Datagram::Probe& probe : monitor_.handle_tick(now_ += kProbeInterval)) {
        probes_.push_back(probe);
        if (!is_cut_ && probe.target().gang_port() == 1) monitor_.record_answer(probe);
      }
    }
  }

  /// Returns the time after which the peer was unreachable, if it was.
  std::optional<Duration> watch_peer_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kProbeInterval) {
      if (monitor_.watch_peer(make_address(), elapsed) == proto::LINK_STATE_UNREACHABLE) return elapsed;
      if (is_confirmed_by_leader_) monitor_.confirm_failure({2});
      advance_time(kProbeInterval);
    }
    return std::nullopt;
  }

  bool is_cut_ = false;
  bool is_confirmed_by_leader_ = false;
  TimePoint now_;
  LinkMonitor monitor_{/*seed=*/UINT64_MAX, now_};
  std::vector<proto::Datagram::Probe> probes_;
};

TEST_F(LinkMonitorTest, AConfirmedSilenceIsAFailureAfterTheWorkerTimeout) {
  is_cut_ = is_confirmed_by_leader_ = true;
  EXPECT_NEAR(to_seconds(watch_peer_for(10s).value()), 2.25, 0.25);
}

TEST_F(LinkMonitorTest, AnyOtherSilenceIsAFailureAfterTheLinkTimeout) {
  monitor_.confirm_failure({2});  // Of an earlier silence.
  is_cut_ = true;
  EXPECT_NEAR(to_seconds(watch_peer_for(10s).value()), 7.75, 0.25);
}

TEST_F(LinkMonitorTest, IgnoresConfirmationsForTwentySecondsAfterALateAnswer) {
  is_confirmed_by_leader_ = true;
  for (const auto& [healthy_duration, expected_seconds] : {std::pair(10s, 7.75), {20s, 2.25}}) {
    is_cut_ = false;
    watch_peer_for(1s);
    is_cut_ = true;
    watch_peer_for(1s);
    is_cut_ = false;
    watch_peer_for(healthy_duration);
    is_cut_ = true;
    EXPECT_NEAR(to_seconds(watch_peer_for(10s).value()), expected_seconds, 0.25);
  }
}

TEST_F(LinkMonitorTest, AnHourOfHeavyLossIsNoFailureEvenIfTheLeaderConfirmsEachSilence) {
  std::minstd_rand random(1);
  for (Duration elapsed{}; elapsed < 1h; elapsed += kProbeInterval) {
    ASSERT_NE(monitor_.watch_peer(make_address(), elapsed), proto::LINK_STATE_UNREACHABLE);
    monitor_.confirm_failure({2});
    is_cut_ = random() % 100 < 28;  // 15% in each direction.
    advance_time(kProbeInterval);
  }
}

TEST_F(LinkMonitorTest, DiscountsItsOwnPause) {
  is_cut_ = true;
  watch_peer_for(2s);
  now_ += 1min;
  EXPECT_FALSE(watch_peer_for(3s));
}

TEST_F(LinkMonitorTest, AnEarlierFailureDoesNotFailANewCallerOfARecoveredPeer) {
  is_cut_ = true;
  ASSERT_TRUE(watch_peer_for(10s));
  EXPECT_EQ(watch_peer_for(10s), HealthTimeouts().get_suspicion_timeout());
  is_cut_ = false;
  EXPECT_FALSE(watch_peer_for(10s));
  EXPECT_EQ(monitor_.take_report().links().at(0).state(), proto::LINK_STATE_REACHABLE);
}

TEST_F(LinkMonitorTest, ACallerWithAnOldAddressDoesNotHideThePeer) {
  for (int tick = 0; tick < 60; ++tick) {
    ASSERT_EQ(monitor_.watch_peer(make_address(), 1min), proto::LINK_STATE_REACHABLE);
    monitor_.watch_peer(make_address(/*gang_port=*/2), 1min);
    advance_time(kProbeInterval);
  }
}

TEST_F(LinkMonitorTest, IgnoresAnAnswerToAnOldProbe) {
  watch_peer_for(30s);
  is_cut_ = true;
  watch_peer_for(2s);
  monitor_.record_answer(probes_.front());
  EXPECT_GE(monitor_.get_silence(make_address()), 2s);
}

TEST_F(LinkMonitorTest, SendsAndReportsNothingOnceNoPeerIsNeeded) {
  is_cut_ = true;
  watch_peer_for(10s);
  advance_time(30s);
  probes_.clear();
  advance_time(1min);
  EXPECT_TRUE(probes_.empty());
  EXPECT_TRUE(monitor_.is_idle());
  EXPECT_EQ(monitor_.take_report().ByteSizeLong(), 0);
}

TEST(LossMeterTest, MeasuresLoss) {
  LossMeter meter;
  meter.start_measurement({make_address()});
  std::minstd_rand random(1);
  for (int tick = 0; tick < 8; ++tick) {
    std::optional probe = meter.handle_tick().at(0);
    while (probe && random() % 100 >= 5) probe = meter.handle_answer(*probe);
  }
  proto::HealthReport report;
  meter.move_counts(report);
  const proto::LinkMeasurement& measurement = report.link_measurements().at(0);
  EXPECT_GE(measurement.packet_count(), 100);
  EXPECT_NEAR(1.0 * measurement.lost_packet_count() / measurement.packet_count(), 0.05, 0.04);
}

TEST(LossMeterTest, CountsNoInitialReorderedOrPendingProbeAsLost) {
  LossMeter meter;
  meter.start_measurement({make_address()});
  std::vector<proto::Datagram::Probe> probes(6);
  for (proto::Datagram::Probe& probe : probes) probe = meter.handle_tick().at(0);
  for (const int index : {2, 4, 3}) meter.handle_answer(probes[index]);
  proto::HealthReport report;
  meter.move_counts(report);
  EXPECT_EQ(report.link_measurements().at(0).packet_count(), 3);
  EXPECT_EQ(report.link_measurements().at(0).lost_packet_count(), 0);
}

}  // namespace
}  // namespace lockstep
