// Gangs that restart before a silent worker is lost (docs/failure-detection.md).
#include <gtest/gtest-spi.h>

#include "simulation/simulated_scan.h"

namespace lockstep::simulation {
namespace {

constexpr uint32_t kRankCount = 24;
constexpr uint32_t kWorkerCount = kRankCount + 5;
constexpr MachineId kMachine{7};
constexpr double kMaximumRetrySeconds = 1.6;  ///< The default fence timeout and 0.1 s.

/// A gang in its rounds, with an acknowledged checkpoint.
class CheckpointingGang : public SimulatedScan {
 public:
  explicit CheckpointingGang(uint32_t max_attempts = 0)
      : SimulatedScan(kRankCount, /*coordinator_count=*/1, [=](proto::Stage& stage) {
          stage.set_function(kLongFunction);
          stage.set_max_attempts(max_attempts);
        }) {
    kernel.run_for(kScanDuration + 4s);
    EXPECT_GT(get_gang_stage().acknowledged_round(), 0);
  }

  void isolate_machine(MachineId machine, Duration duration = kFaultDuration) {
    cluster.world.causes.record_fault(CauseChecker::Severity::kFailure, {{machine.value}}, duration);
    cluster.world.network.isolate_machine(machine, duration);
  }

  /// Returns the seconds from `start_fault` until the allocation of the only further attempt.
  double measure_retry_seconds(const Action& start_fault) {
    const int attempt_count = get_gang_stage().attempts_size();
    const double fault_time = kernel.get_seconds();
    start_fault();
    kernel.run_for(5s);
    const proto::StageInfo stage = get_gang_stage();
    EXPECT_EQ(stage.attempts_size(), attempt_count + 1) << stage.attempts().rbegin()->abort_reason();
    EXPECT_EQ(stage.attempts().rbegin()->state(), proto::ATTEMPT_STATE_RUNNING);
    return stage.attempts().rbegin()->allocation_time() - fault_time;
  }

  void expect_no_abort() {
    ASSERT_EQ(kernel.get_violation(), "");
    EXPECT_EQ(get_gang_stage().attempts(0).state(), proto::ATTEMPT_STATE_RUNNING);
  }
};

TEST(EarlyFencingTest, RetryFollowsTheFailureOfOneMachineOrOfARackWithinTheFenceTimeout) {
  // The root, an inner node, a subtree, and the last nodes with the workers that would replace them.
  for (const auto& [first_rank, machine_count] : {std::pair(0, 1U), {1, 1U}, {4, 4U}, {21, 5U}}) {
    for (const Duration phase : {0ms, 130ms, 380ms}) {
      CheckpointingGang gang;
      gang.kernel.run_for(phase);
      const uint32_t first_id = gang.get_gang_stage().attempts(0).ranks(first_rank).worker_id();
      const double retry_seconds = gang.measure_retry_seconds([&, count = machine_count] {
        for (uint32_t offset = 0; offset < count; ++offset) gang.isolate_machine({first_id + offset});
      });
      EXPECT_LE(retry_seconds, kMaximumRetrySeconds) << machine_count << " machines from worker " << first_id;
      EXPECT_THAT(gang.list_workers("quarantined"), testing::IsEmpty());
    }
  }
}

TEST(EarlyFencingTest, RepeatedCutsMeetNoBackoffOrLimitAndMoveOnlyTheirOwnNode) {
  CheckpointingGang gang;
  for (int cut_index = 0; cut_index < 25; ++cut_index) {
    SCOPED_TRACE(cut_index);
    const auto previous_ranks = gang.get_gang_stage().attempts().rbegin()->ranks();
    const int cut_rank = cut_index * 7 % static_cast<int>(kRankCount);
    EXPECT_LE(
        gang.measure_retry_seconds([&] { gang.isolate_machine({previous_ranks[cut_rank].worker_id()}, 4s); }),
        kMaximumRetrySeconds);
    const auto ranks = gang.get_gang_stage().attempts().rbegin()->ranks();
    for (int rank = 0; rank < ranks.size(); ++rank)
      ASSERT_EQ(ranks[rank].worker_id() != previous_ranks[rank].worker_id(), rank == cut_rank) << rank;
  }
}

TEST(EarlyFencingTest, GangThatIsCostlyToRepeatWaitsForTheWorkersLoss) {
  CheckpointingGang limited_gang(/*max_attempts=*/2);
  limited_gang.isolate_machine(kMachine, 1700ms);
  limited_gang.kernel.run_for(5s);
  limited_gang.expect_no_abort();

  CheckpointingGang slow_gang;
  slow_gang.cluster.world.slowdowns[{kMachine.value}].cpu_factor = 100'000;
  slow_gang.kernel.run_for(15s);
  slow_gang.isolate_machine(kMachine, 1700ms);
  slow_gang.kernel.run_for(5s);
  slow_gang.expect_no_abort();
}

TEST(EarlyFencingTest, LeaderDiscardsTheEvidenceFromBeforeItsOwnPause) {
  for (const Duration cut_duration : {1150ms, 1200ms, 1240ms}) {
    CheckpointingGang gang;
    for (int repetition = 0; repetition < 4; ++repetition) {
      gang.isolate_machine(kMachine, cut_duration + 50ms);
      gang.kernel.run_for(cut_duration);
      gang.kernel.pause_process(gang.cluster.coordinators[0]->get_lifetime(), 1500ms);
      gang.kernel.run_for(gang.kernel.draw_duration(4s, 5s));
    }
    gang.expect_no_abort();
  }
}

TEST(EarlyFencingTest, PausesOfHalfASecondAbortNothing) {
  CheckpointingGang gang;
  for (int repetition = 0; repetition < 40; ++repetition) {
    gang.kernel.pause_process(gang.cluster.workers.at({kMachine.value})->get_lifetime(), 500ms);
    gang.kernel.run_for(gang.kernel.draw_duration(501ms, 2s));
  }
  gang.expect_no_abort();
}

TEST(EarlyFencingTest, SuddenQueuesAndLossAbortNothing) {
  // The receiver of the bulk data is no node of the gang, as for a replica.
  const std::map<std::string, LinkConditions> slow_links{
      {"outbound", {.outbound_queue_delay = 1500ms, .bulk_receiver = {kWorkerCount}}},
      {"inbound", {.inbound_queue_delay = 1500ms}},
      {"loss", {.loss_probability = 0.15}}};
  for (const auto& [name, conditions] : slow_links) {
    SCOPED_TRACE(name);
    CheckpointingGang gang;
    for (int repetition = 0; repetition < 6; ++repetition) {
      gang.cluster.world.network.get_conditions(kMachine) = conditions;
      gang.cluster.world.network.get_conditions({kWorkerCount}).delay = 150ms;  // Its answer is late.
      gang.kernel.run_for(4s);
      gang.cluster.world.network.get_conditions(kMachine) = {};
      gang.kernel.run_for(gang.kernel.draw_duration(3s, 4s));
    }
    gang.expect_no_abort();
  }
}

/// Returns in how many phases of the queue a pause that begins together with it aborts the gang.
int count_aborts_for_pause_and_queue() {
  int abort_count = 0;
  for (int phase_index = 0; phase_index < 8; ++phase_index) {
    CheckpointingGang gang;
    gang.kernel.run_for(phase_index * 635ms);
    gang.cluster.world.network.get_conditions(kMachine) = {
        .bytes_per_second = 10e6 / 8, .delay = 100ms, .maximum_queue_delay = 600ms};
    gang.kernel.pause_process(gang.cluster.workers.at({kMachine.value})->get_lifetime(), 500ms);
    gang.kernel.run_for(3s);
    abort_count += !gang.kernel.get_violation().empty() || gang.get_gang_stage().attempts_size() > 1;
  }
  return abort_count;
}

TEST(EarlyFencingTest, PauseWithASuddenQueueAbortsNothing) {
  EXPECT_EQ(count_aborts_for_pause_and_queue(), 0);
}

}  // namespace
}  // namespace lockstep::simulation
