// What a new leader knows about tasks that ended before it, or before their workers reported to it.
#include <gtest/gtest-spi.h>

#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

TEST(FailoverStateTest, CommittedOutputOfALateWorkerStaysReadable) {
  ScriptedCluster cluster(/*worker_count=*/5);
  ASSERT_OK(cluster.submit_job(
      make_job({{.process_count = 1}, {.input_stages = {0}, .is_output = true}, {.input_stages = {0}}})));
  const RunningTask producer = cluster.list_tasks(0).at(0);
  cluster.finish_task(producer, {{0, "random"}});
  cluster.finish_task(cluster.list_tasks(1).at(0), {{0, "output"}});
  cluster.crash_worker(producer.worker_id);
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(15s);
  for (const RunningTask& task : cluster.list_tasks(2))
    cluster.fail_task(task, {ErrorCode::kInternal, "failed"}, /*is_user_failure=*/true);
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "different"}});

  cluster.connect_worker(producer.worker_id);
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.list_tasks(2).size(), 1);
}

TEST(FailoverStateTest, GangContinuesAlthoughNoWorkerReportsTheProducersOfItsInput) {
  ScriptedCluster cluster;
  ASSERT_OK(cluster.submit_job(
      make_job({{.process_count = 1},
                {.input_stages = {0}},
                {.kind = proto::STAGE_KIND_GANG, .process_count = 1, .input_stages = {1}}})));
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "random"}});
  cluster.finish_task(cluster.list_tasks(1).at(0), {{0, "input"}});
  const proto::LaunchGang gang = cluster.find_gang().value();
  cluster.pass_start_fence(gang);
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id)
    cluster.get_worker(worker_id).finished_tasks.clear();
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(15s);
  EXPECT_OK(cluster.send_commit(gang, cluster.prepare_commit(gang, 1, 1)));
}

TEST(FailoverStateTest, RunningGangContinuesIfTheRecoveryEndsBeforeItsWireUpReport) {
  ScriptedCluster cluster;
  ASSERT_OK(cluster.submit_job(make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 1}})));
  const proto::LaunchGang gang = cluster.find_gang().value();
  const uint32_t root_worker_id = gang.nodes(0).address().worker_id();
  const uint32_t last_worker_id = root_worker_id % 4 + 1;
  cluster.get_worker(last_worker_id).is_silent = true;
  ASSERT_OK(cluster.fail_over());
  proto::WorkerEvent event;
  event.mutable_gang_launched()->set_attempt_id(gang.attempt_id());
  event.mutable_gang_launched()->set_has_passed_start_fence(true);
  cluster.send_event(root_worker_id, event);
  cluster.connect_worker(last_worker_id);
  EXPECT_EQ(cluster.find_gang().value().attempt_id(), gang.attempt_id());
}

TEST(FailoverStateTest, ProgramFailureDuringAFailoverCounts) {
  ScriptedCluster cluster;
  proto::JobSpec spec = make_job({{.process_count = 1}});
  spec.mutable_stages(0)->set_max_user_failures(2);
  const uint64_t job_id = *cluster.submit_job(spec);
  cluster.fail_task(cluster.list_tasks(0).at(0), {ErrorCode::kInternal, "first"}, /*is_user_failure=*/true);
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(1s);
  const RunningTask task = cluster.list_tasks(0).at(0);
  cluster.get_worker(task.worker_id).connection_id.reset();
  cluster.fail_task(task, {ErrorCode::kInternal, "second"}, /*is_user_failure=*/true);
  ASSERT_OK(cluster.fail_over());
  EXPECT_THAT(cluster.get_job(job_id).error().message(), testing::EndsWith("second"));
}

TEST(FailoverStateTest, RecordsThatPrecedeLeadershipDoNotGrowWithTheSealedDatasets) {
  ScriptedCluster cluster(3, 2, {.resident_dataset_count = 0, .resident_dataset_duration = {}});
  cluster.advance_time(11s);
  std::vector<size_t> key_counts;
  for (int index = 0; index < 20; ++index) {
    proto::JobSpec spec = make_job({{.process_count = 1}});
    spec.mutable_stages(0)->set_saved_name(std::to_string(index));
    ASSERT_OK(cluster.submit_job(spec));
    cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "scan"}});
    cluster.advance_time(2s);
    key_counts.push_back(cluster.get_database().read_prefix("storage/").entries.size());
  }
  EXPECT_EQ(key_counts.back(), key_counts.front());

  ASSERT_OK(cluster.fail_over());
  proto::JobSpec spec = make_job({{.process_count = 1}});
  spec.mutable_stages(0)->set_saved_name("7");
  EXPECT_THAT(cluster.submit_job(spec), HasErrorCode(ErrorCode::kAlreadyExists));
}

}  // namespace
}  // namespace lockstep
