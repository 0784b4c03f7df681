#include "ptycho/gateway/connection_policy.h"

#include <gtest/gtest.h>

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};
constexpr bool kCaughtUp = true;

TEST(ConnectionPolicyTest, SendsHeartbeatsOnlyToAPushSocketThatSupportsThem) {
  EXPECT_EQ(ConnectionPolicy(false, kDetectorTimeToLive, kStart).take_due_ping(kCaughtUp, kStart),
            kDetectorTimeToLive);
  EXPECT_FALSE(ConnectionPolicy(false, /*time_to_live=*/0s, kStart).take_due_ping(kCaughtUp, kStart));
  EXPECT_FALSE(
      ConnectionPolicy(/*subscribes=*/true, kDetectorTimeToLive, kStart).take_due_ping(kCaughtUp, kStart));
}

TEST(ConnectionPolicyTest, CancelsTheTimeToLiveOnceDuringABacklog) {
  ConnectionPolicy policy(false, kDetectorTimeToLive, kStart);
  ASSERT_TRUE(policy.take_due_ping(kCaughtUp, kStart));
  EXPECT_FALSE(policy.take_due_ping(!kCaughtUp, kStart + 200ms));
  EXPECT_EQ(policy.take_due_ping(!kCaughtUp, kStart + kDetectorTimeToLive / 2), 0s);
  EXPECT_FALSE(policy.take_due_ping(!kCaughtUp, kStart + 1min));
  EXPECT_EQ(policy.take_due_ping(kCaughtUp, kStart + 1min), kDetectorTimeToLive);
}

TEST(ConnectionPolicyTest, ClosesAPushConnectionOnlyFarFromTheNextMessage) {
  for (Duration period = 1ms; period < 1s; period += 1ms) {
    ConnectionPolicy policy(false, kDetectorTimeToLive, kStart - period);
    policy.record_message(kStart);
    Duration silence{};
    while (!policy.should_close(kCaughtUp, TimePoint::max(), kStart + silence)) silence += 1ms;
    EXPECT_GE(std::chrono::abs(silence - period), 50ms);
    EXPECT_LT(silence, 400ms);
  }
}

TEST(ConnectionPolicyTest, StaysOpenWhileOtherConnectionsGetMessages) {
  ConnectionPolicy policy(false, kDetectorTimeToLive, kStart);
  policy.merge_message_times({kStart + 990ms, 10ms});
  EXPECT_FALSE(policy.should_close(kCaughtUp, TimePoint::max(), kStart + 1s));
  EXPECT_TRUE(policy.should_close(kCaughtUp, TimePoint::max(), kStart + 2s));
}

TEST(ConnectionPolicyTest, DoesNotCloseWhileTheSenderIsPausedOrJustAfterwards) {
  ConnectionPolicy policy(false, kDetectorTimeToLive, kStart);
  policy.record_overdue_answer(kStart + 2s);
  EXPECT_FALSE(policy.should_close(kCaughtUp, TimePoint::max(), kStart + 2100ms));
  EXPECT_TRUE(policy.should_close(kCaughtUp, TimePoint::max(), kStart + 2300ms));
}

TEST(ConnectionPolicyTest, ClosesAtTheDeadlineAfterTryingToCatchUp) {
  const ConnectionPolicy policy(false, kDetectorTimeToLive, kStart);
  EXPECT_TRUE(policy.should_close(kCaughtUp, kStart, kStart));
  EXPECT_FALSE(policy.should_close(!kCaughtUp, kStart, kStart));
  EXPECT_TRUE(policy.should_close(!kCaughtUp, kStart, kStart + 2s));
}

}  // namespace
}  // namespace lockstep::ptycho
