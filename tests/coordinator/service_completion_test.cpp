// A new leader knows which instances of a service have succeeded, although their workers have restarted.
#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

class ServiceCompletionTest : public testing::TestWithParam<bool> {};

TEST_P(ServiceCompletionTest, FinishedInstanceDoesNotRunAgainAndALostOneIsAwaited) {
  const bool is_stateful = GetParam();
  ScriptedCluster cluster;
  proto::JobSpec spec = make_job({{.kind = proto::STAGE_KIND_SERVICE, .process_count = 2}});
  spec.mutable_programs(0)->set_uses_runtime(true);
  spec.mutable_stages(0)->set_function("serve");
  if (is_stateful) spec.mutable_stages(0)->mutable_stateful_service()->set_state_name("state");
  const uint64_t job_id = cluster.submit_job(spec).value();
  const std::vector<RunningTask> instances = cluster.list_tasks(0);
  ASSERT_EQ(instances.size(), 2);
  cluster.finish_task(instances[0]);
  cluster.crash_worker(instances[0].worker_id);
  cluster.connect_worker(instances[0].worker_id);
  ScriptedWorker& lost_worker = cluster.get_worker(instances[1].worker_id);
  lost_worker.tasks.begin()->second.mutable_attempt()->set_pid(100);
  lost_worker.is_silent = true;

  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(20s);
  EXPECT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_RUNNING);
  cluster.connect_worker(instances[1].worker_id);
  const std::vector<RunningTask> remaining_instances = cluster.list_tasks(0);
  ASSERT_EQ(remaining_instances.size(), 1);
  EXPECT_EQ(remaining_instances[0].launch.attempt().task_index(), 1);
  cluster.finish_task(remaining_instances[0]);
  EXPECT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_SUCCEEDED);
}

INSTANTIATE_TEST_SUITE_P(IsStateful, ServiceCompletionTest, testing::Bool());

}  // namespace
}  // namespace lockstep
