#include "scheduler/scheduler_fixture.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

using PlacementTest = SchedulerFixture;

TEST_F(PlacementTest, PacksGangOntoFewestUnequalWorkers) {
  add_workers({2, 16, 4, 8, 3});
  EXPECT_THAT(expect_gang_start(submit_gang({27})).workers,
              ElementsAre(WorkerSlots{{2}, 16}, WorkerSlots{{4}, 8}, WorkerSlots{{5}, 3}));
}

TEST_F(PlacementTest, PacksTasksOntoPartlyUsedWorkers) {
  add_workers({2, 2, 2});
  submit_tasks(4);
  const auto tasks = make_decisions().processes;
  ASSERT_THAT(list_worker_ids(tasks), ElementsAre(1, 1, 2, 2));
  release_tasks(std::span(tasks).first(3));
  submit_tasks(1);
  EXPECT_THAT(list_worker_ids(make_decisions().processes), ElementsAre(2));
}

TEST_F(PlacementTest, UsesOnlyWorkersWithAllRequiredLabels) {
  add_workers({4}, {"gpu"});
  add_workers({1}, {"gpu", "beamline", "ssd"});
  const StageKey stage = submit_tasks(3, {.required_labels = {"gpu", "beamline"}});
  EXPECT_THAT(list_worker_ids(make_decisions().processes), ElementsAre(2));
  EXPECT_EQ(scheduler_.get_wait_reason(stage),
            "2 tasks are waiting for free slots with labels 'gpu', 'beamline'");
}

TEST_F(PlacementTest, RefusesOnlyGangThatExceedsConfiguredSlots) {
  add_workers({4, 4});
  scheduler_.set_worker_live({2}, false);
  EXPECT_OK(scheduler_.check_gang_size(8, {}));
  EXPECT_THAT(scheduler_.check_gang_size(9, {}), HasError(ErrorCode::kInvalidArgument, "9 exceeds the 8"));
  EXPECT_THAT(scheduler_.check_gang_size(1, {"gpu"}), HasError(ErrorCode::kInvalidArgument, "'gpu'"));
}

TEST_F(PlacementTest, SkipsLostAndDrainingWorkers) {
  add_workers({1, 1, 1});
  scheduler_.set_worker_live({1}, false);
  scheduler_.set_worker_draining({2}, true);
  submit_tasks(3);
  EXPECT_THAT(list_worker_ids(make_decisions().processes), ElementsAre(3));
  scheduler_.set_worker_draining({2}, false);
  EXPECT_THAT(list_worker_ids(make_decisions().processes), ElementsAre(2));
}

TEST_F(PlacementTest, SpreadsServicesOverFullWorkers) {
  add_workers({1, 1, 1});
  expect_gang_start(submit_gang({3}));
  const StageKey stage = add_job();
  scheduler_.adopt_service(stage, {3});
  scheduler_.set_service_demand(stage, 5);
  EXPECT_THAT(list_worker_ids(make_decisions().processes), UnorderedElementsAre(1, 1, 2, 2, 3));
  EXPECT_EQ(scheduler_.get_used_slot_count(stage.job_id), 0U);
}

TEST_F(PlacementTest, OvercommittedWorkerGetsNoWork) {
  add_workers({2});
  const StageKey stage = add_job();
  const AllocationId gang = scheduler_.adopt_gang(stage, {{{1}, 2}});
  scheduler_.adopt_task({stage.job_id, 1}, {1});
  const StageKey urgent = submit_gang({1}, {.priority = 1});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  scheduler_.release_allocation(gang);
  expect_gang_start(urgent);
}

TEST_F(PlacementTest, WaitEndsWithTimeoutAndReason) {
  add_workers({4, 4});
  scheduler_.set_worker_live({2}, false);
  const StageKey stage = submit_gang({8}, {.queue_timeout = 10s});
  make_decisions();
  EXPECT_THAT(make_decisions(9s).timeouts, IsEmpty());
  const auto timeouts = make_decisions(2s).timeouts;
  ASSERT_EQ(timeouts.size(), 1U);
  EXPECT_THAT(timeouts[0].wait_reason, HasSubstr("needs 8 slots, but the live workers have 4"));
  EXPECT_EQ(scheduler_.get_wait_reason(stage), "");
}

TEST_F(PlacementTest, JobThatRunsTasksDoesNotTimeOut) {
  add_workers({1});
  submit_tasks(2, {.queue_timeout = 10s});
  make_decisions();
  EXPECT_THAT(make_decisions(1h).timeouts, IsEmpty());
}

}  // namespace
}  // namespace lockstep
