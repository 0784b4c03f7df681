#include "storage/catalog/catalog_records.h"

#include "storage/catalog/storage_catalog.h"

namespace lockstep::storage {
namespace {

constexpr uint32_t kRecordFormatVersion = 1;
/// A release that ignored the pages would delete their blocks as garbage.
constexpr uint32_t kPagingFormatVersion = 2;

PutOperation make_put(std::string key, uint64_t dataset_id, wire::CatalogRecord& record,
                      uint32_t format_version = kRecordFormatVersion) {
  record.set_format_version(format_version);
  record.set_dataset_id(dataset_id);
  return {std::move(key), record.SerializeAsString()};
}

}  // namespace

std::string get_dataset_key_prefix(uint64_t dataset_id) {
  return fmt::format("{}datasets/{:016x}/", kStorageKeyPrefix, dataset_id);
}

PutOperation make_dataset_put(uint64_t dataset_id, const wire::DatasetRecord& dataset) {
  wire::CatalogRecord record;
  *record.mutable_dataset() = dataset;
  return make_put(get_dataset_key_prefix(dataset_id) + "dataset", dataset_id, record);
}

PutOperation make_parts_put(uint64_t dataset_id, uint64_t first_part_index, const wire::PartsRecord& parts) {
  wire::CatalogRecord record;
  *record.mutable_parts() = parts;
  return make_put(fmt::format("{}parts/{:010}", get_dataset_key_prefix(dataset_id), first_part_index),
                  dataset_id, record);
}

PutOperation make_merged_parts_put(uint64_t dataset_id, const wire::PartsRecord& parts) {
  // One transaction cannot put a key within a range that it deletes.
  return {get_dataset_key_prefix(dataset_id) + "merged", make_parts_put(dataset_id, 0, parts).value};
}

PutOperation make_writer_put(uint64_t dataset_id, const wire::WriterRecord& writer) {
  wire::CatalogRecord record;
  *record.mutable_writer() = writer;
  return make_put(fmt::format("{}writers/{}", get_dataset_key_prefix(dataset_id), writer.index()), dataset_id,
                  record);
}

PutOperation make_draining_put(uint32_t worker_id) {
  wire::CatalogRecord record;
  record.set_draining_worker_id(worker_id);
  return make_put(fmt::format("{}draining/{}", kStorageKeyPrefix, worker_id), 0, record);
}

PutOperation make_lease_put(const wire::LeaseRecord& lease) {
  wire::CatalogRecord record;
  *record.mutable_lease() = lease;
  return make_put(fmt::format("{}leases/{:016x}", kStorageKeyPrefix, lease.session_id()), 0, record);
}

PutOperation make_request_history_put(const wire::RequestHistoryRecord& history) {
  wire::CatalogRecord record;
  *record.mutable_request_history() = history;
  return make_put(fmt::format("{}requests/{:016x}", kStorageKeyPrefix, history.session_id()), 0, record);
}

PutOperation make_clock_put(const wire::ClockRecord& clock) {
  wire::CatalogRecord record;
  *record.mutable_clock() = clock;
  return make_put(fmt::format("{}clock", kStorageKeyPrefix), 0, record);
}

PutOperation make_page_directory_put(uint64_t shard_index, const wire::PageDirectoryRecord& directory) {
  wire::CatalogRecord record;
  *record.mutable_page_directory() = directory;
  return make_put(fmt::format("{}page_directory/{:02}", kStorageKeyPrefix, shard_index), 0, record,
                  kPagingFormatVersion);
}

PutOperation make_page_totals_put(const wire::PageTotalsRecord& totals) {
  wire::CatalogRecord record;
  *record.mutable_page_totals() = totals;
  return make_put(fmt::format("{}page_totals", kStorageKeyPrefix), 0, record, kPagingFormatVersion);
}

PutOperation make_page_in_put(const wire::PageInRecord& page_in) {
  wire::CatalogRecord record;
  *record.mutable_page_in() = page_in;
  return make_put(fmt::format("{}page_ins/{:016}", kStorageKeyPrefix, page_in.number()), 0, record,
                  kPagingFormatVersion);
}

DeleteOperation make_parts_deletion(uint64_t dataset_id) {
  return {.key = get_dataset_key_prefix(dataset_id) + "parts/", .is_prefix = true};
}

DeleteOperation make_writers_deletion(uint64_t dataset_id) {
  return {.key = get_dataset_key_prefix(dataset_id) + "writers/", .is_prefix = true};
}

Result<wire::CatalogRecord> parse_catalog_record(const MetadataEntry& entry) {
  wire::CatalogRecord record;
  if (!record.ParseFromString(entry.value)) {
    return make_error(ErrorCode::kDataLoss, "metadata key {} has a malformed value", entry.key);
  }
  if (record.format_version() != kRecordFormatVersion && record.format_version() != kPagingFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "metadata key {} has format version {}, expected {} or {}", entry.key,
                      record.format_version(), kRecordFormatVersion, kPagingFormatVersion);
  }
  return record;
}

}  // namespace lockstep::storage
