#include "coordinator/scripted_cluster.h"
#include "metadata/recovery_request.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

class RollbackDetectorTest : public testing::Test {
 protected:
  void submit_job() { ASSERT_OK(cluster_.submit_job(make_job({{.process_count = 1}})).status()); }

  /// Worker 1 keeps its position and does not register with the new leaders.
  void fail_over_without_first_worker(int term_count) {
    cluster_.get_worker(1).is_silent = true;
    for (int index = 0; index < term_count; ++index) ASSERT_OK(cluster_.fail_over());
  }

  void roll_back_store(const MemoryDatabase& old_database) {
    cluster_.get_database() = old_database;
    cluster_.get_worker(2).write_position.Clear();
  }

  void expect_first_worker_to_reveal_rollback() {
    ASSERT_OK(cluster_.get_stop_reason());
    cluster_.connect_worker(1);
    EXPECT_THAT(cluster_.get_stop_reason(), HasError(ErrorCode::kDataLoss, "lost acknowledged writes"));
  }

  ScriptedCluster cluster_{/*worker_count=*/2};
};

TEST_F(RollbackDetectorTest, DetectsLostWriteWhoseRevisionWasAssignedAgain) {
  const MemoryDatabase old_database = cluster_.get_database();
  submit_job();
  roll_back_store(old_database);
  fail_over_without_first_worker(1);
  for (int index = 0; index < 5; ++index) submit_job();
  expect_first_worker_to_reveal_rollback();
}

TEST_F(RollbackDetectorTest, DetectsLostTermAfterFurtherFailovers) {
  const MemoryDatabase old_database = cluster_.get_database();
  ASSERT_OK(cluster_.fail_over());
  submit_job();
  roll_back_store(old_database);
  fail_over_without_first_worker(5);
  submit_job();
  expect_first_worker_to_reveal_rollback();
}

TEST_F(RollbackDetectorTest, AcceptsWorkerThatMissedTerms) {
  for (const int term_count : {1, 3, 1002}) {
    submit_job();
    fail_over_without_first_worker(term_count);
    cluster_.connect_worker(1);
    EXPECT_OK(cluster_.get_stop_reason());
    EXPECT_TRUE(cluster_.get_worker(1).connection_id.has_value());
  }
}

TEST(RecoveryTest, RestoredJobFailsOnceAllWorkersHaveReportedWithoutItsCheckpoint) {
  ScriptedCluster cluster;
  const uint64_t job_id =
      cluster.submit_job(make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 2}})).value();
  const proto::LaunchGang gang = cluster.find_gang().value();
  cluster.pass_start_fence(gang);
  ASSERT_OK(cluster.send_commit(gang, cluster.prepare_commit(gang, 1, /*round=*/5)));
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) {
    cluster.get_worker(worker_id).gangs.clear();
    cluster.get_worker(worker_id).blocks.clear();
  }
  cluster.get_worker(4).is_silent = true;
  cluster.get_database().execute_transaction({.puts = {{std::string(kRecoveryRequestKey), "1000"}}});
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(std::chrono::minutes(1));
  EXPECT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_RUNNING);

  cluster.get_worker(4).is_silent = false;
  cluster.connect_worker(4);
  cluster.advance_time(std::chrono::seconds(15));
  EXPECT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_FAILED);
  EXPECT_THAT(cluster.get_job(job_id).error().message(), testing::HasSubstr("the checkpoint of round 5"));
}

TEST(LostJobTest, InstanceIsRelocatedAndItsJobIsReleasedAfterItsReturn) {
  ScriptedCluster cluster(/*worker_count=*/1);
  const MemoryDatabase backup = cluster.get_database();
  proto::JobSpec spec = make_job({{.kind = proto::STAGE_KIND_SERVICE, .process_count = 1}});
  spec.mutable_programs(0)->set_uses_runtime(true);
  spec.mutable_stages(0)->set_function("serve");
  spec.mutable_stages(0)->mutable_stateful_service()->set_state_name("state");
  const uint64_t job_id = cluster.submit_job(spec).value();
  const RunningTask instance = cluster.list_tasks(0).at(0);
  cluster.get_database() = backup;
  cluster.get_database().execute_transaction({.puts = {{std::string(kRecoveryRequestKey), "1000"}}});
  ASSERT_OK(cluster.fail_over());
  const ScriptedWorker& worker = cluster.get_worker(1);
  const auto kill = std::ranges::find_if(worker.commands, &proto::Command::has_kill_task);
  ASSERT_NE(kill, worker.commands.end());
  EXPECT_TRUE(kill->kill_task().is_relocation());
  EXPECT_TRUE(worker.job_ids.contains(job_id));
  cluster.finish_task(instance);
  EXPECT_FALSE(worker.job_ids.contains(job_id));
}

/// The witnesses are workers 1, 3 and 5. Worker 2 has a block that the store does not refer to.
class WitnessTest : public testing::Test {
 protected:
  void fail_over_without(const std::vector<uint32_t>& worker_ids) {
    for (const uint32_t worker_id : worker_ids) cluster_.get_worker(worker_id).is_silent = true;
    proto::BlockId& block_id = *cluster_.get_worker(2).blocks[kBlockId].mutable_id();
    block_id.set_writer_id(kBlockId);
    block_id.set_unique_id(kBlockId);
    ASSERT_OK(cluster_.fail_over());
  }

  bool keeps_block_for_a_minute() {
    cluster_.advance_time(std::chrono::minutes(1));
    return cluster_.get_worker(2).blocks.contains(kBlockId);
  }

  static constexpr uint64_t kBlockId = 777;
  ScriptedCluster cluster_{/*worker_count=*/5};
};

TEST_F(WitnessTest, KeepsBlocksUntilALateWitnessRevealsTheRollback) {
  const MemoryDatabase old_database = cluster_.get_database();
  ASSERT_OK(cluster_.submit_job(make_job({{.process_count = 1}})).status());
  cluster_.get_database() = old_database;
  for (int term = 0; term < 2; ++term) {
    fail_over_without({1, 3, 5});
    EXPECT_TRUE(keeps_block_for_a_minute());
  }
  for (const uint32_t worker_id : {1, 3}) {
    cluster_.get_worker(worker_id).write_position.Clear();
    cluster_.connect_worker(worker_id);
  }
  EXPECT_TRUE(keeps_block_for_a_minute());
  cluster_.connect_worker(5);
  EXPECT_THAT(cluster_.get_stop_reason(), HasError(ErrorCode::kDataLoss, "lost acknowledged writes"));
}

TEST_F(WitnessTest, DeletesGarbageOnceTwoWitnessesHaveRegistered) {
  fail_over_without({1, 3});
  EXPECT_TRUE(keeps_block_for_a_minute());
  cluster_.connect_worker(3);
  EXPECT_FALSE(keeps_block_for_a_minute());
}

TEST_F(WitnessTest, AnyWorkerRevealsAnEmptyStore) {
  cluster_.get_database() = MemoryDatabase();
  fail_over_without({1, 3, 4, 5});
  EXPECT_THAT(cluster_.get_stop_reason(), HasError(ErrorCode::kDataLoss, "lost acknowledged writes"));
}

}  // namespace
}  // namespace lockstep
