#include "storage/catalog/dataset_table.h"

#include <numeric>

#include "common/error_message.h"
#include "storage/catalog/catalog_records.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumNameSizeBytes = 255;
constexpr int kMaximumReaderCount = 1000;
constexpr size_t kMaximumAttributesSizeBytes = size_t{256} << 10;
/// Bounds the time for which one request occupies the leader.
constexpr size_t kListingPageNameCount = 100'000;
constexpr size_t kPartsRecordSizeBytes = size_t{256} << 10;

}  // namespace

DatasetEntry& DatasetTable::restore_dataset(uint64_t dataset_id, const wire::DatasetRecord& record) {
  publish_record(dataset_id, record);
  return entries_[record.name()] = {.id = dataset_id, .record = record};
}

void DatasetTable::restore_parts(DatasetEntry& dataset, const wire::PartsRecord& parts) {
  retain_parts(dataset, parts);
  publish_parts(dataset.record.name(), parts);
}

DatasetEntry* DatasetTable::find_entry(std::string_view name) { return find_value(entries_, name); }

DatasetView& DatasetTable::LazyView::parse_parts() {
  // PartsRecord and Manifest have their parts in the same field.
  const bool is_parsed = view.manifest.MergeFromString(std::exchange(unparsed_parts, {}));
  LOCKSTEP_CHECK(is_parsed);
  if (view.is_stream) view.manifest.set_partition_count(view.manifest.parts_size());
  return view;
}

const DatasetView* DatasetTable::find_view(std::string_view name) const {
  LazyView* entry = find_value(views_, name);
  return entry == nullptr ? nullptr : &entry->parse_parts();
}

wire::CatalogResponse DatasetTable::list_datasets(const Principal& principal,
                                                  const wire::CatalogRequest& request) const {
  const std::string& name_prefix = request.dataset_name();
  wire::CatalogResponse response;
  const wire::ListingPage& page = request.listing_page();
  std::vector<const DatasetEntry*> datasets;
  size_t size_bytes = 0;
  size_t visited_count = 0;
  for (auto entry = entries_.lower_bound(std::max(name_prefix, page.first_name()));
       entry != entries_.end() && entry->first.starts_with(name_prefix); ++entry, ++visited_count) {
    if (request.has_listing_page() &&
        (size_bytes >= kListingPageSizeBytes || visited_count == kListingPageNameCount)) {
      response.set_next_name(entry->first);
      break;
    }
    if (!get_dataset_access(entry->second.record).permits_reading(principal)) continue;
    datasets.push_back(&entry->second);
    if (page.newest_count() == 0) size_bytes += entry->second.record.ByteSizeLong();
  }
  if (page.newest_count() > 0) {
    keep_greatest(datasets, page.newest_count(),
                  [](const DatasetEntry* dataset) { return dataset->record.creation_time(); });
  }
  for (const DatasetEntry* dataset : datasets) *response.add_datasets() = summarize_dataset(*dataset);
  return response;
}

Status DatasetTable::check_new_name(std::string_view name) const {
  if (name.empty() || name.size() > kMaximumNameSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "a dataset name must have 1 to {} bytes, but has {}",
                      kMaximumNameSizeBytes, name.size());
  }
  if (std::ranges::any_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    return make_error(ErrorCode::kInvalidArgument, "a dataset name must not contain control characters");
  }
  if (entries_.contains(name))
    return make_error(ErrorCode::kAlreadyExists, "dataset '{}' already exists", name);
  return {};
}

ReplicationPolicy DatasetTable::get_policy(const DatasetEntry& dataset) const {
  const CatalogOptions& options = context_.options;
  return {dataset.record.is_stream() ? options.stream_replication_factor : options.replication_factor,
          to_vector(dataset.record.required_labels())};
}

DatasetEntry& DatasetTable::create_dataset(wire::DatasetRecord record, const proto::Manifest& manifest) {
  record.set_creation_time(context_.clock.get_unix_time());
  record.set_creation_running_seconds(context_.clock.get_running_seconds());
  record.set_creation_generation(context_.generation);
  record.set_verified_generation(context_.generation);
  record.set_partition_count(manifest.partition_count());
  DatasetEntry& dataset = entries_[record.name()] = {.id = context_.generate_id(), .record = record};

  // The parts may need several transactions. The record comes last and makes them visible.
  wire::PartsRecord parts;
  size_t size_bytes = 0;
  for (int index = 0; index < manifest.parts_size(); ++index) {
    size_bytes += (*parts.add_parts() = manifest.parts(index)).ByteSizeLong();
    const bool is_last = index + 1 == manifest.parts_size();
    if (!is_last && size_bytes + manifest.parts(index + 1).ByteSizeLong() <= kPartsRecordSizeBytes) continue;
    context_.log.submit_mutation({.puts = {make_parts_put(dataset.id, dataset.part_count, parts)}});
    retain_parts(dataset, std::exchange(parts, {}));
    size_bytes = 0;
  }
  *parts.mutable_parts() = manifest.parts();
  context_.log.submit_mutation({.puts = {make_dataset_put(dataset.id, record)}},
                               [this, dataset_id = dataset.id, record, parts = std::move(parts)] {
                                 publish_record(dataset_id, record);
                                 publish_parts(record.name(), parts);
                               });
  return dataset;
}

void DatasetTable::delete_datasets(const std::vector<DatasetEntry*>& datasets) {
  Mutation mutation;
  std::vector<std::string> names;
  std::vector<RetentionId> retention_ids;
  for (const DatasetEntry* dataset : datasets) {
    mutation.deletes.push_back({.key = get_dataset_key_prefix(dataset->id), .is_prefix = true});
    std::ranges::copy(dataset->retention_ids, std::back_inserter(retention_ids));
    stored_bytes_[dataset->record.user()] -= dataset->size_bytes;
    entries_.erase(names.emplace_back(dataset->record.name()));
  }
  context_.log.submit_mutation(std::move(mutation),
                               [this, names = std::move(names), retention_ids = std::move(retention_ids)] {
                                 for (const RetentionId id : retention_ids) blocks_.release_retention(id);
                                 for (const std::string& name : names) {
                                   announce_change(name, views_.at(name).view);
                                   views_.erase(name);
                                 }
                               });
}

Status DatasetTable::set_attribute(DatasetEntry& dataset, const wire::Attribute& attribute) {
  LOCKSTEP_RETURN_IF_ERROR(set_record_attribute(dataset.record, attribute));
  store_record(dataset);
  return {};
}

Status DatasetTable::set_shared(DatasetEntry& dataset, const wire::SetShared& request) {
  if (request.user().empty() || request.user().size() > kMaximumNameSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "a user name must have 1 to {} bytes, but has {}",
                      kMaximumNameSizeBytes, request.user().size());
  }
  auto& readers = *dataset.record.mutable_readers();
  const auto reader = std::find(readers.begin(), readers.end(), request.user());
  if (request.is_shared()) {
    if (reader != readers.end()) return {};
    if (readers.size() >= kMaximumReaderCount) {
      return make_error(ErrorCode::kResourceExhausted, "dataset '{}' has reached the limit of {} readers",
                        dataset.record.name(), kMaximumReaderCount);
    }
    dataset.record.add_readers(request.user());
  } else if (request.user() == "*") {
    readers.Clear();
  } else if (contains_value(readers, "*")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "dataset '{}' is shared with all users ('*'), so it cannot be hidden from '{}' alone",
                      dataset.record.name(), request.user());
  } else if (reader != readers.end()) {
    readers.erase(reader);
  }
  store_record(dataset);
  return {};
}

void DatasetTable::set_wait_reason(const DatasetEntry& dataset, const std::string& wait_reason) {
  LazyView* entry = find_value(views_, dataset.record.name());
  if (entry == nullptr || std::exchange(entry->view.wait_reason, wait_reason) == wait_reason) return;
  context_.effects.changed_datasets.push_back(dataset.record.name());
}

void DatasetTable::store_record(const DatasetEntry& dataset) {
  context_.log.submit_mutation(
      {.puts = {make_dataset_put(dataset.id, dataset.record)}},
      [this, dataset_id = dataset.id, record = dataset.record] { publish_record(dataset_id, record); });
}

void DatasetTable::append_parts(DatasetEntry& dataset, wire::PartsRecord parts, Mutation mutation) {
  if (parts.parts().empty()) return context_.log.submit_mutation(std::move(mutation));
  mutation.puts.push_back(make_parts_put(dataset.id, dataset.part_count, parts));
  retain_parts(dataset, parts);
  context_.log.submit_mutation(
      std::move(mutation),
      [this, name = dataset.record.name(), parts = std::move(parts)] { publish_parts(name, parts); });
}

void DatasetTable::replace_parts(DatasetEntry& dataset, const wire::PartsRecord& parts) {
  const std::vector<RetentionId> old_retention_ids = std::exchange(dataset.retention_ids, {});
  const uint64_t old_record_count = std::exchange(dataset.record_count, 0);
  stored_bytes_[dataset.record.user()] -= dataset.size_bytes;
  dataset.part_count = dataset.size_bytes = 0;
  retain_parts(dataset, parts);
  LOCKSTEP_CHECK(dataset.record_count == old_record_count);
  // The view changes at once, because the record of a job that is submitted now follows this mutation.
  DatasetView& view = views_.at(dataset.record.name()).parse_parts();
  view.manifest = proto::Manifest();
  view.adoption_generation = dataset.record.adoption_generation();
  view.manifest.set_partition_count(dataset.record.partition_count());
  publish_parts(dataset.record.name(), parts);
  context_.log.submit_mutation(
      {.puts = {make_dataset_put(dataset.id, dataset.record), make_merged_parts_put(dataset.id, parts)},
       .deletes = {make_parts_deletion(dataset.id)}},
      [this, old_retention_ids, dataset_id = dataset.id, record = dataset.record] {
        publish_record(dataset_id, record);
        for (const RetentionId id : old_retention_ids) blocks_.release_retention(id);
      });
}

void DatasetTable::set_pinned(const std::string& name, JobId job_id, bool is_pinned) {
  if (is_pinned) {
    pins_.emplace(name, job_id);
  } else {
    pins_.erase({name, job_id});
  }
}

std::optional<JobId> DatasetTable::find_pinning_job(const std::string& name) const {
  const auto pin = pins_.lower_bound({name, {}});
  return pin != pins_.end() && pin->first == name ? std::optional(pin->second) : std::nullopt;
}

void DatasetTable::retain_parts(DatasetEntry& dataset, const wire::PartsRecord& parts) {
  proto::Manifest manifest;
  uint64_t& stored_bytes = stored_bytes_[dataset.record.user()];
  for (const proto::Part& part : parts.parts()) {
    stored_bytes += part.block().size_bytes();
    *manifest.add_parts()->mutable_block() = part.block();
    ++dataset.part_count;
    dataset.size_bytes += part.block().size_bytes();
    dataset.record_count += count_distinct_records(part);
  }
  dataset.retention_ids.push_back(blocks_.retain_manifest(manifest, get_policy(dataset)));
  if (!parts.has_index_block()) return;
  dataset.has_index_block = true;
  dataset.retention_ids.push_back(blocks_.retain_block(parts.index_block(), get_policy(dataset)));
}

void DatasetTable::announce_change(const std::string& name, const DatasetView& view) {
  if (is_restoring_) return;
  context_.effects.changed_datasets.push_back(name);
  changes_.push_back({name, view.access});
}

void DatasetTable::publish_record(uint64_t dataset_id, const wire::DatasetRecord& record) {
  DatasetView& view = views_[record.name()].view;
  view.dataset_id = dataset_id;
  view.source_id = record.source_id();
  view.verified_generation = record.verified_generation();
  // replace_parts sets it before earlier records are published.
  view.adoption_generation = std::max(view.adoption_generation, record.adoption_generation());
  view.is_stream = record.is_stream();
  view.is_sealed = record.state() == wire::DATASET_STATE_SEALED;
  view.error = to_status(record.has_error() ? record.error() : record.missing_records_error());
  view.access = get_dataset_access(record);
  if (!view.is_stream) view.manifest.set_partition_count(record.partition_count());
  announce_change(record.name(), view);
}

void DatasetTable::publish_parts(const std::string& name, const wire::PartsRecord& parts) {
  LazyView& entry = views_.at(name);
  if (parts.has_index_block()) {
    wire::PartsRecord manifest_parts = parts;
    manifest_parts.clear_index_block();
    return publish_parts(name, manifest_parts);
  }
  parts.AppendToString(&entry.unparsed_parts);
  announce_change(name, entry.view);
}

Status set_record_attribute(wire::DatasetRecord& record, const wire::Attribute& attribute) {
  size_t size_bytes = attribute.ByteSizeLong();
  wire::Attribute* previous = nullptr;
  for (wire::Attribute& existing : *record.mutable_attributes()) {
    if (existing.key() == attribute.key()) {
      previous = &existing;
    } else {
      size_bytes += existing.ByteSizeLong();
    }
  }
  if (size_bytes > kMaximumAttributesSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the attributes of stream '{}' would have {} bytes; the limit is {} bytes",
                      record.name(), size_bytes, kMaximumAttributesSizeBytes);
  }
  *(previous != nullptr ? previous : record.add_attributes()) = attribute;
  return {};
}

uint64_t count_distinct_records(const proto::Part& part) {
  const auto& record_counts = part.section_record_counts();
  return std::reduce(record_counts.begin(), record_counts.end()) - part.duplicate_record_count();
}

DatasetAccess get_dataset_access(const wire::DatasetRecord& record) {
  return {record.user(), to_vector(record.readers())};
}

Status check_read_permission(const Principal& principal, std::string_view name, const DatasetAccess& access) {
  if (access.permits_reading(principal)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "dataset '{}' belongs to user '{}', who has not shared it with '{}'", name, access.owner,
                    principal.user);
}

wire::DatasetSummary DatasetTable::summarize_dataset(const DatasetEntry& dataset) const {
  wire::DatasetSummary summary;
  summary.set_name(dataset.record.name());
  summary.set_user(dataset.record.user());
  summary.set_dataset_id(dataset.id);
  summary.set_is_stream(dataset.record.is_stream());
  summary.set_is_sealed(dataset.record.state() == wire::DATASET_STATE_SEALED);
  summary.set_record_count(dataset.record_count);
  summary.set_size_bytes(dataset.size_bytes);
  summary.set_creation_time(dataset.record.creation_time());
  const bool has_running_time = dataset.record.has_creation_running_seconds();
  summary.set_age_seconds(context_.clock.compute_age_seconds(
      dataset.record.creation_time(),
      has_running_time ? std::optional(dataset.record.creation_running_seconds()) : std::nullopt));
  *summary.mutable_attributes() = dataset.record.attributes();
  *summary.mutable_readers() = dataset.record.readers();
  return summary;
}

}  // namespace lockstep::storage
