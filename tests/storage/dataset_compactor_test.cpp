#include "common/checksum.h"
#include "common/record_format.h"
#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using Records = std::vector<std::string>;

constexpr size_t kIndexBlockCount = 1;  // Of each compacted dataset.

class DatasetCompactorTest : public testing::Test {
 protected:
  /// Returns the records of the stream, which stays open. Each segment has one record.
  Records write_stream(const std::string& name, size_t record_count, size_t size_bytes) {
    EXPECT_OK(client_->create_stream(name, {}));
    const auto writer = client_->open_stream_writer(name, {.segment_size_bytes = 1}).value();
    Records records;
    for (size_t index = 0; index < record_count; ++index)
      EXPECT_OK(writer->append_record(to_bytes(records.emplace_back(generate_content(size_bytes, index)))));
    EXPECT_OK(writer->close());
    return records;
  }

  proto::Manifest get_manifest(const std::string& name) {
    proto::Manifest manifest;
    cluster_.use_catalog([&](StorageCatalog& catalog) { manifest = catalog.find_dataset(name)->manifest; });
    return manifest;
  }

  bool wait_for_part_count(const std::string& name, int part_count) {
    return wait_until([&] { return get_manifest(name).parts_size() == part_count; });
  }

  Records read_dataset(const std::string& name) {
    return client_->open_dataset(name).value()->read_all().value();
  }

  LoopbackCluster cluster_{4, /*quota_bytes=*/0, /*compaction_block_count=*/0};
  std::unique_ptr<StorageClient> client_ = cluster_.create_client();
};

TEST_F(DatasetCompactorTest, StreamKeepsItsRecordsInFewBlocksThatSurviveAFailover) {
  const Records records = write_stream("scan", 70, 1'000'000);
  ASSERT_OK(client_->seal_stream("scan"));
  ASSERT_TRUE(wait_for_part_count("scan", 2));
  EXPECT_TRUE(wait_until([&] { return cluster_.count_block_files() == 2 * (2 + kIndexBlockCount); }));
  cluster_.fail_over_catalog();
  EXPECT_THAT(get_manifest("scan").parts(1).section_keys(), testing::ElementsAre(1));
  EXPECT_EQ(client_->get_dataset("scan")->record_count, 70);
  EXPECT_TRUE(read_dataset("scan") == records);
}

TEST_F(DatasetCompactorTest, RemovesTheRecordsThatAReplacementWriterRepeated) {
  ASSERT_OK(client_->create_stream("scan", {}));
  const Records records = {"a", "b", "", "d"};
  for (size_t record_count = 1; record_count <= records.size(); ++record_count) {
    const auto writer = client_->open_stream_writer("scan", {.writer_name = "gateway"}).value();
    for (size_t index = 0; index < record_count; ++index)
      ASSERT_OK(writer->append_record(to_bytes(records[index])));
    ASSERT_OK(writer->close());
  }
  ASSERT_OK(client_->seal_stream("scan"));
  ASSERT_TRUE(wait_for_part_count("scan", 1));
  EXPECT_EQ(read_dataset("scan"), records);
}

TEST_F(DatasetCompactorTest, SavedDatasetKeepsItsPartitionsAndTheirOrder) {
  proto::Manifest manifest;
  manifest.set_partition_count(3);
  std::vector<UploadedBlock> uploads;
  for (const auto& [partition_index, record] : {std::pair(2, "c"), {0, "a"}, {2, "d"}, {0, "b"}}) {
    std::string content;
    append_record(content, to_bytes(std::string_view(record)));
    proto::Part& part = *manifest.add_parts();
    *part.mutable_block() = uploads.emplace_back(client_->upload_block(to_bytes(content), {}).value()).block;
    part.add_section_keys(partition_index);
    part.add_section_sizes_bytes(content.size());
    part.add_section_record_counts(1);
    part.add_section_crc32cs(compute_crc32c(to_bytes(content)));
  }
  cluster_.use_catalog(
      [&](StorageCatalog& catalog) { catalog.save_dataset(1, "result", "alice", manifest, {}); });
  ASSERT_TRUE(wait_for_part_count("result", 1));
  EXPECT_EQ(get_manifest("result").partition_count(), 3);
  EXPECT_THAT(get_manifest("result").parts(0).section_keys(), testing::ElementsAre(0, 2));
  EXPECT_THAT(read_dataset("result"), testing::ElementsAre("a", "b", "c", "d"));
}

TEST_F(DatasetCompactorTest, SkipsAPinnedStreamUntilANewLeaderFindsItUnpinned) {
  const Records records = write_stream("pinned", 4, 10);
  write_stream("later", 4, 10);
  cluster_.use_catalog([](StorageCatalog& catalog) { catalog.set_dataset_pinned("pinned", JobId{1}, true); });
  for (const char* name : {"pinned", "later"}) ASSERT_OK(client_->seal_stream(name));
  ASSERT_TRUE(wait_for_part_count("later", 1));
  ASSERT_TRUE(wait_until([&] { return cluster_.get_metric("blocks") == 5 + kIndexBlockCount; }));
  EXPECT_EQ(get_manifest("pinned").parts_size(), 4);
  cluster_.fail_over_catalog();
  ASSERT_TRUE(wait_for_part_count("pinned", 1));
  EXPECT_EQ(read_dataset("pinned"), records);
}

TEST_F(DatasetCompactorTest, MetadataFromBeforeTheCompactionFindsTheMergedBlocks) {
  const Records records = write_stream("scan", 6, 10);
  const MemoryDatabase open_backup = cluster_.back_up_metadata();
  cluster_.use_catalog([](StorageCatalog& catalog) { catalog.set_dataset_pinned("scan", JobId{1}, true); });
  ASSERT_OK(client_->seal_stream("scan"));
  const MemoryDatabase sealed_backup = cluster_.back_up_metadata();
  cluster_.fail_over_catalog();
  const auto has_only_new_blocks = [&] { return cluster_.count_block_files() == 2 * (1 + kIndexBlockCount); };
  ASSERT_TRUE(wait_until(has_only_new_blocks));

  for (const MemoryDatabase& backup : {sealed_backup, open_backup}) {
    // The collector runs between the returns of the workers, and must not delete a merged block.
    for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) cluster_.stop_worker(worker_id);
    cluster_.restore_metadata(backup);
    for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) {
      cluster_.start_worker(worker_id);
      std::this_thread::sleep_for(std::chrono::milliseconds(worker_id == 1 ? 600 : 0));
    }
    ASSERT_TRUE(wait_for_part_count("scan", 1));
    cluster_.fail_over_catalog();
    EXPECT_TRUE(client_->get_dataset("scan")->is_sealed);
    EXPECT_EQ(read_dataset("scan"), records);
  }
  ASSERT_OK(client_->delete_dataset("scan"));
  EXPECT_TRUE(wait_until([&] { return cluster_.count_block_files() == 0; }));
}

TEST_F(DatasetCompactorTest, FailoversAtVariousTimesLoseNoRecordAndLeaveNoGarbage) {
  std::map<std::string, Records> streams;
  for (int index = 0; index < 10; ++index)
    streams[std::to_string(index)] = write_stream(std::to_string(index), 4, 500'000);
  for (const auto& [name, records] : streams) ASSERT_OK(client_->seal_stream(name));
  // Each leader starts to compact after its repair_delay of 200 ms.
  for (int milliseconds = 200; milliseconds < 280; milliseconds += 10) {
    cluster_.fail_over_catalog();
    std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds));
  }
  EXPECT_TRUE(wait_until(
      [&] { return cluster_.count_block_files() == 2 * (1 + kIndexBlockCount) * streams.size(); }));
  for (const auto& [name, records] : streams) EXPECT_TRUE(read_dataset(name) == records);
}

class RestoredStreamTest : public DatasetCompactorTest, public testing::WithParamInterface<bool> {};

TEST_P(RestoredStreamTest, RestoredStreamThatIsUsedBeforeItsHoldersReturnFindsTheMergedBlocks) {
  const Records records = write_stream("scan", 6, 10);
  const MemoryDatabase backup = cluster_.back_up_metadata();
  ASSERT_OK(client_->seal_stream("scan"));
  ASSERT_TRUE(wait_for_part_count("scan", 1));
  ASSERT_TRUE(wait_until([&] {
    return cluster_.count_block_files() == 2 * (1 + kIndexBlockCount) &&
           cluster_.get_metric("replicas") == 2 * (1 + kIndexBlockCount);
  }));
  const auto locate_first_block = [&] {
    proto::Manifest manifest = get_manifest("scan");
    cluster_.use_catalog([&](StorageCatalog& catalog) { catalog.fill_locations(manifest); });
    return manifest.parts(0).block();
  };
  const proto::BlockRef merged_block = locate_first_block();

  for (const uint32_t worker_id : merged_block.worker_ids()) cluster_.stop_worker(worker_id);
  cluster_.restore_metadata(backup);
  if (GetParam()) {
    cluster_.use_catalog([](StorageCatalog& catalog) { catalog.set_dataset_pinned("scan", JobId{1}, true); });
  } else {
    EXPECT_THAT(client_->open_stream_writer("scan", {.timeout = std::chrono::seconds(1)}).status(),
                HasErrorCode(ErrorCode::kDeadlineExceeded));
  }
  ASSERT_OK(client_->seal_stream("scan"));
  for (const uint32_t worker_id : merged_block.worker_ids()) cluster_.start_worker(worker_id);
  ASSERT_TRUE(wait_for_part_count("scan", 1));
  EXPECT_EQ(read_dataset("scan"), records);
}

INSTANTIATE_TEST_SUITE_P(IsPinned, RestoredStreamTest, testing::Bool());

}  // namespace
}  // namespace lockstep::storage
