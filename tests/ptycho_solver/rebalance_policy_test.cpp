#include "ptycho/solver/rebalance_policy.h"

#include <gmock/gmock.h>

namespace lockstep::ptycho {
namespace {

struct Decision {
  uint32_t round = 0;
  std::vector<float> speeds;
};

/// Runs 300 rounds on four nodes with 100 frames each. A round takes `get_milliseconds(round, node)`.
std::optional<Decision> find_first_decision(const std::function<int(uint32_t, size_t)>& get_milliseconds) {
  RebalancePolicy policy({}, {std::vector(4, 100u), std::vector(4, 8u), 0, 300});
  std::vector<Duration> times(4);
  for (uint32_t round = 1; round < 300; ++round) {
    for (size_t node = 0; node < times.size(); ++node)
      times[node] += std::chrono::milliseconds(get_milliseconds(round, node));
    if (round % 10 != 0) continue;
    if (const auto speeds = policy.evaluate_times(round, times)) return Decision{round, *speeds};
  }
  return std::nullopt;
}

TEST(RebalancePolicyTest, ReturnsTheSpeedsOfAConstantImbalance) {
  const Decision decision =
      find_first_decision([](uint32_t, size_t node) { return node == 2 ? 50 : 25; }).value();
  EXPECT_EQ(decision.round, 40);
  EXPECT_THAT(decision.speeds, testing::ElementsAre(4000, 4000, 2000, 4000));
}

TEST(RebalancePolicyTest, ReactsToASlowdownAfterThreeSamples) {
  const auto get_milliseconds = [](uint32_t round, size_t node) {
    return round > 100 && node == 2 ? 50 : 25;
  };
  EXPECT_EQ(find_first_decision(get_milliseconds).value().round, 130);
}

TEST(RebalancePolicyTest, IgnoresASinglePause) {
  EXPECT_FALSE(
      find_first_decision([](uint32_t round, size_t node) { return round == 55 && node == 2 ? 3000 : 25; }));
}

TEST(RebalancePolicyTest, IgnoresASlowdownThatMovesBetweenNodes) {
  EXPECT_FALSE(
      find_first_decision([](uint32_t round, size_t node) { return round / 10 % 4 == node ? 50 : 25; }));
}

TEST(RebalancePolicyTest, IgnoresASavingBelowTheCost) {
  EXPECT_FALSE(
      find_first_decision([](uint32_t round, size_t node) { return round > 250 && node == 2 ? 50 : 25; }));
  EXPECT_FALSE(find_first_decision([](uint32_t, size_t node) { return node == 2 ? 2 : 1; }));
}

}  // namespace
}  // namespace lockstep::ptycho
