#include "scan/run_conditions.h"

#include "support/status_matchers.h"

namespace lockstep::ptycho {
namespace {

AttemptMeasurement make_attempt(AttemptState state, size_t rank_count, uint32_t worker_id) {
  return {{.state = state, .ranks = std::vector<ProcessInfo>(rank_count, {.worker_id = worker_id})}};
}

TEST(RunConditionsTest, RequestedKillMustAbortAnAttemptOnTheKilledWorker) {
  const std::vector attempts{make_attempt(AttemptState::kFenced, 10, 1),
                             make_attempt(AttemptState::kCommitted, 10, 2)};
  EXPECT_OK(check_gang_conditions({.rank_count = 10, .kill_round = 5, .killed_worker_id = 1}, attempts));
  for (const std::optional<uint32_t> worker_id : {std::optional<uint32_t>(), std::optional<uint32_t>(2)}) {
    EXPECT_THAT(
        check_gang_conditions({.rank_count = 10, .kill_round = 5, .killed_worker_id = worker_id}, attempts),
        HasError(ErrorCode::kFailedPrecondition, "did not occur"));
  }
}

TEST(RunConditionsTest, OnlyARunWithAFaultMayLackATenthOfItsRanks) {
  const std::vector attempts{make_attempt(AttemptState::kCommitted, 9, 1)};
  EXPECT_THAT(check_gang_conditions({.rank_count = 10}, attempts),
              HasError(ErrorCode::kFailedPrecondition, "9 ranks"));
  EXPECT_OK(check_gang_conditions({.rank_count = 10, .has_external_fault = true}, attempts));
  EXPECT_FALSE(check_gang_conditions({.rank_count = 11, .has_external_fault = true}, attempts).ok());
}

TEST(RunConditionsTest, OccupancyBoundsAreRoundedToWholeSlots) {
  EXPECT_OK(check_occupancy(0.7, 0.695, 11'200));
  EXPECT_FALSE(check_occupancy(0.7, 0.675, 11'200).ok());
  EXPECT_FALSE(check_occupancy(0.7, 0.714, 11'200).ok());
  EXPECT_OK(check_occupancy(0.7, 40.0 / 56, 56));
}

}  // namespace
}  // namespace lockstep::ptycho
