// A new leader knows which instances of a service have succeeded, although their workers have restarted.
#include <gtest/gtest-spi.h>

#include "coordinator/scripted_cluster.h"
#include "proto/storage_control.pb.h"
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

class StatefulServiceTest : public testing::Test {
 protected:
  std::vector<RunningTask> start_instances(uint32_t instance_count, uint32_t max_user_failures = 0) {
    proto::JobSpec spec = make_job({{.kind = proto::STAGE_KIND_SERVICE, .process_count = instance_count}});
    spec.mutable_programs(0)->set_uses_runtime(true);
    spec.mutable_stages(0)->set_function("serve");
    spec.mutable_stages(0)->set_max_user_failures(max_user_failures);
    spec.mutable_stages(0)->mutable_stateful_service()->set_state_name("state");
    job_id_ = cluster_.submit_job(spec).value();
    std::vector<RunningTask> instances = cluster_.list_tasks(0);
    for (const RunningTask& instance : instances) report_process(instance, /*is_stopping=*/false);
    return instances;
  }

  void report_process(const RunningTask& instance, bool is_stopping) {
    proto::WorkerEvent event;
    event.mutable_task_started()->set_attempt_id(instance.launch.attempt().attempt_id());
    event.mutable_task_started()->set_pid(100);
    event.mutable_task_started()->set_is_stopping(is_stopping);
    cluster_.send_event(instance.worker_id, event);
  }

  void set_draining(uint32_t worker_id, bool is_draining) {
    storage::wire::CatalogRequest body;
    body.mutable_set_draining()->set_worker_id(worker_id);
    body.mutable_set_draining()->set_is_draining(is_draining);
    proto::ClientRequest request;
    request.mutable_storage()->set_body(body.SerializeAsString());
    ASSERT_OK(cluster_.execute_request(request, {"root", PeerRole::kAdministrator}));
    cluster_.advance_time(2s);
  }

  proto::JobState get_job_state() { return cluster_.get_job(job_id_).state(); }

  ScriptedCluster cluster_;
  uint64_t job_id_ = 0;
};

class RestoredInstanceTest : public StatefulServiceTest, public testing::WithParamInterface<bool> {};

TEST_P(RestoredInstanceTest, ContinuesAfterAnotherHasSucceeded) {
  const std::vector<RunningTask> instances = start_instances(2);
  const RunningTask& instance = instances.at(1);
  cluster_.finish_task(instances[0]);
  if (GetParam()) report_process(instance, /*is_stopping=*/true);
  cluster_.crash_worker(instance.worker_id);
  cluster_.advance_time(10s);
  EXPECT_EQ(get_job_state(), proto::JOB_STATE_RUNNING);
  cluster_.get_worker(instance.worker_id).tasks[instance.launch.attempt().attempt_id()] = instance.launch;
  cluster_.connect_worker(instance.worker_id);
  ASSERT_EQ(cluster_.list_tasks(0).size(), 1);
  cluster_.finish_task(instance);
  EXPECT_EQ(get_job_state(), proto::JOB_STATE_SUCCEEDED);
}

INSTANTIATE_TEST_SUITE_P(IsShutdown, RestoredInstanceTest, testing::Bool());

TEST_F(StatefulServiceTest, FailureAfterAnotherHasSucceededFailsTheJob) {
  const std::vector<RunningTask> instances = start_instances(2);
  cluster_.finish_task(instances.at(0));
  cluster_.fail_task(instances.at(1), {ErrorCode::kInternal, "crash"}, /*is_user_failure=*/true);
  EXPECT_EQ(get_job_state(), proto::JOB_STATE_FAILED);
}

TEST_F(StatefulServiceTest, StageWithoutAFailureLimitNeedsOnlyOneSuccess) {
  const std::vector<RunningTask> instances = start_instances(2, /*max_user_failures=*/1'000'000);
  cluster_.finish_task(instances.at(0));
  cluster_.fail_task(instances.at(1), {ErrorCode::kInternal, "crash"}, /*is_user_failure=*/true);
  EXPECT_EQ(get_job_state(), proto::JOB_STATE_SUCCEEDED);
}

TEST_F(StatefulServiceTest, DrainAfterAnotherHasSucceededLetsTheInstanceFinish) {
  const std::vector<RunningTask> instances = start_instances(3);
  cluster_.finish_task(instances.at(0));
  set_draining(instances.at(1).worker_id, true);
  cluster_.finish_task(instances.at(2));
  ASSERT_EQ(get_job_state(), proto::JOB_STATE_RUNNING);
  ASSERT_EQ(cluster_.list_tasks(0).size(), 1);
  cluster_.finish_task(instances[1]);
  EXPECT_EQ(get_job_state(), proto::JOB_STATE_SUCCEEDED);
}

// An expected failure: journal/bugs/coordinator/service-completion.md.
TEST_F(StatefulServiceTest, DrainWithoutASpareWorkerDoesNotDropAnInstance) {
  const std::vector<RunningTask> instances = start_instances(4);
  set_draining(instances.at(0).worker_id, true);
  for (size_t index = 1; index < instances.size(); ++index) cluster_.finish_task(instances[index]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster_.list_tasks(0).size(), 1), "list_tasks");
}

TEST_F(StatefulServiceTest, CancelledDrainLeavesOneInstance) {
  const uint32_t worker_id = start_instances(1).at(0).worker_id;
  set_draining(worker_id, true);
  ASSERT_EQ(cluster_.list_tasks(0).size(), 2);
  set_draining(worker_id, false);
  const std::vector<RunningTask> instances = cluster_.list_tasks(0);
  ASSERT_EQ(instances.size(), 1);
  EXPECT_EQ(instances[0].worker_id, worker_id);
}

TEST_F(StatefulServiceTest, NewLeaderDrainsAWorkerThatHasNotRegisteredYet) {
  const uint32_t worker_id = start_instances(1).at(0).worker_id;
  cluster_.get_worker(worker_id).is_silent = true;
  ASSERT_OK(cluster_.fail_over());
  ASSERT_NO_FATAL_FAILURE(set_draining(worker_id, true));
  cluster_.connect_worker(worker_id);
  cluster_.advance_time(2s);
  EXPECT_EQ(cluster_.list_tasks(0).size(), 2);
}

}  // namespace
}  // namespace lockstep
