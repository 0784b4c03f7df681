#include "coordinator/core/records/record_writer.h"

#include "metadata/leader_election.h"
#include "metadata/memory_store.h"
#include "proto/records.pb.h"
#include "support/status_matchers.h"

namespace lockstep::coordinator {
namespace {

constexpr char kKey[] = "coordinator/record";

proto::JobRecord make_record(size_t size_bytes, char fill) {
  proto::JobRecord record;
  record.set_submission_key(std::string(size_bytes, fill));
  return record;
}

class RecordWriterTest : public testing::Test {
 protected:
  Result<RecordSnapshot> read_snapshot() const {
    return RecordSnapshot::decode(database_.read_prefix("coordinator/"));
  }

  bool execute_next_transaction(RecordWriter& writer) {
    const std::optional<Transaction> transaction = writer.take_transaction();
    return transaction && writer.handle_result(database_.execute_transaction(*transaction)).ok();
  }

  int execute_all_transactions(RecordWriter& writer) {
    int count = 0;
    while (execute_next_transaction(writer)) ++count;
    return count;
  }

  MemoryDatabase database_;
  const Revision epoch_ =
      database_.execute_transaction({.puts = {{compare_leader_epoch(0).key, ""}}}).revision;
  RecordWriter writer_{epoch_, RecordSnapshot()};
};

TEST_F(RecordWriterTest, GroupsUpdatesWithinTheOperationLimit) {
  for (int index = 0; index < 300; ++index)
    writer_.put_record(kKey + std::to_string(index), make_record(1, 'a'));
  EXPECT_EQ(execute_all_transactions(writer_), 3);
  EXPECT_EQ(read_snapshot()->bodies.size(), 300);
}

TEST_F(RecordWriterTest, ReplacesRecordAboveTheRequestLimitAtomically) {
  const proto::JobRecord old_record = make_record(4'000'000, 'a');
  const proto::JobRecord new_record = make_record(5'000'000, 'b');
  writer_.put_record(kKey, old_record);
  execute_all_transactions(writer_);
  bool is_durable = false;
  writer_.put_record(kKey, new_record);
  writer_.call_when_durable([&] { is_durable = true; });
  while (execute_next_transaction(writer_)) {
    EXPECT_TRUE(read_snapshot()->bodies.at(kKey) ==
                (is_durable ? new_record : old_record).SerializeAsString());
  }
  EXPECT_TRUE(is_durable);
  EXPECT_TRUE(read_snapshot()->orphan_chunk_keys.empty());
}

TEST_F(RecordWriterTest, DeletesChunkedRecordThatIsStillQueued) {
  writer_.put_record(kKey, make_record(800'000, 'a'));
  writer_.delete_record(kKey);
  execute_all_transactions(writer_);
  EXPECT_TRUE(database_.read_prefix(kKey).entries.empty());
}

TEST_F(RecordWriterTest, AppliesPutsAndDeletionsOfOneKeyInOrder) {
  writer_.submit_mutation({.puts = {{"storage/a", "1"}, {"storage/b", "1"}}});
  writer_.submit_mutation({.deletes = {{.key = "storage/", .is_prefix = true}}});
  writer_.submit_mutation({.puts = {{"storage/b", "2"}}});
  EXPECT_EQ(execute_all_transactions(writer_), 2);
  EXPECT_THAT(database_.read_prefix("storage/").entries,
              testing::ElementsAre(MetadataEntry{"storage/b", "2", writer_.get_last_write_revision()}));
}

TEST_F(RecordWriterTest, SuccessorDeletesChunksOfInterruptedWrite) {
  writer_.put_record(kKey, make_record(4'000'000, 'a'));
  ASSERT_TRUE(execute_next_transaction(writer_));
  RecordWriter successor(epoch_, *read_snapshot());
  successor.delete_orphan_chunks(*read_snapshot());
  EXPECT_EQ(execute_all_transactions(successor), 1);
  EXPECT_TRUE(database_.read_prefix(kKey).entries.empty());
}

TEST_F(RecordWriterTest, DelayedCopyOfRepeatedTransactionHasNoEffect) {
  writer_.put_record(kKey, make_record(1, 'a'));
  const Transaction delayed = writer_.take_transaction().value();
  ASSERT_OK(writer_.handle_result({.outcome = TransactionOutcome::kUnknown}));
  writer_.put_record(kKey, make_record(1, 'b'));
  writer_.allow_retry();
  EXPECT_EQ(execute_all_transactions(writer_), 2);
  EXPECT_EQ(database_.execute_transaction(delayed).outcome, TransactionOutcome::kRejected);
}

TEST_F(RecordWriterTest, SnapshotRejectsUnknownFormatVersion) {
  proto::RecordEnvelope envelope;
  envelope.set_format_version(3);
  database_.execute_transaction({.puts = {{kKey, envelope.SerializeAsString()}}});
  EXPECT_THAT(read_snapshot(), HasError(ErrorCode::kFailedPrecondition, "format version 3"));
}

}  // namespace
}  // namespace lockstep::coordinator
