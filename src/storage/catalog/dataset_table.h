// The catalog's resident saved datasets and streams, with their manifests.
#pragma once

#include "storage/catalog/block_table.h"
#include "storage/catalog/page_store.h"

namespace lockstep::storage {

/// A durable change of a dataset.
struct DatasetChange {
  std::string name;
  DatasetAccess access;  ///< Who may learn of the change.
};

struct DatasetEntry {
  uint64_t id = 0;
  // These include the mutations that have not applied yet.
  wire::DatasetRecord record;
  uint64_t part_count = 0;
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  std::vector<RetentionId> retention_ids;
  std::optional<proto::BlockRef> index_block;  ///< Set if it is compacted.
  Duration last_use_time{};                    ///< At least the time of its last mutation.
};

class DatasetTable {
 public:
  DatasetTable(CatalogContext& context, BlockTable& blocks) : context_(context), blocks_(blocks) {}

  DatasetEntry& restore_dataset(uint64_t dataset_id, const wire::DatasetRecord& record);
  void restore_parts(DatasetEntry& dataset, const wire::PartsRecord& parts);
  /// From now on, the table announces its changes. `paged_bytes` are those of each owner in the pages.
  void finish_restoring(const std::map<std::string, uint64_t>& paged_bytes);
  /// These two change only the memory, and announce nothing. The second returns the dataset's retentions.
  void add_paged_dataset(const wire::PagedDataset& paged, const wire::PartsRecord& parts);
  std::vector<RetentionId> remove_paged_dataset(const std::string& name);

  DatasetEntry* find_entry(std::string_view name);
  const std::map<std::string, DatasetEntry, std::less<>>& get_entries() const { return entries_; }
  /// Unlike the entry, the view shows only durable state.
  const DatasetView* find_view(std::string_view name) const;
  /// Its manifest may lack parts, so it takes constant time.
  const DatasetView* find_partial_view(std::string_view name) const;
  /// Requires a view.
  ManifestPage read_page(std::string_view name, uint64_t first_part_index) const;
  /// Requires a dataset whose mutations are durable.
  wire::PartsRecord get_parts(const DatasetEntry& dataset) const;
  std::vector<DatasetChange> take_changes() { return std::exchange(changes_, {}); }
  wire::DatasetSummary summarize_dataset(const DatasetEntry& dataset) const;
  wire::DatasetSummary summarize_dataset(const wire::PagedDataset& dataset) const;
  const std::map<std::string, uint64_t>& get_stored_bytes() const { return stored_bytes_; }
  Status check_new_name(std::string_view name) const;
  ReplicationPolicy get_policy(const DatasetEntry& dataset) const;

  /// Stores further parts of the dataset that create_dataset will add with this `record.source_id`.
  void extend_draft(const wire::DatasetRecord& record, const proto::Manifest& manifest);
  void delete_draft(uint64_t source_id);
  /// Adds a dataset whose name has passed check_new_name. `manifest` continues its draft, if it has one.
  DatasetEntry& create_dataset(wire::DatasetRecord record, const proto::Manifest& manifest = {});
  /// Deletes them in one metadata transaction.
  void delete_datasets(const std::vector<DatasetEntry*>& datasets);
  Status set_attribute(DatasetEntry& dataset, const wire::Attribute& attribute);
  Status set_shared(DatasetEntry& dataset, const wire::SetShared& request);
  void set_wait_reason(const DatasetEntry& dataset, const std::string& wait_reason);
  /// Persists `dataset.record`.
  void store_record(DatasetEntry& dataset);
  /// Retains `parts` and appends them to the manifest, atomically with `mutation`.
  void append_parts(DatasetEntry& dataset, wire::PartsRecord parts, Mutation mutation);
  /// Replaces the manifest of a sealed dataset, and persists `dataset.record` in the same transaction.
  /// `parts` have the same records.
  void replace_parts(DatasetEntry& dataset, const wire::PartsRecord& parts);

  void set_pinned(const std::string& name, JobId job_id, bool is_pinned);
  std::optional<JobId> find_pinning_job(const std::string& name) const;
  const std::set<std::pair<std::string, JobId>>& get_pins() const { return pins_; }

 private:
  /// A serialized PartsRecord. A parsed part takes eight times the memory, and most datasets are never read.
  struct PartChunk {
    std::string bytes;
    uint64_t part_count = 0;
  };

  /// The parts of a dataset that has no record yet.
  struct Draft {
    DatasetEntry entry;
    std::vector<PartChunk> chunks;
  };

  struct LazyView {
    DatasetView view;
    std::vector<PartChunk> chunks;  ///< They continue `view.manifest`.

    DatasetView& parse_parts();
  };

  wire::DatasetSummary summarize_record(uint64_t dataset_id, const wire::DatasetRecord& record,
                                        uint64_t record_count, uint64_t size_bytes) const;
  static void append_chunk(const wire::PartsRecord& parts, std::vector<PartChunk>& chunks);
  void retain_parts(DatasetEntry& dataset, const wire::PartsRecord& parts);
  void announce_change(const std::string& name, const DatasetView& view);
  void publish_record(uint64_t dataset_id, const wire::DatasetRecord& record);
  void publish_parts(const std::string& name, const wire::PartsRecord& parts);

  CatalogContext& context_;
  BlockTable& blocks_;
  std::map<std::string, DatasetEntry, std::less<>> entries_;
  mutable std::map<std::string, LazyView, std::less<>> views_;
  std::map<uint64_t, Draft> drafts_;  ///< By source_id.
  std::vector<DatasetChange> changes_;
  std::set<std::pair<std::string, JobId>> pins_;
  std::map<std::string, uint64_t> stored_bytes_;  ///< By owner, including the paged-out datasets.
  bool announces_changes_ = false;
};

/// Fails, without a change, if the attributes would exceed their limit.
Status set_record_attribute(wire::DatasetRecord& record, const wire::Attribute& attribute);
uint64_t count_distinct_records(const proto::Part& part);
DatasetAccess get_dataset_access(const wire::DatasetRecord& record);
Status check_read_permission(const Principal& principal, std::string_view name, const DatasetAccess& access);

}  // namespace lockstep::storage
