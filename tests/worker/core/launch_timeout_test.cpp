#include <gtest/gtest.h>

#include "in_memory_gang.h"

namespace lockstep {
namespace {

TEST(LaunchTimeoutTest, NamesTheLateWorkerAndWhatItWaitsFor) {
  InMemoryGang gang(/*node_count=*/2, /*ranks_per_node=*/1);
  gang.deliver_messages();
  gang.nodes[0].handle_ranks_launched({}, {});
  gang.advance_time(std::chrono::seconds(121));
  EXPECT_EQ(gang.get_failure_message(),
            "worker 2 did not pass the start fence within 120 s: the program is loading");
  EXPECT_EQ(gang.count_stopped_nodes(), 2);
}

}  // namespace
}  // namespace lockstep
