#include "common/error_message.h"
#include "coordinator/scripted_cluster.h"
#include "proto/storage_control.pb.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class HealthServiceTest : public testing::Test {
 protected:
  void submit_job() { job_id_ = *cluster_.submit_job(spec_); }

  proto::LaunchGang wire_up_gang() {
    proto::LaunchGang gang = cluster_.find_gang().value();
    cluster_.pass_start_fence(gang);
    return gang;
  }

  std::vector<uint32_t> list_gang_workers() const {
    std::vector<uint32_t> worker_ids;
    const proto::LaunchGang gang = cluster_.find_gang().value();
    for (const proto::GangNode& node : gang.nodes()) worker_ids.push_back(node.address().worker_id());
    return worker_ids;
  }

  proto::WorkerInfo get_worker_info(uint32_t worker_id) {
    proto::ClientRequest request;
    request.mutable_get_cluster();
    return cluster_.execute_request(request)->cluster().workers(static_cast<int>(worker_id) - 1);
  }

  std::vector<proto::TestWorker> list_tests(uint32_t worker_id) {
    std::vector<proto::TestWorker> tests;
    for (const proto::Command& command : cluster_.get_worker(worker_id).commands) {
      if (command.has_test_worker()) tests.push_back(command.test_worker());
    }
    return tests;
  }

  /// A `bytes_per_second` of 0 reports the peer as unreachable.
  void report_link(uint32_t worker_id, uint32_t peer_id, float bytes_per_second) {
    proto::WorkerEvent event;
    proto::HealthReport& report = *event.mutable_heartbeat()->mutable_report();
    if (bytes_per_second == 0) {
      *report.add_links()->mutable_peer() = ScriptedCluster::get_address(peer_id);
      report.mutable_links(0)->set_state(proto::LINK_STATE_UNREACHABLE);
    } else {
      report.add_link_measurements()->set_peer_worker_id(peer_id);
      report.mutable_link_measurements(0)->set_delivery_bytes_per_second(bytes_per_second);
    }
    cluster_.send_event(worker_id, event);
  }

  void report_slow_links_of_worker_2() {
    for (const uint32_t peer_id : {1, 3}) {
      report_link(peer_id, 2, 6e6);
      report_link(2, peer_id, 6e6);
      report_link(peer_id, 4 - peer_id, 1e8);
    }
  }

  /// Reports progress that slows down to a fifth while the links of worker 2 are slow.
  void run_with_straggler(const proto::LaunchGang& gang) {
    proto::WorkerEvent event;
    event.mutable_process_output()->set_job_id(job_id_);
    event.mutable_process_output()->set_attempt_id(gang.attempt_id());
    event.mutable_process_output()->mutable_progress()->set_total_count(300);
    for (const uint64_t round : {0, 15, 30, 33, 36}) {
      cluster_.advance_time(500ms);
      event.mutable_process_output()->mutable_progress()->set_completed_count(round);
      cluster_.send_event(1, event);
      if (round == 30) {
        report_slow_links_of_worker_2();
        ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, round)));
      }
    }
  }

  void kill_rank(uint32_t rank) {
    proto::WorkerEvent event;
    event.mutable_gang_failed()->set_attempt_id(wire_up_gang().attempt_id());
    event.mutable_gang_failed()->mutable_failure()->set_is_killed(true);
    event.mutable_gang_failed()->mutable_failure()->set_process_index(rank);
    event.mutable_gang_failed()->mutable_failure()->set_reporting_worker_id(list_gang_workers().at(rank / 2));
    cluster_.send_event(1, event);
    cluster_.advance_time(5s);
  }

  void set_free_bytes(uint32_t worker_id, uint64_t free_bytes) {
    storage::wire::WorkerStorageReport report;
    report.mutable_disk_usage()->set_used_bytes(1000);
    report.mutable_disk_usage()->set_free_bytes(free_bytes);
    proto::WorkerEvent event;
    event.mutable_storage()->set_body(report.SerializeAsString());
    cluster_.send_event(worker_id, event);
  }

  ScriptedCluster cluster_{4, 2};
  proto::JobSpec spec_ = make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 6}});
  uint64_t job_id_ = 0;
};

TEST_F(HealthServiceTest, FullDiskDegradesAWorkerOnlyIfOthersHaveSpace) {
  const auto fail_task_and_get_health = [this] {
    const RunningTask task = cluster_.list_tasks(0).at(0);
    cluster_.fail_task(task, {ErrorCode::kResourceExhausted, "the disk is full"}, /*is_user_failure=*/false);
    cluster_.advance_time(10s);
    return get_worker_info(task.worker_id).health();
  };
  spec_ = make_job({{.process_count = 1}, {.process_count = 1, .input_stages = {0}}});
  submit_job();
  for (const uint32_t worker_id : {1, 2, 3, 4}) set_free_bytes(worker_id, 0);
  for (int repetition = 0; repetition < 6; ++repetition) EXPECT_EQ(fail_task_and_get_health(), "healthy");
  for (const uint32_t worker_id : {1, 2, 3, 4}) set_free_bytes(worker_id, 1000);
  set_free_bytes(cluster_.list_tasks(0).at(0).worker_id, 0);
  EXPECT_EQ(fail_task_and_get_health(), "degraded");
}

TEST_F(HealthServiceTest, RepeatedLaunchOnAFullDiskQuarantinesTheWorker) {
  spec_ = make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 8}});
  submit_job();
  const uint32_t worker_id = list_gang_workers().front();
  for (int repetition = 0; repetition < 3; ++repetition) {
    proto::WorkerEvent event;
    event.mutable_gang_failed()->set_attempt_id(cluster_.find_gang().value().attempt_id());
    proto::Failure& failure = *event.mutable_gang_failed()->mutable_failure();
    *failure.mutable_error() = to_proto({ErrorCode::kResourceExhausted, "create: No space left on device"});
    failure.set_reporting_worker_id(worker_id);
    cluster_.send_event(worker_id, event);
    cluster_.advance_time(10s);
  }
  EXPECT_EQ(get_worker_info(worker_id).health(), "quarantined");
}

TEST_F(HealthServiceTest, ReservationIsTestedAndLeavesUnreachableWorker) {
  spec_ = make_job(
      {{.process_count = 1}, {.kind = proto::STAGE_KIND_GANG, .process_count = 6, .input_stages = {0}}});
  spec_.mutable_stages(1)->set_reserves_slots(true);
  submit_job();
  cluster_.advance_time(3s);
  for (const uint32_t worker_id : {1, 2, 3, 4}) EXPECT_EQ(list_tests(worker_id).size(), 2);
  for (const uint32_t worker_id : {1, 3}) report_link(worker_id, 2, 0);
  cluster_.advance_time(300ms);
  EXPECT_TRUE(cluster_.get_worker(4).job_ids.contains(job_id_));
  cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "input"}});
  EXPECT_THAT(list_gang_workers(), ElementsAre(1, 3, 4));
}

TEST_F(HealthServiceTest, QuarantineSurvivesFailoverUntilTestPasses) {
  for (const uint32_t worker_id : {1, 3}) report_link(worker_id, 2, 0);
  cluster_.advance_time(300ms);
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(21s);
  EXPECT_EQ(get_worker_info(2).health(), "quarantined");
  EXPECT_THAT(get_worker_info(2).health_reason(), HasSubstr("workers 1, 3"));
  proto::WorkerEvent event;
  event.mutable_heartbeat()->mutable_report()->set_finished_test_id(list_tests(2).back().test_id());
  cluster_.send_event(2, event);
  cluster_.advance_time(1s);
  ASSERT_OK(cluster_.fail_over());
  EXPECT_EQ(get_worker_info(2).health(), "healthy");
}

TEST_F(HealthServiceTest, ReplacesStragglerWithoutCountingFailure) {
  spec_.mutable_stages(0)->set_replaces_stragglers(true);
  spec_.mutable_stages(0)->set_max_attempts(1);
  submit_job();
  run_with_straggler(wire_up_gang());
  EXPECT_THAT(list_gang_workers(), ElementsAre(1, 4, 3));
  EXPECT_EQ(cluster_.find_gang()->data().restored_round(), 30);
  EXPECT_THAT(cluster_.get_job(job_id_).stages(0).attempts(0).abort_reason(),
              HasSubstr("straggler worker 2"));
}

TEST_F(HealthServiceTest, KeepsStragglerWithoutOptIn) {
  submit_job();
  run_with_straggler(wire_up_gang());
  EXPECT_EQ(cluster_.find_gang()->attempt_number(), 1);
}

TEST_F(HealthServiceTest, KeepsStragglerWhileAHigherPriorityWaits) {
  spec_.mutable_stages(0)->set_minimum_rank_count(4);
  spec_.mutable_stages(0)->set_replaces_stragglers(true);
  submit_job();
  const proto::LaunchGang gang = wire_up_gang();
  proto::JobSpec tasks = make_job({{.process_count = 8}});
  tasks.set_priority(1);
  ASSERT_OK(cluster_.submit_job(tasks));
  run_with_straggler(gang);
  EXPECT_EQ(cluster_.find_gang()->attempt_id(), gang.attempt_id());
}

TEST_F(HealthServiceTest, KeepsStragglerWithoutSpare) {
  spec_.mutable_stages(0)->set_replaces_stragglers(true);
  spec_.mutable_stages(0)->set_process_count(8);
  submit_job();
  run_with_straggler(wire_up_gang());
  EXPECT_EQ(cluster_.find_gang()->attempt_number(), 1);
}

TEST_F(HealthServiceTest, GangWithMinimumDropsStragglerWithoutSpare) {
  spec_.mutable_stages(0)->set_replaces_stragglers(true);
  spec_.mutable_stages(0)->set_process_count(8);
  spec_.mutable_stages(0)->set_minimum_rank_count(6);
  submit_job();
  run_with_straggler(wire_up_gang());
  EXPECT_THAT(list_gang_workers(), ElementsAre(1, 4, 3));
}

TEST_F(HealthServiceTest, GangWithMinimumOmitsAWorkerThatIsKnownToBeSlow) {
  report_slow_links_of_worker_2();
  cluster_.advance_time(500ms);
  spec_.mutable_stages(0)->set_process_count(8);
  spec_.mutable_stages(0)->set_minimum_rank_count(6);
  submit_job();
  EXPECT_THAT(list_gang_workers(), ElementsAre(1, 3, 4));
}

TEST_F(HealthServiceTest, CheckpointResetsFailureCountsButNotMaxAttempts) {
  spec_.mutable_stages(0)->set_max_user_failures(2);
  spec_.mutable_stages(0)->set_max_attempts(5);
  submit_job();
  for (uint64_t round = 1; round <= 5; ++round) {
    const proto::LaunchGang gang = wire_up_gang();
    ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, round)));
    cluster_.fail_gang(gang, /*is_user_failure=*/true);
  }
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_FAILED);
}

TEST_F(HealthServiceTest, RetryKeepsTheWorkerThatReportsACrashBeforeTheLeaderSeesIt) {
  spec_.mutable_stages(0)->set_process_count(8);
  spec_.mutable_stages(0)->set_minimum_rank_count(2);
  submit_job();
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(wire_up_gang().attempt_id());
  proto::Failure& failure = *event.mutable_gang_failed()->mutable_failure();
  failure.set_reporting_worker_id(1);
  failure.set_suspect_worker_id(4);
  failure.mutable_cause()->set_kind(proto::AbortCause::KIND_CONNECTION_FAILED);
  cluster_.get_worker(4).is_silent = true;
  cluster_.send_event(1, event);
  cluster_.advance_time(100ms);
  cluster_.crash_worker(4);
  cluster_.advance_time(1s);
  EXPECT_EQ(cluster_.find_gang().value().attempt_number(), 2);
  EXPECT_THAT(list_gang_workers(), testing::UnorderedElementsAre(1, 2, 3));
}

TEST_F(HealthServiceTest, AbortForIsolationUsesNoRetry) {
  spec_.mutable_stages(0)->set_max_attempts(1);
  spec_.mutable_stages(0)->set_max_infrastructure_failures(1);
  submit_job();
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(wire_up_gang().attempt_id());
  event.mutable_gang_failed()->mutable_failure()->mutable_cause()->set_kind(
      proto::AbortCause::KIND_WORKER_ISOLATED);
  cluster_.send_event(1, event);
  cluster_.advance_time(5s);
  EXPECT_EQ(cluster_.find_gang().value().attempt_number(), 2);
}

TEST_F(HealthServiceTest, OnlyRepeatedKillsOfOneRankAreFailuresOfTheProgram) {
  submit_job();
  for (const uint32_t rank : {0, 1, 2, 3, 0}) kill_rank(rank);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_RUNNING);
  kill_rank(0);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_FAILED);
}

TEST_F(HealthServiceTest, TasksThatFailOnOneWorkerMoveAndDegradeIt) {
  spec_ = make_job({{.process_count = 1}});
  for (const char* expected_health : {"healthy", "degraded"}) {
    submit_job();
    cluster_.fail_task(cluster_.list_tasks(0).at(0), {ErrorCode::kInternal, "device error"},
                       /*is_user_failure=*/true);
    EXPECT_EQ(cluster_.list_tasks(0).at(0).worker_id, 2);
    cluster_.finish_task(cluster_.list_tasks(0).at(0));
    cluster_.advance_time(300ms);
    EXPECT_EQ(get_worker_info(1).health(), expected_health);
  }
}

}  // namespace
}  // namespace lockstep
