#include <numeric>

#include "common/error_message.h"
#include "proto/storage_control.pb.h"
#include "storage/format/block_key.h"
#include "storage/test_catalog.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr BlockKey kKey{7, 1};
constexpr uint64_t kSizeBytes = 100;

proto::Manifest make_manifest(const std::vector<uint32_t>& worker_ids = {}, uint64_t part_count = 1) {
  proto::Manifest manifest;
  for (uint64_t index = 0; index < part_count; ++index) {
    proto::BlockRef& block = *manifest.add_parts()->mutable_block();
    *block.mutable_id() = to_block_id({kKey.writer_id, kKey.unique_id + index});
    block.set_size_bytes(kSizeBytes);
    block.mutable_worker_ids()->Add(worker_ids.begin(), worker_ids.end());
  }
  return manifest;
}

class StorageCatalogTest : public testing::Test {
 protected:
  StorageCatalogTest() {
    fail_over_catalog();
    advance_time(11s);
  }

  void fail_over_catalog() {
    catalog_ = elect_catalog(database_, transaction_writer_, {.stream_replication_factor = 2}, now_);
    for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id)
      connect_empty_worker(make_worker_address(worker_id));
  }

  /// The worker's inventory has a durable replica of kKey.
  void connect_holder(uint32_t worker_id) {
    catalog_->connect_worker(make_worker_address(worker_id), {});
    wire::WorkerStorageReport report;
    wire::Replica& replica = *report.mutable_inventory()->add_replicas();
    *replica.mutable_id() = to_block_id(kKey);
    replica.set_size_bytes(kSizeBytes);
    replica.set_state(wire::REPLICA_STATE_DURABLE);
    catalog_->handle_report({worker_id}, make_envelope<proto::StorageReport>(report));
  }

  void request_stream_manifest() {
    wire::CatalogRequest request;
    request.set_dataset_name("scan");
    request.set_open_dataset(true);
    apply_effects();
    responses_.clear();
    send_request(request);
  }

  void connect_empty_worker(const proto::WorkerAddress& address) {
    catalog_->connect_worker(address, {});
    wire::WorkerStorageReport report;
    report.mutable_inventory();
    catalog_->handle_report({address.worker_id()}, make_envelope<proto::StorageReport>(report));
  }

  void report_replica(uint32_t worker_id, wire::ReplicaState state = wire::REPLICA_STATE_DURABLE,
                      uint64_t size_bytes = kSizeBytes, bool answers_probe = false) {
    wire::WorkerStorageReport report;
    wire::Replica& replica = answers_probe ? *report.add_probed_replicas() : *report.add_replicas();
    *replica.mutable_id() = to_block_id(kKey);
    replica.set_size_bytes(size_bytes);
    replica.set_state(state);
    catalog_->handle_report({worker_id}, make_envelope<proto::StorageReport>(report));
  }

  void report_disk_usage(uint32_t worker_id, uint64_t used_bytes, uint64_t free_bytes) {
    wire::WorkerStorageReport report;
    report.mutable_disk_usage()->set_used_bytes(used_bytes);
    report.mutable_disk_usage()->set_free_bytes(free_bytes);
    catalog_->handle_report({worker_id}, make_envelope<proto::StorageReport>(report));
  }

  void renew_session(uint64_t sequence_number, const std::vector<uint64_t>& writer_ids) {
    wire::CatalogRequest request;
    request.mutable_leases()->set_sequence_number(sequence_number);
    request.mutable_leases()->mutable_writer_ids()->Add(writer_ids.begin(), writer_ids.end());
    send_request(request);
  }

  void send_request(const wire::CatalogRequest& request) {
    catalog_->handle_request({.session_id = 1}, make_envelope<proto::StorageRequest>(request));
  }

  /// The writer sends one update and then fails.
  void open_stream_writer(uint64_t acknowledged_sequence_number) {
    wire::CatalogRequest request;
    request.set_dataset_name("scan");
    request.mutable_create_stream();
    send_request(request);
    request.mutable_open_writer()->set_writer_name("receiver");
    send_request(request);
    request.mutable_update_writer()->set_writer_name("receiver");
    request.mutable_update_writer()->set_acknowledged_sequence_number(acknowledged_sequence_number);
    send_request(request);
  }

  void report_fenced_segments(WorkerId worker_id, const wire::WorkerStorageCommand& command) {
    wire::WorkerStorageReport report;
    const uint64_t record_count = segment_record_counts_[worker_id.value];
    for (const wire::FenceSegment& fence : command.fences()) {
      wire::FencedSegment& segment = *report.add_fenced_segments();
      *segment.mutable_id() = fence.id();
      if (record_count == 0) continue;
      segment.mutable_prefix()->set_record_count(record_count);
      segment.mutable_prefix()->set_size_bytes(record_count * kSizeBytes);
      wire::Replica& replica = *report.add_replicas();
      *replica.mutable_id() = fence.id();
      replica.set_size_bytes(record_count * kSizeBytes);
      replica.set_state(wire::REPLICA_STATE_DURABLE);
    }
    catalog_->handle_report(worker_id, make_envelope<proto::StorageReport>(report));
  }

  void apply_effects() {
    while (true) {
      const CatalogEffects effects = catalog_->take_effects();
      for (const auto& [worker_id, envelope] : effects.commands) {
        const auto command = parse_envelope<wire::WorkerStorageCommand>(envelope);
        if (command.deletions_size() > 0) deleting_worker_ids_.push_back(worker_id.value);
        if (command.copies_size() > 0) copying_worker_ids_.push_back(worker_id.value);
        merges_.insert(merges_.end(), command.merges().begin(), command.merges().end());
        if (answers_fences_) report_fenced_segments(worker_id, command);
      }
      for (const CatalogEffects::Response& response : effects.responses)
        responses_.push_back(parse_envelope<wire::CatalogResponse>(response.response));
      std::ranges::copy(effects.changed_retentions, std::back_inserter(changed_retentions_));
      for (const CatalogEffects::SaveResult& result : effects.save_results)
        save_statuses_.push_back(result.status);
      const std::optional<Transaction> transaction = transaction_writer_.take_transaction();
      if (!transaction) return;
      std::ignore = transaction_writer_.handle_result(database_.execute_transaction(*transaction));
    }
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; apply_effects()) {
      catalog_->advance_time(now_ += 100ms);
    }
  }

  MemoryDatabase database_;
  TransactionWriter transaction_writer_{0, 0};
  TimePoint now_;
  bool answers_fences_ = false;
  std::map<uint32_t, uint64_t> segment_record_counts_;  ///< By worker.
  std::unique_ptr<StorageCatalog> catalog_;
  std::vector<uint32_t> deleting_worker_ids_;
  std::vector<uint32_t> copying_worker_ids_;
  std::vector<RetentionId> changed_retentions_;
  std::vector<Status> save_statuses_;
  std::vector<wire::CatalogResponse> responses_;
  std::vector<wire::MergeParts> merges_;
};

TEST_F(StorageCatalogTest, ManifestLocationCountsUntilTheWorkerDeniesIt) {
  const RetentionId retention_id = catalog_->retain_manifest(make_manifest({2}), {});
  report_replica(2, wire::REPLICA_STATE_UNSYNCED, 10);
  EXPECT_TRUE(catalog_->is_readable(retention_id));
  apply_effects();
  changed_retentions_.clear();

  report_replica(2, wire::REPLICA_STATE_DURABLE, 10, /*answers_probe=*/true);
  apply_effects();
  EXPECT_FALSE(catalog_->is_readable(retention_id));
  EXPECT_THAT(changed_retentions_, ElementsAre(retention_id));
  EXPECT_THAT(catalog_->describe_unreadable_block(retention_id), HasSubstr("last known workers: [2]"));
}

TEST_F(StorageCatalogTest, WorkerThatReturnsWithAnEmptyDiskLosesItsReplicas) {
  report_replica(1);
  const RetentionId retention_id = catalog_->retain_manifest(make_manifest(), {});
  connect_empty_worker(make_worker_address(1));
  EXPECT_FALSE(catalog_->is_readable(retention_id));
}

TEST_F(StorageCatalogTest, DeletesUnpublishedBlocksOnlyAfterTheirWriterIsRemoved) {
  catalog_->add_writer(kKey.writer_id);
  report_replica(1);
  advance_time(100s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
  catalog_->remove_writer(kKey.writer_id);
  advance_time(1s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre(1));
}

TEST_F(StorageCatalogTest, DeletesABlockOfALiveWriterAfterItsLastRetention) {
  catalog_->add_writer(kKey.writer_id);
  report_replica(1);
  const RetentionId first_id = catalog_->retain_manifest(make_manifest(), {});
  catalog_->release_manifest(catalog_->retain_manifest(make_manifest(), {}));
  advance_time(1s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
  catalog_->release_manifest(first_id);
  advance_time(1s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre(1));
}

TEST_F(StorageCatalogTest, DeposedLeaderDeletesNothing) {
  TransactionWriter successor_writer(0, 0);
  elect_catalog(database_, successor_writer, {}, now_);
  report_replica(1);
  advance_time(100s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
}

TEST_F(StorageCatalogTest, LeaseSurvivesAFailoverAndAStaleRenewalButExpires) {
  fail_over_catalog();
  report_replica(1);
  advance_time(9s);
  renew_session(2, {kKey.writer_id});
  renew_session(1, {});
  advance_time(59s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
  advance_time(2s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre(1));
}

TEST_F(StorageCatalogTest, LeaseOfVeryManyWritersProtectsEachUntilItsRelease) {
  std::vector<uint64_t> writer_ids(20'000);
  std::iota(writer_ids.rbegin(), writer_ids.rend(), 1);
  renew_session(1, writer_ids);
  report_replica(1);
  renew_session(2, writer_ids);
  writer_ids.pop_back();
  renew_session(3, writer_ids);
  advance_time(5s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
  renew_session(4, {});
  advance_time(2s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre(1));
}

TEST_F(StorageCatalogTest, UnfinishedSaveIsInvisibleAndLeavesNothing) {
  for (const bool fails_over : {false, true}) {
    ASSERT_OK(catalog_->append_saved_parts(1, "alice", make_manifest({1}), {}));
    advance_time(1s);
    EXPECT_EQ(database_.read_prefix("storage/datasets/").entries.size(), 1);
    fails_over ? fail_over_catalog() : catalog_->abandon_save(1);
    report_replica(1);
    advance_time(11s);
    EXPECT_THAT(database_.read_prefix("storage/datasets/").entries, ElementsAre());
    EXPECT_THAT(std::exchange(deleting_worker_ids_, {}), ElementsAre(1));
    report_replica(1, wire::REPLICA_STATE_ABSENT);
  }
}

TEST_F(StorageCatalogTest, PauseOfTheLeaderExpiresNoLease) {
  renew_session(1, {kKey.writer_id});
  report_replica(1);
  now_ += 1h;
  advance_time(1s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
}

TEST_F(StorageCatalogTest, RepairsAfterTheDelayInAnotherFailureDomain) {
  proto::WorkerAddress same_domain = make_worker_address(3);
  same_domain.set_failure_domain("1");
  connect_empty_worker(same_domain);
  report_replica(1);
  report_replica(2);
  const RetentionId retention_id = catalog_->retain_manifest(make_manifest(), {2});
  catalog_->disconnect_worker({2});
  advance_time(9s);
  EXPECT_FALSE(catalog_->is_durable(retention_id));
  EXPECT_THAT(copying_worker_ids_, ElementsAre());
  advance_time(9s);
  EXPECT_THAT(copying_worker_ids_, ElementsAre(4));
}

TEST_F(StorageCatalogTest, RepairsAtOnceWhenTheWorkerReturnsWithoutItsReplica) {
  for (const uint32_t worker_id : {1, 2}) report_replica(worker_id);
  catalog_->retain_manifest(make_manifest(), {.replication_factor = 2});
  catalog_->disconnect_worker({1});
  advance_time(1s);
  EXPECT_THAT(copying_worker_ids_, testing::IsEmpty());
  connect_empty_worker(make_worker_address(1));
  apply_effects();
  EXPECT_THAT(copying_worker_ids_, testing::SizeIs(1));
}

TEST_F(StorageCatalogTest, LocationsMarkUnhealthyHolders) {
  proto::Manifest manifest = make_manifest({1, 2});
  catalog_->retain_manifest(manifest, {});
  catalog_->set_worker_health({1}, HealthState::kDegraded);
  catalog_->fill_locations(manifest);
  EXPECT_THAT(manifest.parts(0).block().worker_ids(), ElementsAre(1, 2));
  EXPECT_TRUE(manifest.workers(0).is_unhealthy());
  EXPECT_FALSE(manifest.workers(1).is_unhealthy());
}

TEST_F(StorageCatalogTest, WarnsOfAWorkerWithAFifthOfItsSpaceFree) {
  report_disk_usage(1, 7'900, 2'100);
  EXPECT_THAT(catalog_->list_warnings(), ElementsAre());
  report_disk_usage(2, 8'000, 2'000);
  EXPECT_THAT(catalog_->list_warnings(), ElementsAre(HasSubstr("(IDs 2)")));
  EXPECT_EQ(catalog_->get_worker_space({2}).free_bytes, 2'000);
  EXPECT_EQ(catalog_->get_metrics().at("lockstep_storage_free_bytes"), 4'100);
}

TEST_F(StorageCatalogTest, WarnsADayBeforeTheGrowthFillsTheDisks) {
  report_disk_usage(1, 50'000, 100'000);
  report_disk_usage(1, 53'000, 97'000);
  EXPECT_THAT(catalog_->list_warnings(), ElementsAre());
  advance_time(30min);
  report_disk_usage(1, 55'000, 95'000);
  EXPECT_THAT(catalog_->list_warnings(), ElementsAre(HasSubstr("full in about 19.0 hours")));
  advance_time(31min);
  EXPECT_THAT(catalog_->list_warnings(), ElementsAre());
}

TEST_F(StorageCatalogTest, StalledRecoveryNamesTheAwaitedWorkersUntilTheyAnswer) {
  open_stream_writer(/*acknowledged_sequence_number=*/0);
  advance_time(40s);
  EXPECT_THAT(catalog_->find_dataset("scan")->wait_reason, HasSubstr("waits for workers [4, 2]"));
  answers_fences_ = true;
  advance_time(1s);
  EXPECT_EQ(catalog_->find_dataset("scan")->wait_reason, "");
  EXPECT_OK(catalog_->find_dataset("scan")->error);
}

TEST_F(StorageCatalogTest, RecoveryUsesAShorterIntactPrefixIfTheLongestCannotBeCopied) {
  open_stream_writer(/*acknowledged_sequence_number=*/1);
  answers_fences_ = true;
  segment_record_counts_ = {{1, 2}, {2, 2}, {3, 1}, {4, 1}};
  advance_time(40s);
  EXPECT_EQ(catalog_->find_dataset("scan")->wait_reason, "");
  EXPECT_OK(catalog_->find_dataset("scan")->error);
  EXPECT_GT(catalog_->find_dataset("scan")->manifest.parts_size(), 0);
}

TEST_F(StorageCatalogTest, RecoveryFromOldDisksReportsTheMissingAcknowledgedRecords) {
  open_stream_writer(/*acknowledged_sequence_number=*/5);
  advance_time(1s);
  fail_over_catalog();
  answers_fences_ = true;
  advance_time(6s);
  EXPECT_THAT(catalog_->find_dataset("scan")->error,
              HasError(ErrorCode::kDataLoss, "writer 'receiver' from sequence number 0"));
}

TEST_F(StorageCatalogTest, WriterThatResumesBeyondItsRecoveredRecordsReportsTheirLoss) {
  open_stream_writer(/*acknowledged_sequence_number=*/0);
  answers_fences_ = true;
  wire::CatalogRequest request;
  request.set_dataset_name("scan");
  wire::OpenWriter& open = *request.mutable_open_writer();
  open.set_writer_name("receiver");
  open.set_stream_writer_id(1);
  send_request(request);
  advance_time(7s);
  ASSERT_OK(catalog_->find_dataset("scan")->error);

  open.set_previous_stream_writer_id(1);
  open.set_stream_writer_id(2);
  open.set_first_sequence_number(3);
  send_request(request);
  advance_time(1s);
  EXPECT_THAT(catalog_->find_dataset("scan")->error,
              HasError(ErrorCode::kDataLoss, "writer 'receiver' from sequence number 0"));
  EXPECT_THAT(to_status(responses_.back().error()),
              HasError(ErrorCode::kDataLoss, "writer 'receiver' from sequence number 0"));
}

TEST_F(StorageCatalogTest, OnlyARestoreAfterTheWritersAdmissionExcusesItsAcknowledgedRecords) {
  answers_fences_ = true;
  wire::CatalogRequest request;
  request.set_dataset_name("scan");
  request.mutable_create_stream();
  send_request(request);
  wire::OpenWriter& open = *request.mutable_open_writer();
  open.set_stream_writer_id(1);
  open.set_writer_name("before");
  send_request(request);
  apply_effects();
  fail_over_catalog();
  catalog_->set_generation(1);
  open.set_writer_name("after");
  send_request(request);

  open.set_previous_stream_writer_id(1);
  open.set_stream_writer_id(2);
  open.set_first_sequence_number(3);
  for (const auto& [name, unacknowledged_count, is_readable] :
       {std::tuple("before", 0, true), {"after", 3, true}, {"after", 2, false}}) {
    open.set_writer_name(name);
    open.set_unacknowledged_record_count(unacknowledged_count);
    send_request(request);
    advance_time(1s);
    EXPECT_THAT(to_status(responses_.back().error()), HasErrorCode(ErrorCode::kDataLoss));
    EXPECT_EQ(catalog_->find_dataset("scan")->error.ok(), is_readable) << name;
  }
}

TEST_F(StorageCatalogTest, UploadIsRepairedOnlyOnWorkersWithItsLabelsAlsoAfterAFailover) {
  wire::CatalogRequest request;
  request.mutable_leases()->add_writer_ids(kKey.writer_id);
  wire::LabeledUploads& uploads = *request.mutable_leases()->add_labeled_uploads();
  uploads.add_required_labels("private");
  uploads.add_writer_ids(kKey.writer_id);
  send_request(request);
  apply_effects();
  fail_over_catalog();
  wire::WorkerStorageReport report;
  report.mutable_inventory();
  catalog_->connect_worker(make_worker_address(3), {"private"});
  catalog_->handle_report({3}, make_envelope<proto::StorageReport>(report));
  wire::Replica& replica = *report.add_replicas();
  *replica.mutable_id() = to_block_id(kKey);
  replica.set_size_bytes(kSizeBytes);
  replica.set_state(wire::REPLICA_STATE_DURABLE);
  replica.set_final_crc32c(1);
  catalog_->connect_worker(make_worker_address(1), {"private"});
  catalog_->handle_report({1}, make_envelope<proto::StorageReport>(report));
  advance_time(12s);
  EXPECT_THAT(copying_worker_ids_, ElementsAre(3));
}

TEST_F(StorageCatalogTest, DrainingWorkerVerifiesItsReplicaAfterItsReturn) {
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) report_replica(worker_id);
  catalog_->retain_manifest(make_manifest(), {4});
  wire::CatalogRequest request;
  request.mutable_set_draining()->set_worker_id(2);
  request.mutable_set_draining()->set_is_draining(true);
  catalog_->handle_request({.is_administrator = true}, make_envelope<proto::StorageRequest>(request));
  catalog_->disconnect_worker({2});
  connect_holder(2);
  advance_time(5s);
  EXPECT_THAT(copying_worker_ids_, ElementsAre(2));
}

TEST_F(StorageCatalogTest, UnsyncedReplicasNeverJustifyDeletingADurableOne) {
  report_replica(1, wire::REPLICA_STATE_UNSYNCED);
  report_replica(2, wire::REPLICA_STATE_UNSYNCED);
  report_replica(3);
  catalog_->retain_manifest(make_manifest(), {2});
  advance_time(5s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
  EXPECT_THAT(copying_worker_ids_, ElementsAre(1));
}

TEST_F(StorageCatalogTest, SavesADatasetOfSeveralTransactionsOncePerSource) {
  catalog_->save_dataset(11, "result", "alice", make_manifest({}, 70'000), {});
  EXPECT_EQ(catalog_->find_dataset("result"), nullptr);
  apply_effects();
  fail_over_catalog();
  catalog_->save_dataset(11, "result", "alice", {}, {});
  catalog_->save_dataset(12, "result", "alice", {}, {});
  apply_effects();
  EXPECT_THAT(save_statuses_, ElementsAre(IsOk(), IsOk(), HasErrorCode(ErrorCode::kAlreadyExists)));
  EXPECT_EQ(catalog_->find_dataset("result")->manifest.parts_size(), 70'000);
}

TEST_F(StorageCatalogTest, ReportsWaitInOrderBehindALargeInventory) {
  catalog_->save_dataset(11, "result", "alice", make_manifest(), {});
  apply_effects();
  fail_over_catalog();
  wire::WorkerStorageReport report;
  for (uint64_t index = 0; index < 100'000; ++index) {
    wire::Replica& replica = *report.mutable_inventory()->add_replicas();
    *replica.mutable_id() = to_block_id({kKey.writer_id, kKey.unique_id + index});
    replica.set_size_bytes(kSizeBytes);
    replica.set_state(index == 0 ? wire::REPLICA_STATE_DURABLE : wire::REPLICA_STATE_ABSENT);
  }
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) {
    catalog_->connect_worker(make_worker_address(worker_id), {});
    catalog_->handle_report({worker_id}, make_envelope<proto::StorageReport>(report));
  }
  report_replica(3, wire::REPLICA_STATE_ABSENT);
  catalog_->disconnect_worker({4});
  EXPECT_TRUE(catalog_->has_inventory({1}));
  EXPECT_FALSE(catalog_->has_inventory({2}));
  advance_time(1s);
  proto::Manifest manifest = make_manifest();
  catalog_->fill_locations(manifest);
  EXPECT_THAT(manifest.parts(0).block().worker_ids(), ElementsAre(1, 2));
  advance_time(9500ms);
  EXPECT_THAT(copying_worker_ids_, ElementsAre(3));
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
}

TEST_F(StorageCatalogTest, CompactionKeepsItsRateLimitAndMergesPartitionsOnlyIfPermitted) {
  catalog_ = elect_catalog(
      database_, transaction_writer_,
      {.repair_delay = 0s, .compaction_block_count = 0, .compaction_bytes_per_second = kSizeBytes}, now_);
  for (uint32_t worker_id = 1; worker_id <= 3; ++worker_id)
    connect_empty_worker(make_worker_address(worker_id));
  proto::Manifest manifest = make_manifest({1, 2, 3}, 2);
  for (int index = 0; index < 2; ++index) manifest.mutable_parts(index)->add_section_keys(index);
  catalog_->save_dataset(11, "first", "alice", manifest, {});
  catalog_->save_dataset(12, "second", "alice", manifest, {}, /*permits_repartitioning=*/true);
  apply_effects();
  std::map<int, uint64_t> last_keys_by_tick;
  for (int tick = 0; tick < 30; ++tick) {
    catalog_->advance_time(now_ += 100ms);
    for (const auto& [worker_id, envelope] : catalog_->take_effects().commands) {
      const auto command = parse_envelope<wire::WorkerStorageCommand>(envelope);
      for (const wire::MergeParts& merge : command.merges())
        last_keys_by_tick[tick] = merge.sources().parts(1).section_keys(0);
    }
  }
  EXPECT_THAT(last_keys_by_tick, ElementsAre(testing::Pair(0, 1), testing::Pair(20, 0)));
}

TEST_F(StorageCatalogTest, InterruptedSaveLeavesNothing) {
  catalog_->save_dataset(11, "result", "alice", make_manifest({}, 70'000), {});
  database_.execute_transaction(transaction_writer_.take_transaction().value());
  fail_over_catalog();
  apply_effects();
  EXPECT_EQ(catalog_->find_dataset("result"), nullptr);
  EXPECT_EQ(database_.read_prefix("storage/datasets/").entries.size(), 0);
}

TEST_F(StorageCatalogTest, LeaderWithTheEpochOfAnEarlierOneDistrustsItsCursors) {
  wire::CatalogRequest request;
  request.mutable_watch_datasets();
  for (const uint64_t seed : {1000, 2000}) {
    catalog_ = StorageCatalog::load({.seed = seed}, {}, transaction_writer_, now_).value();
    responses_.clear();
    send_request(request);
    advance_time(1s);
    ASSERT_EQ(responses_.size(), 1);
    const wire::CatalogResponse& response = responses_[0];
    EXPECT_TRUE(response.needs_listing());
    *request.mutable_watch_datasets()->mutable_cursor() = response.next_cursor();
  }
}

TEST_F(StorageCatalogTest, RefusesRecordsOfAnotherFormatVersion) {
  const MetadataSnapshot snapshot{.entries = {{"storage/draining/1", "\x08\x03"}}};
  EXPECT_THAT(StorageCatalog::load({}, snapshot, transaction_writer_, now_),
              HasError(ErrorCode::kFailedPrecondition, "version 3"));
}

TEST_F(StorageCatalogTest, CompactionSkipsADatasetWhoseMergedManifestExceedsATransaction) {
  catalog_ =
      elect_catalog(database_, transaction_writer_, {.repair_delay = 0s, .compaction_block_count = 0}, now_);
  for (uint32_t worker_id = 1; worker_id <= 3; ++worker_id)
    connect_empty_worker(make_worker_address(worker_id));
  proto::Manifest manifest = make_manifest({1, 2, 3}, 40);
  manifest.set_partition_count(20'000);
  for (proto::Part& part : *manifest.mutable_parts()) {
    part.mutable_block()->set_size_bytes(uint64_t{16} << 20);
    for (uint64_t key = 0; key < manifest.partition_count(); ++key) part.add_section_keys(key);
  }
  catalog_->save_dataset(11, "shuffled", "alice", manifest, {});
  advance_time(1s);
  EXPECT_EQ(merges_.size(), 0);
}

TEST_F(StorageCatalogTest, CompactionKeepsPartitionsWhoseOrderDiffersFromThatOfTheBlocks) {
  catalog_ =
      elect_catalog(database_, transaction_writer_, {.repair_delay = 0s, .compaction_block_count = 0}, now_);
  for (uint32_t worker_id = 1; worker_id <= 3; ++worker_id)
    connect_empty_worker(make_worker_address(worker_id));
  proto::Manifest manifest = make_manifest({1, 2, 3}, 2);
  for (int index = 0; index < 2; ++index) manifest.mutable_parts(index)->add_section_keys(1 - index);
  catalog_->save_dataset(11, "shuffled", "alice", manifest, {}, /*permits_repartitioning=*/true);
  advance_time(1s);
  EXPECT_THAT(merges_.at(0).sources().parts(0).section_keys(), ElementsAre(1));
}

TEST_F(StorageCatalogTest, LossOfEmptySegmentsLosesNoRecord) {
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) {
    wire::WorkerStorageReport report;
    report.mutable_inventory()->set_disk_id(worker_id);  // The answers to fences have another disk_id.
    catalog_->handle_report({worker_id}, make_envelope<proto::StorageReport>(report));
  }
  open_stream_writer(/*acknowledged_sequence_number=*/0);
  answers_fences_ = true;
  advance_time(7s);
  EXPECT_OK(catalog_->find_dataset("scan")->error);
}

TEST_F(StorageCatalogTest, SealedStreamIsReadableAgainWhenItsAcknowledgedRecordsReturn) {
  open_stream_writer(/*acknowledged_sequence_number=*/5);
  answers_fences_ = true;
  wire::CatalogRequest request;
  request.set_dataset_name("scan");
  request.set_seal_stream(true);
  send_request(request);
  advance_time(1s);
  fail_over_catalog();
  advance_time(20s);
  ASSERT_TRUE(catalog_->find_dataset("scan")->is_sealed);
  ASSERT_THAT(catalog_->find_dataset("scan")->error, HasErrorCode(ErrorCode::kDataLoss));

  segment_record_counts_ = {{1, 5}, {2, 5}, {3, 5}, {4, 5}};
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id)
    connect_empty_worker(make_worker_address(worker_id));
  advance_time(2s);
  fail_over_catalog();
  ASSERT_OK(catalog_->find_dataset("scan")->error);
  ASSERT_EQ(catalog_->find_dataset("scan")->manifest.parts_size(), 1);
  EXPECT_THAT(catalog_->find_dataset("scan")->manifest.parts(0).section_record_counts(), ElementsAre(5));
}

TEST_F(StorageCatalogTest, ReadOfAnOpenStreamWaitsForItsAcknowledgedRecords) {
  open_stream_writer(/*acknowledged_sequence_number=*/5);
  answers_fences_ = true;
  segment_record_counts_ = {{1, 5}, {2, 5}, {3, 5}, {4, 5}};
  request_stream_manifest();
  advance_time(7s);
  EXPECT_EQ(responses_.at(0).manifest().parts_size(), 1);
}

TEST_F(StorageCatalogTest, ReadOfAnOpenStreamFailsIfItsAcknowledgedRecordsAreUnreachable) {
  open_stream_writer(/*acknowledged_sequence_number=*/5);
  request_stream_manifest();
  advance_time(16s);
  EXPECT_THAT(to_status(responses_.at(0).error()), HasError(ErrorCode::kUnavailable, "writer 'receiver'"));
}

TEST_F(StorageCatalogTest, ReplicaOfAReturningWorkerNeitherCountsNorDisplacesAnother) {
  for (const uint32_t worker_id : {1, 4}) report_replica(worker_id);
  const RetentionId retention_id = catalog_->retain_manifest(make_manifest(), {.replication_factor = 2});
  catalog_->disconnect_worker({4});
  connect_holder(4);
  advance_time(1s);
  EXPECT_FALSE(catalog_->is_durable(retention_id));
  EXPECT_THAT(copying_worker_ids_, ElementsAre(4));

  catalog_->disconnect_worker({4});
  report_replica(2);
  connect_holder(4);
  advance_time(1s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre(4));
}

TEST_F(StorageCatalogTest, NewLeaderKeepsALeaseThatTheClientCannotRenew) {
  renew_session(1, {kKey.writer_id});
  apply_effects();
  fail_over_catalog();
  report_replica(1);
  advance_time(59s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
  advance_time(2s);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre(1));
  EXPECT_THAT(database_.read_prefix(kStorageKeyPrefix).entries,
              ElementsAre(testing::Field(&MetadataEntry::key, "storage/clock")));
}

TEST_F(StorageCatalogTest, LeaseOfAPausedClientLastsWhileItsConnectionIsOpen) {
  wire::CatalogRequest request;
  request.mutable_leases()->add_writer_ids(kKey.writer_id);
  catalog_->handle_request({.connection_id = 5, .session_id = 1},
                           make_envelope<proto::StorageRequest>(request));
  report_replica(1);
  advance_time(10min);
  EXPECT_THAT(deleting_worker_ids_, ElementsAre());
}

TEST_F(StorageCatalogTest, CopyWithoutAResultMovesToAnotherWorker) {
  report_replica(1);
  catalog_->retain_manifest(make_manifest(), {.replication_factor = 2});
  advance_time(15s);
  ASSERT_EQ(copying_worker_ids_.size(), 2);
  EXPECT_NE(copying_worker_ids_[0], copying_worker_ids_[1]);
}

TEST_F(StorageCatalogTest, RepairKeepsTryingEveryWorkerAfterAllHaveFailed) {
  report_replica(1);
  catalog_->retain_manifest(make_manifest(), {.replication_factor = 2});
  wire::WorkerStorageReport report;
  wire::CopyResult& result = *report.add_copy_results();
  *result.mutable_id() = to_block_id(kKey);
  *result.mutable_error() = to_proto({ErrorCode::kResourceExhausted, "the disk is full"});
  for (int count = 0; count < 9; ++count) {
    advance_time(2s);
    catalog_->handle_report({copying_worker_ids_.back()}, make_envelope<proto::StorageReport>(report));
  }
  EXPECT_THAT(std::vector(copying_worker_ids_.end() - 3, copying_worker_ids_.end()),
              testing::UnorderedElementsAre(2, 3, 4));
}

TEST_F(StorageCatalogTest, ExpeditedRepairRepeatsAQueuedCopyAsUrgent) {
  for (const uint32_t worker_id : {1, 4}) report_replica(worker_id);
  const RetentionId retention_id = catalog_->retain_manifest(make_manifest(), {.replication_factor = 2});
  catalog_->disconnect_worker({4});
  connect_holder(4);
  advance_time(2s);
  ASSERT_THAT(copying_worker_ids_, ElementsAre(4));
  catalog_->expedite_repair(retention_id);
  const CatalogEffects effects = catalog_->take_effects();
  ASSERT_EQ(effects.commands.size(), 1);
  EXPECT_TRUE(parse_envelope<wire::WorkerStorageCommand>(effects.commands[0].command).copies(0).is_urgent());
  advance_time(5s);
  EXPECT_THAT(copying_worker_ids_, ElementsAre(4));
}

TEST_F(StorageCatalogTest, WriterThatIsAheadOfARestoredCatalogIsRecovered) {
  answers_fences_ = true;
  segment_record_counts_ = {{1, 5}, {2, 5}, {3, 5}, {4, 5}};
  for (const bool is_closing : {true, false}) {
    open_stream_writer(/*acknowledged_sequence_number=*/5);
    wire::CatalogRequest request;
    request.set_dataset_name("scan");
    wire::UpdateWriter& update = *request.mutable_update_writer();
    update.set_writer_name("receiver");
    update.set_is_closing(is_closing);
    update.set_confirmed_sequence_number(is_closing ? 5 : 8);
    update.set_acknowledged_sequence_number(is_closing ? 5 : 9);
    send_request(request);
    advance_time(1s);
    EXPECT_THAT(to_status(responses_.back().error()), HasErrorCode(ErrorCode::kAborted));
    EXPECT_OK(catalog_->find_dataset("scan")->error);
    EXPECT_EQ(catalog_->find_dataset("scan")->manifest.parts_size(), 1);
    request.set_delete_dataset(true);
    send_request(request);
  }
}

}  // namespace
}  // namespace lockstep::storage
