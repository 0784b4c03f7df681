#include "storage/node/block_store.h"

#include "common/checksum.h"
#include "common/record_format.h"
#include "storage/memory_disk.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

constexpr BlockKey kKey{7, 1};
constexpr uint64_t kStreamWriterId = 99;

std::string encode_records(std::initializer_list<std::string_view> records) {
  std::string bytes;
  for (const std::string_view record : records) append_record(bytes, to_bytes(record));
  return bytes;
}

class BlockStoreTest : public testing::Test {
 protected:
  BlockStoreTest() { restart_store(); }

  void restart_store() {
    ++options_.incarnation;
    store_.emplace(BlockStore::open(disk_, options_).value());
  }

  wire::Append make_append(std::string_view payload, BlockKey key = kKey) {
    std::string& content = sent_contents_[key];
    wire::Append request;
    *request.mutable_id() = to_block_id(key);
    request.set_offset(content.size());
    request.set_crc32c(compute_crc32c(to_bytes(content.append(payload))));
    request.set_needs_sync(true);
    request.set_stream_writer_id(kStreamWriterId);
    request.set_incarnation(options_.incarnation);
    request.set_first_sequence_number(40);
    return request;
  }

  Status execute_append(const wire::Append& request, std::string_view payload) {
    PendingAppend append{request, to_bytes(payload)};
    store_->append_group({&append, 1});
    return append.status;
  }

  Status append_bytes(std::string_view payload, BlockKey key = kKey) {
    return execute_append(make_append(payload, key), payload);
  }

  wire::Replica probe_replica() {
    store_->probe_replica(kKey);
    return store_->take_report().probed_replicas(0);
  }

  wire::FencedSegment fence_segment() {
    wire::FenceSegment fence;
    *fence.mutable_id() = to_block_id(kKey);
    fence.set_stream_writer_id(kStreamWriterId);
    store_->fence_segment(fence);
    return store_->take_report().fenced_segments(0);
  }

  std::string& get_file_content() { return disk_.get_content(get_block_file_name(kKey)); }

  MemoryDisk disk_;
  BlockStoreOptions options_;
  std::optional<BlockStore> store_;
  std::map<BlockKey, std::string> sent_contents_;
};

TEST_F(BlockStoreTest, KeepsSyncedAppendsAndLosesUnsyncedOnesInPowerLoss) {
  ASSERT_OK(append_bytes(encode_records({"a", "bb"})));
  const std::string unsynced = encode_records({"ccc"});
  wire::Append request = make_append(unsynced);
  request.set_needs_sync(false);
  ASSERT_OK(execute_append(request, unsynced));
  disk_.drop_unsynced_writes();
  restart_store();

  const wire::SegmentPrefix prefix = fence_segment().prefix();
  EXPECT_EQ(prefix.first_sequence_number(), 40);
  EXPECT_EQ(prefix.record_count(), 2);
  EXPECT_EQ(prefix.crc32c(), compute_crc32c(to_bytes(encode_records({"a", "bb"}))));
}

TEST_F(BlockStoreTest, RecoversTheSyncedPrefixFromEveryTornAppend) {
  ASSERT_OK(append_bytes(encode_records({"acknowledged"})));
  disk_.fails_syncs = true;
  EXPECT_THAT(append_bytes(encode_records({std::string(150, 'x')})), HasError(ErrorCode::kInternal, "sync"));
  disk_.fails_syncs = false;
  const MemoryDisk disk_before_loss = disk_;
  std::set<uint64_t> record_counts;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random_engine(seed);
    disk_ = disk_before_loss;
    disk_.tear_unsynced_writes(random_engine);
    restart_store();
    const wire::FencedSegment answer = fence_segment();
    EXPECT_FALSE(answer.is_corrupt()) << "seed " << seed;
    record_counts.insert(answer.prefix().record_count());
  }
  EXPECT_THAT(record_counts, testing::ElementsAre(1, 2));
}

TEST_F(BlockStoreTest, SyncsEachFileAndTheDirectoryOncePerGroup) {
  const std::vector<wire::Append> requests = {make_append("a"), make_append("a"), make_append("a", {7, 2})};
  std::vector<PendingAppend> appends;
  for (const wire::Append& request : requests) appends.push_back({request, to_bytes("a")});
  store_->append_group(appends);
  for (const PendingAppend& append : appends) EXPECT_OK(append.status);
  EXPECT_EQ(disk_.sync_count, 3);
  ASSERT_OK(append_bytes("b"));
  EXPECT_EQ(disk_.sync_count, 4);
}

TEST_F(BlockStoreTest, IgnoresRepeatedAppendAndRejectsGapAndWrongChecksum) {
  const wire::Append first = make_append("abc");
  ASSERT_OK(execute_append(first, "abc"));
  EXPECT_OK(execute_append(first, "abc"));
  EXPECT_THAT(execute_append(make_append("def"), "deg"), HasError(ErrorCode::kDataLoss, "checksum"));
  EXPECT_THAT(append_bytes("ghi"), HasError(ErrorCode::kFailedPrecondition, "offset 6"));
  EXPECT_EQ(probe_replica().size_bytes(), 3);
}

TEST_F(BlockStoreTest, FenceRejectsAppendsEvenToSegmentsThatDoNotExistYet) {
  EXPECT_EQ(fence_segment().prefix().record_count(), 0);
  EXPECT_THAT(append_bytes("a"), HasErrorCode(ErrorCode::kAborted));
}

TEST_F(BlockStoreTest, RestartFencesOpenSegments) {
  const wire::Append request = make_append("a");
  restart_store();
  EXPECT_THAT(execute_append(request, "a"), HasError(ErrorCode::kFailedPrecondition, "restarted"));
}

TEST_F(BlockStoreTest, FenceExcludesAPartialRecord) {
  const std::string records = encode_records({"", std::string(100'000, 'x'), "last"});
  ASSERT_OK(append_bytes(records.substr(0, records.size() - 1)));
  const wire::SegmentPrefix prefix = fence_segment().prefix();
  EXPECT_EQ(prefix.record_count(), 2);
  EXPECT_EQ(prefix.size_bytes(), 100'008);
  EXPECT_EQ(prefix.crc32c(), compute_crc32c(to_bytes(records).first(100'008)));
}

TEST_F(BlockStoreTest, ReplicaIsDurableAfterRestartOnlyOnceVerified) {
  ASSERT_OK(append_bytes("abc"));
  restart_store();
  EXPECT_EQ(store_->make_inventory().at(0).inventory().replicas(0).state(), wire::REPLICA_STATE_UNSYNCED);
  ASSERT_OK(store_->verify_replica(kKey));
  EXPECT_EQ(probe_replica().state(), wire::REPLICA_STATE_DURABLE);
}

TEST_F(BlockStoreTest, ScrubReportsCorruptReplicaAsEmpty) {
  ASSERT_OK(append_bytes(encode_records({"abc"})));
  get_file_content().back() ^= 1;
  store_->take_report();
  store_->scrub_replicas(1);
  EXPECT_EQ(store_->take_report().replicas().at(0).size_bytes(), 0);
  EXPECT_TRUE(fence_segment().is_corrupt());
}

TEST_F(BlockStoreTest, FenceReportsRemovedFileAsCorrupt) {
  ASSERT_OK(append_bytes(encode_records({"abc"})));
  ASSERT_OK(disk_.remove_file(get_block_file_name(kKey)));
  EXPECT_TRUE(fence_segment().is_corrupt());
}

TEST_F(BlockStoreTest, QuotaRefusesAppendsUntilABlockIsDeleted) {
  options_.quota_bytes = 1000;
  restart_store();
  const std::string payload(600, 'x');
  ASSERT_OK(append_bytes(payload));
  const wire::Append request = make_append(payload, {7, 2});
  EXPECT_THAT(execute_append(request, payload), HasError(ErrorCode::kResourceExhausted, "the disk is full"));
  store_->delete_replica(kKey);
  EXPECT_OK(execute_append(request, payload));
}

TEST_F(BlockStoreTest, LeavesTheReservedSpaceFree) {
  disk_.available_bytes = options_.reserved_bytes + 2;
  EXPECT_THAT(append_bytes("abc"), HasError(ErrorCode::kResourceExhausted, "the disk is full"));
}

TEST_F(BlockStoreTest, InstalledCopySurvivesPowerLossAndUnfinishedCopyIsRemoved) {
  ASSERT_OK(append_bytes("old"));
  ASSERT_OK(append_bytes(encode_records({"copy"}), {kTemporaryWriterId, 1}));
  ASSERT_OK(append_bytes("unfinished", {kTemporaryWriterId, 2}));
  ASSERT_OK(store_->install_copy({kTemporaryWriterId, 1}, kKey, 12));
  disk_.drop_unsynced_writes();
  restart_store();
  EXPECT_THAT(*disk_.list_files(), testing::ElementsAre(get_block_file_name(kKey)));
  const wire::SegmentPrefix prefix = fence_segment().prefix();
  EXPECT_EQ(prefix.record_count(), 1);
  EXPECT_EQ(prefix.first_sequence_number(), 12);
}

TEST_F(BlockStoreTest, RefusesAnotherFormatVersion) {
  ASSERT_OK(append_bytes("abc"));
  std::string& content = get_file_content();
  content.replace(8, 8, std::string("\2\0\0\0\0\0\0\0", 8));
  const uint32_t crc32c = compute_crc32c(to_bytes(content).first(kBlockHeaderSizeBytes));
  content.replace(12, 4, to_string_view(encode_value(crc32c)));
  EXPECT_THAT(BlockStore::open(disk_, options_),
              HasError(ErrorCode::kFailedPrecondition, "format version 2"));
}

TEST_F(BlockStoreTest, ReplicaThatCannotBeOpenedIsNotDurableUntilItIsRead) {
  ASSERT_OK(append_bytes("abc"));
  disk_.fails_opens = true;
  EXPECT_FALSE(store_->verify_replica(kKey).ok());
  EXPECT_EQ(probe_replica().state(), wire::REPLICA_STATE_UNSYNCED);
  disk_.fails_opens = false;
  EXPECT_OK(store_->verify_replica(kKey));
  EXPECT_EQ(probe_replica().state(), wire::REPLICA_STATE_DURABLE);
}

TEST_F(BlockStoreTest, TransientReadErrorDoesNotShortenAReplica) {
  ASSERT_OK(append_bytes("abc"));
  restart_store();
  disk_.failing_read_count = 1;
  EXPECT_FALSE(store_->verify_replica(kKey).ok());
  EXPECT_EQ(store_->verify_replica(kKey)->size_bytes, 3);
}

TEST_F(BlockStoreTest, VerificationRewritesACorruptHeader) {
  ASSERT_OK(append_bytes("abc"));
  get_file_content()[20] ^= 1;
  ASSERT_OK(store_->verify_replica(kKey));
  restart_store();
  EXPECT_EQ(probe_replica().size_bytes(), 3);
}

TEST_F(BlockStoreTest, DiskProbeFailsIfOnlyFilesFail) {
  EXPECT_OK(store_->probe_disk());
  disk_.fails_opens = true;
  EXPECT_FALSE(store_->probe_disk().ok());
}

}  // namespace
}  // namespace lockstep::storage
