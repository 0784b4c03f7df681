#include "coordinator/core/membership/worker_reachability.h"

#include <gtest/gtest.h>

namespace lockstep::coordinator {
namespace {

using namespace std::chrono_literals;

/// Workers 1 and 2 are live, and worker 3 has no leader.
class WorkerReachabilityTest : public testing::Test {
 protected:
  void answer_probe(const std::optional<proto::Datagram>& probe) {
    if (!probe) return;
    proto::Datagram answer;
    *answer.mutable_answer() = probe->probe();
    reachability_.handle_datagram(answer, now_);
  }

  std::optional<proto::Datagram> send_leader_probe(bool is_cut_off) {
    proto::Datagram datagram;
    datagram.mutable_leader_probe()->set_worker_id(3);
    datagram.mutable_leader_probe()->set_is_cut_off(is_cut_off);
    return reachability_.handle_datagram(datagram, now_);
  }

  /// Returns the count that the standby publishes after `duration`.
  uint32_t exchange_probes(Duration duration, bool does_cut_off_worker_receive = true) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      const std::optional<proto::Datagram> probe = send_leader_probe(/*is_cut_off=*/true);
      if (does_cut_off_worker_receive) answer_probe(probe);
      for (const uint32_t worker_id : {1, 2}) answer_probe(reachability_.make_probe(worker_id, now_));
    }
    return reachability_.count_reachable_workers(now_);
  }

  WorkerReachability reachability_;
  TimePoint now_;
};

TEST_F(WorkerReachabilityTest, CountsAllWorkersWhileOneIsCutOff) {
  EXPECT_EQ(exchange_probes(2s), 3U);
  EXPECT_EQ(reachability_.count_reachable_workers(now_ + 2s), 0U);
}

TEST_F(WorkerReachabilityTest, IgnoresAWorkerThatReceivesNothing) {
  EXPECT_EQ(exchange_probes(10s, /*does_cut_off_worker_receive=*/false), 0U);
}

TEST_F(WorkerReachabilityTest, IgnoresAWorkerThatTheLeaderAnswersIntermittently) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(exchange_probes(800ms), 0U);
    send_leader_probe(/*is_cut_off=*/false);
  }
}

TEST_F(WorkerReachabilityTest, FormerLeaderClaimsOnlyTheWorkersThatItHad) {
  reachability_.record_resignation(2, now_);
  EXPECT_EQ(exchange_probes(9min), 2U);
  EXPECT_EQ(exchange_probes(2min), 3U);
  reachability_.record_resignation(0, now_);
  EXPECT_EQ(exchange_probes(2s), 1U);
}

/// Returns the index of the first of 100 samples at which the leader resigns.
std::optional<uint32_t> find_resignation(
    const std::function<StandbyComparison::WorkerCounts(uint32_t)>& get_counts) {
  StandbyComparison comparison;
  for (uint32_t index = 0; index < 100; ++index) {
    if (comparison.add_sample(get_counts(index))) return index;
  }
  return std::nullopt;
}

using Counts = StandbyComparison::WorkerCounts;

TEST(StandbyComparisonTest, LeaderResignsInAPartitionEvenIfOneWorkerIsIntermittent) {
  EXPECT_EQ(find_resignation([](uint32_t) { return Counts{3, 2, 3}; }), 7);
  EXPECT_EQ(find_resignation([](uint32_t index) { return Counts{20, 10 - index % 2, 20 + index / 2}; }), 7);
}

TEST(StandbyComparisonTest, LeaderStaysWhileWorkersRegisterSlowly) {
  EXPECT_EQ(find_resignation([](uint32_t index) {
              return Counts{1400, 5 * index, 5 * index};
            }),
            std::nullopt);
}

TEST(StandbyComparisonTest, LeaderStaysWhileItHearsTheWorkersInTurn) {
  EXPECT_EQ(find_resignation([](uint32_t index) { return Counts{1400, 500, 200 * index}; }), std::nullopt);
}

}  // namespace
}  // namespace lockstep::coordinator
