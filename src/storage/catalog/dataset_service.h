// Executes the requests that concern datasets and streams, and checks their ownership.
#pragma once

#include "storage/catalog/dataset_pager.h"
#include "storage/catalog/dataset_watches.h"
#include "storage/catalog/garbage_collector.h"
#include "storage/catalog/open_stream.h"

namespace lockstep::storage {

class DatasetService {
 public:
  DatasetService(CatalogContext& context, BlockTable& blocks, GarbageCollector& collector, PageStore& pages)
      : context_(context),
        blocks_(blocks),
        collector_(collector),
        pages_(pages),
        datasets_(context, blocks) {}

  struct Restoration {
    DatasetEntry* last_dataset = nullptr;
    std::vector<const DatasetEntry*> sealed_datasets;
    std::set<uint64_t> incomplete_dataset_ids;
  };

  /// Call it for each record, in the order of their keys.
  void restore_record(const wire::CatalogRecord& record, Restoration& restoration);
  void finish_restoring(const Restoration& restoration);
  const DatasetTable& get_table() const { return datasets_; }
  CompactionRecovery& get_compaction_recovery() { return compaction_recovery_; }
  DatasetPager& get_pager() { return pager_; }

  /// Calls `on_resident` when `request` can be executed. Listings and descriptions need no page-in.
  void prepare_request(const wire::CatalogRequest& request, DatasetPager::Callback on_resident);
  /// Like DatasetPager::page_in, and the datasets count as used.
  void use_datasets(std::vector<std::string> names, DatasetPager::Callback on_resident);
  void handle_request(const StorageCaller& caller, const wire::CatalogRequest& request, Responder respond);
  /// Requires that `record.name` is not paged out.
  void save_dataset(wire::DatasetRecord record, const proto::Manifest& manifest);
  Status append_saved_parts(const wire::DatasetRecord& record, const proto::Manifest& manifest);
  void abandon_save(uint64_t source_id) { datasets_.delete_draft(source_id); }
  /// Requires a view. See StorageCatalog::read_saved_manifest.
  ManifestPage read_manifest(std::string_view name, std::optional<uint64_t> first_part_index) const;
  void set_dataset_pinned(const std::string& name, JobId job_id, bool is_pinned) {
    datasets_.set_pinned(name, job_id, is_pinned);
  }
  bool is_sealing(const std::string& name);
  void handle_merge_result(const wire::MergeResult& result) { compactor_.handle_merge_result(result); }
  void handle_fenced_segment(WorkerId worker_id, const wire::FencedSegment& answer);
  void answer_due_watches() { watches_.answer_due_watches(); }
  /// Also compacts sealed datasets and pages them out.
  void advance_all_streams();
  /// Advances only the streams that wait for workers' reports.
  void advance_recovering_streams();

 private:
  void handle_stream_request(DatasetEntry& dataset, const wire::CatalogRequest& request, Responder respond);
  void answer_listing(const Principal& principal, const wire::CatalogRequest& request, Responder respond);
  void describe_dataset(const Principal& principal, const wire::CatalogRequest& request, Responder respond);
  Status create_stream(const StorageCaller& caller, const wire::CatalogRequest& request);
  void open_dataset(const wire::CatalogRequest& request, Responder respond);
  Status delete_requested_datasets(const Principal& principal, const wire::DeleteDatasets& request);
  Status delete_datasets(const std::vector<DatasetEntry*>& datasets);
  void advance_stream(uint64_t dataset_id);
  /// Returns whether the stream's manifest is known not to predate a compaction, and records when that
  /// begins.
  bool verify_restored_stream(DatasetEntry& dataset);
  void verify_pinned_streams();
  void close_stream(const DatasetEntry& dataset);

  CatalogContext& context_;
  BlockTable& blocks_;
  GarbageCollector& collector_;
  PageStore& pages_;
  DatasetTable datasets_;
  DatasetWatches watches_{context_, datasets_, pages_};
  CompactionRecovery compaction_recovery_{context_, blocks_, collector_, datasets_,
                                          [this](const DatasetEntry& dataset) { close_stream(dataset); }};
  DatasetCompactor compactor_{context_, blocks_, compaction_recovery_, datasets_};
  DatasetPager pager_{context_, blocks_, collector_, datasets_, compaction_recovery_, pages_};
  std::map<uint64_t, OpenStream> open_streams_;
  std::set<uint64_t> recovering_stream_ids_;
  /// Sealed streams that still have writer records. Deleting them later keeps the seal short.
  std::set<uint64_t> uncleaned_stream_ids_;
};

/// Returns an empty response, or the error.
Result<wire::CatalogResponse> to_response(const Status& status);

}  // namespace lockstep::storage
