#include <latch>

#include "collectives/shared_memory/node_memory.h"
#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;
using enum ErrorCode;
using testing::AllOf;
using testing::Contains;

TEST(EagerCollectivesTest, SendersReturnBeforeAnyReceiverHasCalled) {
  for (const CollectiveKind kind : {kBroadcast, kScatter, kReduce, kGather}) {
    const bool is_root_sender = kind == kBroadcast || kind == kScatter;
    std::latch running_senders(is_root_sender ? 1 : 2);
    EXPECT_OK(run_gang({{3}}, [&](Communicator& communicator) {
      const bool is_sender = (communicator.rank() == 0) == is_root_sender;
      if (!is_sender) running_senders.wait();
      for (uint32_t call_count = 1; call_count <= 3 * kAnnouncementSlotCount; ++call_count) {
        EXPECT_OK(
            CheckedCollective(communicator, kind, 512 >> call_count % 10, BufferKind::kMixed, 3 * call_count)
                .run_and_check());
        if (is_sender && call_count == kPayloadSlotCount - 2) running_senders.count_down();
      }
      return Status();
    }));
  }
}

TEST(EagerCollectivesTest, ReceiverRejectsThePayloadOfAnotherCall) {
  const auto outcomes = run_failing_gang({{2}}, [](Communicator& communicator) {
    std::vector<uint32_t> values(1 + communicator.rank(), communicator.rank());
    Status status = communicator.broadcast<uint32_t>(values, 0);
    EXPECT_THAT(values, testing::Each(communicator.rank()));
    return status;
  });
  EXPECT_THAT(outcomes[1], HasError(kInvalidArgument, "rank 0 called broadcast(count=1,"));
}

TEST(EagerCollectivesTest, LaterCallNamesTheCallsOfTwoSendersThatDisagreed) {
  for (const bool has_barrier : {false, true}) {
    const auto outcomes = run_failing_gang({{2}}, [&](Communicator& communicator) -> Status {
      LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
      for (size_t count = 1; count <= (has_barrier ? 3 : kPayloadSlotCount); ++count) {
        std::vector<int32_t> values(count);
        LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast<int32_t>(values, communicator.rank()));
      }
      return has_barrier ? communicator.barrier() : Status();
    });
    EXPECT_THAT(
        outcomes,
        Contains(AllOf(HasError(kInvalidArgument, "rank 0 called broadcast(count=1, type=int32, root=0)"),
                       HasError(kInvalidArgument, "rank 1 called broadcast(count=1, type=int32, root=1)"))));
  }
}

TEST(EagerCollectivesTest, DoesNotWriteANodeBufferUntilEveryRankHasCalled) {
  std::latch running_ranks(2);
  const auto outcomes = run_failing_gang(
      {{3}},
      [&](Communicator& communicator) -> Status {
        // Rank 1 has a short timeout, so it must be the last to start.
        communicator.rank() == 1 ? running_ranks.wait() : running_ranks.count_down();
        LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(3));
        if (communicator.rank() == 2) return {};
        const std::span<char> output = buffer.as_span<char>().subspan(communicator.rank(), 1);
        char root_output = 0;
        Status status = communicator.scatter<char>(
            std::string_view("abc"), communicator.rank() == 0 ? std::span(&root_output, 1) : output, 0);
        EXPECT_EQ(output[0], 0);
        return status;
      },
      [](CommunicatorOptions& options) {
        if (options.rank == 1) options.timeout = std::chrono::seconds(1);
      });
  EXPECT_THAT(outcomes[1], HasErrorCode(kDeadlineExceeded));
}

}  // namespace
}  // namespace lockstep::collectives
