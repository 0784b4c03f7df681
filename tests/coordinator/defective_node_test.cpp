#include "common/error_message.h"
#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

/// Returns the ID of a job of `user` whose gang has one rank.
uint64_t submit_gang(ScriptedCluster& cluster, const std::string& user) {
  proto::ClientRequest request;
  *request.mutable_submit_job()->mutable_spec() =
      make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 1}});
  return cluster.execute_request(request, {user})->job_id();
}

void report_root_node(ScriptedCluster& cluster, const proto::LaunchGang& gang) {
  const uint32_t worker_id = gang.nodes(0).address().worker_id();
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(gang.attempt_id());
  proto::Failure& failure = *event.mutable_gang_failed()->mutable_failure();
  *failure.mutable_error() = to_proto({ErrorCode::kDefectiveNode, "the sums differ"});
  failure.set_suspect_worker_id(worker_id);
  cluster.send_event(worker_id, event);
}

/// Returns the job's error.
Status run_reporting_job(ScriptedCluster& cluster, const std::string& user) {
  proto::ClientRequest request;
  request.mutable_get_job()->set_job_id(submit_gang(cluster, user));
  report_root_node(cluster, cluster.find_gang().value());
  return to_status(cluster.execute_request(request, {user})->job().error());
}

std::vector<uint32_t> list_quarantined_workers(ScriptedCluster& cluster) {
  proto::ClientRequest request;
  request.mutable_get_cluster();
  const proto::ClientResponse response = *cluster.execute_request(request);
  std::vector<uint32_t> worker_ids;
  for (const proto::WorkerInfo& worker : response.cluster().workers()) {
    if (worker.health() == "quarantined") worker_ids.push_back(worker.address().worker_id());
  }
  return worker_ids;
}

Status release_worker(ScriptedCluster& cluster, uint32_t worker_id,
                      PeerRole role = PeerRole::kAdministrator) {
  proto::ClientRequest request;
  request.mutable_release_worker()->set_worker_id(worker_id);
  return cluster.execute_request(request, {"operator", role}).status();
}

TEST(DefectiveNodeTest, QuarantineOutlastsTimeRestartsAndFailoversUntilAnAdministratorReleasesIt) {
  ScriptedCluster cluster(/*worker_count=*/2);
  EXPECT_THAT(run_reporting_job(cluster, "alice"), HasErrorCode(ErrorCode::kDefectiveNode));
  cluster.advance_time(30min);
  cluster.crash_worker(1);
  cluster.connect_worker(1);
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(1s);
  EXPECT_THAT(list_quarantined_workers(cluster), ElementsAre(1));

  ASSERT_OK(cluster.submit_job(make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 4}})));
  cluster.advance_time(10s);
  EXPECT_FALSE(cluster.find_gang());
  EXPECT_THAT(release_worker(cluster, 1, PeerRole::kUser), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(release_worker(cluster, 3), HasErrorCode(ErrorCode::kNotFound));
  ASSERT_OK(release_worker(cluster, 1));
  EXPECT_TRUE(cluster.find_gang());
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(1s);
  EXPECT_THAT(list_quarantined_workers(cluster), ElementsAre());
}

TEST(DefectiveNodeTest, ReportsAreLimitedForEachUserAndInTotal) {
  ScriptedCluster cluster(/*worker_count=*/30);
  for (const char* user : {"alice", "alice"})
    EXPECT_THAT(run_reporting_job(cluster, user).message(), HasSubstr("the worker is quarantined"));
  EXPECT_THAT(run_reporting_job(cluster, "alice").message(),
              HasSubstr("user alice have already quarantined 2"));
  EXPECT_THAT(run_reporting_job(cluster, "bob").message(), HasSubstr("the worker is quarantined"));
  const Status status = run_reporting_job(cluster, "carol");
  EXPECT_THAT(status, HasErrorCode(ErrorCode::kDefectiveNode));
  EXPECT_THAT(status.message(), HasSubstr("because jobs have already quarantined 3 of 30"));
  EXPECT_EQ(list_quarantined_workers(cluster).size(), 3);
}

TEST(DefectiveNodeTest, OnlyWorkerIsNotQuarantined) {
  ScriptedCluster cluster(/*worker_count=*/1);
  EXPECT_THAT(run_reporting_job(cluster, "alice").message(), HasSubstr("no other worker"));
  EXPECT_THAT(list_quarantined_workers(cluster), ElementsAre());
}

TEST(DefectiveNodeTest, ReportThatAnotherFailureHasOvertakenStillFailsTheJob) {
  ScriptedCluster cluster;
  const uint64_t job_id = submit_gang(cluster, "alice");
  const proto::LaunchGang first_attempt = cluster.find_gang().value();
  cluster.fail_gang(first_attempt, /*is_user_failure=*/false);
  ASSERT_EQ(cluster.find_gang().value().attempt_number(), 2);
  report_root_node(cluster, first_attempt);
  EXPECT_THAT(to_status(cluster.get_job(job_id).error()), HasErrorCode(ErrorCode::kDefectiveNode));
  EXPECT_THAT(list_quarantined_workers(cluster), ElementsAre(1));
}

}  // namespace
}  // namespace lockstep
