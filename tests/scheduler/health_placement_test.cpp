#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using Nodes = std::vector<WorkerSlots>;

class HealthPlacementTest : public SchedulerFixture {
 protected:
  Nodes place_gang(const GangRequest& request) { return expect_gang_start(submit_gang(request)).workers; }

  Nodes place_retry(const Nodes& previous_nodes, GangRequest request = {}) {
    for (const WorkerSlots& node : previous_nodes) request.rank_count += node.slot_count;
    request.is_retry = true;
    request.previous_nodes = previous_nodes;
    return place_gang(request);
  }
};

TEST_F(HealthPlacementTest, RetryKeepsUnequalRankCounts) {
  add_workers({2, 2, 2});
  const Nodes nodes{{{1}, 1}, {{2}, 2}, {{3}, 2}};
  EXPECT_EQ(place_retry(nodes), nodes);
}

TEST_F(HealthPlacementTest, RetryReplacesOnlyItsDegradedWorker) {
  add_workers({4, 4, 4, 4, 4, 4});
  scheduler_.set_worker_condition({5}, kDegraded);
  EXPECT_THAT(list_worker_ids(place_retry({{{6}, 4}, {{5}, 4}, {{4}, 4}})), ElementsAre(6, 1, 4));
}

TEST_F(HealthPlacementTest, RetryMovesSmallNodeToKeepRankCounts) {
  add_workers({4, 4, 1});
  scheduler_.set_worker_live({1}, false);
  EXPECT_EQ(place_retry({{{2}, 1}, {{1}, 4}}), (Nodes{{{3}, 1}, {{2}, 4}}));
}

TEST_F(HealthPlacementTest, RetryPreemptsTasksToKeepRankCounts) {
  add_workers({4, 4, 2, 2});
  scheduler_.set_worker_live({1}, false);
  scheduler_.adopt_task(add_job({.priority = -1}), {2});
  EXPECT_EQ(place_retry({{{1}, 4}}), (Nodes{{{2}, 4}}));
}

TEST_F(HealthPlacementTest, KeepsTheRanksOfSurvivorsWhenTwoWorkersReplaceOne) {
  add_workers({4, 4, 4, 2, 2});
  scheduler_.set_worker_live({2}, false);
  EXPECT_THAT(list_worker_ids(place_retry({{{1}, 4}, {{2}, 4}, {{3}, 4}})), ElementsAre(1, 4, 5, 3));
}

TEST_F(HealthPlacementTest, RetryUsesTheOnlySpareForOneOfTwoDegradedWorkers) {
  add_workers({2, 2, 2});
  for (const uint32_t worker_id : {1, 2}) scheduler_.set_worker_condition({worker_id}, kDegraded);
  EXPECT_THAT(list_worker_ids(place_retry({{{1}, 2}, {{2}, 2}})), ElementsAre(1, 3));
}

TEST_F(HealthPlacementTest, RetryLeavesAvoidedWorkerOnlyIfRankCountsStay) {
  add_workers({2, 2, 2, 1, 1});
  EXPECT_EQ(place_retry({{{1}, 2}}, {.avoided_workers = {{1}}}), (Nodes{{{2}, 2}}));
  EXPECT_EQ(place_retry({{{3}, 2}}, {.avoided_workers = {{1}, {3}}}), (Nodes{{{3}, 2}}));
}

TEST_F(HealthPlacementTest, UsesQuarantinedWorkerThatGangCannotAvoid) {
  add_workers({4, 4});
  scheduler_.set_worker_condition({1}, kQuarantined);
  EXPECT_EQ(place_gang({5}), (Nodes{{{1}, 1}, {{2}, 4}}));
}

TEST_F(HealthPlacementTest, AcceptsOnlyDegradedWorkerAfterAvoidanceTimeout) {
  add_workers({4, 4, 4});
  place_gang({4});
  scheduler_.set_worker_condition({2}, kQuarantined);
  scheduler_.set_worker_condition({3}, kDegraded);
  const StageKey stage = submit_gang({4});
  submit_gang({4});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  now_ += 3s;
  EXPECT_THAT(list_worker_ids(expect_gang_start(stage).workers), ElementsAre(3));
}

TEST_F(HealthPlacementTest, OmitsMostSeverelyDegradedWorker) {
  add_workers({4, 4, 4});
  for (const uint32_t worker_id : {1, 2, 3})
    scheduler_.set_worker_condition({worker_id}, {HealthState::kDegraded, 4 - worker_id});
  EXPECT_THAT(list_worker_ids(place_gang({8})), ElementsAre(2, 3));
}

TEST_F(HealthPlacementTest, GangWaitsForUnreachableWorker) {
  add_workers({4, 4});
  scheduler_.set_worker_condition({1}, kUnreachable);
  const StageKey stage = submit_gang({8});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  EXPECT_THAT(scheduler_.get_wait_reason(stage), HasSubstr("their peers cannot reach: 1"));
  scheduler_.set_worker_condition({1}, kQuarantined);
  expect_gang_start(stage);
}

TEST_F(HealthPlacementTest, ReservationMovesFromDegradedWorkerWhenHealthyOneAppears) {
  add_workers({4, 4});
  scheduler_.set_worker_condition({1}, kDegraded);
  const StageKey stage = submit_gang({.rank_count = 8, .is_ready = false, .reserves_slots = true});
  make_decisions();
  add_workers({4});
  EXPECT_THAT(list_worker_ids(make_decisions().reservations.at(0).workers), ElementsAre(3, 2));
  add_workers({1, 4});
  EXPECT_THAT(scheduler_.list_reservation_workers(stage, 1),
              ElementsAre(WorkerId{2}, WorkerId{3}, WorkerId{5}));
}

TEST_F(HealthPlacementTest, GangWithMinimumOmitsOnlySeverelyDegradedAndQuarantinedWorkers) {
  add_workers({4, 4, 4, 4});
  scheduler_.set_worker_condition({1}, kQuarantined);
  scheduler_.set_worker_condition({2}, {HealthState::kDegraded, 2});
  scheduler_.set_worker_condition({3}, kDegraded);
  for (const bool is_retry : {false, true}) {
    const GangPlacement gang = expect_gang_start(
        submit_gang({.rank_count = 16, .is_retry = is_retry, .minimum_rank_count = 2, .shrink_severity = 2}));
    EXPECT_EQ(gang.workers, (Nodes{{{3}, 4}, {{4}, 4}}));
    scheduler_.release_allocation(gang.allocation_id);
  }
}

TEST_F(HealthPlacementTest, GangNeverShrinksBelowMinimum) {
  add_workers({4, 4, 4});
  scheduler_.set_worker_live({2}, false);
  const StageKey stage = submit_gang({.rank_count = 12, .minimum_rank_count = 9});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  EXPECT_THAT(scheduler_.get_wait_reason(stage), HasSubstr("needs 9 slots, but the live workers have 8"));
}

TEST_F(HealthPlacementTest, OnlyRetryShrinksBecauseWorkersAreBusy) {
  add_workers({4, 4});
  place_gang({4});
  submit_gang({.rank_count = 8, .minimum_rank_count = 2});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  EXPECT_EQ(place_retry({{{2}, 4}, {{3}, 4}}, {.minimum_rank_count = 2}), (Nodes{{{2}, 4}}));
}

TEST_F(HealthPlacementTest, TasksUseDegradedWorkerLastAndQuarantinedOneNever) {
  add_workers({1, 1, 1});
  scheduler_.set_worker_condition({1}, kQuarantined);
  scheduler_.set_worker_condition({2}, kDegraded);
  submit_tasks(3);
  EXPECT_THAT(list_worker_ids(make_decisions().processes), ElementsAre(3, 2));
}

TEST_F(HealthPlacementTest, TaskRetryWaitsForAnotherWorkerUntilAvoidanceTimeout) {
  add_workers({1, 1});
  const StageKey stage = submit_tasks(2);
  scheduler_.set_task_retries(stage, {2, {{1}}});
  EXPECT_THAT(list_worker_ids(make_decisions().processes), ElementsAre(2));
  EXPECT_THAT(list_worker_ids(make_decisions(3s).processes), ElementsAre(1));
}

}  // namespace
}  // namespace lockstep
