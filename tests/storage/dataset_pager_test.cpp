#include <fstream>
#include <random>

#include "storage/format/containers.h"
#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> get_names(const std::vector<DatasetInfo>& datasets) {
  std::vector<std::string> names;
  std::ranges::transform(datasets, std::back_inserter(names), &DatasetInfo::name);
  return names;
}

/// Every idle sealed dataset is paged out. A stream has two replicas.
class DatasetPagerTest : public testing::Test {
 protected:
  /// The stream's only record is its name. It has one block.
  void write_stream(const std::string& name) {
    ASSERT_OK(client_->create_stream(name, {}));
    ASSERT_OK(client_->open_stream_writer(name, {}).value()->append_record(to_bytes(name)));
    ASSERT_OK(client_->seal_stream(name));
  }

  void write_paged_streams(const std::vector<std::string>& names) {
    for (const std::string& name : names) write_stream(name);
    ASSERT_TRUE(wait_until_paged_out());
  }

  bool wait_for_metric(const std::string& name, double value) {
    return wait_until([&] { return cluster_.get_metric(name) == value; });
  }

  bool wait_until_paged_out() { return wait_for_metric("resident_datasets", 0); }

  bool wait_for_audit() {
    const double pass_count = cluster_.get_metric("page_audits_total");
    return wait_until([&] { return cluster_.get_metric("page_audits_total") > pass_count; });
  }

  bool wait_for_file_count(size_t file_count) {
    return wait_until([&] { return cluster_.count_block_files() == file_count; });
  }

  /// A reader's lease would keep the stream resident, and protect it from the collector.
  void expect_readable(const std::string& name) {
    const auto client = cluster_.create_client();
    const auto reader = client->open_dataset(name);
    ASSERT_OK(reader.status());
    EXPECT_THAT((*reader)->read_all().value(), ElementsAre(name));
  }

  uint32_t find_holder() {
    uint32_t worker_id = 1;
    while (cluster_.list_block_files(worker_id).empty()) ++worker_id;
    return worker_id;
  }

  LoopbackCluster cluster_{4, /*quota_bytes=*/0, UINT64_MAX, /*resident_dataset_count=*/0};
  std::unique_ptr<StorageClient> client_ = cluster_.create_client();
};

TEST_F(DatasetPagerTest, PagedOutStreamBehavesLikeAResidentOneAfterAFailover) {
  write_paged_streams({"a", "b", "c"});
  const DatasetInfo before = client_->get_dataset("b").value();
  cluster_.fail_over_catalog();
  EXPECT_EQ(client_->get_dataset("b")->creation_time, before.creation_time);
  EXPECT_THAT(client_->get_dataset("ab"), HasErrorCode(ErrorCode::kNotFound));
  EXPECT_EQ(cluster_.get_metric("resident_datasets"), 0);
  cluster_.use_catalog([&](StorageCatalog& catalog) {
    EXPECT_EQ(catalog.get_stored_bytes().at("alice"), 3 * before.size_bytes);
  });

  const auto other_client = cluster_.create_client("bob");
  EXPECT_THAT(other_client->get_dataset("b"), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(other_client->create_stream("b", {}), HasErrorCode(ErrorCode::kAlreadyExists));
  ASSERT_OK(client_->set_stream_attribute("a", "key", "value", std::nullopt));
  ASSERT_OK(client_->delete_dataset("c"));
  EXPECT_TRUE(wait_for_file_count(4));
  ASSERT_TRUE(wait_until_paged_out());
  cluster_.fail_over_catalog();
  EXPECT_EQ(client_->get_dataset("a")->attributes.at("key"), "value");
  EXPECT_THAT(get_names(client_->list_datasets("").value()), ElementsAre("a", "b"));
  expect_readable("a");
  cluster_.use_catalog([&](StorageCatalog& catalog) {
    EXPECT_EQ(catalog.get_stored_bytes().at("alice"), 2 * before.size_bytes);
  });
}

TEST_F(DatasetPagerTest, RestartedWorkersReportEverythingAndOnlyTheGarbageIsDeleted) {
  write_paged_streams({"a", "b"});
  const std::string content = "garbage";
  ASSERT_OK(
      cluster_.write_block(1, {.writer_id = 9, .ranges = {to_bytes(content)}, .replication_factor = 2}));
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) cluster_.stop_worker(worker_id);
  cluster_.fail_over_catalog();
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) cluster_.start_worker(worker_id);
  EXPECT_TRUE(wait_for_file_count(4));
  // The leader has forgotten the replicas again, so each counts once.
  EXPECT_TRUE(wait_for_metric("replicas", 4));
  EXPECT_TRUE(wait_for_metric("underreplicated_blocks", 0));
  expect_readable("a");
  expect_readable("b");
}

TEST_F(DatasetPagerTest, CorruptPageFailsItsRequestsAndKeepsItsBlocks) {
  write_paged_streams({"a", "c"});
  const MetadataEntry page = cluster_.back_up_metadata().read_prefix(kPageKeyPrefix).entries.at(0);
  cluster_.overwrite_metadata({page.key, "x" + page.value.substr(1)});
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) cluster_.stop_worker(worker_id);
  cluster_.fail_over_catalog();
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) cluster_.start_worker(worker_id);
  EXPECT_THAT(client_->open_dataset("a"), HasErrorCode(ErrorCode::kDataLoss));
  EXPECT_THAT(client_->create_stream("b", {}), HasErrorCode(ErrorCode::kDataLoss));
  EXPECT_THAT(client_->list_datasets(""), HasErrorCode(ErrorCode::kDataLoss));
  ASSERT_TRUE(wait_for_audit());
  // The collector has run when this stream's blocks are gone.
  write_stream("d");
  ASSERT_OK(client_->delete_dataset("d"));
  EXPECT_TRUE(wait_for_file_count(4));
  cluster_.use_catalog([&](StorageCatalog& catalog) {
    EXPECT_THAT(catalog.list_warnings(), testing::Contains(HasSubstr(page.key)));
  });

  cluster_.overwrite_metadata({page.key, page.value});
  expect_readable("a");
  expect_readable("c");
}

TEST_F(DatasetPagerTest, RepairsTheReplicasOfALostWorkerAndDeletesThemAtItsReturn) {
  write_paged_streams({"a", "b", "c", "d"});
  const uint32_t worker_id = find_holder();
  const size_t lost_count = cluster_.list_block_files(worker_id).size();
  cluster_.stop_worker(worker_id);
  EXPECT_TRUE(wait_for_file_count(8 + lost_count));
  ASSERT_TRUE(wait_until_paged_out());
  EXPECT_TRUE(wait_for_metric("underreplicated_blocks", 0));
  cluster_.start_worker(worker_id);
  EXPECT_TRUE(wait_for_file_count(8));
  for (const char* name : {"a", "b", "c", "d"}) expect_readable(name);
}

TEST_F(DatasetPagerTest, RepairsAWorkerThatReturnsAtOnceWithoutItsReplicas) {
  write_paged_streams({"a", "b"});
  const uint32_t worker_id = find_holder();
  cluster_.stop_worker(worker_id, /*notifies_catalog=*/false);
  std::filesystem::remove_all(cluster_.get_directory(worker_id));
  cluster_.start_worker(worker_id);
  // An operator waits for this metric before replacing the next disk.
  ASSERT_TRUE(wait_for_metric("underreplicated_blocks", 0));
  EXPECT_EQ(cluster_.count_block_files(), 4);
}

TEST_F(DatasetPagerTest, MissingReplicaCountsAsUnderreplicatedBeforeAPassReachesIt) {
  write_paged_streams({"a"});
  ASSERT_TRUE(wait_for_metric("underreplicated_blocks", 0));
  // No pass can read this page.
  cluster_.overwrite_metadata(
      {cluster_.back_up_metadata().read_prefix(kPageKeyPrefix).entries.at(0).key, ""});
  cluster_.fail_over_catalog();
  EXPECT_TRUE(wait_for_metric("underreplicated_blocks", 0));
  const uint32_t worker_id = find_holder();
  cluster_.stop_worker(worker_id, /*notifies_catalog=*/false);
  std::filesystem::remove_all(cluster_.get_directory(worker_id));
  cluster_.start_worker(worker_id);
  EXPECT_EQ(cluster_.get_metric("underreplicated_blocks"), 1);
}

TEST_F(DatasetPagerTest, RestartedWorkerFindsItsCorruptPagedOutReplica) {
  write_paged_streams({"abc"});
  const uint32_t worker_id = find_holder();
  cluster_.stop_worker(worker_id, /*notifies_catalog=*/false);
  std::fstream(cluster_.list_block_files(worker_id).at(0)).seekp(-1, std::ios::end).put('x');
  cluster_.start_worker(worker_id);
  EXPECT_TRUE(wait_until([&] {
    std::string last_bytes;
    for (uint32_t holder_id = 1; holder_id <= 4; ++holder_id) {
      for (const auto& path : cluster_.list_block_files(holder_id))
        last_bytes += static_cast<char>(std::ifstream(path).seekg(-1, std::ios::end).get());
    }
    return last_bytes == "cc";
  }));
}

TEST_F(DatasetPagerTest, WorkerIsDrainedOnlyWhenItsPagedOutReplicasHaveMoved) {
  write_paged_streams({"a", "b"});
  const uint32_t worker_id = find_holder();
  ASSERT_OK(cluster_.create_client("admin")->set_worker_draining(worker_id, true));
  DrainState state = DrainState::kNone;
  ASSERT_TRUE(wait_until([&] {
    cluster_.use_catalog([&](StorageCatalog& catalog) { state = catalog.get_drain_state({worker_id}); });
    return state == DrainState::kDrained;
  }));
  EXPECT_THAT(cluster_.list_block_files(worker_id), testing::IsEmpty());
  EXPECT_EQ(cluster_.count_block_files(), 4);
}

TEST_F(DatasetPagerTest, BackupFindsTheReplicasThatWereOmittedOrMovedAfterIt) {
  write_paged_streams({"paged"});
  cluster_.use_catalog(
      [](StorageCatalog& catalog) { catalog.set_dataset_pinned("resident", JobId{1}, true); });
  write_stream("resident");
  const MemoryDatabase backup = cluster_.back_up_metadata();
  cluster_.fail_over_catalog();
  const auto administrator = cluster_.create_client("admin");
  for (const uint32_t worker_id : {1, 3}) ASSERT_OK(administrator->set_worker_draining(worker_id, true));
  ASSERT_TRUE(wait_until(
      [&] { return cluster_.list_block_files(2).size() == 2 && cluster_.list_block_files(4).size() == 2; }));
  ASSERT_TRUE(wait_for_file_count(4) && wait_until_paged_out());
  cluster_.restore_metadata(backup);
  ASSERT_TRUE(wait_for_audit());
  expect_readable("paged");
  expect_readable("resident");
}

TEST_F(DatasetPagerTest, FragmentedStreamIsCompactedFirst) {
  ASSERT_OK(client_->create_stream("scan", {}));
  {
    const auto writer = client_->open_stream_writer("scan", {.segment_size_bytes = 1}).value();
    for (const std::string record : {"a", "b", "c"}) ASSERT_OK(writer->append_record(to_bytes(record)));
  }
  ASSERT_OK(client_->seal_stream("scan"));
  ASSERT_TRUE(wait_until_paged_out());
  EXPECT_TRUE(wait_for_file_count(4));  // A merged block and its index.
  EXPECT_THAT(client_->open_dataset("scan").value()->read_all().value(), ElementsAre("a", "b", "c"));
}

TEST_F(DatasetPagerTest, DeletionFailsIfItsPreconditionHasChanged) {
  write_paged_streams({"scan", "scan/part"});
  const DatasetInfo stale = client_->get_dataset("scan").value();
  ASSERT_OK(client_->set_stream_attribute("scan", "version", "2", std::nullopt));
  ASSERT_TRUE(wait_until_paged_out());
  EXPECT_THAT(client_->delete_datasets({"scan/part"}, &stale), HasErrorCode(ErrorCode::kAborted));
  const DatasetInfo current = client_->get_dataset("scan").value();
  ASSERT_OK(client_->delete_datasets({"scan/part"}, &current));
  EXPECT_THAT(get_names(client_->list_datasets("").value()), ElementsAre("scan"));
}

TEST_F(DatasetPagerTest, UpdatesAfterAFailoverOmitTheDatasetsThatAreUnchanged) {
  write_paged_streams({"a", "b"});
  const DatasetCursor cursor = client_->wait_for_dataset_changes("", {}, 0s, false)->next_cursor;
  ASSERT_OK(client_->set_stream_attribute("b", "key", "value", std::nullopt));
  ASSERT_TRUE(wait_until_paged_out());
  EXPECT_THAT(get_names(client_->wait_for_dataset_changes("", cursor, 0s)->datasets), ElementsAre("b"));
  cluster_.fail_over_catalog();
  EXPECT_THAT(get_names(client_->wait_for_dataset_changes("", cursor, 0s, false)->datasets),
              ElementsAre("b"));
  EXPECT_THAT(get_names(client_->wait_for_dataset_changes("", cursor, 0s)->datasets), ElementsAre("a", "b"));
}

TEST_F(DatasetPagerTest, ListingsOfManyPagesEqualThoseOfAModel) {
  const auto other_client = cluster_.create_client("bob");
  std::mt19937 random_engine(1);
  std::map<std::string, DatasetInfo> model;  // Of alice's datasets.
  for (int index = 0; index < 120; ++index) {
    const std::string name = fmt::format("{}/{}", "abc"[random_engine() % 3], index);
    StorageClient& client = name.starts_with("c") || index % 40 == 0 ? *other_client : *client_;
    ASSERT_OK(client.create_stream(name, {.attributes = {{"padding", std::string(30'000, 'x')}}}));
    if (index % 5 == 0) {
      ASSERT_OK(client.open_stream_writer(name, {}).value()->append_record(to_bytes(name)));
    }
    if (index % 30 != 7) {
      ASSERT_OK(client.seal_stream(name));
    }
    if (&client == client_.get()) model[name] = client.get_dataset(name).value();
    std::this_thread::sleep_for(5ms);
  }
  ASSERT_TRUE(wait_for_metric("resident_datasets", 4));
  ASSERT_GE(cluster_.get_metric("pages"), 14);
  const MetadataSnapshot snapshot = cluster_.back_up_metadata().read_prefix("");
  uint64_t digest = 0;
  for (const MetadataEntry& entry : snapshot.entries)
    digest += entry.key.starts_with(kPageKeyPrefix) ? compute_entry_hash(entry.key, entry.value) : 0;
  EXPECT_EQ(cluster_.back_up_metadata().read_key(kPageDigestKey)->value, format_digest(digest));
  cluster_.fail_over_catalog();

  for (const std::string prefix : {"", "a/", "b/", "b/1", "c/", "d"}) {
    SCOPED_TRACE(prefix);
    std::vector<DatasetInfo> all;
    uint64_t size_bytes = 0;
    for (const auto& [name, dataset] : model) {
      if (name.starts_with(prefix)) size_bytes += all.emplace_back(dataset).size_bytes;
    }
    EXPECT_EQ(get_names(client_->list_datasets(prefix).value()), get_names(all));
    EXPECT_EQ(client_->sum_dataset_sizes(prefix).value(), size_bytes);
    const double median_time = all.empty() ? 0 : all[all.size() / 2].creation_time;
    for (const uint32_t count : {1, 9, 30}) {
      std::vector<DatasetInfo> newest = all;
      keep_greatest(newest, count, &DatasetInfo::creation_time);
      EXPECT_EQ(get_names(client_->list_datasets(prefix, count).value()), get_names(newest));
      std::vector<DatasetInfo> oldest = all;
      std::erase_if(oldest, [&](const DatasetInfo& dataset) { return dataset.creation_time < median_time; });
      keep_greatest(oldest, count, [](const DatasetInfo& dataset) { return -dataset.creation_time; });
      EXPECT_EQ(get_names(client_->list_oldest_datasets(prefix, count, median_time).value()),
                get_names(oldest));
    }
  }

  const std::vector<std::string> names = get_names(client_->list_datasets("").value());
  ASSERT_OK(client_->delete_datasets(names));
  EXPECT_THAT(client_->list_datasets("").value(), testing::IsEmpty());
  EXPECT_EQ(other_client->list_datasets("")->size(), 120 - names.size());
}

}  // namespace
}  // namespace lockstep::storage
