#include "scheduler/scheduler_fixture.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

constexpr uint64_t kGigabyte = 1'000'000'000;
constexpr RankResources kOneGpu{.gpu_count = 1};

class RankResourcesTest : public SchedulerFixture {
 protected:
  void add_gpu_workers(uint32_t count) {
    while (count-- > 0) {
      scheduler_.set_worker({++worker_count_},
                            {.slot_count = 8, .gpu_count = 2, .memory_bytes = 10 * kGigabyte});
      scheduler_.set_worker_live({worker_count_}, true);
    }
  }
};

TEST_F(RankResourcesTest, SpreadsRanksOverGpusAndLeavesOtherSlotsFree) {
  add_workers({8});
  add_gpu_workers(3);
  const GangPlacement gang = expect_gang_start(submit_gang({.rank_count = 6, .rank_resources = kOneGpu}));
  EXPECT_THAT(gang.workers,
              UnorderedElementsAre(WorkerSlots{{2}, 2}, WorkerSlots{{3}, 2}, WorkerSlots{{4}, 2}));
  const StageKey waiting = submit_gang({.rank_count = 1, .rank_resources = kOneGpu});
  expect_gang_start(submit_gang({.rank_count = 25}));
  EXPECT_THAT(scheduler_.get_wait_reason(waiting), HasSubstr("accumulated 0 of 1 ranks with 1 core, 1 GPU"));
  scheduler_.release_allocation(gang.allocation_id);
  expect_gang_start(waiting);
}

TEST_F(RankResourcesTest, RefusesRanksThatFitOnlyTheSumOfTheWorkers) {
  add_gpu_workers(3);
  EXPECT_OK(scheduler_.check_gang_size(3, {}, {.core_count = 5}));
  EXPECT_THAT(scheduler_.check_gang_size(4, {}, {.core_count = 5}),
              HasError(ErrorCode::kInvalidArgument, "4 exceeds the 3 ranks with 5 cores"));
  EXPECT_THAT(scheduler_.check_gang_size(1, {}, {.memory_bytes = 11 * kGigabyte}),
              HasError(ErrorCode::kInvalidArgument, "at most 8 cores, 2 GPUs and 10 GB"));
}

TEST_F(RankResourcesTest, ReservationHoldsGpusAgainstLowerPriorities) {
  add_gpu_workers(1);
  GangRequest request{.rank_count = 2, .is_ready = false, .reserves_slots = true, .rank_resources = kOneGpu};
  const StageKey scan = submit_gang(request, {.priority = 1});
  EXPECT_EQ(make_decisions().reservations.size(), 1U);
  submit_gang({.rank_count = 1, .rank_resources = kOneGpu});
  EXPECT_TRUE(make_decisions().gangs.empty());
  const GangPlacement urgent =
      expect_gang_start(submit_gang({.rank_count = 1, .rank_resources = kOneGpu}, {.priority = 1}));
  request.is_ready = true;
  scheduler_.request_gang(scan, request);
  EXPECT_TRUE(make_decisions().gangs.empty());
  scheduler_.release_allocation(urgent.allocation_id);
  expect_gang_start(scan);
}

TEST_F(RankResourcesTest, SmallMemoryRequestsDoNotStarveALargeOne) {
  add_gpu_workers(1);
  const GangRequest small{.rank_count = 1, .rank_resources = {.memory_bytes = 4 * kGigabyte}};
  const GangPlacement running = expect_gang_start(submit_gang(small));
  const StageKey large = submit_gang({.rank_count = 1, .rank_resources = {.memory_bytes = 9 * kGigabyte}});
  submit_gang(small);
  EXPECT_TRUE(make_decisions().gangs.empty());
  scheduler_.release_allocation(running.allocation_id);
  expect_gang_start(large);
}

TEST_F(RankResourcesTest, PreemptsTasksForAllCoresOfARank) {
  add_gpu_workers(2);
  submit_tasks(16);
  make_decisions();
  submit_gang({.rank_count = 2, .rank_resources = {.core_count = 5}}, {.priority = 1});
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.evictions.size(), 10U);
  EXPECT_THAT(decisions.gangs.at(0).workers, UnorderedElementsAre(WorkerSlots{{1}, 1}, WorkerSlots{{2}, 1}));
}

TEST_F(RankResourcesTest, AdoptedGangKeepsItsResources) {
  add_gpu_workers(1);
  scheduler_.adopt_gang(add_job(), {{{1}, 2}}, {3, 1, kGigabyte});
  EXPECT_EQ(scheduler_.get_free_slot_count({1}), 2U);
  EXPECT_EQ(scheduler_.get_free_gpu_count({1}), 0U);
  EXPECT_EQ(scheduler_.get_free_memory_bytes({1}), 8 * kGigabyte);
}

}  // namespace
}  // namespace lockstep
