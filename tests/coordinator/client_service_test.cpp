#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

proto::ClientRequest make_cancellation(uint64_t job_id) {
  proto::ClientRequest request;
  request.mutable_cancel_job()->set_job_id(job_id);
  return request;
}

TEST(ClientServiceTest, RepeatedSubmissionCreatesOneJobAcrossFailoverAndCompletion) {
  ScriptedCluster cluster;
  const proto::JobSpec spec = make_job({{.process_count = 1}});
  const uint64_t job_id = *cluster.submit_job(spec, "key");
  ASSERT_OK(cluster.fail_over());
  EXPECT_EQ(*cluster.submit_job(spec, "key"), job_id);
  cluster.finish_task(cluster.list_tasks(0).at(0));
  ASSERT_OK(cluster.fail_over());
  EXPECT_EQ(*cluster.submit_job(spec, "key"), job_id);
  EXPECT_EQ(*cluster.submit_job(spec, "other key"), job_id + 1);
}

TEST(ClientServiceTest, RejectsInvalidJobsAndNamesTheCause) {
  const std::pair<std::vector<StageOptions>, const char*> cases[] = {
      {{}, "no stage"},
      {{{.kind = proto::STAGE_KIND_GANG}}, "process_count must be at least 1"},
      {{{.kind = proto::STAGE_KIND_GANG, .process_count = 9}}, "rank_count 9 exceeds"},
      {{{.input_stages = {0}}}, "not an earlier stage"},
      {{{.process_count = 3}, {.process_count = 2, .input_stages = {0}}}, "partition count of input 0 is 3"},
      {{{.process_count = UINT32_MAX}}, "exceeds the limit"},
      {{{.process_count = 1, .output_partition_count = UINT32_MAX}}, "output_partition_count"}};
  ScriptedCluster cluster;
  for (const auto& [stages, message] : cases) {
    EXPECT_THAT(cluster.submit_job(make_job(stages)), HasError(ErrorCode::kInvalidArgument, message));
  }
  proto::JobSpec spec = make_job({{}});
  spec.mutable_stages(0)->add_inputs()->set_dataset_name("absent");
  EXPECT_THAT(cluster.submit_job(spec), HasError(ErrorCode::kNotFound, "absent"));
  spec.mutable_programs(0)->add_files()->set_name("../file");
  EXPECT_THAT(cluster.submit_job(spec), HasError(ErrorCode::kInvalidArgument, "../file"));
}

TEST(ClientServiceTest, OnlyOwnerOrAdministratorCancelsJob) {
  ScriptedCluster cluster;
  const uint64_t job_id =
      *cluster.submit_job(make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 3}}));
  EXPECT_THAT(cluster.execute_request(make_cancellation(job_id), {"bob"}),
              HasErrorCode(ErrorCode::kPermissionDenied));
  const uint32_t worker_id = cluster.find_gang().value().nodes(0).address().worker_id();
  ASSERT_OK(cluster.execute_request(make_cancellation(job_id), {"root", PeerRole::kAdministrator}));
  EXPECT_EQ(cluster.get_job(job_id).state(), proto::JOB_STATE_CANCELLED);
  EXPECT_FALSE(cluster.find_gang());
  EXPECT_TRUE(cluster.get_worker(worker_id).job_ids.empty());
}

TEST(ClientServiceTest, UserCannotActAsAnotherUser) {
  ScriptedCluster cluster;
  proto::ClientRequest request;
  request.mutable_open_session()->set_acting_user("bob");
  EXPECT_THAT(cluster.execute_request(request), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(cluster.execute_request(request, {"worker", PeerRole::kWorker})->session().user(), "bob");
}

TEST(ClientServiceTest, AnswersWaitAtTimeoutOrEndOfJob) {
  ScriptedCluster cluster;
  proto::ClientRequest request;
  request.mutable_get_job()->set_job_id(*cluster.submit_job(make_job({{.process_count = 1}})));
  request.mutable_get_job()->set_wait_seconds(1);
  const uint64_t expiring_request_id = cluster.send_request(request);
  EXPECT_EQ(cluster.find_response(expiring_request_id), nullptr);
  cluster.advance_time(1s);
  ASSERT_NE(cluster.find_response(expiring_request_id), nullptr);
  const uint64_t request_id = cluster.send_request(request);
  cluster.finish_task(cluster.list_tasks(0).at(0));
  ASSERT_NE(cluster.find_response(request_id), nullptr);
  EXPECT_EQ(cluster.find_response(request_id)->job().state(), proto::JOB_STATE_SUCCEEDED);
}

TEST(ClientServiceTest, FailsJobWhoseUploadStaysUnreadable) {
  ScriptedCluster cluster;
  proto::JobSpec spec = make_job({{}});
  spec.set_queue_timeout_seconds(5);
  proto::Manifest& upload = *spec.mutable_stages(0)->add_inputs()->mutable_uploaded();
  upload.set_partition_count(1);
  *upload.add_parts() = cluster.store_block(77, {{0, "records"}}, 1, 3);
  for (uint32_t worker_id = 1; worker_id <= 3; ++worker_id) cluster.crash_worker(worker_id);
  const uint64_t job_id = *cluster.submit_job(spec);
  EXPECT_THAT(cluster.get_job(job_id).wait_reason(),
              testing::HasSubstr("input 0 of stage \"stage0\" is unreadable"));
  cluster.advance_time(6s);
  EXPECT_EQ(cluster.get_job(job_id).error().code(), static_cast<uint32_t>(ErrorCode::kDataLoss));
}

TEST(ClientServiceTest, RetentionDeletesOutputButKeepsSavedDataset) {
  ScriptedCluster cluster(4, 2, {.job_retention = {.duration = 20s, .minimum_duration = 0s}});
  proto::JobSpec spec = make_job({{.process_count = 1, .is_output = true}, {.process_count = 1}});
  spec.mutable_stages(1)->set_saved_name("saved");
  const uint64_t job_id = *cluster.submit_job(spec);
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "output"}});
  cluster.finish_task(cluster.list_tasks(1).at(0), {{0, "dataset"}});
  cluster.advance_time(15s);
  EXPECT_EQ(cluster.count_replicas(), 6);
  cluster.advance_time(10s);
  EXPECT_THAT(cluster.get_output(job_id, 0), HasErrorCode(ErrorCode::kNotFound));
  EXPECT_EQ(cluster.count_replicas(), 3);

  proto::JobSpec reader = make_job({{}});
  reader.mutable_stages(0)->add_inputs()->set_dataset_name("saved");
  ASSERT_OK(cluster.submit_job(reader));
  EXPECT_EQ(cluster.list_tasks(0).at(0).launch.inputs(0).workers_size(), 3);
}

TEST(ClientServiceTest, WrongWallClockDoesNotShortenRetentionAndFailoverDoesNotRestartIt) {
  for (const auto& [end_offset, later_offset] : {std::pair(0h, 9000h), std::pair(-9000h, 0h)}) {
    ScriptedCluster cluster(4, 2, {.job_retention = {.duration = 100s, .minimum_duration = 0s}});
    cluster.set_clock_offset(end_offset);
    ASSERT_OK(cluster.fail_over());
    const uint64_t job_id = *cluster.submit_job(make_job({{.process_count = 1, .is_output = true}}));
    cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "output"}});
    cluster.advance_time(61s);
    cluster.set_clock_offset(later_offset);
    ASSERT_OK(cluster.fail_over());
    cluster.advance_time(35s);
    EXPECT_OK(cluster.get_output(job_id, 0));
    cluster.advance_time(10s);
    EXPECT_THAT(cluster.get_output(job_id, 0), HasErrorCode(ErrorCode::kNotFound));
  }
}

TEST(ClientServiceTest, OnlyTheOwnerDeletesTheOutputOfAnEndedJobAndItsSavedDatasetRemains) {
  ScriptedCluster cluster;
  proto::JobSpec spec = make_job({{.process_count = 1, .is_output = true}, {.process_count = 1}});
  spec.mutable_stages(1)->set_saved_name("saved");
  const uint64_t job_id = *cluster.submit_job(spec);
  proto::ClientRequest request;
  request.mutable_delete_job_output()->set_job_id(job_id);
  cluster.finish_task(cluster.list_tasks(0).at(0), {{0, "output"}});
  EXPECT_THAT(cluster.execute_request(request), HasErrorCode(ErrorCode::kFailedPrecondition));
  cluster.finish_task(cluster.list_tasks(1).at(0), {{0, "dataset"}});
  EXPECT_THAT(cluster.execute_request(request, {"bob"}), HasErrorCode(ErrorCode::kPermissionDenied));

  ASSERT_OK(cluster.execute_request(request));
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(15s);
  EXPECT_THAT(cluster.get_output(job_id, 0), HasErrorCode(ErrorCode::kNotFound));
  EXPECT_OK(cluster.get_output(job_id, 1));
  EXPECT_EQ(cluster.count_replicas(), 3);
}

}  // namespace
}  // namespace lockstep
