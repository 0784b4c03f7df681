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

}  // namespace
}  // namespace lockstep
