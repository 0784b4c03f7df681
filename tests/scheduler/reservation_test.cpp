#include <random>

#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ReservationTest : public SchedulerFixture {
 protected:
  /// Returns the gang, which is stage 1 of its job.
  StageKey submit_scan(uint32_t rank_count, const JobPolicy& policy = {.user = "scan"}) {
    const StageKey gang{add_job(policy).job_id, 1};
    scheduler_.request_gang(gang, {.rank_count = rank_count, .is_ready = false, .reserves_slots = true});
    return gang;
  }

  void replace_random_tasks(std::vector<ProcessPlacement>& tasks, int replacement_count) {
    for (int index = 0; index < replacement_count; ++index) {
      ProcessPlacement& task = tasks[random_() % tasks.size()];
      scheduler_.release_allocation(task.allocation_id);
      scheduler_.set_task_demand(task.stage, 1);
      task = make_decisions().processes.at(0);
    }
  }

  std::mt19937 random_{1};
};

TEST_F(ReservationTest, LendsNoSlotToAProtectedTask) {
  add_workers({4, 1});
  submit_scan(4);
  make_decisions();
  const StageKey stage = submit_tasks(3);
  scheduler_.set_task_retries(stage, {.protected_task_count = 2});
  const std::vector<ProcessPlacement> tasks = make_decisions().processes;
  const auto is_borrowed = testing::Field(&ProcessPlacement::is_borrowed, true);
  ASSERT_THAT(tasks, ElementsAre(testing::Not(is_borrowed), is_borrowed));
  scheduler_.release_allocation(tasks[0].allocation_id);
  EXPECT_THAT(make_decisions().processes, ElementsAre(testing::Not(is_borrowed)));
}

TEST_F(ReservationTest, ProtectedTasksDelayNoLaterStageOfTheirUser) {
  add_workers({2});
  submit_scan(2);
  scheduler_.set_task_retries(submit_tasks(1), {.protected_task_count = 1});
  const StageKey later = submit_tasks(1);
  EXPECT_THAT(make_decisions().processes, ElementsAre(testing::Field(&ProcessPlacement::stage, later)));
}

TEST_F(ReservationTest, ProtectedTaskBorrowsFromAHigherPriorityIfNoOtherSlotExists) {
  add_workers({2});
  submit_scan(2, {.priority = 1});
  scheduler_.set_task_retries(submit_tasks(1), {.protected_task_count = 1});
  EXPECT_EQ(make_decisions().processes.size(), 1U);
}

TEST_F(ReservationTest, HoldsSlotsAgainstGangsThatItCouldNotPreempt) {
  add_workers({4, 4});
  const StageKey scan = submit_scan(6, {.priority = 1});
  submit_gang({4});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  EXPECT_THAT(scheduler_.get_wait_reason(scan), HasSubstr("has reserved 6 slots"));
  scheduler_.request_gang(scan, {6});
  expect_gang_start(scan);
}

TEST_F(ReservationTest, OnlyOneIncompleteReservationHoldsSlots) {
  add_workers({8});
  submit_scan(5);
  const StageKey second = submit_scan(5);
  const StageKey third = submit_scan(5);
  make_decisions();
  EXPECT_THAT(scheduler_.get_wait_reason(second), HasSubstr("3 of 5"));
  EXPECT_THAT(scheduler_.get_wait_reason(third), HasSubstr("behind"));
}

TEST_F(ReservationTest, ProducerTasksEvictOtherJobsBorrowers) {
  add_workers({4});
  const StageKey producer{submit_scan(4).job_id, 0};
  submit_tasks(10);
  ASSERT_EQ(make_decisions().processes.size(), 4U);
  scheduler_.set_task_demand(producer, 3);
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.evictions.size(), 3U);
  EXPECT_EQ(count_processes(decisions, producer), 3);
}

class InterruptedReservationTest : public ReservationTest, public testing::WithParamInterface<bool> {};

TEST_P(InterruptedReservationTest, GangStillEvictsItsBorrowers) {
  const bool is_drain = GetParam();
  add_workers({2, 2});
  const StageKey scan = submit_scan(4);
  submit_tasks(4);
  const std::vector<ProcessPlacement> borrowers = make_decisions().processes;
  ASSERT_EQ(std::ranges::count_if(borrowers, &ProcessPlacement::is_borrowed), 4);
  for (const bool is_available : {false, true}) {
    scheduler_.set_worker_draining(borrowers[0].worker_id, is_drain && !is_available);
    scheduler_.set_worker_live(borrowers[0].worker_id, is_drain || is_available);
    make_decisions();
  }
  scheduler_.request_gang(scan, {.rank_count = 4, .reserves_slots = true});
  EXPECT_EQ(make_decisions().gangs.size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(PauseOrDrain, InterruptedReservationTest, testing::Bool());

TEST_F(ReservationTest, DoesNotBlockProducerGang) {
  add_workers({4});
  const StageKey producer{submit_scan(4).job_id, 0};
  make_decisions();
  scheduler_.request_gang(producer, {3});
  expect_gang_start(producer);
}

TEST_F(ReservationTest, PreemptsOnlyWhenGangStarts) {
  add_workers({4});
  submit_tasks(4);
  make_decisions();
  const StageKey scan = submit_scan(4, {.priority = 1});
  EXPECT_THAT(make_decisions().evictions, IsEmpty());
  scheduler_.request_gang(scan, {4});
  EXPECT_EQ(make_decisions().evictions.size(), 4U);
}

TEST_F(ReservationTest, ReplacesLostWorker) {
  add_workers({4, 4, 4});
  const StageKey scan = submit_scan(8, {.priority = 1});
  make_decisions();
  scheduler_.set_worker_live({1}, false);
  submit_gang({4});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  scheduler_.request_gang(scan, {8});
  EXPECT_THAT(list_worker_ids(expect_gang_start(scan).workers), ElementsAre(2, 3));
}

TEST_F(ReservationTest, UsesWholeWorkersOfBusyCluster) {
  add_workers(std::vector<uint32_t>(1400, 8));
  submit_tasks(7840);
  auto tasks = make_decisions().processes;
  replace_random_tasks(tasks, 20'000);
  const StageKey scan = submit_scan(3200);
  replace_random_tasks(tasks, 4000);
  scheduler_.request_gang(scan, {3200});
  EXPECT_EQ(expect_gang_start(scan).workers.size(), 400U);
}

TEST_F(ReservationTest, MovesToTheWholeWorkersOfAnEndedGang) {
  add_workers({4, 2, 1, 1});
  const GangPlacement first = expect_gang_start(submit_gang({.rank_count = 4}));
  const StageKey second = submit_scan(4);
  make_decisions();
  scheduler_.release_allocation(first.allocation_id);
  make_decisions();
  scheduler_.request_gang(second, {.rank_count = 4, .reserves_slots = true});
  EXPECT_THAT(list_worker_ids(expect_gang_start(second).workers), ElementsAre(1));
}

TEST_F(ReservationTest, ConcentratesOnFragmentedClusterAsTasksEnd) {
  add_workers(std::vector<uint32_t>(1400, 8));
  submit_tasks(11'200);
  auto tasks = make_decisions().processes;
  std::shuffle(tasks.begin(), tasks.end(), random_);
  release_tasks(std::span(tasks).subspan(7840));
  tasks.resize(7840);
  const GangPlacement immediate = expect_gang_start(submit_gang({3200}));
  scheduler_.release_allocation(immediate.allocation_id);

  const StageKey scan = submit_scan(3200);
  replace_random_tasks(tasks, 4000);
  scheduler_.request_gang(scan, {3200});
  const size_t worker_count = expect_gang_start(scan).workers.size();
  RecordProperty("immediate_worker_count", static_cast<int>(immediate.workers.size()));
  RecordProperty("reserved_worker_count", static_cast<int>(worker_count));
  EXPECT_LT(worker_count, immediate.workers.size() / 2);
}

}  // namespace
}  // namespace lockstep
