#include "proto/account.pb.h"
#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr GangProgress kHasCheckpoint{.has_checkpoint = true};

class PreemptionTest : public SchedulerFixture {
 protected:
  /// Each account has the one user of its name.
  void set_guarantees(const std::map<std::string, uint32_t>& slot_counts) {
    proto::AccountsRecord record;
    for (const auto& [name, slot_count] : slot_counts) {
      proto::Account& account = *record.add_accounts();
      account.set_name(name);
      account.add_users(name);
      account.set_guaranteed_slot_count(slot_count);
    }
    scheduler_.set_accounts(record);
  }

  GangPlacement run_gang(uint32_t rank_count, GangProgress progress = {}, const JobPolicy& policy = {}) {
    return expect_gang_start(submit_gang({.rank_count = rank_count, .progress = progress}, policy));
  }

  std::vector<StageKey> list_preemptions(Duration elapsed = {}) {
    std::vector<StageKey> stages;
    for (const GangPreemption& preemption : make_decisions(elapsed).preemptions)
      stages.push_back(preemption.stage);
    return stages;
  }

  static uint32_t count_ranks(const GangPlacement& placement) {
    uint32_t count = 0;
    for (const WorkerSlots& node : placement.workers) count += node.slot_count;
    return count;
  }

  static GangRequest make_range(uint32_t minimum_count, uint32_t maximum_count) {
    return {.rank_count = maximum_count, .minimum_rank_count = minimum_count, .shrinks_at_once = true};
  }

  static GangRequest make_loading_request(uint32_t rank_count) {
    return {.rank_count = rank_count,
            .is_ready = false,
            .reserves_slots = true,
            .defers_slots = true,
            .can_load = true};
  }

  void complete_input(const GangPlacement& loading) {
    GangRequest request = make_loading_request(count_ranks(loading));
    request.is_ready = true;
    request.loading_nodes = loading.workers;
    scheduler_.request_gang(loading.stage, request);
  }
};

TEST_F(PreemptionTest, WithoutAnAccountNeedsACheckpointOrANegativePriority) {
  add_workers({2, 2, 2});
  run_gang(2);
  const StageKey saving = run_gang(2, kHasCheckpoint).stage;
  const StageKey negative = run_gang(2, {}, {.priority = -1}).stage;
  const StageKey too_large = submit_gang({6}, {.priority = 100});
  EXPECT_THAT(list_preemptions(), IsEmpty());
  scheduler_.remove_job(too_large.job_id);
  submit_gang({4}, {.priority = 1});
  EXPECT_THAT(list_preemptions(), UnorderedElementsAre(saving, negative));
}

TEST_F(PreemptionTest, TakesFreeSlotsThenTasksThenTheGangThatLosesLeast) {
  add_workers({10});
  set_guarantees({{"scan", 0}});
  const StageKey unsaved = run_gang(2).stage;
  run_gang(2, kHasCheckpoint);
  make_decisions(60s);
  const GangPlacement recent = run_gang(2, kHasCheckpoint);
  submit_tasks(2);
  make_decisions();
  const StageKey scan = submit_gang({6}, {"scan", 1});
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_THAT(decisions.evictions, IsEmpty());
  ASSERT_EQ(decisions.preemptions.size(), 1U);
  EXPECT_EQ(decisions.preemptions[0].stage, recent.stage);
  scheduler_.release_allocation(recent.allocation_id);
  scheduler_.request_gang(recent.stage, {.rank_count = 2, .is_retry = true});
  expect_gang_start(scan);
  submit_gang({2}, {"scan", 1});
  EXPECT_THAT(list_preemptions(), ElementsAre(testing::Ne(unsaved)));
}

TEST_F(PreemptionTest, PreemptsNoGangThatALargerVictimMakesSuperfluous) {
  add_workers({5});
  const StageKey large = run_gang(4, kHasCheckpoint).stage;
  make_decisions(60s);
  run_gang(1, kHasCheckpoint);
  submit_gang({4}, {.priority = 1});
  EXPECT_THAT(list_preemptions(), ElementsAre(large));
}

TEST_F(PreemptionTest, PreemptsTheGangThatHoldsTheGpu) {
  scheduler_.set_worker({1}, {.slot_count = 4, .gpu_count = 1});
  scheduler_.set_worker_live({1}, true);
  const GangRequest request{.rank_count = 1, .rank_resources = {.gpu_count = 1}};
  const StageKey holder = expect_gang_start(submit_gang(request, {.priority = -1})).stage;
  run_gang(2, kHasCheckpoint, {.priority = -1});
  submit_gang(request);
  EXPECT_THAT(list_preemptions(), ElementsAre(holder));
}

TEST_F(PreemptionTest, WaitsOnlyForACheckpointThatIsDueWithinASecond) {
  add_workers({3});
  const StageKey slow = run_gang(1).stage;
  make_decisions(10s);
  const StageKey punctual = run_gang(1).stage;
  const StageKey late = run_gang(1).stage;
  make_decisions(500ms);
  for (const StageKey stage : {slow, punctual, late}) scheduler_.record_gang_checkpoint(stage);
  const StageKey scan = submit_gang({3}, {.priority = 1});
  EXPECT_THAT(list_preemptions(100ms), ElementsAre(slow));
  EXPECT_THAT(scheduler_.get_wait_reason(scan), HasSubstr("at their next checkpoint"));
  scheduler_.remove_job(slow.job_id);
  EXPECT_THAT(list_preemptions(400ms), IsEmpty());
  scheduler_.record_gang_checkpoint(punctual);
  EXPECT_THAT(list_preemptions(), ElementsAre(punctual));
  scheduler_.remove_job(punctual.job_id);
  EXPECT_THAT(list_preemptions(600ms), ElementsAre(late));
}

TEST_F(PreemptionTest, ProtectsGangsWithoutProgressOnTheSlotsThatNoAccountGuarantees) {
  add_workers({8});
  set_guarantees({{"scan", 0}, {"idle", 4}});
  std::vector<StageKey> gangs;
  for (int index = 0; index < 4; ++index) gangs.push_back(run_gang(2, {.preemption_count = 3}).stage);
  const StageKey large = submit_gang({6}, {"scan", 1});
  EXPECT_THAT(list_preemptions(), IsEmpty());
  scheduler_.request_gang(large, {4});
  EXPECT_THAT(list_preemptions(), UnorderedElementsAre(gangs[2], gangs[3]));
}

TEST_F(PreemptionTest, OnlyAGuaranteeOverridesTheProtectionOfALargeGang) {
  add_workers({4});
  set_guarantees({{"scan", 1}});
  const StageKey large = run_gang(4, {.preemption_count = 3}).stage;
  const StageKey scan = submit_gang({2}, {"scan", 1});
  EXPECT_THAT(list_preemptions(), IsEmpty());
  scheduler_.request_gang(scan, {1});
  EXPECT_THAT(list_preemptions(), ElementsAre(large));
}

TEST_F(PreemptionTest, NoPriorityOfAnotherAccountTakesGuaranteedSlots) {
  add_workers({6});
  set_guarantees({{"a", 4}, {"b", 0}});
  run_gang(2, kHasCheckpoint, {"a", -5});
  submit_tasks(4, {"a", -5});
  make_decisions();
  const StageKey stage = submit_gang({3}, {"b", 100});
  const SchedulingDecisions decisions = make_decisions(10s);
  EXPECT_TRUE(decisions.gangs.empty() && decisions.preemptions.empty() && decisions.evictions.empty());
  scheduler_.request_gang(stage, {2});
  EXPECT_EQ(make_decisions().evictions.size(), 2U);
}

TEST_F(PreemptionTest, GuaranteeTakesSlotsFromAnyPriorityAndEndsWithItsAccount) {
  add_workers({4});
  const StageKey other = run_gang(4, {}, {"b", 100}).stage;
  set_guarantees({{"a", 2}});
  submit_gang({2}, {"a", -5});
  EXPECT_THAT(list_preemptions(), ElementsAre(other));
  set_guarantees({});
  EXPECT_THAT(list_preemptions(), IsEmpty());
}

TEST_F(PreemptionTest, HigherPriorityPreemptsItsOwnAccountsGuaranteedWork) {
  add_workers({4});
  set_guarantees({{"a", 2}});
  const StageKey reprocessing = run_gang(2, {}, {"a", 0}).stage;
  submit_gang({4}, {"a", 1});
  EXPECT_THAT(list_preemptions(), ElementsAre(reprocessing));
}

TEST_F(PreemptionTest, GuaranteedTasksEvictTasksAtOnceAndPreemptGangsAfterASecond) {
  add_workers({4});
  set_guarantees({{"a", 3}});
  const GangPlacement gang = run_gang(3, {}, {"b", 5});
  submit_tasks(5, {"b", 5});
  make_decisions();
  const StageKey tasks = submit_tasks(10, {"a"});
  const SchedulingDecisions decisions = make_decisions();
  EXPECT_EQ(count_processes(decisions, tasks), 1);
  EXPECT_THAT(decisions.preemptions, IsEmpty());
  EXPECT_THAT(list_preemptions(1s), ElementsAre(gang.stage));
  scheduler_.release_allocation(gang.allocation_id);
  EXPECT_EQ(count_processes(make_decisions(), tasks), 2);
}

TEST_F(PreemptionTest, RangePreemptsOnlyForMuchMoreRanks) {
  add_workers({8});
  const StageKey small = run_gang(2, kHasCheckpoint).stage;
  const GangPlacement first = expect_gang_start(submit_gang(make_range(1, 8), {.priority = 1}));
  EXPECT_EQ(count_ranks(first), 6U);
  submit_gang(make_range(1, 8), {.priority = 1});
  EXPECT_THAT(list_preemptions(), ElementsAre(small));
}

TEST_F(PreemptionTest, GangBeyondItsGuaranteeShrinksForAnotherGuarantee) {
  add_workers({10});
  set_guarantees({{"a", 2}, {"b", 3}});
  const GangPlacement first = expect_gang_start(submit_gang(make_range(1, 10), {"a", 1}));
  EXPECT_EQ(count_ranks(first), 10U);
  submit_gang(make_range(1, 10), {"b", 1});
  EXPECT_THAT(list_preemptions(), ElementsAre(first.stage));
  scheduler_.release_allocation(first.allocation_id);
  GangRequest retry = make_range(1, 10);
  retry.is_retry = true;
  scheduler_.request_gang(first.stage, retry);
  const SchedulingDecisions decisions = make_decisions();
  ASSERT_EQ(decisions.gangs.size(), 2U);
  for (const GangPlacement& gang : decisions.gangs)
    EXPECT_GE(count_ranks(gang), gang.stage == first.stage ? 2U : 3U);
  EXPECT_THAT(list_preemptions(10s), IsEmpty());
}

TEST_F(PreemptionTest, GangRestartsWithMoreRanksOnlyIfItThenEndsSooner) {
  for (const double completed_fraction : {0.1, 0.6}) {
    if (worker_count_ == 0) add_workers({8});
    const StageKey blocker = run_gang(6).stage;
    const StageKey stage = expect_gang_start(submit_gang(make_range(1, 8))).stage;
    scheduler_.record_gang_progress(stage, 0, 8);
    make_decisions(1s);
    scheduler_.record_gang_progress(stage, completed_fraction, 8);
    EXPECT_THAT(list_preemptions(100ms), IsEmpty());
    scheduler_.remove_job(blocker.job_id);
    EXPECT_EQ(list_preemptions(100ms).size(), completed_fraction < 0.5 ? 1U : 0U);
    scheduler_.remove_job(stage.job_id);
  }
}

TEST_F(PreemptionTest, WaitsForAGangThatEndsWithinASecond) {
  add_workers({1});
  const StageKey stage = run_gang(1, kHasCheckpoint).stage;
  scheduler_.record_gang_progress(stage, 0);
  make_decisions(9500ms);
  scheduler_.record_gang_progress(stage, 0.95);
  submit_gang({1}, {.priority = 1});
  EXPECT_THAT(list_preemptions(), IsEmpty());
  EXPECT_THAT(list_preemptions(1s), ElementsAre(stage));
}

TEST_F(PreemptionTest, TenGangsLoadAtOnceAndEachStartsWhenItsInputIsComplete) {
  add_workers({4, 4, 4, 4});
  std::vector<GangPlacement> attempts;
  std::map<WorkerId, int> attempt_counts;
  for (int index = 0; index < 10; ++index) {
    attempts.push_back(expect_gang_start(submit_gang(make_loading_request(8), {std::to_string(index), 1})));
    for (const WorkerSlots& node : attempts.back().workers) ++attempt_counts[node.worker_id];
  }
  EXPECT_THAT(attempt_counts, testing::Each(testing::Pair(testing::_, 5)));
  for (; !attempts.empty(); attempts.pop_back()) {
    complete_input(attempts.back());
    EXPECT_EQ(expect_gang_start(attempts.back().stage).workers, attempts.back().workers);
    scheduler_.remove_job(attempts.back().stage.job_id);
  }
}

TEST_F(PreemptionTest, PreemptibleGangUsesAReservationUntilItsInputIsComplete) {
  add_workers({4, 4});
  const GangPlacement scan = expect_gang_start(submit_gang(make_loading_request(8), {"scan", 1}));
  const StageKey whole_cluster = submit_gang({.rank_count = 8, .progress = kHasCheckpoint});
  const GangPlacement borrower = run_gang(7, kHasCheckpoint);
  EXPECT_THAT(scheduler_.get_wait_reason(whole_cluster), HasSubstr("would leave none to the input"));
  complete_input(scan);
  EXPECT_THAT(list_preemptions(), ElementsAre(borrower.stage));
  scheduler_.release_allocation(borrower.allocation_id);
  EXPECT_EQ(expect_gang_start(scan.stage).workers, scan.workers);
}

TEST_F(PreemptionTest, ProducersOfALoadingGangPreemptAGangThatHoldsEverySlot) {
  add_workers({4});
  const StageKey other = run_gang(4, kHasCheckpoint).stage;
  const StageKey gang{add_job({"scan", 1}).job_id, 1};
  scheduler_.request_gang(gang, make_loading_request(2));
  expect_gang_start(gang);
  scheduler_.set_task_demand({gang.job_id, 0}, 1);
  EXPECT_THAT(list_preemptions(), ElementsAre(other));
}

TEST_F(PreemptionTest, BorrowerOfAReservationEvictsNoTaskOfItsOwnPriority) {
  add_workers({4});
  submit_tasks(4);
  make_decisions();
  expect_gang_start(submit_gang(make_loading_request(4), {"scan", 1}));
  submit_gang({.rank_count = 2, .progress = kHasCheckpoint});
  EXPECT_THAT(make_decisions().evictions, IsEmpty());
}

}  // namespace
}  // namespace lockstep
