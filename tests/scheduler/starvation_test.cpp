#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

using testing::IsEmpty;

using StarvationTest = SchedulerFixture;

TEST_F(StarvationTest, RankWithSeveralCoresTakesTheFirstWorkerThatBecomesFree) {
  add_workers({4});
  expect_gang_start(submit_gang({1}));
  add_workers({4});
  const AllocationId first = scheduler_.adopt_gang(add_job(), {{{2}, 2}});
  const AllocationId second = scheduler_.adopt_gang(add_job(), {{{2}, 2}});
  const StageKey large = submit_gang({.rank_count = 1, .rank_resources = {.core_count = 4}}, {.priority = 1});
  submit_gang({2});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  scheduler_.release_allocation(first);
  ASSERT_THAT(make_decisions().gangs, IsEmpty());
  scheduler_.release_allocation(second);
  EXPECT_EQ(make_decisions().gangs.at(0).stage, large);
}

TEST_F(StarvationTest, GangAccumulatesBehindOneThatWaitsForAGpu) {
  scheduler_.set_worker({1}, {.slot_count = 8, .gpu_count = 1});
  scheduler_.set_worker_live({1}, true);
  const GangRequest gpu_request{.rank_count = 1, .rank_resources = {.gpu_count = 1}};
  expect_gang_start(submit_gang(gpu_request));
  const GangPlacement running = expect_gang_start(submit_gang({3}));
  submit_gang(gpu_request);
  const StageKey large = submit_gang({6});
  submit_gang({3}, {.priority = -1});
  ASSERT_THAT(make_decisions().gangs, IsEmpty());
  scheduler_.release_allocation(running.allocation_id);
  expect_gang_start(large);
}

TEST_F(StarvationTest, GangAccumulatesOnWorkersThatAreTooSmallForAnEarlierRank) {
  add_workers({8});
  const GangRequest large_rank_request{.rank_count = 1, .rank_resources = {.core_count = 8}};
  expect_gang_start(submit_gang(large_rank_request));
  add_workers({3, 3});
  const GangPlacement running = expect_gang_start(submit_gang({3}));
  submit_gang(large_rank_request);
  const StageKey large = submit_gang({6});
  submit_gang({3}, {.priority = -1});
  ASSERT_THAT(make_decisions().gangs, IsEmpty());
  scheduler_.release_allocation(running.allocation_id);
  expect_gang_start(large);
}

TEST_F(StarvationTest, ConsecutiveGangsNeverEvictTheOldestTasks) {
  add_workers({2, 2, 2, 2, 2});
  const StageKey tasks = submit_tasks(100, {.user = "other"});
  const std::vector<ProcessPlacement> placements = make_decisions().processes;
  for (int scan_index = 0; scan_index < 5; ++scan_index) {
    submit_gang({3}, {.priority = 1});
    const SchedulingDecisions decisions = make_decisions();
    ASSERT_EQ(decisions.evictions.size(), 3U);
    for (const ProcessPlacement& task : decisions.evictions)
      EXPECT_GT(task.allocation_id, placements.at(6).allocation_id);
    scheduler_.release_allocation(decisions.gangs.at(0).allocation_id);
    EXPECT_EQ(count_processes(make_decisions(), tasks), 3);
  }
}

TEST_F(StarvationTest, ReservationTakesTheSlotsOfItsOwnTasksBeforePreempting) {
  add_workers({4});
  const StageKey producer = submit_tasks(2, {.priority = 1});
  const std::vector<ProcessPlacement> own_tasks = make_decisions().processes;
  submit_tasks(10, {.user = "other"});
  const AllocationId last_old_task = make_decisions().processes.at(1).allocation_id;
  scheduler_.request_gang({producer.job_id, 1}, {.rank_count = 2, .is_ready = false, .reserves_slots = true});
  make_decisions();
  release_tasks(own_tasks);
  make_decisions();
  scheduler_.request_gang({producer.job_id, 1}, {2});
  const auto is_younger = testing::Field(&ProcessPlacement::allocation_id, testing::Gt(last_old_task));
  EXPECT_THAT(make_decisions().evictions, testing::ElementsAre(is_younger, is_younger));
}

TEST_F(StarvationTest, ReservationWithoutInputBlocksNoOtherUserAndIsFirstOnceItIsReady) {
  add_workers({4});
  const StageKey scan =
      submit_gang({.rank_count = 4, .is_ready = false, .reserves_slots = true}, {.user = "scan"});
  make_decisions();
  const GangPlacement other = expect_gang_start(submit_gang({4}, {.user = "other"}));
  submit_gang({4}, {.user = "third"});
  make_decisions();
  scheduler_.request_gang(scan, {.rank_count = 4, .reserves_slots = true});
  scheduler_.release_allocation(other.allocation_id);
  expect_gang_start(scan);
}

TEST_F(StarvationTest, ReadyReservationEvictsNoTaskOfAnEarlierOne) {
  add_workers({4});
  const StageKey producer = add_job();
  scheduler_.request_gang({producer.job_id, 1}, {.rank_count = 4, .is_ready = false, .reserves_slots = true});
  make_decisions();
  scheduler_.set_task_demand(producer, 2);
  make_decisions();
  submit_gang({.rank_count = 4, .reserves_slots = true});
  EXPECT_THAT(make_decisions().evictions, IsEmpty());
}

TEST_F(StarvationTest, OnlyAHigherPriorityPrecedesARetry) {
  add_workers({2});
  const StageKey running = expect_gang_start(submit_gang({2})).stage;
  const std::vector<WorkerId> worker_ids{{1}};
  submit_gang({2});
  make_decisions();
  EXPECT_FALSE(scheduler_.has_demand_before_retry(running.job_id, worker_ids));
  submit_gang({2}, {.priority = 1});
  make_decisions();
  EXPECT_TRUE(scheduler_.has_demand_before_retry(running.job_id, worker_ids));
}

}  // namespace
}  // namespace lockstep
