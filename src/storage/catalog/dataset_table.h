// The catalog's namespace of saved datasets and streams, with their manifests.
#pragma once

#include "proto/storage_records.pb.h"
#include "storage/catalog/block_table.h"

namespace lockstep::storage {

struct DatasetEntry {
  uint64_t id = 0;
  // These include the mutations that have not applied yet.
  wire::DatasetRecord record;
  uint64_t part_count = 0;
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  std::vector<RetentionId> retention_ids;
};

class DatasetTable {
 public:
  DatasetTable(CatalogContext& context, BlockTable& blocks) : context_(context), blocks_(blocks) {}

  DatasetEntry& restore_dataset(uint64_t dataset_id, const wire::DatasetRecord& record);
  void restore_parts(DatasetEntry& dataset, const wire::PartsRecord& parts);

  DatasetEntry* find_entry(std::string_view name);
  /// Unlike the entry, the view shows only durable state.
  const DatasetView* find_view(std::string_view name) const;
  std::vector<const DatasetEntry*> list_entries(std::string_view name_prefix) const;
  Status check_new_name(std::string_view name) const;
  ReplicationPolicy get_policy(const DatasetEntry& dataset) const;

  /// Adds a dataset whose name has passed check_new_name.
  DatasetEntry& create_dataset(wire::DatasetRecord record, const proto::Manifest& manifest = {});
  void delete_dataset(DatasetEntry& dataset);
  Status set_attribute(DatasetEntry& dataset, const wire::Attribute& attribute);
  void set_wait_reason(const DatasetEntry& dataset, const std::string& wait_reason);
  /// Persists `dataset.record`.
  void store_record(const DatasetEntry& dataset);
  /// Retains `parts` and appends them to the manifest, atomically with `mutation`.
  void append_parts(DatasetEntry& dataset, wire::PartsRecord parts, Mutation mutation);

 private:
  void retain_parts(DatasetEntry& dataset, const wire::PartsRecord& parts);
  void publish_record(uint64_t dataset_id, const wire::DatasetRecord& record);
  void publish_parts(const std::string& name, const google::protobuf::RepeatedPtrField<proto::Part>& parts);

  CatalogContext& context_;
  BlockTable& blocks_;
  std::map<std::string, DatasetEntry, std::less<>> entries_;
  std::map<std::string, DatasetView, std::less<>> views_;
};

wire::DatasetSummary summarize_dataset(const DatasetEntry& dataset);

}  // namespace lockstep::storage
