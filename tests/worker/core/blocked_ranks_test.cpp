#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "worker/core/stall_diagnosis.h"

namespace lockstep {
namespace {

TEST(BlockedRanksTest, NamesABlockedRankOnlyWhileOthersWaitAndAlsoInAFullReport) {
  proto::StalledRanks blocked;
  blocked.add_ranks(1000);
  blocked.mutable_state()->set_is_blocked_in_user_code(true);
  StallReport report;
  add_stalled_ranks(report, blocked);
  EXPECT_EQ(describe_blocked_ranks(report), "");

  report.Clear();
  for (int rank = 0; rank < 2 * kMaximumStalledGroupCount; ++rank) {
    proto::StalledRanks waiting;
    waiting.add_ranks(rank);
    waiting.mutable_state()->mutable_collectives()->set_is_waiting(true);
    waiting.mutable_state()->mutable_collectives()->set_awaited_rank(rank + 1);
    add_stalled_ranks(report, waiting);
  }
  EXPECT_EQ(describe_blocked_ranks(report), "");
  add_stalled_ranks(report, blocked);
  EXPECT_EQ(describe_blocked_ranks(report), "the gang waits for user code in rank 1000");
}

TEST(BlockedRanksTest, NamesAllRanksIfNoneComputes) {
  StallReport report;
  proto::StalledRanks& blocked = *report.Add();
  for (const uint32_t rank : {0, 1}) blocked.add_ranks(rank);
  blocked.mutable_state()->set_is_blocked_in_user_code(true);
  EXPECT_EQ(describe_blocked_ranks(report, 2), "the gang waits for user code in ranks 0, 1");
  EXPECT_EQ(describe_blocked_ranks(report, 3), "");
  blocked.mutable_state()->mutable_collectives()->set_is_runnable(true);
  EXPECT_EQ(describe_blocked_ranks(report, 2), "");
}

// Known issue: ranks that all compute are neither named nor timed out, because no rank waits for them.
TEST(BlockedRanksTest, StallTimeoutEndsAGangWhoseRanksAllLoop) {
  StallReport report;
  proto::StalledRanks& looping = *report.Add();
  for (const uint32_t rank : {0, 1}) looping.add_ranks(rank);
  looping.set_stalled_seconds(3600);
  looping.mutable_state()->set_is_blocked_in_user_code(true);
  looping.mutable_state()->set_exceeded_stall_timeout_seconds(5);
  looping.mutable_state()->mutable_collectives()->set_is_runnable(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(diagnose_stall(report, std::chrono::minutes(30))), "diagnose_stall");
}

TEST(BlockedRanksTest, NodeBarrierAndReceiveAreADeadlockOnlyIfBothRanksSleep) {
  StallReport report;
  for (const uint32_t rank : {0, 1}) {
    proto::StalledRanks& group = *report.Add();
    group.add_ranks(rank);
    group.set_stalled_seconds(5);
    group.mutable_state()->mutable_collectives()->set_awaited_rank(1 - rank);
  }
  report[0].mutable_state()->mutable_collectives()->set_node_call("node_barrier");
  EXPECT_TRUE(diagnose_stall(report, std::chrono::minutes(30)));
  for (proto::StalledRanks& group : report) {
    group.mutable_state()->mutable_collectives()->set_is_runnable(true);
    EXPECT_FALSE(diagnose_stall(report, std::chrono::minutes(30)));
    group.mutable_state()->mutable_collectives()->set_is_runnable(false);
  }
}

TEST(BlockedRanksTest, NodeBarrierTimesOutOnlyIfTheAwaitedRankMakesNoProgress) {
  StallReport report;
  proto::StalledRanks& waiting = *report.Add();
  waiting.add_ranks(1);
  waiting.set_stalled_seconds(60);
  waiting.mutable_state()->mutable_collectives()->set_awaited_rank(0);
  waiting.mutable_state()->mutable_collectives()->set_node_call("node_barrier");
  proto::StalledRanks& awaited = *report.Add();
  awaited.add_ranks(0);
  EXPECT_FALSE(diagnose_stall(report, std::chrono::seconds(8)));
  awaited.set_stalled_seconds(8);
  EXPECT_TRUE(diagnose_stall(report, std::chrono::seconds(8)));
}

}  // namespace
}  // namespace lockstep
