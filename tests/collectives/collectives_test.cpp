#include <cmath>
#include <random>

#include "collectives/shared_memory/node_memory.h"
#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

using enum BufferKind;
using enum CollectiveKind;
using testing::ElementsAre;

class CollectivesTest : public testing::TestWithParam<Placement> {};
INSTANTIATE_TEST_SUITE_P(Placements, CollectivesTest, testing::ValuesIn(list_placements()));

TEST_P(CollectivesTest, ComputesEveryKindForEveryCountAndBufferKind) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    uint32_t seed = 0;
    for (const CollectiveKind kind : list_collective_kinds()) {
      for (const size_t count : {0, 1, 7, 257, 1031, 40'009}) {
        for (const BufferKind buffer_kind : {kHeap, kShared, kMixed, kNodeOutput}) {
          LOCKSTEP_RETURN_IF_ERROR(
              CheckedCollective(communicator, kind, count, buffer_kind, ++seed).run_and_check());
        }
      }
    }
    return {};
  }));
}

TEST_P(CollectivesTest, RunsRandomBlockingAndAsynchronousCallsBackToBack) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    const std::vector<CollectiveKind> kinds = list_collective_kinds();
    std::vector<CheckedCollective> calls;
    while (calls.size() < 400) {
      const CollectiveKind kind = kinds[random() % kinds.size()];
      const size_t count = random() % 2000 >> random() % 12;
      const auto buffer_kind = static_cast<BufferKind>(random() % 4);
      const uint32_t seed = random() % 1000;
      // Repeated calls with one root let some ranks run ahead.
      for (uint32_t index = random() % 10 == 0 ? 40 : 1; index > 0; --index) {
        calls.emplace_back(communicator, kind, count, buffer_kind, seed + index * communicator.rank_count());
      }
    }
    random.seed(communicator.rank());
    std::vector<Request> requests;
    for (const CheckedCollective& call : calls) {
      const Collective collective = call.describe_collective();
      requests.push_back(random() % 2 == 0 ? communicator.start(collective)
                                           : Request(communicator.run(collective)));
    }
    for (size_t index = calls.size(); index-- > 0;) {
      LOCKSTEP_RETURN_IF_ERROR(requests[index].wait());
      LOCKSTEP_RETURN_IF_ERROR(calls[index].check_output());
    }
    return {};
  }));
}

TEST_P(CollectivesTest, PipelinesSegmentsWithEverySchedule) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    using enum AllreduceSchedule;
    uint32_t seed = 0;
    for (const AllreduceSchedule schedule : {kAutomatic, kTree, kRing, kCirculant, kTwoDimensional}) {
      for (const CollectiveTuning& tuning :
           {CollectiveTuning{schedule, 1, 5000, 2}, {schedule, 8, 70'000, 4}}) {
        LOCKSTEP_RETURN_IF_ERROR(communicator.set_tuning(tuning));
        for (const CollectiveKind kind : {kAllreduce, kReduce, kBroadcast}) {
          for (const size_t count : {3U, tuning.segment_size_bytes * 3 / 2}) {
            ++seed;
            const auto buffer_kind = static_cast<BufferKind>(seed / 2 % 4);
            LOCKSTEP_RETURN_IF_ERROR(
                CheckedCollective(communicator, kind, count, buffer_kind, seed).run_and_check());
          }
        }
      }
    }
    return {};
  }));
}

TEST_P(CollectivesTest, GivesEveryRankTheSameFloatBitsInEveryRun) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    for (const size_t count : {100, 5000, 100'000}) {
      std::vector<float> input(count);
      for (size_t index = 0; index < count; ++index)
        input[index] = std::tan(1.F + index * (communicator.rank() + 1));
      std::vector<float> first_result(count);
      LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<float>(input, first_result));
      LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast<float>(first_result, 0));
      LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<float>(input));
      EXPECT_TRUE(input == first_result);
    }
    return {};
  }));
}

TEST_P(CollectivesTest, BarrierWaitsForEveryRank) {
  std::atomic<uint32_t> arrival_count = 0;
  EXPECT_OK(run_gang(GetParam(), [&](Communicator& communicator) -> Status {
    for (uint32_t round = 1; round <= 50; ++round) {
      ++arrival_count;
      LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
      EXPECT_GE(arrival_count, round * communicator.rank_count());
    }
    return {};
  }));
}

TEST_P(CollectivesTest, MatchesSendsByPeerTagAndOrderDuringCollectives) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    const uint32_t rank = communicator.rank();
    const std::vector<uint32_t> messages[] = {
        std::vector<uint32_t>(100'000, rank), {rank + 1}, {}, {rank + 2}};
    std::vector<Request> sends;
    for (uint32_t peer = 0; peer < communicator.rank_count(); ++peer) {
      for (uint32_t index = 0; index < std::size(messages); ++index) {
        sends.push_back(communicator.start({.kind = kSend,
                                            .input = std::as_bytes(std::span(messages[index])),
                                            .peer = peer,
                                            .tag = index / 2}));
      }
    }
    LOCKSTEP_RETURN_IF_ERROR(CheckedCollective(communicator, kAllToAll, 100, kHeap, 1).run_and_check());
    for (uint32_t peer = 0; peer < communicator.rank_count(); ++peer) {
      for (const auto& [index, value] : {std::pair(2U, 0U), {3, peer + 2}, {0, peer}, {1, peer + 1}}) {
        std::vector<uint32_t> received(messages[index].size());
        LOCKSTEP_RETURN_IF_ERROR(communicator.receive<uint32_t>(received, peer, index / 2));
        EXPECT_TRUE(received == std::vector<uint32_t>(received.size(), value));
      }
    }
    for (Request& send : sends) LOCKSTEP_RETURN_IF_ERROR(send.wait());
    return {};
  }));
}

TEST_P(CollectivesTest, CompletesARequestWhileOtherRanksMakeNoCall) {
  std::atomic<bool> is_complete = false;
  EXPECT_OK(run_gang(GetParam(), [&](Communicator& communicator) -> Status {
    const CheckedCollective call(communicator, kAllreduce, 100'000, kHeap, 1);
    Request request = communicator.start(call.describe_collective());
    if (communicator.rank() == communicator.rank_count() / 2) {
      EXPECT_OK(request.wait());
      is_complete = true;
      is_complete.notify_all();
    }
    is_complete.wait(false);
    LOCKSTEP_RETURN_IF_ERROR(request.wait());
    return call.check_output();
  }));
}

TEST(LargeBufferTest, ComputesEveryKindInSeveralRoundsAndRingSegments) {
  for (const Placement& placement : {Placement{{2}}, Placement{{1, 2}, true}}) {
    EXPECT_OK(run_gang(placement, [](Communicator& communicator) -> Status {
      uint32_t seed = 0;
      for (const CollectiveKind kind : list_collective_kinds()) {
        // Two blocks exceed the output size from which copies are non-temporal, and the second is unaligned.
        LOCKSTEP_RETURN_IF_ERROR(
            CheckedCollective(communicator, kind, 270'001, kMixed, ++seed).run_and_check());
      }
      return {};
    }));
  }
}

TEST(ReduceScatterTest, ComputesSmallAndLargeBlocksOnAnOversubscribedHost) {
  EXPECT_OK(run_gang({{1, 16, 15, 1, 2}, true}, [](Communicator& communicator) -> Status {
    for (const uint32_t count : {0, 1, 58, 59}) {
      LOCKSTEP_RETURN_IF_ERROR(
          CheckedCollective(communicator, kReduceScatter, count, kMixed, count).run_and_check());
    }
    return {};
  }));
}

TEST(AllToAllTest, MovesSkewedBlocksInSeveralPasses) {
  EXPECT_OK(run_gang({{2, 1, 2}}, [](Communicator& communicator) {
    return CheckedCollective(communicator, kAllToAllV, 200'003, kMixed, 1).run_and_check();
  }));
}

TEST(AllToAllTest, ForwardsSmallBlocksBetweenNodesOfOneRank) {
  for (const uint32_t node_count : {2, 4, 7, 35}) {
    EXPECT_OK(run_gang({std::vector(node_count, 1U), true}, [](Communicator& communicator) -> Status {
      for (const uint32_t count : {0, 1, 32, 33}) {
        LOCKSTEP_RETURN_IF_ERROR(
            CheckedCollective(communicator, kAllToAll, count, kMixed, count).run_and_check());
      }
      return {};
    }));
  }
}

TEST(AllToAllTest, DetectsCountsThatSelectDifferentSchedules) {
  const auto outcomes = run_failing_gang({{1, 1, 1, 1}, true}, [](Communicator& communicator) {
    const size_t count = communicator.rank() == 0 ? 33 : 32;
    return communicator.run(
        CheckedCollective(communicator, kAllToAll, count, kHeap, 1).describe_collective());
  });
  EXPECT_THAT(outcomes, testing::Contains(HasErrorCode(ErrorCode::kInvalidArgument)));
  EXPECT_THAT(outcomes, testing::Each(testing::Not(IsOk())));
}

TEST(AllToAllTest, RelaysBlocksOverAnIncompleteGrid) {
  for (const uint32_t node_count : {33, 37}) {
    Placement placement{std::vector(node_count, 1U), true};
    placement.node_rank_counts[3] = 3;
    placement.node_rank_counts.back() = 2;
    EXPECT_OK(run_gang(placement, [node_count](Communicator& communicator) -> Status {
      for (const CollectiveKind kind : {kAllToAll, kAllToAllV}) {
        for (const uint32_t count : {0, 1, 300}) {
          LOCKSTEP_RETURN_IF_ERROR(
              CheckedCollective(communicator, kind, count, kMixed, count).run_and_check());
        }
      }
      // This needs two passes.
      return node_count == 37 ? CheckedCollective(communicator, kAllToAllV, 1350, kMixed, 5).run_and_check()
                              : Status();
    }));
  }
}

TEST(SharedBufferTest, IsZeroWhenItsMemoryIsReused) {
  EXPECT_OK(run_gang({{3}}, [](Communicator& communicator) -> Status {
    for (int repeat = 0; repeat < 20; ++repeat) {
      LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                                communicator.allocate_node_buffer(3 * sizeof(uint32_t)));
      buffer.as_span<uint32_t>()[communicator.rank()] += communicator.rank() + 1;
      LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
      EXPECT_THAT(std::vector(buffer.as_span<uint32_t>().begin(), buffer.as_span<uint32_t>().end()),
                  ElementsAre(1, 2, 3));
    }
    EXPECT_THAT(communicator.allocate_buffer(SIZE_MAX), HasErrorCode(ErrorCode::kResourceExhausted));
    EXPECT_THAT(communicator.allocate_node_buffer(SIZE_MAX), HasErrorCode(ErrorCode::kResourceExhausted));
    return communicator.barrier();
  }));
}

TEST(SharedBufferTest, NodeBufferFollowsTheRingsOfALargeNode) {
  const auto rank_count = static_cast<uint32_t>(std::sqrt(0.5 * kNodeMemorySizeBytes / sizeof(SharedRing)));
  const NodeFiles files = create_node_files(rank_count).value();
  const auto memory = NodeMemory::map_file(files.memory.get(), rank_count).value();
  EXPECT_GE(memory->get_offset(memory->allocate_node_buffer(1).value().bytes().data()),
            memory->get_offset(&memory->get_ring(rank_count - 1, rank_count - 1) + 1));
}

// Needs 11 GB of memory. Run it with --gtest_also_run_disabled_tests.
TEST(LargeBufferTest, DISABLED_TransfersMoreThanTwoGibibytes) {
  for (const Placement& placement : {Placement{{2}}, Placement{{2, 1}}}) {
    EXPECT_OK(run_gang(placement, [](Communicator& communicator) -> Status {
      const uint32_t last_rank = communicator.rank_count() - 1;
      std::vector<uint8_t> values((size_t{1} << 31) + 12'345, 1);
      const auto expect_values = [&](uint8_t value) {
        EXPECT_TRUE(values[0] == value && std::memcmp(values.data(), &values[1], values.size() - 1) == 0);
      };
      LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<uint8_t>(values));
      expect_values(last_rank + 1);
      std::memset(values.data(), static_cast<int>(communicator.rank()), values.size());
      if (communicator.rank() == last_rank) LOCKSTEP_RETURN_IF_ERROR(communicator.send<uint8_t>(values, 0));
      if (communicator.rank() == 0)
        LOCKSTEP_RETURN_IF_ERROR(communicator.receive<uint8_t>(values, last_rank));
      LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast<uint8_t>(values, 0));
      expect_values(last_rank);
      return {};
    }));
  }
}

TEST(RequestTest, IsCompleteOnlyAfterItsMessageHasArrived) {
  EXPECT_OK(run_gang({{1, 1}}, [](Communicator& communicator) -> Status {
    std::array<std::byte, 4> first{}, second{};
    if (communicator.rank() == 1) {
      LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
      LOCKSTEP_RETURN_IF_ERROR(communicator.send<std::byte>(first, 0, 1));
      return communicator.send<std::byte>(second, 0, 2);
    }
    Request request =
        communicator.start({.kind = CollectiveKind::kReceive, .output = first, .peer = 1, .tag = 1});
    EXPECT_FALSE(request.is_complete());
    LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
    LOCKSTEP_RETURN_IF_ERROR(communicator.receive<std::byte>(second, 1, 2));
    communicator.advance_requests();
    EXPECT_TRUE(request.is_complete());
    return request.wait();
  }));
}

}  // namespace
}  // namespace lockstep::collectives
