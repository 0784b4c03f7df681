#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

const PeerIdentity kAdministrator{"root", PeerRole::kAdministrator};

/// The cluster has 4 workers of 2 slots.
class AccountsTest : public testing::Test {
 protected:
  static proto::Account make_account(const std::string& name, const std::string& user,
                                     uint32_t slot_count = 0) {
    proto::Account account;
    account.set_name(name);
    account.add_users(user);
    account.set_guaranteed_slot_count(slot_count);
    return account;
  }

  Status set_account(const proto::Account& account, const PeerIdentity& identity = kAdministrator) {
    proto::ClientRequest request;
    *request.mutable_set_account() = account;
    return cluster_.execute_request(request, identity).status();
  }

  uint64_t submit_gang(uint32_t rank_count, const std::string& user, int32_t priority = 0,
                       uint32_t max_attempts = 2) {
    proto::ClientRequest request;
    proto::JobSpec& spec = *request.mutable_submit_job()->mutable_spec();
    spec = make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = rank_count}});
    spec.set_priority(priority);
    spec.mutable_stages(0)->set_max_attempts(max_attempts);
    return cluster_.execute_request(request, {user})->job_id();
  }

  void cancel_job(uint64_t job_id) {
    proto::ClientRequest request;
    request.mutable_cancel_job()->set_job_id(job_id);
    ASSERT_OK(cluster_.execute_request(request, kAdministrator).status());
  }

  proto::LaunchGang start_only_gang() {
    proto::LaunchGang gang = cluster_.find_gang().value();
    cluster_.pass_start_fence(gang);
    return gang;
  }

  uint32_t get_slot_count(uint64_t job_id) { return cluster_.get_job(job_id).used_slot_count(); }

  ScriptedCluster cluster_;
};

TEST_F(AccountsTest, RefusesInvalidChanges) {
  ASSERT_OK(set_account(make_account("i13", "alice", 5)));
  EXPECT_THAT(set_account(make_account("i13", "alice", 8), {"alice"}),
              HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(set_account(make_account("i14", "bob"), {"worker", PeerRole::kWorker}),
              HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(set_account(make_account("i14", "alice")),
              HasError(ErrorCode::kInvalidArgument, "already belongs to account i13"));
  EXPECT_THAT(set_account(make_account("i14", "bob", 4)),
              HasError(ErrorCode::kInvalidArgument, "exceed the cluster's 8 slots"));
  EXPECT_THAT(set_account(make_account("i\"14", "bob")), HasError(ErrorCode::kInvalidArgument, "name"));
  EXPECT_THAT(set_account(make_account("i14", "")), HasError(ErrorCode::kInvalidArgument, "user"));
}

TEST_F(AccountsTest, MaximumPriorityAppliesToTheUsersOfNoOtherAccount) {
  proto::Account others = make_account("others", "*");
  others.set_maximum_priority(0);
  ASSERT_OK(set_account(others));
  ASSERT_OK(set_account(make_account("i13", "alice")));
  ASSERT_OK(cluster_.fail_over());
  EXPECT_EQ(cluster_.get_job(submit_gang(1, "alice", 100)).priority(), 100);
  EXPECT_EQ(cluster_.get_job(submit_gang(1, "bob", 100)).priority(), 0);
  EXPECT_EQ(cluster_.get_job(submit_gang(1, "bob", -1)).priority(), -1);
}

TEST_F(AccountsTest, GangIsPreemptedAtItsCheckpointWithoutAFailure) {
  const uint64_t victim = submit_gang(8, "bob");
  const proto::LaunchGang gang = start_only_gang();
  cluster_.advance_time(600ms);
  ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, 10)));
  cluster_.advance_time(100ms);
  const uint64_t scan = submit_gang(4, "alice", 1);
  cluster_.advance_time(500ms);
  EXPECT_EQ(get_slot_count(scan), 0);
  std::ignore = cluster_.send_commit(gang, cluster_.prepare_commit(gang, 2, 20));
  EXPECT_EQ(get_slot_count(scan), 4);
  cancel_job(scan);
  const proto::StageInfo stage = cluster_.get_job(victim).stages(0);
  ASSERT_EQ(stage.attempts_size(), 2);
  EXPECT_TRUE(stage.attempts(0).is_preempted());
  EXPECT_EQ(stage.attempts(1).restored_round(), 20);
}

TEST_F(AccountsTest, NewLeaderKnowsWhichGangHasACheckpoint) {
  submit_gang(8, "bob");
  const proto::LaunchGang gang = start_only_gang();
  ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, 10)));
  ASSERT_OK(cluster_.fail_over());
  EXPECT_EQ(get_slot_count(submit_gang(4, "alice", 1)), 4);
}

TEST_F(AccountsTest, ProtectionAndGuaranteesSurviveFailovers) {
  ASSERT_OK(set_account(make_account("i13", "alice", 2)));
  const uint64_t victim = submit_gang(8, "bob");
  for (int index = 0; index < 3; ++index) {
    start_only_gang();
    ASSERT_OK(cluster_.fail_over());
    const uint64_t scan = submit_gang(4, "alice", 1);
    ASSERT_EQ(get_slot_count(scan), 4);
    cancel_job(scan);
  }
  start_only_gang();
  ASSERT_OK(cluster_.fail_over());
  const uint64_t scan = submit_gang(4, "alice", 1);
  cluster_.advance_time(2s);
  EXPECT_EQ(get_slot_count(victim), 8);
  cancel_job(scan);
  EXPECT_EQ(get_slot_count(submit_gang(2, "alice")), 2);
}

TEST_F(AccountsTest, LastAllowedAttemptYieldsOnlyToAGuaranteeAndThenFails) {
  ASSERT_OK(set_account(make_account("i13", "alice", 2)));
  const uint64_t victim = submit_gang(8, "bob", -1, /*max_attempts=*/1);
  start_only_gang();
  ASSERT_OK(cluster_.fail_over());
  const uint64_t scan = submit_gang(4, "alice", 1);
  EXPECT_EQ(get_slot_count(victim), 8);
  cancel_job(scan);
  EXPECT_EQ(get_slot_count(submit_gang(2, "alice")), 2);
  const proto::JobInfo job = cluster_.get_job(victim);
  EXPECT_EQ(job.state(), proto::JOB_STATE_FAILED);
  EXPECT_EQ(job.stages(0).attempts_size(), 1);
}

TEST_F(AccountsTest, RankCountFromARangeIsConstantAfterACheckpoint) {
  const uint64_t blocker = submit_gang(5, "bob");
  proto::JobSpec spec = make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 8}});
  spec.mutable_stages(0)->set_minimum_initial_rank_count(2);
  const uint64_t job_id = *cluster_.submit_job(spec);
  cancel_job(blocker);
  const proto::LaunchGang gang = start_only_gang();
  ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, 10)));
  cluster_.fail_gang(gang, /*is_user_failure=*/false);
  cluster_.advance_time(1s);
  EXPECT_EQ(cluster_.get_job(job_id).stages(0).attempts_size(), 2);
  EXPECT_EQ(get_slot_count(job_id), 3);
}

}  // namespace
}  // namespace lockstep
