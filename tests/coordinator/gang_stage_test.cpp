#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

using testing::HasSubstr;

constexpr std::optional<uint64_t> kOutput;

class GangStageTest : public testing::Test {
 protected:
  proto::LaunchGang start_gang() {
    job_id_ = *cluster_.submit_job(
        make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 4, .is_output = true}}));
    return wire_up_gang();
  }

  proto::LaunchGang start_gang_with_input() {
    job_id_ = *cluster_.submit_job(make_job(
        {{.process_count = 1}, {.kind = proto::STAGE_KIND_GANG, .process_count = 4, .input_stages = {0}}}));
    cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "input"}});
    return wire_up_gang();
  }

  proto::LaunchGang wire_up_gang() {
    proto::LaunchGang gang = cluster_.find_gang().value();
    cluster_.pass_start_fence(gang);
    return gang;
  }

  Status commit_state(const proto::LaunchGang& gang, uint64_t sequence_number,
                      std::optional<uint64_t> round) {
    return cluster_.send_commit(gang, cluster_.prepare_commit(gang, sequence_number, round));
  }

  void crash_holders(const proto::Manifest& manifest) {
    for (const uint32_t worker_id : manifest.parts(0).block().worker_ids()) cluster_.crash_worker(worker_id);
    cluster_.advance_time(1s);
  }

  proto::StageInfo get_stage() { return *cluster_.get_job(job_id_).stages().rbegin(); }

  ScriptedCluster cluster_{6, 2};
  uint64_t job_id_ = 0;
};

TEST_F(GangStageTest, ReservedWorkersGetTheStageBeforeItsInputExists) {
  proto::JobSpec spec = make_job(
      {{.process_count = 1}, {.kind = proto::STAGE_KIND_GANG, .process_count = 8, .input_stages = {0}}});
  spec.mutable_stages(1)->set_reserves_slots(true);
  job_id_ = *cluster_.submit_job(spec);
  EXPECT_FALSE(cluster_.find_gang());
  const auto defines_gang = [](const proto::Command& command) {
    return command.define_stage().stage_index() == 1;
  };
  int64_t worker_count = 0;
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id)
    worker_count += std::ranges::count_if(cluster_.get_worker(worker_id).commands, defines_gang);
  EXPECT_EQ(worker_count, 4);
}

TEST(GangLaunchTest, SizeOfTheLaunchCommandsIsLinearInTheNodeCount) {
  constexpr uint32_t kNodeCount = 400;
  ScriptedCluster cluster(kNodeCount, 1);
  ASSERT_OK(
      cluster.submit_job(make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = kNodeCount}})).status());
  size_t size_bytes = 0;
  for (uint32_t worker_id = 1; worker_id <= kNodeCount; ++worker_id)
    size_bytes += cluster.get_worker(worker_id).gangs.begin()->second.ByteSizeLong();
  EXPECT_LT(size_bytes, 200 * kNodeCount);
  RecordProperty("size_bytes", size_bytes);
}

TEST_F(GangStageTest, SpareWithTheProgramTakesTheIndexOfALostNode) {
  const proto::LaunchGang gang = start_gang();
  cluster_.advance_time(2s);
  std::vector<uint32_t> spare_ids;
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id) {
    if (std::ranges::any_of(cluster_.get_worker(worker_id).commands, &proto::Command::has_prefetch_program))
      spare_ids.push_back(worker_id);
  }
  ASSERT_EQ(spare_ids.size(), 1U);
  cluster_.crash_worker(gang.nodes(0).address().worker_id());
  cluster_.advance_time(1s);
  const proto::LaunchGang retry = cluster_.find_gang().value();
  EXPECT_EQ(retry.nodes(0).address().worker_id(), spare_ids[0]);
  EXPECT_EQ(retry.nodes(1).address().worker_id(), gang.nodes(1).address().worker_id());
}

TEST_F(GangStageTest, NodeLeavesItsWorkerOnlyAfterTheSecondKill) {
  const uint32_t worker_id = start_gang().nodes(1).address().worker_id();
  for (const bool should_stay : {true, false}) {
    proto::WorkerEvent event;
    event.mutable_gang_failed()->set_attempt_id(wire_up_gang().attempt_id());
    event.mutable_gang_failed()->mutable_failure()->set_is_killed(true);
    event.mutable_gang_failed()->mutable_failure()->set_reporting_worker_id(worker_id);
    cluster_.send_event(worker_id, event);
    cluster_.advance_time(2s);
    EXPECT_EQ(cluster_.find_gang().value().nodes(1).address().worker_id() == worker_id, should_stay);
  }
}

TEST(UnconfirmedLeaderTest, KeepsAGangWhoseWorkerMayHaveLeftForASuccessor) {
  ScriptedCluster cluster(4, 1, {.get_confirmation_age = [] { return Duration(2s); }});
  ASSERT_OK(cluster.submit_job(make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 4}})).status());
  cluster.pass_start_fence(cluster.find_gang().value());
  cluster.disconnect_worker(2);
  EXPECT_EQ(cluster.get_worker(1).gangs.size(), 1U);
}

TEST_F(GangStageTest, AbortsWithoutStoreButLaunchesOnlyDurableAttempt) {
  const proto::LaunchGang gang = start_gang();
  cluster_.hold_transactions(true);
  cluster_.fail_gang(gang, false);
  EXPECT_TRUE(cluster_.get_worker(gang.nodes(1).address().worker_id()).gangs.empty());
  EXPECT_FALSE(cluster_.find_gang());
  cluster_.hold_transactions(false);
  EXPECT_EQ(cluster_.find_gang().value().attempt_number(), 2);
}

TEST_F(GangStageTest, RejectsNewCommitOfFencedAttemptButConfirmsAppliedOne) {
  const proto::LaunchGang gang = start_gang();
  const proto::CommitGang checkpoint = cluster_.prepare_commit(gang, 1, 10);
  ASSERT_OK(cluster_.send_commit(gang, checkpoint));
  cluster_.fail_gang(gang, false);
  ASSERT_OK(cluster_.fail_over());
  EXPECT_OK(cluster_.send_commit(gang, checkpoint));
  EXPECT_THAT(commit_state(gang, 2, kOutput), HasErrorCode(ErrorCode::kAborted));
  EXPECT_THAT(cluster_.get_output(job_id_, 0), HasErrorCode(ErrorCode::kNotFound));
  EXPECT_EQ(cluster_.find_gang().value().data().restored_round(), 10);
}

TEST_F(GangStageTest, AcknowledgesCommitOnlyAfterUnknownOutcomeIsResolved) {
  const proto::LaunchGang gang = start_gang();
  cluster_.hide_transaction_outcomes(2);
  EXPECT_THAT(commit_state(gang, 1, 10), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(get_stage().acknowledged_round(), 0);
  cluster_.advance_time(300ms);
  EXPECT_EQ(get_stage().acknowledged_round(), 10);
  EXPECT_OK(commit_state(gang, 2, 20));
}

TEST_F(GangStageTest, DeposedLeaderCannotCommit) {
  const proto::LaunchGang gang = start_gang();
  cluster_.elect_successor();
  EXPECT_THAT(commit_state(gang, 1, 10), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_THAT(cluster_.get_stop_reason(), HasErrorCode(ErrorCode::kUnavailable));
  ASSERT_OK(cluster_.fail_over());
  EXPECT_EQ(get_stage().acknowledged_round(), 0);
}

TEST_F(GangStageTest, RejectsCheckpointThatDoesNotCoverTheState) {
  const proto::LaunchGang gang = start_gang();
  proto::CommitGang checkpoint = cluster_.prepare_commit(gang, 1, 10);
  checkpoint.set_expected_key_count(2);
  EXPECT_THAT(cluster_.send_commit(gang, checkpoint), HasErrorCode(ErrorCode::kAborted));
  EXPECT_THAT(get_stage().attempts(0).abort_reason(), HasSubstr("expected_key_count is 2"));
}

TEST_F(GangStageTest, RunningAttemptSurvivesFailover) {
  const proto::LaunchGang gang = start_gang_with_input();
  ASSERT_OK(cluster_.fail_over());
  const proto::CommitGang output = cluster_.prepare_commit(gang, 1, kOutput);
  EXPECT_OK(cluster_.send_commit(gang, output));
  ASSERT_OK(cluster_.fail_over());
  EXPECT_OK(cluster_.send_commit(gang, output));
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(get_stage().attempts_size(), 1);
}

TEST_F(GangStageTest, RunningAttemptSurvivesPauseOfLeader) {
  const proto::LaunchGang gang = start_gang();
  cluster_.pause_leader(20s);
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id) {
    cluster_.disconnect_worker(worker_id);
    cluster_.connect_worker(worker_id);
  }
  EXPECT_OK(commit_state(gang, 1, 10));
}

TEST_F(GangStageTest, FencesAttemptOfSilentWorkerAndNamesIt) {
  const uint32_t worker_id = start_gang().nodes(1).address().worker_id();
  cluster_.get_worker(worker_id).is_silent = true;
  cluster_.advance_time(2s);
  EXPECT_EQ(get_stage().attempts_size(), 1);
  cluster_.advance_time(600ms);
  EXPECT_EQ(get_stage().attempts(0).failed_worker_id(), worker_id);
  EXPECT_EQ(get_stage().attempts(0).failed_rank(), 2);
  const proto::LaunchGang retry = cluster_.find_gang().value();
  for (const proto::GangNode& node : retry.nodes()) EXPECT_NE(node.address().worker_id(), worker_id);
}

TEST_F(GangStageTest, RetryAvoidsBothEndsOfFailedLink) {
  const proto::LaunchGang gang = start_gang();
  const uint32_t reporter_id = gang.nodes(0).address().worker_id();
  const uint32_t suspect_id = gang.nodes(1).address().worker_id();
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(gang.attempt_id());
  event.mutable_gang_failed()->mutable_failure()->set_reporting_worker_id(reporter_id);
  event.mutable_gang_failed()->mutable_failure()->set_suspect_worker_id(suspect_id);
  cluster_.send_event(reporter_id, event);
  const proto::LaunchGang retry = cluster_.find_gang().value();
  for (const proto::GangNode& node : retry.nodes())
    EXPECT_THAT(node.address().worker_id(), testing::Not(testing::AnyOf(reporter_id, suspect_id)));
}

TEST_F(GangStageTest, WaitsForHoldersOfCommittedInputThatCannotBeReproduced) {
  const proto::LaunchGang gang = start_gang_with_input();
  ASSERT_OK(commit_state(gang, 1, 10));
  crash_holders(gang.data().inputs(0));
  cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "different"}});
  cluster_.advance_time(120s);
  EXPECT_THAT(cluster_.get_job(job_id_).wait_reason(), HasSubstr("nondeterministic"));
  for (const uint32_t worker_id : gang.data().inputs(0).parts(0).block().worker_ids())
    cluster_.connect_worker(worker_id);
  EXPECT_EQ(cluster_.find_gang().value().data().restored_round(), 10);
}

TEST_F(GangStageTest, NewLeaderKeepsInputWithOneRemainingReplica) {
  const proto::LaunchGang gang = start_gang_with_input();
  cluster_.crash_worker(gang.data().inputs(0).parts(0).block().worker_ids(1));
  ASSERT_OK(cluster_.fail_over());
  EXPECT_TRUE(cluster_.list_tasks(0).empty());
  EXPECT_TRUE(cluster_.find_gang().has_value());
}

TEST_F(GangStageTest, FencesAttemptAtLaunchDeadline) {
  cluster_.fail_gang(start_gang(), false);
  cluster_.advance_time(CoordinatorOptions().launch_timeout + 1s);
  EXPECT_THAT(get_stage().attempts(1).abort_reason(), HasSubstr("did not launch its ranks"));
  EXPECT_EQ(cluster_.find_gang().value().attempt_number(), 3);
}

TEST_F(GangStageTest, CountsUserFailuresSeparatelyAndAcrossFailover) {
  start_gang();
  for (const bool is_user_failure : {true, false, false, true, true}) {
    const proto::LaunchGang gang = wire_up_gang();
    ASSERT_OK(cluster_.fail_over());
    cluster_.fail_gang(gang, is_user_failure);
  }
  EXPECT_THAT(cluster_.get_job(job_id_).error().message(), HasSubstr("failed in attempt 5: rank 1 failed"));
  EXPECT_EQ(get_stage().attempts(4).log_tail(), "last line");
}

TEST_F(GangStageTest, WaitsForUnreachableCheckpointInsteadOfRestoringOlderOne) {
  const proto::LaunchGang gang = start_gang();
  ASSERT_OK(commit_state(gang, 1, 10));
  const proto::CommitGang checkpoint = cluster_.prepare_commit(gang, 2, 20);
  ASSERT_OK(cluster_.send_commit(gang, checkpoint));
  crash_holders(checkpoint.manifest());
  EXPECT_FALSE(cluster_.find_gang());
  EXPECT_THAT(cluster_.get_job(job_id_).wait_reason(), HasSubstr("checkpoint of round 20"));
  cluster_.connect_worker(checkpoint.manifest().parts(0).block().worker_ids(2));
  EXPECT_EQ(cluster_.find_gang().value().data().restored_round(), 20);
}

TEST_F(GangStageTest, ResumesWithPublishedInputAfterPowerLoss) {
  const proto::LaunchGang gang = start_gang_with_input();
  ASSERT_OK(commit_state(gang, 1, 10));
  cluster_.hold_transactions(true);
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id) cluster_.crash_worker(worker_id);
  ASSERT_OK(cluster_.fail_over());
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id) cluster_.connect_worker(worker_id);
  const proto::GangData data = cluster_.find_gang().value().data();
  EXPECT_EQ(data.restored_round(), 10);
  EXPECT_EQ(data.inputs(0).parts(0).block().id().unique_id(),
            gang.data().inputs(0).parts(0).block().id().unique_id());
  EXPECT_TRUE(cluster_.list_tasks(0).empty());
}

TEST_F(GangStageTest, ResumesWithRecomputedInputOfEqualContent) {
  const proto::LaunchGang gang = start_gang_with_input();
  ASSERT_OK(commit_state(gang, 1, 10));
  crash_holders(gang.data().inputs(0));
  cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "input"}});
  EXPECT_EQ(cluster_.find_gang().value().data().restored_round(), 10);
}

TEST_F(GangStageTest, NeverResumesWithRecomputedInputOfOtherContent) {
  const proto::LaunchGang gang = start_gang_with_input();
  ASSERT_OK(commit_state(gang, 1, 10));
  crash_holders(gang.data().inputs(0));
  cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "other"}});
  EXPECT_FALSE(cluster_.find_gang());
  EXPECT_THAT(cluster_.get_job(job_id_).wait_reason(), HasSubstr("nondeterministic"));
  cluster_.connect_worker(gang.data().inputs(0).parts(0).block().worker_ids(1));
  EXPECT_EQ(cluster_.find_gang().value().data().restored_round(), 10);
}

TEST_F(GangStageTest, KeepsOnlyTheOutputBlocksAfterSuccess) {
  const proto::LaunchGang fenced_gang = start_gang();
  ASSERT_OK(commit_state(fenced_gang, 1, 10));
  cluster_.prepare_commit(fenced_gang, 2, 20);
  cluster_.fail_gang(fenced_gang, false);
  ASSERT_OK(commit_state(wire_up_gang(), 1, kOutput));
  cluster_.advance_time(20s);
  EXPECT_EQ(cluster_.count_replicas(), 3);
  EXPECT_EQ(cluster_.get_output(job_id_, 0)->workers_size(), 3);
}

TEST_F(GangStageTest, StopsWhenStoreHasLostAnAcknowledgedCommit) {
  const proto::LaunchGang gang = start_gang();
  const MemoryDatabase old_database = cluster_.get_database();
  ASSERT_OK(commit_state(gang, 1, 10));
  cluster_.get_database() = old_database;
  ASSERT_OK(cluster_.fail_over());
  EXPECT_THAT(cluster_.get_stop_reason(), HasError(ErrorCode::kDataLoss, "lost acknowledged writes"));
  EXPECT_THAT(cluster_.fail_over(), HasError(ErrorCode::kDataLoss, "coordinator/rollback"));
}

}  // namespace
}  // namespace lockstep
