// A new leader continues the reservations, queue order, queue timeouts and eviction counts of its
// predecessor.
#include <gtest/gtest-spi.h>

#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// The cluster has 4 workers of 2 slots.
class SchedulingFailoverTest : public testing::Test {
 protected:
  static proto::JobSpec make_gang(uint32_t rank_count) {
    return make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = rank_count}});
  }

  /// One task produces the input of a gang that reserves its slots.
  static proto::JobSpec make_scan(uint32_t rank_count) {
    proto::JobSpec spec =
        make_job({{.process_count = 1},
                  {.kind = proto::STAGE_KIND_GANG, .process_count = rank_count, .input_stages = {0}}});
    spec.mutable_stages(1)->set_reserves_slots(true);
    return spec;
  }

  uint64_t submit_job(const proto::JobSpec& spec, const std::string& user = "alice") {
    proto::ClientRequest request;
    *request.mutable_submit_job()->mutable_spec() = spec;
    return cluster_.execute_request(request, {user})->job_id();
  }

  std::vector<RunningTask> list_tasks(uint64_t job_id) const {
    std::vector<RunningTask> tasks = cluster_.list_tasks(0);
    std::erase_if(tasks, [&](const RunningTask& task) { return task.launch.attempt().job_id() != job_id; });
    return tasks;
  }

  uint32_t get_slot_count(uint64_t job_id) { return cluster_.get_job(job_id).used_slot_count(); }

  proto::LaunchGang start_gang(uint32_t rank_count, const std::string& user = "alice") {
    submit_job(make_gang(rank_count), user);
    proto::LaunchGang gang = cluster_.find_gang().value();
    cluster_.pass_start_fence(gang);
    return gang;
  }

  void finish_gang(const proto::LaunchGang& gang) {
    ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, std::nullopt)));
    for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id)
      cluster_.get_worker(worker_id).gangs.erase(gang.attempt_id());
  }

  ScriptedCluster cluster_;
};

TEST_F(SchedulingFailoverTest, ReservingGangEvictsItsBorrowers) {
  const uint64_t scan = submit_job(make_scan(8));
  const uint64_t borrowers = submit_job(make_job({{.process_count = 7}}), "bob");
  ASSERT_OK(cluster_.fail_over());
  ASSERT_OK(cluster_.fail_over());
  ASSERT_EQ(list_tasks(borrowers).size(), 7);
  cluster_.finish_task(list_tasks(scan).at(0), {{0, "frames"}});
  EXPECT_EQ(get_slot_count(scan), 8) << cluster_.get_job(scan).wait_reason();
}

TEST_F(SchedulingFailoverTest, AccumulatingGangEvictsOnlyItsBorrowers) {
  const proto::LaunchGang blocker = start_gang(2);
  const uint64_t slot_owner = submit_job(make_job({{.process_count = 1}}), "bob");
  const uint64_t gang = submit_job(make_gang(7));
  ASSERT_EQ(list_tasks(submit_job(make_job({{.process_count = 5}}), "bob")).size(), 5);
  ASSERT_OK(cluster_.fail_over());
  finish_gang(blocker);
  EXPECT_EQ(get_slot_count(gang), 7);
  EXPECT_EQ(list_tasks(slot_owner).at(0).launch.attempt().attempt_number(), 1);
}

TEST_F(SchedulingFailoverTest, GangEvictsItsBorrowersIfItsBlockerEndsDuringTheFailover) {
  const RunningTask blocker = list_tasks(submit_job(make_job({{.process_count = 1}}))).at(0);
  const uint64_t gang = submit_job(make_gang(8));
  submit_job(make_job({{.process_count = 7}}), "bob");
  cluster_.get_worker(blocker.worker_id).connection_id.reset();
  cluster_.finish_task(blocker);
  ASSERT_OK(cluster_.fail_over());
  EXPECT_EQ(get_slot_count(gang), 8);
}

TEST_F(SchedulingFailoverTest, RankOfTwoCoresKeepsItsPartialSlotsOnEveryWorker) {
  const std::vector<RunningTask> tasks = list_tasks(submit_job(make_job({{.process_count = 8}})));
  proto::JobSpec spec = make_gang(1);
  spec.mutable_stages(0)->mutable_rank_resources()->set_core_count(2);
  const uint64_t gang = submit_job(spec);
  std::map<uint32_t, RunningTask> blockers_by_worker;
  for (const RunningTask& task : tasks) {
    if (!blockers_by_worker.emplace(task.worker_id, task).second) cluster_.finish_task(task);
  }
  const uint64_t borrowers = submit_job(make_job({{.process_count = 4}}), "bob");
  ASSERT_EQ(list_tasks(borrowers).size(), 4);
  ASSERT_OK(cluster_.fail_over());
  cluster_.finish_task(blockers_by_worker.at(4));
  EXPECT_EQ(get_slot_count(gang), 2) << cluster_.get_job(gang).wait_reason();
  EXPECT_EQ(get_slot_count(borrowers), 3);
}

TEST_F(SchedulingFailoverTest, BorrowerStartsOnlyAfterItsSlotIsStored) {
  const uint64_t tasks = submit_job(make_job({{.process_count = 9}}));
  submit_job(make_gang(8));
  cluster_.hold_transactions(true);
  cluster_.finish_task(list_tasks(tasks).at(0));
  EXPECT_EQ(list_tasks(tasks).size(), 7);
  cluster_.hold_transactions(false);
  EXPECT_EQ(list_tasks(tasks).size(), 8);
}

TEST_F(SchedulingFailoverTest, AccumulatingGangStaysFirst) {
  const proto::LaunchGang blocker = start_gang(4);
  const uint64_t first = submit_job(make_gang(8));
  submit_job(make_gang(8), "bob");
  cluster_.advance_time(100ms);
  ASSERT_OK(cluster_.fail_over());
  finish_gang(blocker);
  EXPECT_EQ(get_slot_count(first), 8);
}

TEST_F(SchedulingFailoverTest, BackfilledGangsStillCountAgainstTheLimit) {
  submit_job(make_job({{.process_count = 4}}));
  submit_job(make_gang(6));
  ASSERT_EQ(get_slot_count(submit_job(make_gang(2))), 2);
  cluster_.pass_start_fence(cluster_.find_gang().value());
  ASSERT_OK(cluster_.fail_over());
  EXPECT_EQ(get_slot_count(submit_job(make_gang(2))), 0);
}

TEST_F(SchedulingFailoverTest, QueueTimeoutCountsOnlyTheTimeUnderALeader) {
  start_gang(8);
  proto::JobSpec spec = make_gang(8);
  spec.set_queue_timeout_seconds(15);
  const uint64_t job_id = submit_job(spec);
  for (int index = 0; index < 2; ++index) {
    cluster_.advance_time(6s);
    cluster_.pause_leader(100s);
    ASSERT_OK(cluster_.fail_over());
  }
  cluster_.advance_time(2s);
  EXPECT_NE(cluster_.get_job(job_id).state(), proto::JOB_STATE_FAILED);
  cluster_.advance_time(4s);
  EXPECT_THAT(cluster_.get_job(job_id).error().message(), testing::HasSubstr("exceeded the queue_timeout"));
}

// An expected failure: journal/bugs/coordinator/data-timeouts-restart-at-failover.md.
TEST_F(SchedulingFailoverTest, TimeoutOfUnreadableInputContinues) {
  proto::JobSpec spec = make_job({{}});
  spec.set_queue_timeout_seconds(60);
  proto::Manifest& upload = *spec.mutable_stages(0)->add_inputs()->mutable_uploaded();
  upload.set_partition_count(1);
  *upload.add_parts() = cluster_.store_block(77, {{0, "records"}}, 1, 3);
  for (uint32_t worker_id = 1; worker_id <= 3; ++worker_id) cluster_.crash_worker(worker_id);
  const uint64_t job_id = submit_job(spec);
  const auto has_timed_out = [&] {
    return cluster_.get_job(job_id).error().code() == static_cast<uint32_t>(ErrorCode::kDataLoss);
  };
  cluster_.advance_time(40s);
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(15s);
  ASSERT_THAT(cluster_.get_job(job_id).wait_reason(), testing::HasSubstr("is unreadable"));
  cluster_.advance_time(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_timed_out()), "has_timed_out");
  cluster_.advance_time(40s);
  EXPECT_TRUE(has_timed_out());
}

TEST_F(SchedulingFailoverTest, WaitThatHasEndedDoesNotShortenTheNextOne) {
  const proto::LaunchGang blocker = start_gang(8);
  proto::JobSpec spec = make_job({{.process_count = 1}});
  spec.set_queue_timeout_seconds(15);
  const uint64_t job_id = submit_job(spec);
  cluster_.advance_time(14500ms);
  finish_gang(blocker);
  proto::JobSpec urgent_gang = make_gang(8);
  urgent_gang.set_priority(1);
  submit_job(urgent_gang);
  cluster_.pass_start_fence(cluster_.find_gang().value());
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(14s);
  EXPECT_NE(cluster_.get_job(job_id).state(), proto::JOB_STATE_FAILED);
}

TEST_F(SchedulingFailoverTest, TaskThatWasEvictedTwiceBorrowsNoSlot) {
  uint64_t scan = submit_job(make_scan(8));
  const uint64_t borrower = submit_job(make_job({{.process_count = 1}}));
  for (int index = 0; index < 2; ++index) {
    ASSERT_EQ(list_tasks(borrower).size(), 1);
    cluster_.finish_task(list_tasks(scan).at(0), {{0, "frames"}});
    const proto::LaunchGang gang = cluster_.find_gang().value();
    cluster_.pass_start_fence(gang);
    ASSERT_OK(cluster_.fail_over());
    scan = submit_job(make_scan(8));
    finish_gang(gang);
  }
  EXPECT_EQ(list_tasks(borrower).size(), 0);
}

TEST_F(SchedulingFailoverTest, PastUsageOrdersTheUsers) {
  const proto::LaunchGang earlier_gang = start_gang(8, "bob");
  cluster_.advance_time(10s);
  finish_gang(earlier_gang);
  const proto::LaunchGang blocker = start_gang(8);
  submit_job(make_gang(8));
  const uint64_t job_with_usage = submit_job(make_gang(8), "bob");
  const uint64_t job_without_usage = submit_job(make_gang(8), "carol");
  cluster_.advance_time(2s);
  ASSERT_OK(cluster_.fail_over());
  finish_gang(blocker);
  EXPECT_EQ(get_slot_count(job_with_usage), 0);
  finish_gang(cluster_.find_gang().value());
  EXPECT_EQ(get_slot_count(job_without_usage), 8);
}

}  // namespace
}  // namespace lockstep
