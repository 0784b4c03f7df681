#include <gtest/gtest.h>

#include "collectives/algorithms/schedules.h"
#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

uint32_t select_radix_for(uint32_t node_count, uint32_t host_rank_count) {
  return select_radix(Topology(0, std::vector<uint32_t>(node_count, 1), host_rank_count));
}

TEST(RadixTest, BalancesTheFewestStepsBetweenMachines) {
  const std::pair<uint32_t, uint32_t> cases[] = {{2, 2},    {25, 25},  {32, 32},  {33, 6},    {100, 10},
                                                 {397, 20}, {400, 20}, {401, 21}, {1024, 32}, {1025, 11}};
  for (const auto& [node_count, expected_radix] : cases) {
    EXPECT_EQ(select_radix_for(node_count, /*host_rank_count=*/1), expected_radix)
        << "node_count " << node_count;
  }
}

TEST(RadixTest, IsTwoOnOneHost) { EXPECT_EQ(select_radix_for(400, /*host_rank_count=*/400), 2); }

TEST(ForestTest, SumsSeveralSegmentsOverTreesOfTwoLevels) {
  for (const Placement& placement : {Placement{{1, 1, 1, 1, 1, 1, 1}}, Placement{{2, 3, 2, 2, 2}}}) {
    EXPECT_OK(run_gang(placement, [](Communicator& communicator) -> Status {
      LOCKSTEP_RETURN_IF_ERROR(communicator.set_tuning({.segment_size_bytes = 1 << 16, .radix = 3}));
      // The last segment has one value, so two of its trees are empty.
      return CheckedCollective(communicator, CollectiveKind::kAllreduce, 81'921, BufferKind::kMixed, 1)
          .run_and_check();
    }));
  }
}

}  // namespace
}  // namespace lockstep::collectives
