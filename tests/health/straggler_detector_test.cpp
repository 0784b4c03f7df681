#include "health/straggler_detector.h"

#include <gmock/gmock.h>

#include <random>

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

/// A gang of 300 rounds that has taken 1 s to start.
class StragglerDetectorTest : public testing::Test {
 protected:
  StragglerDetectorTest() { detector_.record_progress(0, 300, now_); }

  /// Each entry is the number of rounds in half a second.
  void run_rounds(const std::vector<uint64_t>& round_counts, bool saves_checkpoints = true) {
    for (const uint64_t round_count : round_counts) {
      ASSERT_TRUE(detector_.record_progress(round_ += round_count, 300, now_ += 500ms));
      if (saves_checkpoints) detector_.record_checkpoint();
    }
  }

  /// Workers 2 to 5 compute 100 units in 0.12 s.
  void report_work(double first_work_amount, double first_busy_seconds, bool shares_host = false) {
    for (uint32_t worker_id = 1; worker_id <= 5; ++worker_id) {
      proto::WorkReport report;
      report.set_work_amount(worker_id == 1 ? first_work_amount : 100);
      report.set_busy_seconds(worker_id == 1 ? first_busy_seconds : 0.12);
      report.set_elapsed_seconds(0.5);
      detector_.record_work({worker_id}, report, shares_host);
    }
  }

  bool should_restart(double capacity_ratio = 1) {
    return detector_.should_restart(stragglers_, capacity_ratio, now_);
  }

  StragglerDetector detector_{0s};
  std::vector<Finding> stragglers_{{{1}, proto::WORKER_DEFECT_SLOW_LINK, "slow"}};
  Duration now_ = 1s;
  uint64_t round_ = 0;
};

TEST_F(StragglerDetectorTest, RestartsOnlyAfterLastingSlowdown) {
  report_work(100, 0.2);
  run_rounds({15, 15, 3});
  EXPECT_FALSE(should_restart());
  run_rounds({3});
  EXPECT_TRUE(should_restart());
  EXPECT_FALSE(should_restart(/*capacity_ratio=*/0.2));
  stragglers_.clear();
  EXPECT_FALSE(should_restart());
}

TEST_F(StragglerDetectorTest, LinkEvidenceAloneCausesNoRestartOrTest) {
  run_rounds({13, 13, 10, 10});
  EXPECT_FALSE(should_restart());
  EXPECT_FALSE(detector_.take_link_test_request(now_));
}

TEST_F(StragglerDetectorTest, DefectKnownAtLaunchDoesNotExplainSlowdown) {
  detector_.record_initial_finding(stragglers_[0]);
  run_rounds({15, 15, 3, 3});
  EXPECT_FALSE(should_restart());
}

TEST_F(StragglerDetectorTest, RestartsGangThatHasMostlyWaitedSinceLaunch) {
  report_work(100, 0.12);
  run_rounds({3, 3});
  EXPECT_TRUE(detector_.take_link_test_request(now_));
  EXPECT_TRUE(should_restart());
}

TEST_F(StragglerDetectorTest, WidelyScatteredWorkTimesShowNoSlowProcessor) {
  std::mt19937 random(1);
  std::lognormal_distribution<double> distribution(-5, 2);
  for (int repetition = 0; repetition < 50; ++repetition) {
    for (uint32_t worker_id = 1; worker_id <= 40; ++worker_id) {
      proto::WorkReport report;
      report.set_work_amount(100);
      report.set_busy_seconds(distribution(random));
      report.set_elapsed_seconds(0.5);
      detector_.record_work({worker_id}, report);
    }
    ASSERT_THAT(detector_.find_slow_processors(), IsEmpty());
  }
}

TEST_F(StragglerDetectorTest, DoesNotRestartNearTheEnd) {
  run_rounds({145, 145, 3, 3});
  EXPECT_FALSE(should_restart());
}

TEST_F(StragglerDetectorTest, WaitsForCheckpointThatSavesMuchWork) {
  run_rounds({15, 15, 15, 15, 15, 15, 3, 3}, /*saves_checkpoints=*/false);
  EXPECT_FALSE(should_restart());
  detector_.record_checkpoint();
  EXPECT_TRUE(should_restart());
}

TEST_F(StragglerDetectorTest, RestartsForSlowProcessorUnlessWorkIsRebalanced) {
  run_rounds({5, 5});
  report_work(100, 0.45);
  EXPECT_THAT(detector_.find_slow_processors(), IsEmpty());
  report_work(100, 0.45);
  stragglers_ = detector_.find_slow_processors();
  ASSERT_EQ(stragglers_.size(), 1);
  EXPECT_EQ(stragglers_[0].worker_id, WorkerId{1});
  EXPECT_TRUE(should_restart());
  report_work(29, 0.13);
  EXPECT_FALSE(should_restart());
}

TEST_F(StragglerDetectorTest, NodeWithMoreWorkOrHalfTheSpeedIsNotSlow) {
  for (const double work_amount : {400, 400, 200, 200}) {
    report_work(work_amount, 0.48);
    EXPECT_THAT(detector_.find_slow_processors(), IsEmpty());
  }
}

TEST_F(StragglerDetectorTest, TestsLinksAfterSlowdownWithBackoff) {
  report_work(100, 0.2);
  run_rounds({15, 15});
  EXPECT_FALSE(detector_.take_link_test_request(now_));
  std::vector<int> test_steps;
  for (int step = 0; step < 20; ++step) {
    run_rounds({3});
    if (detector_.take_link_test_request(now_)) test_steps.push_back(step);
  }
  EXPECT_THAT(test_steps, testing::ElementsAre(0, 5, 15));
}

TEST_F(StragglerDetectorTest, FindsOnlyALargeAndLastingSlowdownOnASharedHost) {
  for (int report_index = 0; report_index < 29; ++report_index) {
    report_work(report_index < 20 ? 100 : 50, 0.45, /*shares_host=*/true);
    ASSERT_THAT(detector_.find_slow_processors(), IsEmpty());
  }
  report_work(50, 0.45, /*shares_host=*/true);
  EXPECT_EQ(detector_.find_slow_processors().size(), 1U);
}

}  // namespace
}  // namespace lockstep
