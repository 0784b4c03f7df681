#include "worker/core/gang_profile.h"

#include <gmock/gmock.h>

#include "common/profile.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

/// Each node has 2 cores for 10 s, of which it computes for 12 and communicates for 2 core-seconds.
NodeProfiles make_equal_nodes(int node_count) {
  NodeProfiles nodes;
  for (int index = 0; index < node_count; ++index) {
    proto::NodeProfile& node = *nodes.Add();
    node.set_worker_id(index + 1);
    node.set_rank_count(4);
    node.set_core_count(2);
    node.set_elapsed_seconds(10);
    node.mutable_usage()->set_cpu_seconds(15);
    node.mutable_usage()->set_communication_seconds(2);
    node.mutable_usage()->set_polling_seconds(1);
    node.mutable_usage()->set_storage_seconds(2);
    node.mutable_usage()->set_work_amount(100);
  }
  return nodes;
}

void add_phase(proto::NodeProfile& node, const std::string& name, double seconds) {
  proto::PhaseEnd& phase = *node.add_phases();
  phase.set_name(name);
  phase.set_seconds(seconds);
}

TEST(GangProfileTest, DividesAllCoreTimeAndCountsPollingAsWaiting) {
  const proto::GangProfile profile = summarize_profiles(make_equal_nodes(3));
  EXPECT_DOUBLE_EQ(profile.compute_seconds(), 36);
  EXPECT_DOUBLE_EQ(profile.communication_seconds(), 6);
  EXPECT_DOUBLE_EQ(profile.disk_seconds(), 3);
  EXPECT_DOUBLE_EQ(profile.wait_seconds(), 15);
  EXPECT_TRUE(profile.slowest_workers().empty());
}

TEST(GangProfileTest, KeepsTheOccurrencesOfAPhaseApart) {
  NodeProfiles nodes = make_equal_nodes(11);
  for (proto::NodeProfile& node : nodes) {
    add_phase(node, "rounds", node.worker_id());
    add_phase(node, "trials", 20);
    add_phase(node, "rounds", 30);
  }
  const proto::GangProfile profile = summarize_profiles(nodes);
  ASSERT_EQ(profile.phases_size(), 3);
  EXPECT_EQ(profile.phases(0).median_seconds(), 6);
  EXPECT_EQ(profile.phases(0).p90_seconds(), 10);
  EXPECT_EQ(profile.phases(0).last_seconds(), 11);
  EXPECT_EQ(profile.phases(2).name(), "rounds");
  EXPECT_EQ(profile.phases(2).median_seconds(), 30);
}

TEST(GangProfileTest, NamesEachSlowWorkerWithItsCauseAndTheWorstFirst) {
  NodeProfiles nodes = make_equal_nodes(20);
  nodes[2].set_stolen_fraction(0.75);
  nodes[2].mutable_usage()->set_cpu_seconds(3);  // It has given its work away.
  nodes[2].mutable_usage()->clear_work_amount();
  nodes[5].mutable_usage()->set_storage_seconds(22);
  nodes[7].mutable_usage()->set_cpu_seconds(21);
  nodes[7].mutable_usage()->set_work_amount(150);
  nodes[9].mutable_usage()->set_cpu_seconds(19);
  nodes[11].mutable_usage()->set_work_amount(200);  // A fast processor.
  const auto workers = summarize_profiles(nodes).slowest_workers();
  ASSERT_EQ(workers.size(), 4);
  EXPECT_THAT((std::array{workers[0].worker_id(), workers[1].worker_id(), workers[2].worker_id(),
                          workers[3].worker_id()}),
              testing::ElementsAre(3, 6, 8, 10));
  EXPECT_THAT(workers[0].reason(), HasSubstr("got 25% of the CPU time"));
  EXPECT_THAT(workers[1].reason(), HasSubstr("waited 5.50 s for storage"));
  EXPECT_THAT(workers[2].reason(), HasSubstr("1.50 times the work"));
  EXPECT_THAT(workers[3].reason(), HasSubstr("1.33 times the median worker's CPU time"));
}

TEST(GangProfileTest, StaysSmallForManyNodesWithDistinctPhases) {
  NodeProfiles nodes = make_equal_nodes(3200);
  for (proto::NodeProfile& node : nodes) {
    add_phase(node, std::to_string(node.worker_id()).append(kMaximumPhaseNameSizeBytes - 4, 'x'), 1);
    add_phase(node, "", 2);
    if (node.worker_id() % 3 == 0) node.set_stolen_fraction(0.5);
  }
  const proto::GangProfile profile = summarize_profiles(nodes);
  EXPECT_LT(profile.ByteSizeLong(), 4096);
  EXPECT_EQ(profile.phases().rbegin()->name(), "");
}

}  // namespace
}  // namespace lockstep
