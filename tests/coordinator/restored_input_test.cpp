// Jobs read datasets that were compacted after the backup from which the metadata was restored.
#include "coordinator/scripted_cluster.h"
#include "metadata/recovery_request.h"
#include "storage/catalog/compaction_recovery.h"
#include "storage/test_catalog.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;

class RestoredInputTest : public testing::Test {
 protected:
  wire::CatalogResponse execute_request(wire::CatalogRequest request) {
    request.set_dataset_name("data");
    proto::ClientRequest envelope;
    *envelope.mutable_storage() = make_envelope<proto::StorageRequest>(request);
    return parse_envelope<wire::CatalogResponse>(cluster_.execute_request(envelope).value().storage());
  }

  /// No worker has its two segments.
  void create_sealed_stream() {
    wire::CatalogRequest request;
    request.mutable_create_stream();
    execute_request(request);
    request.mutable_open_writer();
    execute_request(request);
    for (uint64_t index = 0; index < 2; ++index) {
      wire::SegmentSeal& seal = *request.mutable_update_writer()->add_seals();
      seal.set_index(index);
      seal.mutable_prefix()->set_first_sequence_number(index);
      seal.mutable_prefix()->set_record_count(1);
      seal.mutable_prefix()->set_size_bytes(1);
    }
    request.mutable_update_writer()->set_is_closing(true);
    execute_request(request);
    request.set_seal_stream(true);
    execute_request(request);
  }

  void restore_without_blocks() {
    for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id) cluster_.get_worker(worker_id).blocks.clear();
    cluster_.get_database().execute_transaction({.puts = {{std::string(kRecoveryRequestKey), "1000"}}});
    ASSERT_OK(cluster_.fail_over());
  }

  /// Returns the unique_id of the merged block.
  uint64_t report_compaction() {
    wire::CatalogRequest request;
    request.set_get_dataset(true);
    const uint64_t dataset_id = execute_request(request).datasets(0).dataset_id();
    request.set_open_dataset(true);
    const proto::Manifest sources = execute_request(request).manifest();
    EXPECT_EQ(sources.parts_size(), 2);
    wire::PartsRecord merged;
    *merged.add_parts() = cluster_.store_block(get_merged_writer_id(dataset_id), {{0, "ab"}}, 1, 3);
    wire::WorkerStorageReport report;
    wire::IndexContent& index = *report.add_index_contents();
    index.set_content(encode_compaction_index(sources, merged));
    *index.mutable_id() =
        cluster_.store_block(get_index_writer_id(dataset_id), {{0, index.content()}}, 1, 3).block().id();
    cluster_.advance_time(100ms);
    proto::WorkerEvent event;
    *event.mutable_storage() = make_envelope<proto::StorageReport>(report);
    cluster_.send_event(1, event);
    cluster_.advance_time(1s);
    return merged.parts(0).block().id().unique_id();
  }

  uint64_t submit_reader() {
    proto::JobSpec spec = make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 1}});
    spec.mutable_stages(0)->add_inputs()->set_dataset_name("data");
    return cluster_.submit_job(spec).value();
  }

  void expect_early_job_to_read_merged_block() {
    restore_without_blocks();
    const uint64_t job_id = submit_reader();
    cluster_.advance_time(20s);
    EXPECT_THAT(cluster_.get_job(job_id).wait_reason(), testing::HasSubstr("intact replica"));
    const uint64_t unique_id = report_compaction();
    for (uint32_t attempt_number = 1; attempt_number <= 2; ++attempt_number) {
      const std::optional<proto::LaunchGang> gang = cluster_.find_gang();
      ASSERT_TRUE(gang.has_value());
      EXPECT_EQ(gang->attempt_number(), attempt_number);
      ASSERT_EQ(gang->data().inputs(0).parts_size(), 1);
      EXPECT_EQ(gang->data().inputs(0).parts(0).block().id().unique_id(), unique_id);
      ASSERT_OK(cluster_.fail_over());  // It fences the launching attempt.
      cluster_.advance_time(2s);
    }
  }

  ScriptedCluster cluster_;
};

TEST_F(RestoredInputTest, JobThatPrecedesTheHoldersReadsTheMergedStream) {
  create_sealed_stream();
  expect_early_job_to_read_merged_block();
}

TEST_F(RestoredInputTest, JobThatPrecedesTheHoldersReadsTheMergedSavedDataset) {
  proto::JobSpec spec = make_job({{.process_count = 2}});
  spec.mutable_stages(0)->set_saved_name("data");
  ASSERT_OK(cluster_.submit_job(spec));
  for (const RunningTask& task : cluster_.list_tasks(0))
    cluster_.finish_task(task, {{task.launch.attempt().task_index(), "a"}});
  expect_early_job_to_read_merged_block();
}

TEST_F(RestoredInputTest, RestoredJobFailsInsteadOfKeepingItsStreamUnreadable) {
  create_sealed_stream();
  const uint64_t job_id = submit_reader();
  restore_without_blocks();
  report_compaction();
  EXPECT_THAT(cluster_.get_job(job_id).error().message(), testing::HasSubstr("was compacted"));
  submit_reader();
  EXPECT_TRUE(cluster_.find_gang().has_value());
}

}  // namespace
}  // namespace lockstep::storage
