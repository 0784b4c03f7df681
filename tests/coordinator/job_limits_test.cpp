// No size or text of a job affects the coordinator or other jobs.
#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

TEST(JobLimitsTest, RefusesLargeJobsBeyondTheClustersTaskLimitAndAcceptsSmallOnes) {
  ScriptedCluster cluster(/*worker_count=*/1, /*slot_count=*/1);
  const proto::JobSpec large_job = make_job({{.process_count = 999'000}, {.input_stages = {0}}});
  const uint64_t first_job_id = *cluster.submit_job(large_job);
  for (int count = 0; count < 2; ++count) ASSERT_OK(cluster.submit_job(large_job));
  EXPECT_THAT(cluster.submit_job(large_job), HasError(ErrorCode::kResourceExhausted, "tasks"));
  EXPECT_OK(cluster.submit_job(make_job({{.process_count = 1000}})));

  proto::ClientRequest request;
  request.mutable_cancel_job()->set_job_id(first_job_id);
  ASSERT_OK(cluster.execute_request(request));
  EXPECT_OK(cluster.submit_job(large_job));
}

TEST(JobLimitsTest, SpreadsLaunchesWithALargeManifestOverSeveralTicks) {
  constexpr uint32_t kTaskCount = 16;
  ScriptedCluster cluster(/*worker_count=*/3, /*slot_count=*/kTaskCount);
  Sections sections;
  for (uint64_t key = 0; key < 150'000; ++key) sections[key] = "a";
  proto::JobSpec spec = make_job({{.process_count = kTaskCount}});
  proto::StageInput& input = *spec.mutable_stages(0)->add_inputs();
  input.set_edge(proto::EDGE_KIND_BROADCAST);
  input.mutable_uploaded()->set_partition_count(sections.size());
  *input.mutable_uploaded()->add_parts() = cluster.store_block(1, sections, 1, 3);
  ASSERT_OK(cluster.submit_job(spec));
  const size_t first_tick_task_count = cluster.list_tasks(0).size();
  EXPECT_LT(first_tick_task_count, kTaskCount / 2);

  ASSERT_OK(cluster.submit_job(make_job({{.process_count = 1}})));
  EXPECT_EQ(cluster.list_tasks(0).size(), first_tick_task_count + 1);
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.list_tasks(0).size(), kTaskCount + 1);
}

TEST(JobLimitsTest, FailureMessageThatIsNotUtf8CanBeReportedAndLoaded) {
  ScriptedCluster cluster;
  const uint64_t job_id = *cluster.submit_job(make_job({{.process_count = 1}}));
  const RunningTask task = cluster.list_tasks(0).at(0);
  proto::WorkerEvent event;
  *event.mutable_task_finished()->mutable_attempt() = task.launch.attempt();
  proto::Failure& failure = *event.mutable_task_finished()->mutable_failure();
  failure.mutable_error()->set_message("cannot open caf\xe9");
  failure.set_suspect_worker_id(task.worker_id);
  cluster.send_event(task.worker_id, event);
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.get_job(job_id).wait_reason(), testing::HasSubstr("cannot open caf"));
  proto::ClientRequest request;
  request.mutable_get_cluster();
  EXPECT_OK(cluster.execute_request(request));
  EXPECT_OK(cluster.fail_over());
}

TEST(JobLimitsTest, NewLeaderWaitsForAllPagesOfFinishedTasks) {
  ScriptedCluster cluster(/*worker_count=*/1);
  const uint64_t job_id = *cluster.submit_job(make_job({{.process_count = 1}, {.input_stages = {0}}}));
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "output"}});
  proto::WorkerEvent event;
  *event.mutable_finished_task_page()->add_tasks() =
      std::exchange(cluster.get_worker(1).finished_tasks, {}).at(0);
  cluster.get_worker(1).has_more_finished_tasks = true;
  ASSERT_OK(cluster.fail_over());
  EXPECT_EQ(std::ranges::count_if(cluster.get_worker(1).commands, &proto::Command::request_finished_tasks),
            1);
  cluster.send_event(1, event);
  EXPECT_EQ(cluster.get_job(job_id).stages(0).succeeded_task_count(), 1);
  EXPECT_TRUE(cluster.list_tasks(0).empty());
}

}  // namespace
}  // namespace lockstep
