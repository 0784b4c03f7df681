#include "metadata/leader_election.h"

#include <gtest/gtest.h>

#include "metadata/memory_store.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

class LeaderElectionTest : public testing::Test {
 protected:
  LeaderElectionTest() { run_candidates({&first_, &second_, &third_}, 1s); }

  /// Candidates that are not listed are paused.
  void run_candidates(const std::vector<LeaderElection*>& candidates, Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 50ms) {
      for (LeaderElection* candidate : candidates) {
        const std::optional<Transaction> transaction = candidate->poll_transaction(now_);
        if (!transaction) continue;
        const TransactionResult result = database_.execute_transaction(*transaction);
        candidate->handle_result(loses_responses_ ? TransactionResult{} : result);
      }
    }
  }

  bool can_write(Revision epoch) {
    return database_.execute_transaction({{compare_leader_epoch(epoch)}}).outcome ==
           TransactionOutcome::kApplied;
  }

  MemoryDatabase database_;
  TimePoint now_;
  bool loses_responses_ = false;
  LeaderElection first_{{"first"}};
  LeaderElection second_{{"second"}};
  LeaderElection third_{{"third"}};
};

TEST_F(LeaderElectionTest, ElectsExactlyOneCandidate) {
  EXPECT_TRUE(can_write(first_.get_epoch().value()));
  EXPECT_FALSE(second_.get_epoch());
  EXPECT_EQ(third_.get_leader_name(), "first");
}

TEST_F(LeaderElectionTest, ShortPauseOfLeaderCausesNoElection) {
  run_candidates({&second_, &third_}, 1500ms);
  run_candidates({&first_, &second_, &third_}, 5s);
  EXPECT_TRUE(can_write(first_.get_epoch().value()));
}

TEST_F(LeaderElectionTest, StallOfAllCandidatesCausesNoElection) {
  run_candidates({}, 1min);
  run_candidates({&second_, &third_, &first_}, 5s);
  EXPECT_TRUE(can_write(first_.get_epoch().value()));
}

TEST_F(LeaderElectionTest, TakeoverFencesPausedLeader) {
  const Revision stale_epoch = first_.get_epoch().value();
  run_candidates({&second_, &third_}, 2500ms);
  EXPECT_GT(second_.get_epoch().value(), stale_epoch);
  EXPECT_FALSE(third_.get_epoch());
  EXPECT_FALSE(can_write(stale_epoch));
  run_candidates({&first_}, 50ms);
  EXPECT_FALSE(first_.get_epoch());
}

TEST_F(LeaderElectionTest, StandbyTakesOverAtOnceAfterAResignation) {
  const Revision stale_epoch = first_.get_epoch().value();
  database_.execute_transaction(make_resignation(stale_epoch));
  EXPECT_FALSE(can_write(stale_epoch));
  run_candidates({&second_, &third_}, 350ms);
  database_.execute_transaction(make_resignation(stale_epoch));
  EXPECT_TRUE(can_write(second_.get_epoch().value()));
  EXPECT_FALSE(third_.get_epoch());
}

TEST_F(LeaderElectionTest, NamedSuccessorTakesOverBeforeTheOtherStandby) {
  database_.execute_transaction(make_resignation(first_.get_epoch().value(), "third"));
  run_candidates({&second_}, 1s);
  EXPECT_FALSE(second_.get_epoch());
  run_candidates({&second_, &third_}, 350ms);
  EXPECT_TRUE(can_write(third_.get_epoch().value()));
}

TEST_F(LeaderElectionTest, RestartedLeaderTakesOverAtOnceWithNewEpoch) {
  LeaderElection restarted({"first"});
  run_candidates({&restarted}, 100ms);
  EXPECT_GT(restarted.get_epoch().value(), first_.get_epoch().value());
}

TEST_F(LeaderElectionTest, RepeatsTakeoverWithUnknownOutcome) {
  LeaderElection restarted({"first"});
  run_candidates({&restarted}, 50ms);
  loses_responses_ = true;
  run_candidates({&restarted}, 1s);
  EXPECT_FALSE(restarted.get_epoch());
  EXPECT_FALSE(can_write(first_.get_epoch().value()));
  loses_responses_ = false;
  run_candidates({&restarted}, 1s);
  EXPECT_TRUE(can_write(restarted.get_epoch().value()));
}

}  // namespace
}  // namespace lockstep
