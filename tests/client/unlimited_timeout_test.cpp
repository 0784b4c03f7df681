#include <gtest/gtest.h>

#include "lockstep/client.h"
#include "lockstep/local_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

Result<std::unique_ptr<TemporaryCluster>> start_cluster(Duration start_timeout) {
  return TemporaryCluster::start(
      {.worker_count = 1, .executable = LOCKSTEP_EXECUTABLE, .start_timeout = start_timeout});
}

TEST(UnlimitedTimeoutTest, ClusterStarts) {
  const auto cluster = start_cluster(Duration::max());
  EXPECT_OK(cluster);
}

TEST(UnlimitedTimeoutTest, ClientWaitsForAJob) {
  const auto cluster = start_cluster(LocalClusterOptions().start_timeout);
  ASSERT_OK(cluster);
  const auto client =
      Client::connect({.cluster_file = (*cluster)->get_client_file(), .request_timeout = Duration::max()});
  ASSERT_OK(client);
  const Stage stage{.name = "sleep",
                    .kind = StageKind::kGang,
                    .program = {.executable = "", .arguments = {"sleep", "1"}, .uses_runtime = false},
                    .process_count = 1,
                    .collective_timeout = Duration::max()};
  const Result<JobId> job_id = (*client)->submit_job({.stages = {stage}, .queue_timeout = Duration::max()});
  ASSERT_OK(job_id);
  const Result<JobInfo> job = (*client)->wait_for_job(*job_id, Duration::max());
  ASSERT_OK(job);
  EXPECT_EQ(job->state, JobState::kSucceeded);
}

}  // namespace
}  // namespace lockstep
