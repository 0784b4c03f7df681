#include "health/link_monitor.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr WorkerId kPeerId{2};

proto::WorkerAddress make_address(uint32_t worker_id, uint32_t gang_port = 1) {
  proto::WorkerAddress address;
  address.set_worker_id(worker_id);
  address.set_gang_port(gang_port);
  return address;
}

/// Worker 1 watches worker 2, with workers 3 and 4 as witnesses. Only gang port 1 is open.
class LinkMonitorTest : public testing::Test {
 protected:
  /// Returns a datagram's latency, or nothing if it is lost.
  using NetworkModel = std::function<std::optional<Duration>(uint32_t source, uint32_t target)>;

  LinkMonitorTest() {
    for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) {
      const auto send = [=, this](const proto::WorkerAddress& address, const proto::Datagram& datagram) {
        if (address.gang_port() == 1) send_datagram(worker_id, address.worker_id(), datagram);
      };
      monitors_.emplace_back(WorkerId{worker_id}, /*seed=*/2, send, now_);
    }
    watch_peer_for(2s);
  }

  LinkMonitor& get_monitor() { return monitors_.front(); }

  void send_datagram(uint32_t source, uint32_t target, const proto::Datagram& datagram) {
    ++datagram_count_;
    if (const auto latency = network_(source, target))
      datagrams_.emplace(now_ + *latency, std::tuple(source, target, datagram));
  }

  void advance_time(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kProbeInterval) {
      const TimePoint tick_time = now_ + kProbeInterval;
      while (!datagrams_.empty() && datagrams_.begin()->first <= tick_time) {
        const auto entry = datagrams_.extract(datagrams_.begin());
        const auto& [source, target, datagram] = entry.mapped();
        now_ = std::max(now_, entry.key());
        if (const auto answer = monitors_[target - 1].handle_datagram(datagram, now_))
          send_datagram(target, source, *answer);
      }
      now_ = tick_time;
      for (LinkMonitor& monitor : monitors_) monitor.handle_tick(now_);
    }
  }

  /// Returns the time after which the peer was unreachable, if it was.
  std::optional<Duration> watch_peer_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kProbeInterval) {
      for (const uint32_t witness_id : {3, 4}) get_monitor().add_peer(make_address(witness_id));
      if (get_monitor().watch_peer(make_address(2), elapsed) == proto::LINK_STATE_UNREACHABLE) return elapsed;
      advance_time(kProbeInterval);
    }
    return std::nullopt;
  }

  void drop_datagrams(const std::function<bool(uint32_t source, uint32_t target)>& is_dropped) {
    network_ = [is_dropped](uint32_t source, uint32_t target) {
      return is_dropped(source, target) ? std::nullopt : std::optional<Duration>(1ms);
    };
  }
  void isolate_peer() {
    drop_datagrams([](uint32_t source, uint32_t target) { return source == 2 || target == 2; });
  }
  void heal_network() {
    drop_datagrams([](uint32_t, uint32_t) { return false; });
  }

  NetworkModel network_ = [](uint32_t, uint32_t) { return 1ms; };
  TimePoint now_;
  std::deque<LinkMonitor> monitors_;
  std::multimap<TimePoint, std::tuple<uint32_t, uint32_t, proto::Datagram>> datagrams_;
  int datagram_count_ = 0;
  std::minstd_rand random_{1};
};

TEST_F(LinkMonitorTest, WitnessesConfirmAFailedWorkerWithinTheWorkerTimeout) {
  isolate_peer();
  EXPECT_LE(watch_peer_for(10s).value(), 2500ms);
  EXPECT_EQ(get_monitor().describe_failure(kPeerId).kind(), proto::AbortCause::KIND_PEER_UNREACHABLE);
}

TEST_F(LinkMonitorTest, AWitnessThatReachesThePeerShowsACutLink) {
  drop_datagrams([](uint32_t source, uint32_t target) { return source == 1 && target == 2; });
  EXPECT_LE(watch_peer_for(10s).value(), 2500ms);
  EXPECT_EQ(get_monitor().describe_failure(kPeerId).kind(), proto::AbortCause::KIND_LINK_CUT);
}

TEST_F(LinkMonitorTest, APeerThatOnlySendsFailsWithinTheWorkerTimeoutIfItsInboundLinkIsIdle) {
  monitors_[1].set_receive_counter([] { return 0; });
  monitors_[1].test_link(make_address(1), 1, 10s);
  drop_datagrams([](uint32_t, uint32_t target) { return target == 2; });
  EXPECT_LE(watch_peer_for(10s).value(), 2500ms);
}

TEST_F(LinkMonitorTest, APeerThatOnlySendsGetsTheLinkTimeoutIfItsInboundLinkIsBusy) {
  monitors_[1].set_receive_counter([size_bytes = 0U]() mutable { return size_bytes += 300'000; });
  monitors_[1].test_link(make_address(1), 1, 10s);
  drop_datagrams([](uint32_t, uint32_t target) { return target == 2; });
  EXPECT_GE(watch_peer_for(10s).value(), 5500ms);
}

TEST_F(LinkMonitorTest, OnlyTheLinkTimeoutAppliesDuringAnOverload) {
  get_monitor().record_overload();
  isolate_peer();
  const Duration detection_time = watch_peer_for(10s).value();
  EXPECT_GE(detection_time, 5500ms);
  EXPECT_LE(detection_time, 6s);
}

TEST_F(LinkMonitorTest, AQueueThatGrowsToSecondsIsNoFailure) {
  network_ = [this, start_time = now_](uint32_t source, uint32_t target) -> Duration {
    return source == 2 || target == 2 ? std::min<Duration>(100ms + (now_ - start_time) / 2, 2s) : 1ms;
  };
  EXPECT_FALSE(watch_peer_for(1min));
  EXPECT_GT(get_monitor().get_round_trip_time(kPeerId), 3s);
}

TEST_F(LinkMonitorTest, AWitnessThatOnlyGetsMessagesShowsNoCutLink) {
  network_ = [](uint32_t, uint32_t target) -> Duration { return target == 2 ? 4s : 1ms; };
  for (int tick = 0; tick < 60; ++tick) {
    monitors_[2].record_message(kPeerId);
    ASSERT_NE(get_monitor().watch_peer(make_address(2), 1min), proto::LINK_STATE_UNREACHABLE);
    advance_time(kProbeInterval);
  }
}

TEST_F(LinkMonitorTest, AnHourOfHeavyLossIsNoFailure) {
  drop_datagrams([this](uint32_t, uint32_t) { return random_() % 100 < 15; });
  EXPECT_FALSE(watch_peer_for(1h));
}

TEST_F(LinkMonitorTest, ReportsItsOwnPauseAndBlamesNoPeer) {
  isolate_peer();
  now_ += 1min;
  EXPECT_FALSE(watch_peer_for(3s));
  EXPECT_NEAR(get_monitor().take_report().machine().pause_seconds(), 60, 1);
}

TEST_F(LinkMonitorTest, AnEarlierFailureDoesNotFailANewCallerOfARecoveredPeer) {
  isolate_peer();
  ASSERT_TRUE(watch_peer_for(10s));
  EXPECT_EQ(watch_peer_for(10s), HealthTimeouts().get_suspicion_timeout());
  heal_network();
  EXPECT_FALSE(watch_peer_for(10s));
  const proto::LinkReport report = get_monitor().take_report().links().at(0);
  EXPECT_EQ(report.state(), proto::LINK_STATE_REACHABLE);
  EXPECT_EQ(report.lost_packet_count(), 0);
}

TEST_F(LinkMonitorTest, ACallerWithAnOldAddressDoesNotHideThePeer) {
  for (int tick = 0; tick < 60; ++tick) {
    for (const uint32_t gang_port : {1, 2}) get_monitor().watch_peer(make_address(2, gang_port), 1min);
    advance_time(kProbeInterval);
  }
  EXPECT_EQ(get_monitor().get_state(kPeerId), proto::LINK_STATE_REACHABLE);
}

TEST_F(LinkMonitorTest, SendsAndReportsNothingOnceNoPeerIsNeeded) {
  isolate_peer();
  watch_peer_for(10s);
  advance_time(30s);
  datagram_count_ = 0;
  advance_time(1min);
  EXPECT_EQ(datagram_count_, 0);
  for (LinkMonitor& monitor : monitors_) {
    EXPECT_TRUE(monitor.is_idle());
    EXPECT_EQ(monitor.take_report().ByteSizeLong(), 0);
  }
}

TEST_F(LinkMonitorTest, ATestMeasuresLoss) {
  drop_datagrams([this](uint32_t source, uint32_t) { return source == 2 && random_() % 100 < 5; });
  get_monitor().test_link(make_address(2), 125, 2500ms);
  advance_time(2500ms);
  const proto::LinkReport report = get_monitor().take_report().links().at(0);
  EXPECT_GE(report.packet_count(), 100);
  EXPECT_NEAR(1.0 * report.lost_packet_count() / report.packet_count(), 0.05, 0.04);
}

}  // namespace
}  // namespace lockstep
