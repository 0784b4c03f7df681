#include "lockstep/work_queue.h"

#include <gmock/gmock.h>

#include <deque>
#include <numeric>
#include <random>

#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSide = 6;
constexpr uint32_t kNodeCount = kSide * kSide;
constexpr uint32_t kGroupSize = 25;

/// The nodes form a torus. Each quarter of a node's items is also held by the three nodes at that corner.
std::vector<WorkGroup> make_torus_groups() {
  std::vector<WorkGroup> groups;
  const auto get_node = [](uint32_t row, uint32_t column) { return row % kSide * kSide + column % kSide; };
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    const uint32_t row = node / kSide, column = node % kSide;
    for (const uint32_t other_row : {row + 1, row + kSide - 1}) {
      for (const uint32_t other_column : {column + 1, column + kSide - 1}) {
        groups.push_back({kGroupSize,
                          4,
                          {node, get_node(other_row, column), get_node(row, other_column),
                           get_node(other_row, other_column)}});
      }
    }
  }
  return groups;
}

/// Applies the reports of nodes with these relative item times, and returns each node's time for a round.
std::vector<double> balance_nodes(WorkBalancer& balancer, std::span<const double> costs, int report_count) {
  std::vector<SpeedReport> reports;
  for (const double cost : costs)
    reports.push_back(cost == 0 ? kDetachableReport : SpeedReport{static_cast<float>(cost), 0});
  for (int index = 0; index < report_count; ++index) balancer.apply_reports(reports);
  std::vector<double> times(costs.size());
  for (size_t index = 0; const WorkGroup& group : balancer.get_groups()) {
    const auto counts = balancer.get_item_counts(index++);
    EXPECT_EQ(std::reduce(counts.begin(), counts.end()), group.item_count);
    for (size_t slot = 0; slot < group.holder_count; ++slot)
      times[group.holders[slot]] += counts[slot] * costs[group.holders[slot]];
  }
  return times;
}

TEST(WorkBalancerTest, KeepsAllItemsAtHomeIfAllNodesAreEquallySlow) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  for (const double cost : {1, 10}) {
    balance_nodes(balancer, std::vector(kNodeCount, cost), 3);
    EXPECT_THAT(balancer.get_roles(), testing::Each(NodeRole::kRelay));
    for (size_t index = 0; index < balancer.get_groups().size(); ++index)
      EXPECT_EQ(balancer.get_item_counts(index)[0], kGroupSize);
  }
}

TEST(WorkBalancerTest, FollowsSpeedsThatDifferByAFactorOfTwoAndChange) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::mt19937 random(1);
  std::vector<double> costs(kNodeCount);
  for (int change = 0; change < 2; ++change) {
    double capacity = 0;
    for (double& cost : costs) capacity += 1 / (cost = std::uniform_real_distribution(1.0, 2.0)(random));
    EXPECT_LT(std::ranges::max(balance_nodes(balancer, costs, 12)),
              1.1 * kNodeCount * 4 * kGroupSize / capacity);
  }
}

TEST(WorkBalancerTest, SpreadsAllItemsOfASlowNodeBeyondItsNeighboursAndReturnsThem) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<double> costs(kNodeCount, 1);
  costs[14] = 4;
  const std::vector<double> times = balance_nodes(balancer, costs, 2);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kFollower);
  EXPECT_EQ(times[14], 0);
  EXPECT_LT(std::ranges::max(times), 1.08 * 4 * kGroupSize);
  costs[14] = 1;
  EXPECT_EQ(balance_nodes(balancer, costs, 16)[14], 0) << "a starved machine seems fast without work";
  EXPECT_GT(balance_nodes(balancer, costs, 64)[14], 0.85 * 4 * kGroupSize);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kRelay);
}

TEST(WorkBalancerTest, ReturnsItemsSoonAfterOneSlowReport) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<double> costs(kNodeCount, 1);
  balance_nodes(balancer, costs, 2);
  costs[14] = 10;
  EXPECT_EQ(balance_nodes(balancer, costs, 1)[14], 0);
  costs[14] = 1;
  EXPECT_GT(balance_nodes(balancer, costs, 16)[14], 0.85 * 4 * kGroupSize);
}

TEST(WorkBalancerTest, TakesAllWorkFromThreeSlowHoldersOfOneGroup) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<double> costs(kNodeCount, 1);
  costs[14] = costs[15] = costs[20] = 4;
  EXPECT_LT(std::ranges::max(balance_nodes(balancer, costs, 6)), 1.25 * 4 * kGroupSize);
  EXPECT_EQ(std::ranges::count(balancer.get_roles(), NodeRole::kFollower), 3);
}

TEST(WorkQueueTest, HandsNoItemToAnIdleLeafThatIsSlowerThanTheLateNode) {
  const std::vector<WorkGroup> groups{{100, 2, {0, 1}}, {100, 2, {1, 0}}};
  std::vector<uint32_t> item_ids(200);
  std::iota(item_ids.begin(), item_ids.end(), 0);
  for (const float leaf_item_seconds : {0.003F, 0.0F}) {
    std::array queues{WorkQueue(groups, 2, 0, item_ids), WorkQueue(groups, 2, 1, item_ids)};
    const TimePoint now = TimePoint() + 1h;
    std::vector<uint32_t> items;
    for (const size_t node : {1, 0}) {
      queues[node].apply_reports(std::array<SpeedReport, 2>{{{0.001F}, {leaf_item_seconds}}});
      queues[node].record_items(1, 1ms);
      items = queues[node].start_round(0, now);
    }
    queues[1].announce_idle(now);
    for (const NodeMessage& message : queues[1].take_messages())
      EXPECT_OK(queues[0].handle_message({1, message.bytes}, now));
    const size_t item_count = items.size();
    queues[0].hand_off_items(items, 0, now);
    EXPECT_EQ(items.size() == item_count, leaf_item_seconds > 0);
  }
}

TEST(WorkBalancerTest, KeepsSlowNeighboursWorking) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<double> costs(kNodeCount, 1);
  costs[14] = costs[15] = costs[20] = costs[21] = 4;
  EXPECT_LT(std::ranges::max(balance_nodes(balancer, costs, 3)), 1.25 * 4 * kGroupSize);
}

TEST(WorkBalancerTest, KeepsTheSlowerOfTwoNodesWorking) {
  const std::vector<WorkGroup> groups{{100, 2, {0, 1}}, {100, 2, {1, 0}}};
  WorkBalancer balancer(groups, 2);
  EXPECT_THAT(balance_nodes(balancer, std::array{1.0, 3.0}, 3), testing::Each(testing::DoubleNear(150, 5)));
}

TEST(WorkBalancerTest, TakesAllWorkFromANodeWithASlowLinkUntilItRecovers) {
  constexpr float kRoundSeconds = 4 * kGroupSize;
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<SpeedReport> reports(kNodeCount, {1, 0, 10 * kRoundSeconds});
  balancer.apply_reports(reports);
  EXPECT_THAT(balancer.get_roles(), testing::Each(NodeRole::kRelay)) << "all links are equally slow";
  for (SpeedReport& report : reports) report.link_seconds = kRoundSeconds / 10;
  for (int index = 0; index < 20; ++index) balancer.apply_reports(reports);
  reports[14].link_seconds = 4 * kRoundSeconds;
  balancer.apply_reports(reports);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kFollower);
  EXPECT_EQ(std::ranges::count(balancer.get_roles(), NodeRole::kRelay), kNodeCount - 1);
  EXPECT_GT(balance_nodes(balancer, std::vector(kNodeCount, 1.0), 20)[14], 0.85 * kRoundSeconds);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kRelay);
}

TEST(WorkBalancerTest, RarelyTriesALinkAgainThatIsSlowOnlyWithWork) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<SpeedReport> reports(kNodeCount, {1, 0, 1});
  int working_report_count = 0;
  for (int index = 0; index < 100; ++index) {
    const bool works = adds_terms(balancer.get_roles()[14]);
    working_report_count += works;
    reports[14].link_seconds = works ? 1000 : 1;
    balancer.apply_reports(reports);
  }
  EXPECT_GE(working_report_count, 2);
  EXPECT_LE(working_report_count, 4);
}

TEST(WorkBalancerTest, DetachesOnlyAFollowerThatLagsAndIsDetachable) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount, /*maximum_missed_report_count=*/3);
  std::vector<double> costs(kNodeCount, 1);
  costs[0] = costs[14] = costs[17] = 10;
  balance_nodes(balancer, costs, 1);
  costs[14] = costs[27] = 0;
  costs[0] = NAN;
  balance_nodes(balancer, costs, 3);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kFollower);
  balance_nodes(balancer, costs, 1);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kDetached);
  EXPECT_EQ(balancer.get_roles()[0], NodeRole::kFollower);
  EXPECT_EQ(balancer.get_roles()[17], NodeRole::kFollower);
  EXPECT_EQ(balancer.get_roles()[27], NodeRole::kRelay);
  // Its neighbours must then work, however slow they become.
  costs.assign(kNodeCount, 1);
  costs[15] = costs[20] = costs[21] = 10;
  EXPECT_EQ(balance_nodes(balancer, costs, 10)[14], 0);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kDetached);
  EXPECT_EQ(balancer.get_roles()[15], NodeRole::kLeaf);
}

TEST(WorkBalancerTest, GivesAJoiningNodeWorkOnlyAfterItsFirstReport) {
  const std::array<uint32_t, 3> joining_nodes{14, 15, 33};
  WorkBalancer balancer(make_torus_groups(), kNodeCount, /*maximum_missed_report_count=*/3, joining_nodes);
  std::vector<double> costs(kNodeCount, 1);
  const std::vector<double> initial_times = balance_nodes(balancer, costs, 0);
  for (const uint32_t node : joining_nodes) {
    EXPECT_EQ(initial_times[node], 0);
    costs[node] = 0;
  }
  EXPECT_LT(std::ranges::max(balance_nodes(balancer, costs, 1)), 1.2 * 4 * kGroupSize);
  balance_nodes(balancer, costs, 2);
  for (const uint32_t node : joining_nodes) EXPECT_EQ(balancer.get_roles()[node], NodeRole::kFollower);
  costs[14] = 1;
  costs[15] = 10;
  EXPECT_GT(balance_nodes(balancer, costs, 1)[14], 2 * kGroupSize);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kRelay);
  EXPECT_EQ(balancer.get_roles()[15], NodeRole::kFollower);
  EXPECT_EQ(balancer.get_roles()[33], NodeRole::kDetached);
}

TEST(WorkBalancerTest, GivesNoWorkToAFollowerWithoutAReportHoweverSlowTheOthersBecome) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<double> costs(kNodeCount, 1);
  costs[14] = 10;
  balance_nodes(balancer, costs, 1);
  costs.assign(kNodeCount, 100);
  costs[14] = 0;
  balance_nodes(balancer, costs, 10);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kFollower);
  costs[14] = 100;
  balance_nodes(balancer, costs, 1);
  EXPECT_EQ(balancer.get_roles()[14], NodeRole::kRelay);
}

TEST(WorkQueueTest, ReportsABlockedTimeNeitherAsOverheadNorAsLinkDelay) {
  const WorkGroup group{1, 2, {0, 1}};
  WorkQueue queue({&group, 1}, 2, 0, std::array<uint32_t, 1>{0});
  queue.record_blocked_time(8s);
  for (const auto& [overhead, expected_link_seconds] : {std::pair(9s, 2), {1s, 2}, {1s, 10}}) {
    queue.record_items(1, 1s);
    queue.record_overhead(overhead);
    queue.record_link_delay(10s);
    std::array<SpeedReport, 2> reports{};
    queue.write_reports(queue.get_roles(), reports);
    EXPECT_EQ(reports[0].overhead_seconds, 1);
    EXPECT_EQ(reports[0].link_seconds, expected_link_seconds);
  }
}

TEST(WorkBalancerTest, IgnoresReportsThatAreNotTimes) {
  WorkBalancer balancer(make_torus_groups(), kNodeCount);
  std::vector<SpeedReport> reports(kNodeCount, {1, 0});
  reports[0] = {NAN, 0};
  reports[1] = {-1, 0};
  reports[2] = {1, INFINITY};
  balancer.apply_reports(reports);
  EXPECT_THAT(balancer.get_roles(), testing::Each(NodeRole::kRelay));
}

/// Pipelined rounds in simulated time. A node starts round r once all items of round r - 2 are computed.
class QueueSimulation {
 public:
  static constexpr Duration kStep = 100us;
  static constexpr size_t kItemCount = size_t{kNodeCount} * 4 * kGroupSize;
  /// Returns the steps that an item takes on a node in a round.
  using CostFunction = std::function<int(uint32_t node, uint64_t round)>;

  QueueSimulation(uint64_t round_count, uint32_t seed, int maximum_delay_step_count)
      : round_count_(round_count),
        random_(seed),
        delay_distribution_(1, maximum_delay_step_count),
        computed_counts_(round_count, std::vector<int>(kItemCount)),
        remaining_counts_(round_count, kItemCount),
        reports_(round_count, std::vector<SpeedReport>(kNodeCount)) {
    const std::vector<WorkGroup> groups = make_torus_groups();
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      std::vector<uint32_t> item_ids;
      for (uint32_t id = 0; id < kItemCount; ++id) {
        if (std::ranges::count(groups[id / kGroupSize].get_holders(), node) > 0) item_ids.push_back(id);
      }
      std::ranges::shuffle(item_ids, random_);
      nodes_.push_back({WorkQueue(groups, kNodeCount, node, item_ids), item_ids});
    }
  }

  /// Returns the mean steps of a round.
  double run_rounds(const CostFunction& get_cost) {
    size_t step_count = 0;
    for (; remaining_counts_.back() > 0 && step_count < 10'000 * round_count_; ++step_count) {
      now_ += kStep;
      for (uint32_t node = 0; node < kNodeCount; ++node) advance_node(node, get_cost);
    }
    for (const std::vector<int>& counts : computed_counts_)
      EXPECT_EQ(std::ranges::count(counts, 1), kItemCount);
    return static_cast<double>(step_count) / static_cast<double>(round_count_);
  }

  size_t earlier_round_batch_count = 0;
  size_t follower_round_count = 0;

 private:
  struct Node {
    WorkQueue queue;
    std::vector<uint32_t> item_ids;
    std::multimap<TimePoint, NodeMessage> inbox;
    std::array<TimePoint, kNodeCount> arrival_times{};
    uint64_t next_round = 0;
    std::vector<uint32_t> items;
    ItemBatch received;
    WorkProgress progress;
    TimePoint busy_time;
  };

  void advance_node(uint32_t index, const CostFunction& get_cost) {
    Node& node = nodes_[index];
    if (now_ < node.busy_time) return;
    while (!node.inbox.empty() && node.inbox.begin()->first <= now_)
      EXPECT_TRUE(node.queue.handle_message(node.inbox.extract(node.inbox.begin()).mapped(), now_).ok());
    if (node.received.item_indices.empty() && node.queue.get_received_round()) {
      node.received = node.queue.take_received_items();
      earlier_round_batch_count += node.received.round + 1 < node.next_round;
    }
    if (!node.received.item_indices.empty()) {
      compute_item(node, node.received.round, node.received.item_indices, get_cost(index, node.next_round));
    } else if (!node.items.empty()) {
      node.progress.remaining_count = node.items.size();
      if (node.queue.update_progress(node.progress, now_)) node.queue.hand_off_items(node.items, 0, now_);
      if (!node.items.empty())
        compute_item(node, node.next_round - 1, node.items, get_cost(index, node.next_round));
    } else if (node.next_round < round_count_ &&
               (node.next_round < 2 || remaining_counts_[node.next_round - 2] == 0)) {
      start_round(index, get_cost);
    } else {
      node.queue.announce_idle(now_);
    }
    for (NodeMessage& message : node.queue.take_messages()) {
      Node& destination = nodes_[std::exchange(message.node_index, index)];
      TimePoint& time = destination.arrival_times[index];
      time = std::max(time, now_ + delay_distribution_(random_) * kStep);
      destination.inbox.emplace(time, std::move(message));
    }
  }

  void compute_item(Node& node, uint64_t round, std::vector<uint32_t>& items, int step_count) {
    ++computed_counts_[round][node.item_ids[items.back()]];
    --remaining_counts_[round];
    items.pop_back();
    node.busy_time = now_ + step_count * kStep;
    node.queue.record_items(1, step_count * kStep);
    ++node.progress.completed_count;
    node.progress.item_duration += step_count * kStep;
  }

  void start_round(uint32_t index, const CostFunction& get_cost) {
    Node& node = nodes_[index];
    const uint64_t round = node.next_round++;
    // The first node that reads a table completes it, as a sum does.
    if (round % 4 == 1 && round > 4) {
      node.queue.apply_reports(applied_reports_.try_emplace(round, reports_[round - 3]).first->second);
    }
    if (round % 4 == 2) node.queue.write_reports(node.queue.get_roles(), reports_[round]);
    node.items = node.queue.start_round(round, now_);
    node.progress = {};
    if (node.items.empty()) node.queue.record_items(1, get_cost(index, round) * kStep);
    follower_round_count += node.queue.get_roles()[index] == NodeRole::kFollower;
  }

  uint64_t round_count_;
  std::mt19937 random_;
  std::uniform_int_distribution<int> delay_distribution_;
  TimePoint now_ = TimePoint() + 1h;
  std::vector<Node> nodes_;
  std::vector<std::vector<int>> computed_counts_;
  std::vector<size_t> remaining_counts_;
  std::vector<std::vector<SpeedReport>> reports_;
  std::map<uint64_t, std::vector<SpeedReport>> applied_reports_;
};

/// Two nodes hold all items. Node 1 reports that it is slow in round 0, which makes it a follower from
/// round 1.
class DetachmentTest : public testing::Test {
 protected:
  static constexpr std::array<WorkGroup, 2> kGroups{{{9, 2, {0, 1}}, {1, 2, {1, 0}}}};
  static constexpr std::array<uint32_t, 10> kItemIds{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};

  void create_queues(const WorkOptions& options) {
    for (uint32_t node = 0; node < 2; ++node) {
      WorkQueue& queue = queues_.emplace_back(kGroups, 2, node, kItemIds, options);
      queue.start_round(0, {});
      queue.apply_reports(std::array<SpeedReport, 2>{{{1, 0}, {1000, 0}}});
    }
  }

  void run_follower_round() {
    queues_[1].start_round(++rounds_[1], {});
    queues_[1].record_items(1, 1000s);
    std::array<SpeedReport, 2> reports{};
    if (rounds_[1] % report_interval_ == 0) queues_[1].write_reports(queues_[1].get_roles(), reports);
    for (NodeMessage& message : queues_[1].take_messages())
      ASSERT_TRUE(queues_[0].handle_message({1, std::move(message.bytes)}, {}).ok());
  }

  /// Returns the follower's role after a round of node 0.
  NodeRole run_relay_round() {
    queues_[0].start_round(++rounds_[0], {});
    if (rounds_[0] % report_interval_ == 0) {
      std::array<SpeedReport, 2> reports{};
      queues_[0].write_reports(queues_[0].get_roles(), reports);
      queues_[0].apply_reports(reports);
    }
    return queues_[0].get_roles()[1];
  }

  std::vector<WorkQueue> queues_;
  std::array<uint64_t, 2> rounds_{};
  uint64_t report_interval_ = 1;
};

TEST_F(DetachmentTest, WaitsUntilTheFollowerHasPassedItsPendingRounds) {
  create_queues({.maximum_missed_report_count = 2, .pending_round_count = 3});
  for (int follower_round = 0; follower_round < 3; ++follower_round) {
    for (int round = 0; round < 10; ++round) ASSERT_EQ(run_relay_round(), NodeRole::kFollower);
    run_follower_round();
  }
  EXPECT_EQ(run_relay_round(), NodeRole::kDetached);
}

TEST_F(DetachmentTest, WaitsForTheRoundUntilWhichItWasPostponed) {
  create_queues({.maximum_missed_report_count = 2});
  queues_[0].postpone_detachment(1, 2);
  run_follower_round();
  for (int round = 0; round < 10; ++round) ASSERT_EQ(run_relay_round(), NodeRole::kFollower);
  run_follower_round();
  EXPECT_EQ(run_relay_round(), NodeRole::kDetached);
}

TEST_F(DetachmentTest, DetachesAFollowerThatLagsByLessThanTwoReportsButTooManyRounds) {
  create_queues({.maximum_missed_report_count = 2, .maximum_lag_round_count = 2});
  report_interval_ = 4;
  const auto run_rounds = [&] {
    for (int round = 0; round < 40; ++round) {
      run_follower_round();
      run_relay_round();
    }
    return queues_[0].get_roles()[1];
  };
  run_relay_round();
  run_relay_round();
  EXPECT_EQ(run_rounds(), NodeRole::kFollower);
  run_relay_round();
  EXPECT_EQ(run_rounds(), NodeRole::kDetached);
}

TEST(WorkQueueTest, ComputesEachItemOnceWithRandomSpeedsAndMessageDelays) {
  size_t earlier_round_batch_count = 0;
  size_t follower_round_count = 0;
  for (uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    QueueSimulation simulation(40, seed, 1 << 2 * seed);
    simulation.run_rounds([&](uint32_t node, uint64_t round) {
      return std::array{2, 2, 2, 2, 2, 3, 4, 20}[std::minstd_rand(seed + 997 * node +
                                                                  99'991 * (round / (1 + node % 16)) + 1)() /
                                                 8 % 8];
    });
    earlier_round_batch_count += simulation.earlier_round_batch_count;
    follower_round_count += simulation.follower_round_count;
  }
  EXPECT_GT(earlier_round_batch_count, 0);
  EXPECT_GT(follower_round_count, 0);
}

TEST(WorkQueueTest, LosesLessThanThreeRoundsToANodeThatSuddenlyBecomesTenTimesAsSlow) {
  const double undisturbed = QueueSimulation(40, 1, 20).run_rounds([](uint32_t, uint64_t) { return 2; });
  QueueSimulation simulation(40, 1, 20);
  const double disturbed =
      simulation.run_rounds([](uint32_t node, uint64_t round) { return node == 14 && round > 10 ? 20 : 2; });
  EXPECT_LT(disturbed, undisturbed * 43 / 40);
  EXPECT_GT(simulation.follower_round_count, 15);
}

TEST(WorkQueueTest, GivesEachPublishedValueToTheOtherHolders) {
  const std::vector<WorkGroup> groups{{2, 2, {0, 1}}, {1, 2, {1, 0}}};
  WorkQueue first(groups, 2, 0, std::array{0u, 1u, 2u});
  WorkQueue second(groups, 2, 1, std::array{2u, 1u, 0u});
  first.publish_values({7, {0, 1}}, to_bytes("ab"));
  second.publish_values({7, {0}}, to_bytes("c"));
  EXPECT_FALSE(second.has_all_values(7));
  const std::vector<NodeMessage> messages = first.take_messages();
  ASSERT_EQ(messages.size(), 1);
  ASSERT_TRUE(second.handle_message({0, messages[0].bytes}, {}).ok());
  EXPECT_TRUE(second.has_all_values(7));
  const ItemValues values = second.take_values(7);
  EXPECT_THAT(values.item_indices, testing::ElementsAre(2, 1));
  EXPECT_EQ(to_string_view(values.bytes), "ab");
  EXPECT_THAT(second.handle_message({0, {}}, {}), HasError(ErrorCode::kInvalidArgument, "truncated"));
}

}  // namespace
}  // namespace lockstep
