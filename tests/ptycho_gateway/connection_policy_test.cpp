#include "ptycho/gateway/connection_policy.h"

#include <gtest/gtest.h>

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};
constexpr bool kCaughtUp = true;

TEST(ConnectionPolicyTest, SendsHeartbeatsOnlyToAPushSocketThatSupportsThem) {
  EXPECT_EQ(ConnectionPolicy(false, true, kStart).take_due_ping(kCaughtUp, kStart), kHeartbeatTimeToLive);
  EXPECT_FALSE(
      ConnectionPolicy(false, /*supports_heartbeats=*/false, kStart).take_due_ping(kCaughtUp, kStart));
  EXPECT_FALSE(ConnectionPolicy(/*subscribes=*/true, true, kStart).take_due_ping(kCaughtUp, kStart));
}

TEST(ConnectionPolicyTest, CancelsTheTimeToLiveOnceDuringABacklog) {
  ConnectionPolicy policy(false, true, kStart);
  ASSERT_TRUE(policy.take_due_ping(kCaughtUp, kStart));
  EXPECT_FALSE(policy.take_due_ping(!kCaughtUp, kStart + 200ms));
  EXPECT_EQ(policy.take_due_ping(!kCaughtUp, kStart + kHeartbeatTimeToLive / 2), 0s);
  EXPECT_FALSE(policy.take_due_ping(!kCaughtUp, kStart + 1min));
  EXPECT_EQ(policy.take_due_ping(kCaughtUp, kStart + 1min), kHeartbeatTimeToLive);
}

TEST(ConnectionPolicyTest, ClosesAPushConnectionOnlyFarFromTheNextMessage) {
  for (Duration period = 1ms; period < 1s; period += 1ms) {
    ConnectionPolicy policy(false, true, kStart - period);
    policy.record_message(kStart);
    Duration silence{};
    while (!policy.should_close(kCaughtUp, TimePoint::max(), kStart + silence)) silence += 1ms;
    EXPECT_GE(std::chrono::abs(silence - period), 50ms);
    EXPECT_LT(silence, 400ms);
  }
}

TEST(ConnectionPolicyTest, ClosesAtTheDeadlineAfterTryingToCatchUp) {
  const ConnectionPolicy policy(false, true, kStart);
  EXPECT_TRUE(policy.should_close(kCaughtUp, kStart, kStart));
  EXPECT_FALSE(policy.should_close(!kCaughtUp, kStart, kStart));
  EXPECT_TRUE(policy.should_close(!kCaughtUp, kStart, kStart + 2s));
}

}  // namespace
}  // namespace lockstep::ptycho
