#include <latch>
#include <random>
#include <thread>

#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

Status run_all_kinds(Communicator& communicator, uint32_t seed) {
  for (const CollectiveKind kind : list_collective_kinds()) {
    for (const size_t count : {3, 5000}) {
      ++seed;
      LOCKSTEP_RETURN_IF_ERROR(
          CheckedCollective(communicator, kind, count, static_cast<BufferKind>(seed / 2 % 4), seed)
              .run_and_check());
    }
  }
  return {};
}

class SplitTest : public testing::TestWithParam<Placement> {};
INSTANTIATE_TEST_SUITE_P(Placements, SplitTest,
                         testing::Values(Placement{{1}}, Placement{{5}}, Placement{{3, 4, 2}},
                                         Placement{{2, 3, 2}, true}));

TEST_P(SplitTest, RunsEveryCollectiveOnAnyGroupingAndOrder) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& gang) -> Status {
    for (uint32_t seed = 0; seed < 4; ++seed) {
      std::mt19937 random(seed);
      std::vector<std::tuple<int64_t, int64_t, uint32_t>> arguments;  // The color, the key and the rank.
      for (uint32_t rank = 0; rank < gang.rank_count(); ++rank) {
        const int64_t color = seed == 0 ? 0 : static_cast<int64_t>(random() % 5) / 2 - 1;
        arguments.emplace_back(color, seed == 0 ? -int64_t{rank} : static_cast<int64_t>(random() % seed),
                               rank);
      }
      const auto [color, key, rank] = arguments[gang.rank()];
      LOCKSTEP_ASSIGN_OR_RETURN(const auto group,
                                gang.split(color == 1 ? std::nullopt : std::optional(color), key));
      EXPECT_EQ(group == nullptr, color == 1);
      if (!group) continue;
      std::ranges::sort(arguments);
      std::vector<uint32_t> expected_members;
      for (const auto& [other_color, other_key, other_rank] : arguments) {
        if (other_color == color) expected_members.push_back(other_rank);
      }
      std::vector<uint32_t> members(group->rank_count());
      LOCKSTEP_RETURN_IF_ERROR(group->allgather<uint32_t>({&rank, 1}, members));
      EXPECT_EQ(members, expected_members);
      LOCKSTEP_RETURN_IF_ERROR(run_all_kinds(*group, seed));
      LOCKSTEP_ASSIGN_OR_RETURN(const auto half, group->split(group->rank() % 2, 0));
      LOCKSTEP_RETURN_IF_ERROR(run_all_kinds(*half, seed));
    }
    return run_all_kinds(gang, 0);
  }));
}

TEST_P(SplitTest, CommunicatorsAreConcurrentAndKeepTheirMessagesApart) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& gang) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto first, gang.split(0, 0));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto second, gang.split(0, 0));
    const std::array<Communicator*, 3> communicators{&gang, first.get(), second.get()};
    std::array<std::vector<int32_t>, 3> values;
    std::vector<Request> requests;
    const std::array<int32_t, 3> messages{10, 11, 12};
    for (uint32_t step = 0; step < 3; ++step) {
      const uint32_t index = (step + gang.rank()) % 3;
      values[index].assign(100'000, static_cast<int32_t>(index));
      requests.push_back(communicators[index]->start_allreduce<int32_t>(values[index]));
      requests.push_back(communicators[index]->start({.kind = kSend,
                                                      .input = std::as_bytes(std::span(&messages[index], 1)),
                                                      .peer = (gang.rank() + 1) % gang.rank_count()}));
    }
    for (uint32_t index = 0; index < 3; ++index) {
      int32_t message = 0;
      LOCKSTEP_RETURN_IF_ERROR(communicators[index]->receive(
          std::span(&message, 1), (gang.rank() + gang.rank_count() - 1) % gang.rank_count()));
      EXPECT_EQ(message, messages[index]);
    }
    for (Request& request : requests) LOCKSTEP_RETURN_IF_ERROR(request.wait());
    for (uint32_t index = 0; index < 3; ++index)
      EXPECT_EQ(std::ranges::count(values[index], index * gang.rank_count()), 100'000);
    return {};
  }));
}

TEST(CreateGroupTest, InvolvesOnlyTheMembers) {
  EXPECT_OK(run_gang({{3, 2}}, [](Communicator& gang) -> Status {
    for (const std::vector<uint32_t>& ranks : {std::vector<uint32_t>{2, 0, 4}, {1, 2}, {2, 0, 4}}) {
      if (std::ranges::count(ranks, gang.rank()) == 0) {
        EXPECT_THAT(gang.create_group(ranks),
                    HasError(ErrorCode::kInvalidArgument, "does not contain the calling rank"));
        continue;
      }
      LOCKSTEP_ASSIGN_OR_RETURN(const auto group, gang.create_group(ranks));
      EXPECT_EQ(ranks[group->rank()], gang.rank());
      LOCKSTEP_RETURN_IF_ERROR(run_all_kinds(*group, 0));
    }
    EXPECT_THAT(gang.create_group(std::array{gang.rank(), gang.rank()}),
                HasError(ErrorCode::kInvalidArgument, "ranks[1] is"));
    EXPECT_THAT(gang.create_group(std::array{5U}),
                HasError(ErrorCode::kInvalidArgument, "below rank_count 5"));
    return gang.barrier();
  }));
}

TEST(SplitNodeTest, NodeAllreduceUsesTheNodesOfTheGroup) {
  EXPECT_OK(run_gang({{4, 3}}, [](Communicator& gang) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto group, gang.split(gang.rank() % 2, 0));
    EXPECT_EQ(group->node_count(), 2);
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, group->allocate_node_buffer(sizeof(uint32_t)));
    std::atomic_ref(buffer.as_span<uint32_t>()[0]) += gang.rank();
    LOCKSTEP_RETURN_IF_ERROR(group->start_node_allreduce(buffer.as_span<uint32_t>()).wait());
    EXPECT_EQ(buffer.as_span<uint32_t>()[0], gang.rank() % 2 == 0 ? 0 + 2 + 4 + 6 : 1 + 3 + 5);
    EXPECT_THAT(group->run_on_first_ranks(1, [] { return Status(); }),
                HasError(ErrorCode::kFailedPrecondition, "not a sub-communicator"));
    return {};
  }));
}

TEST(SplitFailureTest, DetectsRootsThatEachNeedNoData) {
  for (const Placement& placement : {Placement{{3}}, Placement{{1, 1, 1}}}) {
    std::latch members(2);
    const std::vector<Status> outcomes = run_failing_gang(placement, [&](Communicator& gang) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto group, gang.split(gang.rank() == 0 ? 0 : 1, 0));
      if (gang.rank() == 0) return {};
      int32_t value = 0;
      Status status = group->broadcast(std::span(&value, 1), group->rank());
      members.arrive_and_wait();
      return status;
    });
    EXPECT_THAT(
        outcomes[1],
        HasError(ErrorCode::kInvalidArgument,
                 "rank 1 called broadcast(count=1, type=int32, root=0), but rank 2 called broadcast"));
  }
}

TEST(SplitFailureTest, StatusPageNamesTheRankForWhichAGroupWaits) {
  for (const Placement& placement : {Placement{{2}}, Placement{{1, 1}}}) {
    std::optional<StatusPage> page;
    std::latch ranks(2);
    const auto map_page = [&](CommunicatorOptions& options) {
      if (options.rank == 0)
        page = StatusPage::map_file(options.files.status_page.get(), placement.node_rank_counts[0]).value();
      ranks.arrive_and_wait();
    };
    const auto run_rank = [&](Communicator& gang) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto group, gang.split(0, -int64_t{gang.rank()}));
      const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
      while (gang.rank() == 1 && page->read_status(0).awaited_peer != 1U && Clock::now() < deadline)
        std::this_thread::yield();
      EXPECT_LT(Clock::now(), deadline);
      return group->barrier();
    };
    EXPECT_OK(run_gang(placement, run_rank, map_page));
  }
}

}  // namespace
}  // namespace lockstep::collectives
