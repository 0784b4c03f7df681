#include <sys/socket.h>

#include <future>

#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;
using enum ErrorCode;
using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::Not;

Status run_region_allreduce(Communicator& communicator, int64_t side) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_buffer(side * side * 4));
  const ArrayPatch patch{{0, 0, side, side}, buffer.bytes().data(), static_cast<size_t>(side) * 4};
  const RegionDeclaration array{
      .row_count = side, .column_count = side, .contributed = {patch}, .needed = {patch}};
  LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, communicator.plan_region_allreduce({&array, 1}));
  return communicator.start_region_allreduce(plan).wait();
}

/// Returns a call for each path through the library. They follow one run_region_allreduce.
std::vector<RankFunction> list_paths() {
  std::vector<RankFunction> paths;
  for (const CollectiveKind kind : list_collective_kinds()) {
    for (const size_t count : {1, 50'000}) {
      paths.emplace_back([=](Communicator& communicator) -> Status {
        const CheckedCollective call(communicator, kind, count, BufferKind::kMixed, 1);
        LOCKSTEP_RETURN_IF_ERROR(communicator.start(call.describe_collective()).wait());
        return call.check_output();
      });
    }
  }
  paths.emplace_back(
      [](Communicator& communicator) { return communicator.start_region_allreduce({1}).wait(); });
  paths.emplace_back([](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(400'000));
    return communicator.start_node_allreduce(buffer.as_span<int32_t>()).wait();
  });
  return paths;
}

/// Keeps a duplicate of each link's socket.
class RecordingLinkProvider final : public LinkProvider {
 public:
  RecordingLinkProvider(std::unique_ptr<LinkProvider> provider, std::vector<FileDescriptor>& sockets)
      : provider_(std::move(provider)), sockets_(sockets) {}

  Status request_link(uint32_t peer_rank, uint32_t channel) override {
    return provider_->request_link(peer_rank, channel);
  }
  int poll_descriptor() const override { return provider_->poll_descriptor(); }
  Result<std::optional<OpenedLink>> receive_link() override {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<OpenedLink> link, provider_->receive_link());
    if (link) sockets_.push_back(link->socket.duplicate().value());
    return link;
  }

 private:
  std::unique_ptr<LinkProvider> provider_;
  std::vector<FileDescriptor>& sockets_;
};

auto record_links(std::vector<std::vector<FileDescriptor>>& sockets) {
  return [&sockets](CommunicatorOptions& options) {
    options.link_provider =
        std::make_unique<RecordingLinkProvider>(std::move(options.link_provider), sockets[options.rank]);
  };
}

void shorten_timeout(CommunicatorOptions& options) { options.timeout = std::chrono::seconds(1); }

enum class Fault : uint8_t { kAbsentRank, kClosedLinks };

/// Repeats `path` until it fails. The fault affects the last ranks while the first are in the second call.
void expect_failure_on_every_rank(const Placement& placement, const RankFunction& path, Fault fault) {
  std::vector<std::vector<FileDescriptor>> sockets(4);
  const auto run_rank = [&](Communicator& communicator) -> Status {
    LOCKSTEP_RETURN_IF_ERROR(run_region_allreduce(communicator, 100));
    LOCKSTEP_RETURN_IF_ERROR(path(communicator));
    if (fault == Fault::kAbsentRank && communicator.rank() == 3) return {kAborted, "exited"};
    if (fault == Fault::kClosedLinks && communicator.node_index() == 1) {
      for (const FileDescriptor& socket : sockets[communicator.rank()]) shutdown(socket.get(), SHUT_RDWR);
    }
    Status status;
    while (status.ok()) status = path(communicator);
    EXPECT_EQ(communicator.barrier().message(), status.message());
    return status;
  };
  const auto adjust_options = [&](CommunicatorOptions& options) {
    record_links(sockets)(options);
    shorten_timeout(options);
  };
  EXPECT_THAT(run_failing_gang(placement, run_rank, adjust_options),
              Each(testing::AnyOf(HasErrorCode(kDeadlineExceeded), HasErrorCode(kAborted))));
}

TEST(FaultTest, GivesAnErrorAndNoWrongResultInEveryPath) {
  const std::pair<Placement, Fault> cases[] = {{{{4}}, Fault::kAbsentRank},
                                               {{{2, 2}, true}, Fault::kAbsentRank},
                                               {{{2, 2}, true}, Fault::kClosedLinks},
                                               {{{2, 1, 1}, true}, Fault::kClosedLinks}};
  for (const auto& [placement, fault] : cases) {
    std::vector<std::future<void>> gangs;
    for (const RankFunction& path : list_paths()) {
      gangs.push_back(std::async(std::launch::async, expect_failure_on_every_rank, placement, path, fault));
    }
  }
}

TEST(FaultTest, TimeoutNamesTheMissingRanks) {
  const auto outcomes = run_failing_gang(
      {{3}},
      [](Communicator& communicator) { return communicator.rank() == 1 ? communicator.barrier() : Status(); },
      shorten_timeout);
  EXPECT_THAT(outcomes[1], HasError(kDeadlineExceeded, "barrier(); missing ranks of its node: 0, 2"));
}

TEST(FaultTest, ReportsAClosedConnectionBeforeTheTimeout) {
  const Status status = run_gang({{1, 1}}, [](Communicator& communicator) -> Status {
    LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
    return communicator.rank() == 0 ? communicator.barrier() : Status();
  });
  EXPECT_THAT(status, HasError(kAborted, "rank 0 lost its connection to rank 1"));
}

TEST(FaultTest, RejectsAMessageOfAnotherAttempt) {
  const auto outcomes = run_failing_gang(
      {{1, 1}},
      [](Communicator& communicator) {
        int32_t value = 1;
        Status status = communicator.allreduce<int32_t>({&value, 1});
        EXPECT_EQ(value, 1);
        return status;
      },
      [](CommunicatorOptions& options) { options.attempt_id = {10 + options.rank}; });
  EXPECT_THAT(outcomes[0], HasError(kAborted, "from rank 1 with attempt_id b, expected a"));
  EXPECT_THAT(outcomes[1], Not(IsOk()));
}

/// Runs and checks an all-to-all.
size_t count_all_to_all_links(uint32_t node_count, uint32_t local_rank_count) {
  std::vector<std::vector<FileDescriptor>> sockets(size_t{node_count} * local_rank_count);
  EXPECT_OK(run_gang(
      {std::vector(node_count, local_rank_count), true},
      [](Communicator& communicator) {
        return CheckedCollective(communicator, kAllToAll, 100, BufferKind::kHeap, 1).run_and_check();
      },
      record_links(sockets)));
  size_t socket_count = 0;
  for (const std::vector<FileDescriptor>& rank_sockets : sockets) socket_count += rank_sockets.size();
  return socket_count / 2;
}

TEST(AllToAllTest, OpensOneLinkPerPairOfFewNodes) { EXPECT_EQ(count_all_to_all_links(5, 4), 5U * 4 / 2); }

TEST(AllToAllTest, LinksManyNodesOnlyAlongRowsAndColumns) {
  EXPECT_EQ(count_all_to_all_links(36, 2), 36U * 10 / 2);
}

TEST(AllToAllTest, DetectsDifferentCountsThroughARelay) {
  const auto outcomes = run_failing_gang({std::vector(36, 1U), true}, [](Communicator& communicator) {
    const std::vector<uint64_t> output_counts(36, 1);
    std::vector<uint64_t> input_counts = output_counts;
    // Ranks 7 and 13 have one relay, whose message from rank 0 keeps its size.
    if (communicator.rank() == 0) input_counts[7] += std::exchange(input_counts[13], 0);
    std::vector<float> output(36);
    return communicator.all_to_all_v<float>(std::vector<float>(36), input_counts, output, output_counts);
  });
  EXPECT_THAT(outcomes[7], HasError(kInvalidArgument, "output_counts"));
  EXPECT_THAT(outcomes[13], HasError(kInvalidArgument, "output_counts"));
  EXPECT_EQ(std::ranges::count(outcomes, kInvalidArgument, &Status::code), 2);
}

class MismatchTest : public testing::TestWithParam<Placement> {};
INSTANTIATE_TEST_SUITE_P(Placements, MismatchTest, testing::Values(Placement{{2}}, Placement{{1, 1}}));

TEST_P(MismatchTest, NamesBothCalls) {
  const auto outcomes = run_failing_gang(GetParam(), [](Communicator& communicator) {
    std::vector<float> values(4 + communicator.rank());
    return communicator.allreduce<float>(values);
  });
  EXPECT_THAT(outcomes, Each(Not(IsOk())));
  EXPECT_THAT(outcomes,
              Contains(AllOf(HasError(kInvalidArgument, "rank 0 called allreduce(count=4, type=float32"),
                             HasError(kInvalidArgument, "rank 1 called allreduce(count=5, type=float32"))));
}

TEST_P(MismatchTest, DetectsDifferentTypesOfEqualSize) {
  const auto outcomes = run_failing_gang(GetParam(), [](Communicator& communicator) {
    alignas(4) std::array<std::byte, 4> value{};
    return communicator.run(
        {kAllreduce, value, value, communicator.rank() == 0 ? DataType::kInt32 : DataType::kFloat32});
  });
  EXPECT_THAT(outcomes, Contains(HasError(kInvalidArgument, "type=int32")));
}

/// Rank 0 passes one `First` and rank 1 one `Second`.
template <typename First, typename Second>
std::vector<Status> exchange_values(const Placement& placement, bool is_message) {
  return run_failing_gang(placement, [is_message](Communicator& communicator) {
    std::array<First, 1> first{};
    std::array<Second, 1> second{};
    if (communicator.rank() == 0)
      return is_message ? communicator.send<First>(first, 1) : communicator.broadcast<First>(first, 0);
    return is_message ? communicator.receive<Second>(second, 0) : communicator.broadcast<Second>(second, 0);
  });
}

TEST_P(MismatchTest, DoesNotReinterpretElementsOfAnotherType) {
  for (const bool is_message : {false, true}) {
    EXPECT_THAT((exchange_values<double, int64_t>(GetParam(), is_message)[1]),
                AllOf(HasError(kInvalidArgument, "type=float64"), HasError(kInvalidArgument, "type=int64")));
    EXPECT_THAT((exchange_values<int16_t, uint16_t>(GetParam(), is_message)[1]),
                AllOf(HasError(kInvalidArgument, "type=int16"), HasError(kInvalidArgument, "type=uint16")));
    EXPECT_THAT((exchange_values<std::array<float, 3>, std::array<int32_t, 3>>(GetParam(), is_message)[1]),
                HasError(kInvalidArgument, "type=opaque"));
  }
}

TEST_P(MismatchTest, DetectsDifferentAllToAllCounts) {
  const auto outcomes = run_failing_gang(GetParam(), [](Communicator& communicator) {
    const std::vector<uint64_t> counts{1, 2};
    const std::vector<float> input(3);
    std::vector<float> output(3);
    return communicator.all_to_all_v<float>(input, counts, output, counts);
  });
  EXPECT_THAT(outcomes, Contains(HasError(kInvalidArgument, "output_counts")));
}

TEST_P(MismatchTest, DetectsDifferentRegionShapes) {
  const auto outcomes = run_failing_gang(GetParam(), [](Communicator& communicator) {
    return run_region_allreduce(communicator, 10 + communicator.rank());
  });
  EXPECT_THAT(outcomes, Contains(HasError(kInvalidArgument, "plan_region_allreduce")));
}

TEST_P(MismatchTest, DetectsAReceiveOfAnotherSize) {
  const auto outcomes = run_failing_gang(GetParam(), [](Communicator& communicator) {
    std::vector<char> bytes(communicator.rank() == 0 ? 9 : 8);
    return communicator.rank() == 0 ? communicator.send<char>(bytes, 1, 7)
                                    : communicator.receive<char>(bytes, 0, 7);
  });
  EXPECT_THAT(outcomes[1],
              HasError(kInvalidArgument, "rank 0 sent 9 bytes with tag 7, but rank 1 expected 8"));
}

TEST(ArgumentTest, RejectsAnInvalidCollectiveWithoutEffect) {
  EXPECT_OK(run_gang({{2}}, [](Communicator& communicator) {
    alignas(16) std::array<std::byte, 64> memory{};
    const auto get_bytes = [&](size_t offset, size_t size) {
      return MutableByteSpan(memory).subspan(offset, size);
    };
    const MutableByteSpan values = get_bytes(0, 16);
    const std::vector<uint64_t> counts{UINT64_MAX, 17};
    const std::pair<Collective, std::string> cases[] = {
        {{kAllreduce, values, get_bytes(16, 8)}, "output has 8 bytes, expected 16"},
        {{kAllreduce, values, get_bytes(8, 16)}, "input and output overlap"},
        {{kAllreduce, values, get_bytes(17, 16), DataType::kInt32}, "output is not aligned to 4 bytes"},
        {{kAllreduce, get_bytes(0, 3), get_bytes(0, 3), DataType::kInt32},
         "not a multiple of the element size 4"},
        {{kAllreduce, values, values, DataType::kComplex64, Reduction::kMaximum}, "not defined for the type"},
        {{kAllgather, values, get_bytes(16, 16)}, "output has 16 bytes, expected 32"},
        {{kAllToAll, get_bytes(0, 3), get_bytes(8, 3)}, "not a multiple of rank_count 2"},
        {{kAllToAllV}, "output_counts has 0 entries"},
        {{.kind = kAllgatherV, .output = values, .output_counts = counts}, "output_counts[0] is"},
        {{.kind = kBroadcast, .root = 2}, "root 2 is not below rank_count 2"},
        {{.kind = kSend, .peer = 2}, "peer 2 is not below rank_count 2"}};
    for (const auto& [collective, message] : cases) {
      if (communicator.rank() != 0) break;
      EXPECT_THAT(communicator.run(collective), HasError(kInvalidArgument, message));
    }
    EXPECT_THAT(communicator.start_node_allreduce(values, DataType::kByte, Reduction::kSum).wait(),
                HasError(kInvalidArgument, "not in a node buffer"));
    EXPECT_THAT(communicator.start_region_allreduce({1}).wait(), HasError(kInvalidArgument, "plan 1"));
    EXPECT_THAT(communicator.set_tuning({.segment_size_bytes = 1}),
                HasError(kInvalidArgument, "segment_size_bytes is 1"));
    EXPECT_THAT(communicator.set_tuning({.radix = 1}), HasError(kInvalidArgument, "radix is 1"));
    return communicator.barrier();
  }));
}

TEST(ArgumentTest, RejectsAnInvalidRegionWithoutEffect) {
  EXPECT_OK(run_gang({{1}}, [](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_buffer(4096));
    std::byte* shared = buffer.bytes().data();
    std::vector<std::byte> heap(4096);
    const std::pair<ArrayPatch, std::string> cases[] = {
        {{{0, 1, 32, 31}, shared, 128}, "not on the grid of tile_size 32"},
        {{{0, 0, -1, 32}, shared, 128}, "row_count is -1"},
        {{{0, 0, 32, 32}, shared, 64}, "row_stride_bytes is 64"},
        {{{0, 0, 64, 32}, shared, 128}, "not inside one SharedBuffer"},
        {{{0, 0, 32, 32}, heap.data(), 128}, "not inside one SharedBuffer"}};
    for (const auto& [patch, message] : cases) {
      const RegionDeclaration array{.row_count = 64, .column_count = 64, .needed = {patch}};
      EXPECT_THAT(communicator.plan_region_allreduce({&array, 1}), HasError(kInvalidArgument, message));
    }
    return run_region_allreduce(communicator, 64);
  }));
}

TEST(ArgumentTest, RejectsMemoryThatIsNeededForOtherElements) {
  for (const int64_t needed_row : {0, 32}) {
    const Status status = run_gang({{1}}, [&](Communicator& communicator) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_buffer(8192));
      std::byte* data = buffer.bytes().data();
      const RegionDeclaration array{.row_count = 64,
                                    .column_count = 32,
                                    .contributed = {{{0, 0, 32, 32}, data, 128}},
                                    .needed = {{{needed_row, 0, 32, 32}, data + 32 - needed_row, 128}}};
      return communicator.plan_region_allreduce({&array, 1}).status();
    });
    EXPECT_THAT(status, HasError(kInvalidArgument, "also declared for other elements"));
  }
}

}  // namespace
}  // namespace lockstep::collectives
