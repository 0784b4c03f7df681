#include "simulation/model/cause_checker.h"

#include <gmock/gmock.h>

namespace lockstep::simulation {
namespace {

TEST(CauseCheckerTest, AssertsTheVerdictOfAFinishedNodeAtTheFence) {
  Kernel kernel(/*seed=*/1, /*prints_trace=*/false);
  CauseChecker checker(kernel, /*worker_count=*/4);
  proto::LaunchGang launch;
  launch.set_job_id(1);
  launch.set_stage_index(2);
  launch.set_attempt_number(1);
  checker.check_abort(launch, kernel.get_time(), /*has_finished=*/true);
  checker.check_log_line("attempt fenced: job_id=1 stage_index=0 attempt_number=1");
  EXPECT_EQ(kernel.get_violation(), "");

  // A failure after the stop is not its cause.
  kernel.run_for(1s);
  checker.record_fault(CauseChecker::Severity::kFailure, {{3}}, 1s);
  checker.check_log_line("attempt fenced: job_id=1 stage_index=2 attempt_number=1");
  EXPECT_THAT(kernel.get_violation(), testing::HasSubstr("aborted without a failure"));
}

}  // namespace
}  // namespace lockstep::simulation
