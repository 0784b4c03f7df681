#include <thread>

#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

constexpr int64_t kSide = 70;
constexpr size_t kValueCount = kSide * kSide;
constexpr size_t kSlotCount = 3;

/// kSlotCount arrays in one node buffer, and a plan for the first of them.
struct SumRing {
  explicit SumRing(Communicator& communicator)
      : buffer(communicator.allocate_node_buffer(kSlotCount * kValueCount * sizeof(int32_t)).value()) {
    const ArrayPatch patch{{0, 0, kSide, kSide}, buffer.bytes().data(), kSide * sizeof(int32_t)};
    const RegionDeclaration array{
        .row_count = kSide, .column_count = kSide, .contributed = {patch}, .needed = {patch}};
    plan = communicator.plan_region_allreduce({&array, 1}).value();
  }

  static size_t get_offset_bytes(size_t round) { return round % kSlotCount * kValueCount * sizeof(int32_t); }
  std::span<int32_t> get_values(size_t round) const {
    return buffer.as_span<int32_t>().subspan(round % kSlotCount * kValueCount, kValueCount);
  }

  SharedBuffer buffer;
  RegionPlanId plan;
};

/// Checks each round's sum kSlotCount - 1 rounds late.
Status run_pipelined_rounds(Communicator& communicator, const SumRing& ring, size_t round_count) {
  std::array<Request, kSlotCount> requests;
  for (size_t round = 0; round < round_count + kSlotCount - 1; ++round) {
    if (round < round_count) {
      if (communicator.local_rank() == 0) std::ranges::fill(ring.get_values(round), round + 1);
      requests[round % kSlotCount] =
          communicator.start_region_allreduce(ring.plan, SumRing::get_offset_bytes(round));
    }
    if (round < kSlotCount - 1) continue;
    const size_t oldest_round = round - (kSlotCount - 1);
    LOCKSTEP_RETURN_IF_ERROR(requests[oldest_round % kSlotCount].wait());
    const auto expected = static_cast<int32_t>((oldest_round + 1) * communicator.node_count());
    EXPECT_EQ(std::ranges::count(ring.get_values(oldest_round), expected), kSide * kSide);
    LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  }
  return {};
}

class ActiveRanksTest : public testing::TestWithParam<Placement> {};
INSTANTIATE_TEST_SUITE_P(Placements, ActiveRanksTest, testing::ValuesIn(list_placements()));

TEST(HelperRanksTest, HelpersVoteOnCheckpointsWhileTheyCompute) {
  std::atomic<uint32_t> helper_count = 0;
  std::atomic<uint32_t> vote_count = 0;
  EXPECT_OK(run_gang({{3}}, [&](Communicator& communicator) -> Status {
    auto& runtime = dynamic_cast<RuntimeCommunicator&>(communicator);
    runtime.set_idle_checkpoint_handler([&](const OperationRecord&) {
      ++vote_count;
      return Status();
    });
    const auto save_checkpoint = [&] {
      while (helper_count < 2) std::this_thread::yield();
      runtime.complete_runtime_collective(runtime.enter_runtime_collective(OperationKind::kCheckpoint, 1));
      return Status();
    };
    const auto wait_for_votes = [&] {
      ++helper_count;
      while (vote_count < 2) std::this_thread::yield();
    };
    LOCKSTEP_RETURN_IF_ERROR(communicator.run_on_first_ranks(1, save_checkpoint, wait_for_votes));
    return communicator.barrier();
  }));
  EXPECT_EQ(helper_count, 2);
  EXPECT_EQ(vote_count, 2);
}

TEST_P(ActiveRanksTest, IdleRanksRejoinAfterPipelinedRounds) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    const SumRing ring(communicator);
    for (uint32_t phase = 0; phase < 4; ++phase) {
      const uint32_t active_rank_count =
          1 + (phase + communicator.node_index()) % communicator.local_rank_count();
      communicator.set_background_progress(phase % 2 == 0);
      bool has_run = false;
      LOCKSTEP_RETURN_IF_ERROR(communicator.run_on_first_ranks(active_rank_count, [&] {
        has_run = true;
        return run_pipelined_rounds(communicator, ring, phase == 0 ? 70 : 5);
      }));
      EXPECT_EQ(has_run, communicator.local_rank() < active_rank_count);
      LOCKSTEP_RETURN_IF_ERROR(run_pipelined_rounds(communicator, ring, 2));
      LOCKSTEP_RETURN_IF_ERROR(
          CheckedCollective(communicator, CollectiveKind::kAllreduce, 10, BufferKind::kHeap, phase)
              .run_and_check());
    }
    return {};
  }));
}

TEST_P(ActiveRanksTest, NodeReduceGivesNodeZeroTheSum) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    for (const size_t count : {0, 3, 150'001}) {
      LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(count * 4));
      const std::span<uint32_t> values = buffer.as_span<uint32_t>();
      if (communicator.local_rank() == 0) std::ranges::fill(values, 7);
      LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_reduce(values).wait());
      if (communicator.node_index() != 0) continue;
      EXPECT_EQ(std::ranges::count(values, 7 * communicator.node_count()), std::ssize(values));
    }
    return {};
  }));
}

TEST(AdvanceRequestsTest, CompletesAPeersRequestWithoutAWait) {
  std::atomic<bool> has_peer_finished = false;
  EXPECT_OK(run_gang({{1, 1}}, [&](Communicator& communicator) -> Status {
    const SumRing ring(communicator);
    communicator.set_background_progress(false);
    std::ranges::fill(ring.get_values(0), 2);
    Request request = communicator.start_region_allreduce(ring.plan);
    while (communicator.rank() == 0 && !has_peer_finished) {
      communicator.advance_requests();
      std::this_thread::yield();
    }
    const Status status = request.wait();
    has_peer_finished = true;
    EXPECT_EQ(std::ranges::count(ring.get_values(0), 4), kSide * kSide);
    return status;
  }));
}

TEST(ActiveRanksErrorTest, RejectsInvalidCallsWithoutEffect) {
  EXPECT_OK(run_gang({{3, 2}}, [](Communicator& communicator) -> Status {
    const SumRing ring(communicator);
    const auto succeed = [] { return Status(); };
    EXPECT_THAT(communicator.run_on_first_ranks(0, succeed),
                HasError(ErrorCode::kInvalidArgument, "active_rank_count is 0"));
    EXPECT_THAT(communicator.start_region_allreduce(ring.plan, 2).wait(),
                HasError(ErrorCode::kInvalidArgument, "not a multiple"));
    EXPECT_THAT(communicator.start_region_allreduce(ring.plan, SumRing::get_offset_bytes(2) + 4).wait(),
                HasError(ErrorCode::kInvalidArgument, "out of its SharedBuffer"));
    LOCKSTEP_RETURN_IF_ERROR(communicator.run_on_first_ranks(2, [&] {
      for (const Status& status : {communicator.barrier(), communicator.allocate_node_buffer(8).status(),
                                   communicator.run_on_first_ranks(1, succeed)}) {
        EXPECT_THAT(status, HasError(ErrorCode::kFailedPrecondition, "needs all ranks"));
      }
      return run_pipelined_rounds(communicator, ring, 1);
    }));
    return communicator.barrier();
  }));
}

TEST(ActiveRanksErrorTest, IdleRanksGetTheErrorOfTheFirstRank) {
  EXPECT_OK(run_gang({{3}}, [](Communicator& communicator) {
    EXPECT_THAT(communicator.run_on_first_ranks(1, [] { return Status(ErrorCode::kDataLoss, "bad frame"); }),
                HasError(ErrorCode::kDataLoss, "bad frame"));
    return communicator.node_barrier();
  }));
}

TEST(ActiveRanksErrorTest, ReportsDifferentCountsOfOneNode) {
  for (const Status& status : run_failing_gang({{2}}, [](Communicator& communicator) {
         return communicator.run_on_first_ranks(1 + communicator.rank(), [] { return Status(); });
       })) {
    EXPECT_THAT(status, HasError(ErrorCode::kInvalidArgument, "passed active_rank_count"));
  }
}

}  // namespace
}  // namespace lockstep::collectives
