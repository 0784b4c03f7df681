// The keys and values of the catalog in the metadata store (docs/formats/storage.md).
// Within a dataset's prefix, its record sorts first, then its parts in order, then its writers.
#pragma once

#include "metadata/transaction.h"
#include "proto/storage_records.pb.h"

namespace lockstep::storage {

std::string get_dataset_key_prefix(uint64_t dataset_id);

PutOperation make_dataset_put(uint64_t dataset_id, const wire::DatasetRecord& dataset);
PutOperation make_parts_put(uint64_t dataset_id, uint64_t first_part_index, const wire::PartsRecord& parts);
/// Holds the whole manifest of a compacted dataset.
PutOperation make_merged_parts_put(uint64_t dataset_id, const wire::PartsRecord& parts);
PutOperation make_writer_put(uint64_t dataset_id, const wire::WriterRecord& writer);
PutOperation make_clock_put(const wire::ClockRecord& clock);
PutOperation make_draining_put(uint32_t worker_id);
PutOperation make_lease_put(const wire::LeaseRecord& lease);
PutOperation make_request_history_put(const wire::RequestHistoryRecord& history);
PutOperation make_page_directory_put(uint64_t shard_index, const wire::PageDirectoryRecord& directory);
PutOperation make_page_totals_put(const wire::PageTotalsRecord& totals);
PutOperation make_page_in_put(const wire::PageInRecord& page_in);
DeleteOperation make_parts_deletion(uint64_t dataset_id);
DeleteOperation make_writers_deletion(uint64_t dataset_id);

/// Returns kDataLoss for a malformed value and kFailedPrecondition for another format version.
Result<wire::CatalogRecord> parse_catalog_record(const MetadataEntry& entry);

}  // namespace lockstep::storage
