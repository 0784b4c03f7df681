#include "common/checksum.h"
#include "common/record_format.h"
#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;
using Records = std::vector<std::string>;

class StorageClientTest : public testing::Test {
 protected:
  explicit StorageClientTest(uint64_t quota_bytes = 0) : cluster_(4, quota_bytes) {
    EXPECT_OK(client_->create_stream("scan", {}));
  }

  std::unique_ptr<StreamWriter> open_writer(const StreamWriterOptions& options = {}) {
    return client_->open_stream_writer("scan", options).value();
  }

  static void append_records(StreamWriter& writer, std::span<const std::string> records) {
    for (const std::string& record : records) ASSERT_OK(writer.append_record(to_bytes(record)));
  }

  static Records generate_records(size_t record_count, size_t size_bytes) {
    Records records;
    for (size_t index = 0; index < record_count; ++index)
      records.push_back(generate_content(size_bytes, index));
    return records;
  }

  Records read_stream() { return client_->open_dataset("scan").value()->read_all().value(); }

  LoopbackCluster cluster_;
  std::unique_ptr<StorageClient> client_ = cluster_.create_client();
};

TEST_F(StorageClientTest, ReadsBackRecordsOfAllSizesAcrossSegments) {
  Records records = generate_records(500, 3000);
  records[0] = "";
  records[250] = generate_content(3 << 20);
  const auto writer = open_writer({.segment_size_bytes = 50'000, .maximum_unacknowledged_bytes = 200'000});
  append_records(*writer, records);
  ASSERT_OK(writer->close());
  EXPECT_EQ(writer->get_acknowledged_sequence_number(), 500);
  EXPECT_THAT(writer->append_record({}), HasError(ErrorCode::kFailedPrecondition, "closed"));
  ASSERT_OK(client_->seal_stream("scan"));
  EXPECT_TRUE(read_stream() == records);
  EXPECT_EQ(client_->get_dataset("scan")->record_count, 500);
  EXPECT_TRUE(wait_until([&] { return cluster_.get_metric("underreplicated_blocks") == 0; }));
  EXPECT_EQ(cluster_.get_metric("copies_total"), 0);
}

TEST_F(StorageClientTest, RecordReachesReadersWithoutFlush) {
  const auto writer = open_writer({.segment_duration = 10ms});
  append_records(*writer, Records{"a"});
  ASSERT_TRUE(wait_until([&] { return client_->get_dataset("scan")->record_count == 1; }));
  EXPECT_THAT(read_stream(), ElementsAre("a"));
  EXPECT_FALSE(client_->get_dataset("scan")->is_sealed);
}

TEST_F(StorageClientTest, EndSegmentPublishesExactlyTheEarlierRecords) {
  const auto writer = open_writer({.segment_duration = 1h});
  append_records(*writer, Records{"a", "b"});
  writer->end_segment();
  append_records(*writer, Records{"c"});
  ASSERT_OK(writer->flush());
  ASSERT_TRUE(wait_until([&] { return client_->get_dataset("scan")->record_count > 0; }));
  EXPECT_EQ(client_->get_dataset("scan")->record_count, 2);
  // A read makes the writer seal the other acknowledged record too.
  EXPECT_THAT(read_stream(), ElementsAre("a", "b", "c"));
  ASSERT_OK(writer->close());
  EXPECT_THAT(read_stream(), ElementsAre("a", "b", "c"));
}

TEST_F(StorageClientTest, SealKeepsAcknowledgedRecordsOfAnotherClientsWriterAndStopsIt) {
  const auto writer = open_writer({.segment_duration = 1h});
  append_records(*writer, Records{"a", "b"});
  ASSERT_OK(writer->flush());
  ASSERT_OK(cluster_.create_client()->seal_stream("scan"));
  const Result<uint64_t> sequence_number = writer->append_record(to_bytes("late"));
  EXPECT_THAT(sequence_number.ok() ? writer->flush() : sequence_number.status(),
              HasError(ErrorCode::kFailedPrecondition, "sealed"));
  EXPECT_THAT(read_stream(), ElementsAre("a", "b"));
  EXPECT_THAT(client_->open_stream_writer("scan", {}), HasError(ErrorCode::kFailedPrecondition, "sealed"));
}

TEST_F(StorageClientTest, SealKeepsUnflushedRecordsOfOpenAndDestroyedWriters) {
  const auto writer = open_writer();
  append_records(*open_writer(), Records{"a"});
  append_records(*writer, Records{"b", "c"});
  ASSERT_OK(client_->seal_stream("scan"));
  EXPECT_THAT(read_stream(), testing::UnorderedElementsAre("a", "b", "c"));
  EXPECT_THAT(writer->append_record(to_bytes("late")), HasError(ErrorCode::kFailedPrecondition, "sealed"));
  EXPECT_OK(writer->close());
}

TEST_F(StorageClientTest, ConcurrentSealKeepsExactlyTheSuccessfulAppends) {
  const auto writer = open_writer({.segment_duration = 10ms, .maximum_unacknowledged_bytes = 10'000});
  uint64_t record_count = 0;
  std::thread thread([&] {
    while (writer->append_record(to_bytes("record")).ok()) ++record_count;
  });
  EXPECT_TRUE(wait_until([&] { return client_->get_dataset("scan")->record_count > 0; }));
  EXPECT_OK(client_->seal_stream("scan"));
  thread.join();
  EXPECT_EQ(read_stream().size(), record_count);
}

TEST_F(StorageClientTest, SealReportsTheLostRecordsOfADestroyedWriterOnce) {
  ASSERT_OK(client_->create_stream("labelled", {.required_labels = {"absent"}}));
  append_records(*client_->open_stream_writer("labelled", {.timeout = 1s}).value(), Records{"a", "b"});
  EXPECT_THAT(client_->seal_stream("labelled"), HasError(ErrorCode::kDeadlineExceeded, "2 records"));
  EXPECT_FALSE(client_->get_dataset("labelled")->is_sealed);
  EXPECT_OK(client_->seal_stream("labelled"));
}

TEST_F(StorageClientTest, AbandonEndsABlockedFlush) {
  ASSERT_OK(client_->create_stream("labelled", {.required_labels = {"absent"}}));
  const auto writer = client_->open_stream_writer("labelled", {.timeout = 1h}).value();
  append_records(*writer, Records{"a"});
  const std::jthread thread([&] { writer->abandon(); });
  EXPECT_THAT(writer->flush(), HasErrorCode(ErrorCode::kCancelled));
}

TEST_F(StorageClientTest, ReplacementWriterRepeatsRecordsWithoutDuplicates) {
  const auto failed_writer = open_writer({.writer_name = "receiver", .segment_duration = 1h});
  append_records(*failed_writer, Records{"a", "b", "c"});
  ASSERT_OK(failed_writer->flush());
  const auto writer = open_writer({.writer_name = "receiver", .first_sequence_number = 1});
  append_records(*writer, Records{"b", "c", "d"});
  ASSERT_OK(writer->close());
  EXPECT_THAT(read_stream(), ElementsAre("a", "b", "c", "d"));
  EXPECT_EQ(client_->get_dataset("scan")->record_count, 4);

  proto::Manifest manifest;
  cluster_.use_catalog([&](StorageCatalog& catalog) { manifest = catalog.find_dataset("scan")->manifest; });
  const SectionPage page = cluster_.read_sections(1, manifest, {1});
  EXPECT_EQ(page.reply.sections().at(0).record_count(), 1);
  EXPECT_EQ(lseek(page.memory_file.get(), 0, SEEK_END), 5);

  const Result<uint64_t> sequence_number = failed_writer->append_record(to_bytes("stale"));
  EXPECT_THAT(sequence_number.ok() ? failed_writer->flush() : sequence_number.status(),
              HasError(ErrorCode::kFailedPrecondition, "replaced"));
}

TEST_F(StorageClientTest, ReplacementWriterPrevailsOverABusyPredecessor) {
  for (int trial = 0; trial < 10; ++trial) {
    const StreamWriterOptions options{.writer_name = std::to_string(trial)};
    const auto predecessor = open_writer(options);
    append_records(*predecessor, Records(100, std::string(100'000, 'x')));
    const auto replacement = client_->open_stream_writer("scan", options);
    ASSERT_OK(replacement.status());
    EXPECT_OK((*replacement)->close());
  }
}

TEST_F(StorageClientTest, RejectsAGapInSequenceNumbers) {
  const auto writer = open_writer({.writer_name = "receiver"});
  append_records(*writer, Records{"a"});
  ASSERT_OK(writer->close());
  EXPECT_THAT(client_->open_stream_writer("scan", {.writer_name = "receiver", .first_sequence_number = 2}),
              HasError(ErrorCode::kInvalidArgument, "between 0 and 1"));
}

TEST_F(StorageClientTest, WriterContinuesPastDeadAndSilentReplicasAndAFailover) {
  const Records records = generate_records(300, 10'000);
  const auto writer = open_writer({.segment_size_bytes = 100'000});
  cluster_.stop_worker(1, /*notifies_catalog=*/false);
  append_records(*writer, std::span(records).first(100));
  ASSERT_OK(writer->flush());
  cluster_.silence_worker(3);
  append_records(*writer, std::span(records).subspan(100, 100));
  ASSERT_OK(writer->flush());
  cluster_.fail_over_catalog();
  append_records(*writer, std::span(records).subspan(200));
  ASSERT_OK(writer->close());
  EXPECT_TRUE(read_stream() == records);
}

TEST_F(StorageClientTest, SealsAnIdleStream) {
  ASSERT_OK(client_->create_stream("idle", {.idle_timeout = 100ms}));
  const auto writer = client_->open_stream_writer("idle", {.segment_duration = 1h}).value();
  append_records(*writer, Records{"a"});
  ASSERT_TRUE(wait_until([&] { return client_->get_dataset("idle")->is_sealed; }));
  EXPECT_EQ(client_->get_dataset("idle")->record_count, 1);
  EXPECT_OK(writer->close());
}

TEST_F(StorageClientTest, WriterNamesTheMissingFailureDomains) {
  ASSERT_OK(client_->create_stream("labelled", {.required_labels = {"absent"}}));
  const auto writer = client_->open_stream_writer("labelled", {.timeout = 1s}).value();
  append_records(*writer, Records{"a"});
  EXPECT_THAT(writer->flush(), HasError(ErrorCode::kDeadlineExceeded, "needs 2 failure domains, but 0"));
}

TEST_F(StorageClientTest, OnlyTheOwnerOrAnAdministratorChangesAStream) {
  const auto other = cluster_.create_client("bob");
  EXPECT_OK(client_->create_stream("scan", {}));
  EXPECT_THAT(other->create_stream("scan", {}), HasErrorCode(ErrorCode::kAlreadyExists));
  EXPECT_THAT(other->open_stream_writer("scan", {}), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(other->set_stream_attribute("scan", "key", ""), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(other->seal_stream("scan"), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(other->delete_dataset("scan"), HasError(ErrorCode::kPermissionDenied, "alice"));
  EXPECT_OK(cluster_.create_client("admin")->delete_dataset("scan"));
  EXPECT_THAT(client_->delete_dataset("scan"), HasErrorCode(ErrorCode::kNotFound));
}

TEST_F(StorageClientTest, DatasetIsPrivateUntilItIsShared) {
  const auto other = cluster_.create_client("bob");
  const auto expect_private = [&] {
    EXPECT_THAT(other->open_dataset("scan"), HasError(ErrorCode::kPermissionDenied, "not shared"));
    EXPECT_THAT(other->get_dataset("scan"), HasErrorCode(ErrorCode::kPermissionDenied));
    EXPECT_THAT(other->list_datasets("").value(), testing::IsEmpty());
  };
  ASSERT_OK(client_->set_dataset_shared("scan", "carol", true));
  expect_private();
  EXPECT_OK(cluster_.create_client("admin")->get_dataset("scan"));
  for (const std::string user : {"bob", "*"}) {
    ASSERT_OK(client_->set_dataset_shared("scan", user, true));
    cluster_.fail_over_catalog();
    EXPECT_OK(other->open_dataset("scan"));
    EXPECT_THAT(other->list_datasets("")->at(0).readers, ElementsAre("carol", user));
    EXPECT_THAT(other->set_dataset_shared("scan", "dave", true), HasErrorCode(ErrorCode::kPermissionDenied));
    EXPECT_THAT(other->delete_dataset("scan"), HasErrorCode(ErrorCode::kPermissionDenied));
    ASSERT_OK(client_->set_dataset_shared("scan", user, false));
    expect_private();
  }
}

TEST_F(StorageClientTest, WatchReportsOnlyReadableChangesWithItsPrefix) {
  DatasetChanges changes = client_->wait_for_dataset_changes("sc", {}, 1h).value();
  EXPECT_TRUE(changes.is_full_listing);
  EXPECT_EQ(changes.datasets.size(), 1);
  ASSERT_OK(client_->create_stream("other", {}));
  ASSERT_OK(cluster_.create_client("bob")->create_stream("scan-of-bob", {}));
  changes = client_->wait_for_dataset_changes("sc", changes.next_cursor, 50ms).value();
  EXPECT_TRUE(!changes.is_full_listing && changes.datasets.empty() && changes.deleted_names.empty());

  std::jthread thread([&] {
    EXPECT_OK(client_->create_stream("scan-2", {.attributes = {{"key", "value"}}}));
  });
  changes = client_->wait_for_dataset_changes("sc", changes.next_cursor, 1h).value();
  ASSERT_EQ(changes.datasets.size(), 1);
  EXPECT_THAT(changes.datasets[0].attributes, ElementsAre(Pair("key", "value")));

  ASSERT_OK(client_->delete_dataset("scan"));
  changes = client_->wait_for_dataset_changes("sc", changes.next_cursor, 1h).value();
  EXPECT_THAT(changes.deleted_names, ElementsAre("scan"));
  thread.join();
  cluster_.fail_over_catalog();
  EXPECT_TRUE(client_->wait_for_dataset_changes("sc", changes.next_cursor, 1h)->is_full_listing);
}

TEST_F(StorageClientTest, ListingSpansSeveralPages) {
  const StreamOptions options{.attributes = {{"key", std::string(200'000, 'x')}}};
  for (int index = 10; index < 30; ++index)
    ASSERT_OK(client_->create_stream(fmt::format("large/{}", index), options));
  const std::vector<DatasetInfo> datasets = client_->list_datasets("large/").value();
  ASSERT_EQ(datasets.size(), 20);
  for (int index = 0; index < 20; ++index)
    EXPECT_EQ(datasets[index].name, fmt::format("large/{}", index + 10));
  EXPECT_THAT(client_->list_datasets("large/", 2).value(),
              ElementsAre(testing::Field(&DatasetInfo::name, "large/28"),
                          testing::Field(&DatasetInfo::name, "large/29")));
}

TEST_F(StorageClientTest, ListsStreamsByPrefixWithTheirAttributesAfterAFailover) {
  ASSERT_OK(client_->create_stream("other", {}));
  ASSERT_OK(client_->set_stream_attribute("scan", "state", "started"));
  ASSERT_OK(client_->set_stream_attribute("scan", "state", "ended"));
  cluster_.fail_over_catalog();
  const std::vector<DatasetInfo> datasets = client_->list_datasets("sc").value();
  ASSERT_EQ(datasets.size(), 1);
  EXPECT_EQ(datasets[0].user, "alice");
  EXPECT_THAT(datasets[0].attributes, ElementsAre(Pair("state", "ended")));
}

TEST_F(StorageClientTest, SetsAnAttributeOnlyIfItHasTheExpectedValue) {
  EXPECT_THAT(client_->set_stream_attribute("scan", "state", "1", ""), HasErrorCode(ErrorCode::kAborted));
  ASSERT_OK(client_->set_stream_attribute("scan", "state", "1"));
  ASSERT_OK(client_->set_stream_attribute("scan", "state", "2", "1"));
  EXPECT_THAT(client_->set_stream_attribute("scan", "state", "9", "8"), HasErrorCode(ErrorCode::kAborted));
  EXPECT_THAT(client_->get_dataset("scan").value().attributes, ElementsAre(Pair("state", "2")));
}

TEST_F(StorageClientTest, RejectsInvalidArguments) {
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
  EXPECT_THAT(client_->create_stream("", {}), HasError(kInvalid, "1 to 255 bytes"));
  EXPECT_THAT(client_->create_stream("a\nb", {}), HasError(kInvalid, "control characters"));
  EXPECT_THAT(client_->create_stream("a", {.idle_timeout = -1s}), HasError(kInvalid, "idle_timeout"));
  EXPECT_THAT(client_->set_stream_attribute("scan", "key", std::string(1 << 20, 'x')),
              HasError(kInvalid, "limit"));
  EXPECT_THAT(client_->open_stream_writer("scan", {.segment_size_bytes = 0}),
              HasError(kInvalid, "segment_size_bytes"));
  EXPECT_THAT(client_->open_stream_writer("absent", {}), HasErrorCode(ErrorCode::kNotFound));
}

TEST_F(StorageClientTest, UploadIsKeptUntilItsLeaseEnds) {
  UploadedBlock kept = client_->upload_block(to_bytes("kept"), {}).value();
  const proto::BlockRef released = client_->upload_block(to_bytes("released"), {})->block;
  EXPECT_EQ(kept.block.worker_ids_size(), 3);
  ASSERT_TRUE(wait_until([&] { return !*client_->is_block_readable(released); }));
  EXPECT_TRUE(*client_->is_block_readable(kept.block));
  client_.reset();
  EXPECT_TRUE(wait_until([&] { return cluster_.count_block_files() == 0; }));
}

TEST_F(StorageClientTest, ReadsADatasetWhoseManifestHasSeveralPages) {
  std::string content;
  append_record(content, to_bytes(std::string_view("a")));
  const UploadedBlock upload = client_->upload_block(to_bytes(content), {}).value();
  proto::Manifest manifest;
  manifest.set_partition_count(30'000);  // Too many for a compaction.
  for (uint32_t index = 0; index < 10'000; ++index) {
    proto::Part& part = *manifest.add_parts();
    *part.mutable_block() = upload.block;
    part.add_section_keys(index);
    part.add_section_sizes_bytes(content.size());
    part.add_section_record_counts(1);
    part.add_section_crc32cs(compute_crc32c(to_bytes(content)));
  }
  cluster_.use_catalog(
      [&](StorageCatalog& catalog) { catalog.save_dataset(1, "wide", "alice", manifest, {}); });
  cluster_.use_catalog(
      [&](StorageCatalog& catalog) { EXPECT_GT(catalog.read_saved_manifest("wide", 1, 0)->next_index, 0); });
  EXPECT_EQ(client_->open_dataset("wide").value()->read_all().value(), std::vector<std::string>(10'000, "a"));
}

class FullDiskTest : public StorageClientTest {
 protected:
  FullDiskTest() : StorageClientTest(/*quota_bytes=*/1'000'000) {}
};

TEST_F(FullDiskTest, WriterFailsClearlyKeepsItsRecordsAndSucceedsAfterADeletion) {
  const Records records = generate_records(3, 600'000);
  const auto writer = open_writer({.segment_size_bytes = 1, .timeout = 2s});
  append_records(*writer, std::span(records).first(2));
  ASSERT_OK(writer->flush());
  append_records(*writer, std::span(records).last(1));
  EXPECT_THAT(writer->flush(), HasError(ErrorCode::kResourceExhausted, "the disk is full"));
  ASSERT_OK(client_->seal_stream("scan"));
  EXPECT_TRUE(read_stream() == Records(records.begin(), records.begin() + 2));

  ASSERT_OK(client_->create_stream("next", {}));
  const auto next_writer = client_->open_stream_writer("next", {}).value();
  append_records(*next_writer, std::span(records).last(1));
  ASSERT_OK(client_->delete_dataset("scan"));
  EXPECT_OK(next_writer->close());
}

}  // namespace
}  // namespace lockstep::storage
