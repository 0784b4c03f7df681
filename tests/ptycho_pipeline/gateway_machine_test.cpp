#include "ptycho/pipeline/gateway_machine.h"

#include <gtest/gtest.h>

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr GatewayId kPrimaryId = 1;
constexpr GatewayId kStandbyId = 2;
constexpr TimePoint kStart{1h};

/// A gateway whose captures and cluster respond at once.
struct ModelGateway : SpoolIndex {
  ModelGateway(const PipelineOptions& options, GatewayId id)
      : machine(options, id, {.is_standby = id == kStandbyId}, false, *this, kStart) {}

  bool is_series_in_progress(double /*time*/) override { return false; }
  GatewayReport describe_spools() override { return {}; }
  bool is_capture_announced() const override { return true; }

  void advance_time(TimePoint now, const ClusterView& view, ModelGateway& peer) {
    if (is_paused) return;
    const bool has_ended = has_capture && effects.detector_stop_timeout && is_detector_idle;
    effects = machine.handle_events(
        {now, to_seconds(now - kStart), stop_request, &view, std::exchange(inbox, {}), has_ended});
    has_capture = (has_capture && !has_ended) || effects.starts_detector_capture;
    CaptureObservation observation{.spools = {frame_spool}};
    if (has_capture) observation.frames = {.is_connected = true, .takes_messages = true};
    if (const auto heartbeat = machine.handle_observation(observation)) peer.inbox.push_back(*heartbeat);
  }

  GatewayMachine machine;
  GatewayEffects effects;
  std::vector<Heartbeat> inbox;
  SpoolStatistics frame_spool;
  StopRequest stop_request = StopRequest::kNone;
  bool has_capture = false;
  bool is_paused = false;
  bool is_detector_idle = true;
};

class GatewayMachineTest : public testing::Test {
 protected:
  void SetUp() override {
    advance_time(5s);
    ASSERT_TRUE(primary_.has_capture);
    ASSERT_FALSE(standby_.has_capture);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 10ms) {
      view_.receive_time = now_;
      view_.pipeline.gateways = {{kPrimaryId, primary_.machine.get_report()},
                                 {kStandbyId, standby_.machine.get_report()}};
      primary_.advance_time(now_, view_, standby_);
      standby_.advance_time(now_, view_, primary_);
    }
  }

  const PipelineOptions options_;
  ModelGateway primary_{options_, kPrimaryId};
  ModelGateway standby_{options_, kStandbyId};
  ClusterView view_;
  TimePoint now_ = kStart;
};

TEST_F(GatewayMachineTest, StandbyOutnumbersASilentPrimaryUntilItsTimeToLiveHasExpired) {
  primary_.is_paused = true;
  advance_time(350ms);
  EXPECT_FALSE(standby_.has_capture);
  advance_time(200ms);
  EXPECT_TRUE(standby_.has_capture && standby_.effects.peer_connections.has_failed);
  advance_time(kDetectorTimeToLive - 500ms);
  EXPECT_TRUE(standby_.effects.peer_connections.has_failed);
  advance_time(1s);
  EXPECT_FALSE(standby_.effects.peer_connections.has_failed);
  primary_.is_paused = false;
  advance_time(1s);
  EXPECT_TRUE(primary_.has_capture && !standby_.has_capture && !standby_.machine.has_taken_over());
}

TEST_F(GatewayMachineTest, PauseOfBothGatewaysCausesNoTakeover) {
  now_ += 1min;
  standby_.is_detector_idle = false;
  advance_time(1s);
  EXPECT_FALSE(standby_.has_capture);
}

TEST_F(GatewayMachineTest, LeavingPrimaryWaitsForAPauseAndIsNotOutnumbered) {
  primary_.stop_request = StopRequest::kWorkerShutdown;
  primary_.is_detector_idle = false;
  advance_time(1min);
  EXPECT_TRUE(primary_.has_capture && standby_.has_capture);
  EXPECT_EQ(primary_.effects.detector_stop_timeout, Duration::max());
  EXPECT_FALSE(standby_.effects.peer_connections.has_failed);
  primary_.is_detector_idle = true;
  advance_time(1s);
  EXPECT_TRUE(primary_.machine.get_report().has_stopped);
  EXPECT_FALSE(standby_.effects.peer_connections.has_failed);
}

TEST_F(GatewayMachineTest, FailedSpoolBlocksItsGatewayUnlessAnUploadWouldMakeRoom) {
  primary_.frame_spool.alarm = "no space left";
  primary_.is_detector_idle = false;
  advance_time(10s);
  EXPECT_TRUE(standby_.effects.peer_connections.has_failed);
  EXPECT_TRUE(primary_.machine.get_report().is_blocked);
  primary_.frame_spool.is_full = true;
  advance_time(100ms);
  EXPECT_FALSE(primary_.machine.get_report().is_blocked);
}

}  // namespace
}  // namespace lockstep::ptycho
