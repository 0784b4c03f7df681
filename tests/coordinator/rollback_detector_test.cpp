#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

class RollbackDetectorTest : public testing::Test {
 protected:
  void submit_job() { ASSERT_OK(cluster_.submit_job(make_job({{.process_count = 1}})).status()); }

  /// Worker 1 keeps its position and does not register with the new leaders.
  void fail_over_without_first_worker(int term_count) {
    cluster_.get_worker(1).is_silent = true;
    for (int index = 0; index < term_count; ++index) ASSERT_OK(cluster_.fail_over());
  }

  void roll_back_store(const MemoryDatabase& old_database) {
    cluster_.get_database() = old_database;
    cluster_.get_worker(2).write_position.Clear();
  }

  void expect_first_worker_to_reveal_rollback() {
    ASSERT_OK(cluster_.get_stop_reason());
    cluster_.connect_worker(1);
    EXPECT_THAT(cluster_.get_stop_reason(), HasError(ErrorCode::kDataLoss, "lost acknowledged writes"));
  }

  ScriptedCluster cluster_{/*worker_count=*/2};
};

TEST_F(RollbackDetectorTest, DetectsLostWriteWhoseRevisionWasAssignedAgain) {
  const MemoryDatabase old_database = cluster_.get_database();
  submit_job();
  roll_back_store(old_database);
  fail_over_without_first_worker(1);
  for (int index = 0; index < 5; ++index) submit_job();
  expect_first_worker_to_reveal_rollback();
}

TEST_F(RollbackDetectorTest, DetectsLostTermAfterFurtherFailovers) {
  const MemoryDatabase old_database = cluster_.get_database();
  ASSERT_OK(cluster_.fail_over());
  submit_job();
  roll_back_store(old_database);
  fail_over_without_first_worker(5);
  submit_job();
  expect_first_worker_to_reveal_rollback();
}

TEST_F(RollbackDetectorTest, AcceptsWorkerThatMissedTerms) {
  for (const int term_count : {1, 3, 1002}) {
    submit_job();
    fail_over_without_first_worker(term_count);
    cluster_.connect_worker(1);
    EXPECT_OK(cluster_.get_stop_reason());
    EXPECT_TRUE(cluster_.get_worker(1).connection_id.has_value());
  }
}

}  // namespace
}  // namespace lockstep
