#include "scheduler/scheduler_fixture.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OpenInputTest : public SchedulerFixture {
 protected:
  static GangRequest make_loading_request(uint32_t rank_count, const RankResources& resources = {}) {
    return {.rank_count = rank_count,
            .is_ready = false,
            .reserves_slots = true,
            .rank_resources = resources,
            .defers_slots = true,
            .can_load = true};
  }

  GangPlacement start_loading(const GangRequest& request, const JobPolicy& policy = {}) {
    GangPlacement placement = expect_gang_start(submit_gang(request, policy));
    EXPECT_EQ(placement.allocation_id.value, 0U);
    return placement;
  }

  void complete_input(const GangPlacement& loading, GangRequest request) {
    request.is_ready = true;
    request.loading_nodes = loading.workers;
    scheduler_.request_gang(loading.stage, request);
  }

  GangPlacement run_loaded_gang(const GangRequest& request, const JobPolicy& policy = {}) {
    const GangPlacement loading = start_loading(request, policy);
    complete_input(loading, request);
    return expect_gang_start(loading.stage);
  }

  StageKey submit_open_gang(uint32_t rank_count) {
    const StageKey stage{add_job().job_id, 1};
    scheduler_.request_gang(stage, {.rank_count = rank_count});
    scheduler_.set_producer_slot_count(stage, 1);
    return stage;
  }
};

TEST_F(OpenInputTest, LoadingGangLendsItsSlotsAndTakesThemInOneStep) {
  add_workers({4, 4});
  const GangRequest request = make_loading_request(8);
  const GangPlacement loading = start_loading(request);
  submit_tasks(8);
  EXPECT_EQ(make_decisions().processes.size(), 8U);
  complete_input(loading, request);
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.evictions.size(), 8U);
  EXPECT_EQ(decisions.gangs.at(0).workers, loading.workers);
  EXPECT_NE(decisions.gangs.at(0).allocation_id.value, 0U);
}

TEST_F(OpenInputTest, LoadsOnThePredecessorsSlotsInsteadOfThoseOfOtherUsersTasks) {
  add_workers({4, 4, 4, 4});
  const JobPolicy pipeline{"beamline", 1};
  const GangRequest request = make_loading_request(8);
  const GangPlacement first = start_loading(request, pipeline);
  submit_tasks(8);
  make_decisions();
  const StageKey stage = submit_gang(request, pipeline);
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  EXPECT_THAT(scheduler_.get_wait_reason(stage), HasSubstr("earlier loading gang"));
  complete_input(first, request);
  const SchedulingDecisions decisions = make_decisions();
  ASSERT_EQ(decisions.gangs.size(), 2U);
  const GangPlacement& second = decisions.gangs[1];
  EXPECT_EQ(second.workers, first.workers);
  EXPECT_THAT(decisions.evictions, IsEmpty());

  complete_input(second, request);
  EXPECT_THAT(make_decisions(1s).gangs, IsEmpty());
  scheduler_.remove_job(first.stage.job_id);
  EXPECT_EQ(expect_gang_start(stage).workers, first.workers);
}

TEST_F(OpenInputTest, ReadyLoadingGangMovesIfItsPredecessorKeepsRunning) {
  add_workers({4, 4});
  const GangRequest request = make_loading_request(4);
  const GangPlacement first = run_loaded_gang(request);
  const GangPlacement other = expect_gang_start(submit_gang({.rank_count = 4}, {"other"}));
  const GangPlacement second = start_loading(request);
  ASSERT_EQ(second.workers, first.workers);
  complete_input(second, request);
  make_decisions();
  EXPECT_THAT(make_decisions(10s).preemptions, IsEmpty());
  scheduler_.remove_job(other.stage.job_id);
  EXPECT_EQ(make_decisions().preemptions.at(0).stage, second.stage);
}

TEST_F(OpenInputTest, ReadyGangUsesTheSlotsOfALoadingGangWithoutPreemptingIt) {
  add_workers({4});
  start_loading(make_loading_request(4));
  submit_gang({.rank_count = 4}, {"other"});
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.gangs.size(), 1U);
  EXPECT_THAT(decisions.preemptions, IsEmpty());
}

TEST_F(OpenInputTest, ReadyGangPreemptsALoadingGangOnlyIfNoOtherGpuIsFree) {
  for (const uint32_t worker_id : {1, 2}) {
    scheduler_.set_worker({worker_id}, {.slot_count = 4, .gpu_count = 1});
    scheduler_.set_worker_live({worker_id}, true);
  }
  const GangPlacement loading = start_loading(make_loading_request(1, {.gpu_count = 1}));
  EXPECT_EQ(scheduler_.get_free_gpu_count(loading.workers[0].worker_id), 0U);
  const GangRequest request{.rank_count = 1, .rank_resources = {.gpu_count = 1}};
  submit_gang(request);
  EXPECT_THAT(make_decisions().preemptions, IsEmpty());
  submit_gang(request, {.priority = -1});
  EXPECT_THAT(make_decisions().gangs, IsEmpty());
  submit_gang(request);
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(decisions.gangs.at(0).workers, loading.workers);
  EXPECT_EQ(decisions.preemptions.at(0).stage, loading.stage);
}

TEST_F(OpenInputTest, LoadingGangSurvivesASuspectWorkerButLeavesADrainingOne) {
  add_workers({4, 4});
  const WorkerId worker_id = start_loading(make_loading_request(4)).workers.at(0).worker_id;
  scheduler_.set_worker_live(worker_id, false);
  EXPECT_THAT(make_decisions(1s).preemptions, IsEmpty());
  scheduler_.set_worker_live(worker_id, true);
  scheduler_.set_worker_draining(worker_id, true);
  EXPECT_EQ(make_decisions(1s).preemptions.size(), 1U);
}

TEST_F(OpenInputTest, GangsNeverTakeTheSlotOfARunningGangsProducers) {
  add_workers({4, 4});
  EXPECT_THAT(scheduler_.check_gang_size(8, {}, {}, 1), HasErrorCode(ErrorCode::kInvalidArgument));
  const StageKey first = submit_open_gang(4);
  submit_open_gang(4);
  expect_gang_start(first);
  submit_gang({.rank_count = 4}, {.priority = 5});
  const StageKey foreign_tasks = submit_tasks(4);
  const SchedulingDecisions borrowed = make_decisions(10s);
  EXPECT_THAT(borrowed.gangs, IsEmpty());
  EXPECT_EQ(count_processes(borrowed, foreign_tasks), 4);
  scheduler_.set_task_demand({first.job_id, 0}, 3);
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(count_processes(decisions, {first.job_id, 0}), 1);
  EXPECT_EQ(decisions.evictions.size(), 1U);
}

TEST_F(OpenInputTest, RunningGangYieldsIfItsProducersLoseTheirLastPossibleSlot) {
  add_workers({4, 1});
  const StageKey stage = submit_open_gang(4);
  EXPECT_THAT(list_worker_ids(expect_gang_start(stage).workers), ElementsAre(1));
  scheduler_.set_worker_live({2}, false);
  EXPECT_THAT(make_decisions().preemptions, IsEmpty());
  EXPECT_EQ(make_decisions(3s).preemptions.at(0).stage, stage);
}

}  // namespace
}  // namespace lockstep
