#include "ptycho/solver/node_cores.h"

#include <gtest/gtest.h>

#include "thread_gang/thread_gang.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

/// Runs all nodes as if they were on one machine with two cores.
class NodeCoresTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(sched_getaffinity(0, sizeof(cores_), &cores_), 0);
    for (int core = 0; CPU_COUNT(&cores_) > 2; ++core) CPU_CLR(core, &cores_);
    if (CPU_COUNT(&cores_) < 2) GTEST_SKIP() << "the test needs two cores";
  }

  void run_gang(const std::vector<uint32_t>& placement, const std::function<void(Communicator&)>& function) {
    const auto run_rank = [&](Communicator& communicator) -> Status {
      EXPECT_EQ(sched_setaffinity(0, sizeof(cores_), &cores_), 0);
      function(communicator);
      return {};
    };
    const auto use_one_host = [&](CommunicatorOptions& options) {
      options.host_rank_count = placement.size() * placement.front();
    };
    EXPECT_TRUE(run_thread_gang(placement, run_rank, std::chrono::seconds(60), use_one_host).ok());
  }

  cpu_set_t cores_;
};

TEST_F(NodeCoresTest, DividesTheCoresBetweenTheNodes) {
  run_gang({4},
           [](Communicator& communicator) { EXPECT_EQ(compute_node_core_count(communicator).value(), 2); });
  run_gang({2, 2, 2},
           [](Communicator& communicator) { EXPECT_EQ(compute_node_core_count(communicator).value(), 1); });
}

TEST_F(NodeCoresTest, BindsEquallyManyNodesToEachCore) {
  std::vector<int> node_cores(16);
  run_gang(std::vector<uint32_t>(node_cores.size(), 1), [&](Communicator& communicator) {
    bind_to_node_core(communicator);
    EXPECT_EQ(count_usable_cores(), 1);
    node_cores[communicator.node_index()] = sched_getcpu();
  });
  EXPECT_EQ(std::ranges::count(node_cores, node_cores.front()), 8);
}

TEST_F(NodeCoresTest, NodesOnAMoreCrowdedCoreAreSlower) {
  run_gang(std::vector<uint32_t>(17, 1), [](Communicator& communicator) {
    EXPECT_EQ(compute_core_share(communicator).value(), communicator.node_index() < 9 ? 1.0f / 9 : 1.0f / 8);
  });
}

TEST_F(NodeCoresTest, NodesThatShareCoresAreAsFastAsTheirRankCount) {
  run_gang({2, 2, 2},
           [](Communicator& communicator) { EXPECT_EQ(compute_core_share(communicator).value(), 2); });
}

TEST_F(NodeCoresTest, DoesNotBindFewNodes) {
  run_gang({1, 1, 1}, [](Communicator& communicator) {
    bind_to_node_core(communicator);
    EXPECT_EQ(count_usable_cores(), 2);
  });
}

}  // namespace
}  // namespace lockstep::ptycho
