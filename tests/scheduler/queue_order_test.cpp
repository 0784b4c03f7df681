#include <deque>

#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

using QueueOrderTest = SchedulerFixture;

TEST_F(QueueOrderTest, OrdersTasksByPriorityThenFairShareThenAge) {
  add_workers({10});
  const StageKey older = submit_tasks(100, {.user = "a"});
  const StageKey younger = submit_tasks(100, {.user = "a"});
  const StageKey other_user = submit_tasks(100, {.user = "b"});
  const StageKey urgent = submit_tasks(2, {.user = "c", .priority = 1});
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(count_processes(decisions, urgent), 2);
  EXPECT_EQ(count_processes(decisions, older), 4);
  EXPECT_EQ(count_processes(decisions, younger), 0);
  EXPECT_EQ(count_processes(decisions, other_user), 4);
}

TEST_F(QueueOrderTest, RunsCompetingGangsOneAfterAnother) {
  add_workers({4, 4});
  const StageKey first = submit_gang({5}, {.user = "a"});
  const StageKey second = submit_gang({5}, {.user = "b"});
  scheduler_.release_allocation(expect_gang_start(first).allocation_id);
  EXPECT_EQ(scheduler_.get_used_slot_count(second.job_id), 0U);
  expect_gang_start(second);
}

TEST_F(QueueOrderTest, BlockedGangAccumulatesSlotsAndEvictsTheirBorrowers) {
  add_workers({4});
  submit_tasks(100, {.user = "a"});
  const auto tasks = make_decisions().processes;
  const StageKey gang = submit_gang({3}, {.user = "b"});
  release_tasks(std::span(tasks).first(2));
  const auto borrowers = make_decisions().processes;
  ASSERT_EQ(borrowers.size(), 2U);
  EXPECT_THAT(scheduler_.get_wait_reason(gang), HasSubstr("2 of 3"));

  scheduler_.release_allocation(tasks[2].allocation_id);
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.gangs.size(), 1U);
  ASSERT_EQ(decisions.evictions.size(), 2U);
  EXPECT_EQ(decisions.evictions[0].allocation_id, borrowers[0].allocation_id);
  EXPECT_EQ(decisions.evictions[1].allocation_id, borrowers[1].allocation_id);
}

TEST_F(QueueOrderTest, GangPreemptsOnlyTheNecessaryTasksOfLowestPriority) {
  add_workers({4, 4});
  submit_tasks(3, {.priority = 0});
  const StageKey lowest = submit_tasks(3, {.priority = -1});
  make_decisions();
  submit_gang({4}, {.priority = 1});
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.gangs.size(), 1U);
  ASSERT_EQ(decisions.evictions.size(), 2U);
  for (const ProcessPlacement& eviction : decisions.evictions) EXPECT_EQ(eviction.stage, lowest);
}

TEST_F(QueueOrderTest, HigherPriorityTakesAccumulatedSlots) {
  add_workers({8});
  expect_gang_start(submit_gang({4}));
  submit_gang({8});
  make_decisions();
  expect_gang_start(submit_gang({4}, {.priority = 1}));
}

TEST_F(QueueOrderTest, FirstBlockedGangKeepsPositionAgainstLowerUsage) {
  add_workers({8});
  const GangPlacement running = expect_gang_start(submit_gang({8}, {.user = "a"}));
  const StageKey first = submit_gang({8}, {.user = "a"});
  make_decisions(1min);
  submit_gang({8}, {.user = "b"});
  scheduler_.release_allocation(running.allocation_id);
  expect_gang_start(first);
}

TEST_F(QueueOrderTest, RetryPrecedesAccumulatingGang) {
  add_workers({4, 4, 4});
  const GangPlacement failed = expect_gang_start(submit_gang({8}, {.user = "a"}));
  submit_gang({8}, {.user = "b"});
  make_decisions(1min);
  scheduler_.set_worker_live({1}, false);
  scheduler_.release_allocation(failed.allocation_id);
  scheduler_.request_gang(failed.stage, {.rank_count = 8, .is_retry = true});
  expect_gang_start(failed.stage);
}

TEST_F(QueueOrderTest, IneligibleGangsBlockNothing) {
  add_workers({4, 4});
  scheduler_.set_worker_live({2}, false);
  submit_gang({8});
  submit_gang({.rank_count = 4, .is_ready = false});
  expect_gang_start(submit_gang({4}));
}

TEST_F(QueueOrderTest, BackfillsSmallGangsUpToLimit) {
  add_workers({100});
  expect_gang_start(submit_gang({50}));
  submit_gang({70});
  expect_gang_start(submit_gang({30}));
  submit_gang({1});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
}

TEST_F(QueueOrderTest, ContinuousSmallGangsDoNotStarveLargeGang) {
  add_workers({100});
  expect_gang_start(submit_gang({40}));
  std::deque<AllocationId> small_gangs;
  for (int index = 0; index < 30; ++index)
    small_gangs.push_back(expect_gang_start(submit_gang({2})).allocation_id);
  const StageKey large = submit_gang({60});
  // The 30 running gangs must end, and then at most 20 backfilled ones.
  for (int index = 0; index < 50; ++index) {
    submit_gang({2});
    scheduler_.release_allocation(small_gangs.at(0));
    small_gangs.pop_front();
    for (const GangPlacement& gang : make_decisions(1s).gangs) small_gangs.push_back(gang.allocation_id);
  }
  EXPECT_EQ(scheduler_.get_used_slot_count(large.job_id), 60U);
}

TEST_F(QueueOrderTest, SuccessiveGangsDoNotStarveAnotherUsersTasks) {
  add_workers({4});
  const StageKey first = submit_gang({4}, {.user = "a"});
  const StageKey second = submit_gang({4}, {.user = "a"});
  submit_gang({4}, {.user = "a"});
  const GangPlacement running = expect_gang_start(first);
  const StageKey tasks = submit_tasks(3, {.user = "b"});
  make_decisions(5min);
  scheduler_.release_allocation(running.allocation_id);
  scheduler_.release_allocation(expect_gang_start(second).allocation_id);
  EXPECT_EQ(count_processes(make_decisions(), tasks), 3);
}

}  // namespace
}  // namespace lockstep
