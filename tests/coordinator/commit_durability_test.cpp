// A commit is acknowledged only while all of its blocks are durable, and durable data is awaited.
#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

using testing::HasSubstr;

class CommitDurabilityTest : public testing::Test {
 protected:
  proto::LaunchGang wire_up_gang() {
    proto::LaunchGang gang = cluster_.find_gang().value();
    cluster_.pass_start_fence(gang);
    return gang;
  }

  proto::LaunchGang start_gang() {
    job_id_ = *cluster_.submit_job(
        make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 1, .is_output = true}}));
    return wire_up_gang();
  }

  static uint32_t get_other_worker_id(uint32_t worker_id) { return worker_id % 3 + 1; }

  ScriptedCluster cluster_{/*worker_count=*/3};
  uint64_t job_id_ = 0;
};

TEST_F(CommitDurabilityTest, GangOutputWaitsForItsThirdReplica) {
  const proto::LaunchGang gang = start_gang();
  const proto::CommitGang commit = cluster_.prepare_commit(gang, 1, std::nullopt);
  const uint32_t holder_id = get_other_worker_id(gang.nodes(0).address().worker_id());
  cluster_.advance_time(100ms);
  cluster_.crash_worker(holder_id);
  cluster_.get_worker(holder_id).blocks.clear();
  EXPECT_THAT(cluster_.send_commit(gang, commit), HasError(ErrorCode::kUnavailable, "no answer"));
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_RUNNING);

  cluster_.connect_worker(holder_id);
  cluster_.advance_time(2s);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(cluster_.count_replicas(), 3);
}

TEST_F(CommitDurabilityTest, CommitWithoutEnoughWorkersFailsItsAttemptAfterTheTimeout) {
  const proto::LaunchGang gang = start_gang();
  const proto::CommitGang commit = cluster_.prepare_commit(gang, 1, 1);
  cluster_.advance_time(100ms);
  cluster_.crash_worker(get_other_worker_id(gang.nodes(0).address().worker_id()));
  EXPECT_FALSE(cluster_.send_commit(gang, commit).ok());
  cluster_.advance_time(61s);
  const proto::StageInfo stage = cluster_.get_job(job_id_).stages(0);
  EXPECT_EQ(stage.acknowledged_round(), 0);
  EXPECT_THAT(stage.attempts(0).abort_reason(), HasSubstr("replicas"));
}

TEST_F(CommitDurabilityTest, CheckpointWithoutReplicasDoesNotReplaceItsPredecessor) {
  const proto::LaunchGang gang = start_gang();
  ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, 1)));
  proto::CommitGang commit = cluster_.prepare_commit(gang, 2, 2);
  commit.mutable_manifest()->mutable_parts(0)->mutable_block()->mutable_id()->set_unique_id(999'999);
  EXPECT_THAT(cluster_.send_commit(gang, commit), HasErrorCode(ErrorCode::kAborted));
  cluster_.advance_time(15s);
  EXPECT_EQ(cluster_.find_gang().value().data().restored_round(), 1);
}

TEST_F(CommitDurabilityTest, TaskOutputWaitsForItsThirdReplica) {
  job_id_ = *cluster_.submit_job(make_job({{.process_count = 2, .is_output = true}}));
  const std::vector<RunningTask> tasks = cluster_.list_tasks(0);
  cluster_.finish_task(tasks.at(0), {{0, "output"}});
  const uint32_t holder_id = get_other_worker_id(tasks.at(1).worker_id);
  cluster_.crash_worker(holder_id);
  cluster_.get_worker(holder_id).blocks.clear();
  cluster_.finish_task(tasks.at(1));
  cluster_.advance_time(2s);
  EXPECT_THAT(cluster_.get_job(job_id_).wait_reason(), HasSubstr("3 failure domains"));
  EXPECT_THAT(cluster_.get_output(job_id_, 0), HasErrorCode(ErrorCode::kNotFound));

  cluster_.connect_worker(holder_id);
  cluster_.advance_time(12s);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_SUCCEEDED);
}

TEST_F(CommitDurabilityTest, OutputThatCannotBeCopiedFailsAfterTheQueueTimeout) {
  proto::JobSpec spec = make_job({{.process_count = 2, .is_output = true}});
  spec.set_queue_timeout_seconds(30);
  job_id_ = *cluster_.submit_job(spec);
  const std::vector<RunningTask> tasks = cluster_.list_tasks(0);
  cluster_.finish_task(tasks.at(0), {{0, "output"}});
  cluster_.crash_worker(get_other_worker_id(tasks.at(1).worker_id));
  cluster_.finish_task(tasks.at(1));
  cluster_.advance_time(29s);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_RUNNING);
  cluster_.advance_time(3s);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_FAILED);
  EXPECT_THAT(cluster_.get_job(job_id_).error().message(), HasSubstr("needs replicas in 3 failure domains"));
}

TEST(LateWorkerTest, DivergedAncestorDoesNotFailAJobWhoseReplicatedInputReturns) {
  ScriptedCluster cluster(/*worker_count=*/5);
  const uint64_t job_id = *cluster.submit_job(
      make_job({{.process_count = 1},
                {.input_stages = {0}},
                {.kind = proto::STAGE_KIND_GANG, .process_count = 1, .input_stages = {1}}}));
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "random"}});
  cluster.finish_task(cluster.list_tasks(1).at(0), {{0, "input"}});
  const proto::LaunchGang gang = cluster.find_gang().value();
  cluster.pass_start_fence(gang);
  proto::CommitGang commit = cluster.prepare_commit(gang, 1, 7);
  *commit.mutable_manifest()->mutable_parts(0) = cluster.store_block(gang.attempt_id(), {{0, "state"}}, 1, 3);
  ASSERT_OK(cluster.send_commit(gang, commit));

  const auto& late_worker_ids = gang.data().inputs(0).parts(0).block().worker_ids();
  for (uint32_t worker_id = 1; worker_id <= 5; ++worker_id) {
    cluster.crash_worker(worker_id);
    std::erase_if(cluster.get_worker(worker_id).blocks,
                  [](const auto& entry) { return entry.second.size_bytes() == strlen("random"); });
  }
  for (uint32_t worker_id = 1; worker_id <= 5; ++worker_id) {
    if (std::ranges::count(late_worker_ids, worker_id) == 0) cluster.connect_worker(worker_id);
  }
  cluster.advance_time(5s);
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "different"}});
  cluster.advance_time(100s);
  ASSERT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_RUNNING);
  EXPECT_THAT(cluster.get_job(job_id).wait_reason(), HasSubstr("last known workers"));

  for (const uint32_t worker_id : late_worker_ids) cluster.connect_worker(worker_id);
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.find_gang().value().data().restored_round(), 7);
}

TEST(LateWorkerTest, OutputThatACommitAwaitsIsRepairedAtOnce) {
  ScriptedCluster cluster;
  const uint64_t job_id = *cluster.submit_job(make_job({{.process_count = 2, .is_output = true}}));
  const std::vector<RunningTask> tasks = cluster.list_tasks(0);
  cluster.finish_task(tasks.at(0), {{0, "output"}});
  uint32_t holder_id = 1;
  while (holder_id == tasks.at(1).worker_id || cluster.get_worker(holder_id).blocks.empty()) ++holder_id;
  cluster.crash_worker(holder_id);
  cluster.finish_task(tasks.at(1));
  EXPECT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_SUCCEEDED);
}

}  // namespace
}  // namespace lockstep
