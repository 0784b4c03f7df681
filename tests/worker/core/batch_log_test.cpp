#include "support/status_matchers.h"
#include "worker/core/in_memory_gang.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The partition_count of each batch is its number.
proto::GangInput make_input(uint64_t first_number, uint64_t end_number, bool is_last = false) {
  proto::GangInput input;
  proto::BatchRange& range = *input.add_ranges();
  for (uint64_t number = first_number; number < end_number; ++number)
    range.add_batches()->set_partition_count(number);
  range.mutable_prefix()->set_batch_count(end_number);
  range.set_is_last(is_last);
  return input;
}

class BatchedGangTest : public testing::Test {
 protected:
  BatchedGangTest() { gang_.launch_all_ranks(); }

  void send_input(proto::GangInput input) {
    gang_.nodes[0].handle_input(std::move(input));
    gang_.deliver_messages();
  }

  void save_checkpoint(uint32_t node_index, std::optional<uint64_t> consumed_count) {
    proto::Checkpoint checkpoint;
    if (consumed_count) checkpoint.add_consumed_batch_counts(*consumed_count);
    gang_.nodes[node_index].handle_checkpoint(0, checkpoint);
    if (gang_.hosts[node_index]->store_count > 0) gang_.nodes[node_index].handle_blocks_stored({});
    gang_.deliver_messages();
  }

  const BatchLog& get_leaf_batches() const { return gang_.nodes.back().get_batches(); }

  static constexpr uint32_t kNodeCount = 20;
  InMemoryGang gang_{kNodeCount, 1, /*has_one_host=*/false, /*has_batched_input=*/true};
};

TEST_F(BatchedGangTest, KeepsEachBatchOnceDespiteOverlapsAndGaps) {
  send_input(make_input(0, 2));
  send_input(make_input(3, 5, /*is_last=*/true));
  EXPECT_EQ(get_leaf_batches().get_batch_count(0), 2U);
  EXPECT_FALSE(get_leaf_batches().is_sealed(0));
  send_input(make_input(1, 5, /*is_last=*/true));
  for (uint32_t number = 0; number < 5; ++number)
    EXPECT_EQ(get_leaf_batches().find_batch(0, number)->partition_count(), number);
  EXPECT_EQ(get_leaf_batches().find_batch(0, 5), nullptr);
  EXPECT_TRUE(get_leaf_batches().is_sealed(0));
}

TEST_F(BatchedGangTest, RequestsOnlyTheLookaheadOfTheFastestRank) {
  for (uint64_t number = 0; number < 10 * kBatchLookaheadCount; ++number) {
    gang_.nodes.back().handle_batch_request(0, number);
    gang_.deliver_messages();
    const uint64_t limit = gang_.events.back().request_batches().batch_limits(0);
    ASSERT_GT(limit, number);
    ASSERT_LE(limit, number + 1 + kBatchLookaheadCount);
  }
  EXPECT_LE(std::ranges::count_if(gang_.events, &proto::WorkerEvent::has_request_batches), 21);
}

TEST_F(BatchedGangTest, ReleasesConsumedBatchesOnlyAtTheAcknowledgement) {
  send_input(make_input(0, 5));
  for (uint32_t index = 0; index < kNodeCount; ++index)
    save_checkpoint(index, index == 7 ? std::optional<uint64_t>(3) : std::nullopt);
  const proto::CommitGang& commit = gang_.events.back().commit_gang();
  EXPECT_EQ(commit.consumed_batch_counts(0), 3U);
  EXPECT_EQ(commit.received_prefixes(0).batch_count(), 5U);
  EXPECT_OK(get_leaf_batches().check_request(0, 0));
  proto::CommitResult result;
  result.set_sequence_number(1);
  gang_.nodes[0].handle_commit_result(result);
  gang_.deliver_messages();
  EXPECT_THAT(get_leaf_batches().check_request(0, 2), HasErrorCode(ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_leaf_batches().find_batch(0, 3)->partition_count(), 3U);
}

TEST_F(BatchedGangTest, ReportsUnequalPositions) {
  send_input(make_input(0, 5));
  for (uint32_t index = 0; index < kNodeCount; ++index) save_checkpoint(index, index == 7 ? 3 : 4);
  gang_.advance_time(2s);
  EXPECT_THAT(gang_.get_failure_message(), HasSubstr("consumed_batch_counts is"));
}

TEST_F(BatchedGangTest, WaitForABatchSuspendsTheCollectiveTimeout) {
  gang_.nodes.back().handle_batch_request(0, 0);
  gang_.hosts[0]->collectives.set_entered_count(1);
  gang_.advance_time(60s);
  EXPECT_EQ(gang_.get_failure_message(), "");
  send_input(make_input(0, 1));
  gang_.advance_time(25s);
  EXPECT_THAT(gang_.get_failure_message(), HasSubstr("20 s"));
}

}  // namespace
}  // namespace lockstep
