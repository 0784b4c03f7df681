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
constexpr size_t kPartsRecordSizeBytes = size_t{256} << 10;
/// About 700 parts.
constexpr size_t kChunkSizeBytes = size_t{32} << 10;

void merge_chunk(const std::string& bytes, proto::Manifest& manifest) {
  // PartsRecord and Manifest have their parts in the same field.
  const bool is_parsed = manifest.MergeFromString(bytes);
  LOCKSTEP_CHECK(is_parsed);
}

}  // namespace

DatasetEntry& DatasetTable::restore_dataset(uint64_t dataset_id, const wire::DatasetRecord& record) {
  publish_record(dataset_id, record);
  return entries_[record.name()] = {.id = dataset_id, .record = record};
}

void DatasetTable::restore_parts(DatasetEntry& dataset, const wire::PartsRecord& parts) {
  retain_parts(dataset, parts);
  publish_parts(dataset.record.name(), parts);
}

void DatasetTable::finish_restoring(const std::map<std::string, uint64_t>& paged_bytes) {
  for (const auto& [user, size_bytes] : paged_bytes) stored_bytes_[user] += size_bytes;
  announces_changes_ = true;
}

void DatasetTable::add_paged_dataset(const wire::PagedDataset& paged, const wire::PartsRecord& parts) {
  announces_changes_ = false;
  restore_parts(restore_dataset(paged.dataset_id(), paged.record()), parts);
  announces_changes_ = true;
  stored_bytes_[paged.record().user()] -= paged.size_bytes();
}

std::vector<RetentionId> DatasetTable::remove_paged_dataset(const std::string& name) {
  views_.erase(name);
  return std::move(entries_.extract(name).mapped().retention_ids);
}

DatasetEntry* DatasetTable::find_entry(std::string_view name) { return find_value(entries_, name); }

void DatasetTable::append_chunk(const wire::PartsRecord& parts, std::vector<PartChunk>& chunks) {
  if (chunks.empty() || chunks.back().bytes.size() >= kChunkSizeBytes) chunks.emplace_back();
  parts.AppendToString(&chunks.back().bytes);
  chunks.back().part_count += parts.parts_size();
}

DatasetView& DatasetTable::LazyView::parse_parts() {
  for (const PartChunk& chunk : std::exchange(chunks, {})) merge_chunk(chunk.bytes, view.manifest);
  if (view.is_stream) view.manifest.set_partition_count(view.manifest.parts_size());
  return view;
}

const DatasetView* DatasetTable::find_partial_view(std::string_view name) const {
  const LazyView* entry = find_value(views_, name);
  return entry == nullptr ? nullptr : &entry->view;
}

ManifestPage DatasetTable::read_page(std::string_view name, uint64_t first_part_index) const {
  const LazyView& entry = *find_value(views_, name);
  const proto::Manifest& parsed = entry.view.manifest;
  ManifestPage page;
  uint64_t part_count = parsed.parts_size();
  for (uint64_t index = first_part_index, size_bytes = 0; index < part_count && size_bytes < kChunkSizeBytes;
       ++index)
    size_bytes += (*page.manifest.add_parts() = parsed.parts(static_cast<int>(index))).ByteSizeLong();
  for (const PartChunk& chunk : entry.chunks) {
    if (part_count <= first_part_index && first_part_index < part_count + chunk.part_count) {
      merge_chunk(chunk.bytes, page.manifest);
      page.manifest.mutable_parts()->DeleteSubrange(0, static_cast<int>(first_part_index - part_count));
    }
    part_count += chunk.part_count;
  }
  page.manifest.set_partition_count(entry.view.is_stream ? part_count : parsed.partition_count());
  const uint64_t end_index = first_part_index + page.manifest.parts_size();
  page.next_index = end_index < part_count ? end_index : 0;
  return page;
}

const DatasetView* DatasetTable::find_view(std::string_view name) const {
  LazyView* entry = find_value(views_, name);
  return entry == nullptr ? nullptr : &entry->parse_parts();
}

wire::PartsRecord DatasetTable::get_parts(const DatasetEntry& dataset) const {
  wire::PartsRecord parts;
  *parts.mutable_parts() = find_view(dataset.record.name())->manifest.parts();
  if (dataset.index_block) *parts.mutable_index_block() = *dataset.index_block;
  return parts;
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

void DatasetTable::extend_draft(const wire::DatasetRecord& record, const proto::Manifest& manifest) {
  Draft& draft = drafts_[record.source_id()];
  if (draft.entry.id == 0) draft.entry = {.id = context_.generate_id(), .record = record};
  wire::PartsRecord parts;
  size_t size_bytes = 0;
  for (int index = 0; index < manifest.parts_size(); ++index) {
    size_bytes += (*parts.add_parts() = manifest.parts(index)).ByteSizeLong();
    const bool is_last = index + 1 == manifest.parts_size();
    if (!is_last && size_bytes + manifest.parts(index + 1).ByteSizeLong() <= kPartsRecordSizeBytes) continue;
    context_.log.submit_mutation({.puts = {make_parts_put(draft.entry.id, draft.entry.part_count, parts)}});
    append_chunk(parts, draft.chunks);
    retain_parts(draft.entry, std::exchange(parts, {}));
    size_bytes = 0;
  }
}

void DatasetTable::delete_draft(uint64_t source_id) {
  const auto draft = drafts_.extract(source_id);
  if (!draft) return;
  const DatasetEntry& entry = draft.mapped().entry;
  stored_bytes_[entry.record.user()] -= entry.size_bytes;
  context_.log.submit_mutation({.deletes = {{.key = get_dataset_key_prefix(entry.id), .is_prefix = true}}});
  blocks_.release_retentions(entry.retention_ids);
}

DatasetEntry& DatasetTable::create_dataset(wire::DatasetRecord record, const proto::Manifest& manifest) {
  record.set_creation_time(context_.clock.get_unix_time());
  record.set_creation_running_seconds(context_.clock.get_running_seconds());
  record.set_creation_generation(context_.generation);
  record.set_verified_generation(context_.generation);
  record.set_partition_count(manifest.partition_count());
  // The parts may need several transactions. The record comes last and makes them visible.
  extend_draft(record, manifest);
  Draft draft = std::move(drafts_.extract(record.source_id()).mapped());
  DatasetEntry& dataset = entries_[record.name()] = std::move(draft.entry);
  dataset.record = record;
  dataset.last_use_time = context_.uptime;
  context_.log.submit_mutation({.puts = {make_dataset_put(dataset.id, record)}},
                               [this, dataset_id = dataset.id, record,
                                chunks = std::make_shared<std::vector<PartChunk>>(std::move(draft.chunks))] {
                                 publish_record(dataset_id, record);
                                 views_.at(record.name()).chunks = std::move(*chunks);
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
                                 blocks_.release_retentions(retention_ids);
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

void DatasetTable::store_record(DatasetEntry& dataset) {
  dataset.last_use_time = context_.uptime;
  context_.log.submit_mutation(
      {.puts = {make_dataset_put(dataset.id, dataset.record)}},
      [this, dataset_id = dataset.id, record = dataset.record] { publish_record(dataset_id, record); });
}

void DatasetTable::append_parts(DatasetEntry& dataset, wire::PartsRecord parts, Mutation mutation) {
  dataset.last_use_time = context_.uptime;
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
  dataset.last_use_time = context_.uptime;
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
        blocks_.release_retentions(old_retention_ids);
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
  for (const proto::Part& part : parts.parts())
    blocks_.set_outside_pages(to_block_key(part.block().id()), true);
  if (!parts.has_index_block()) return;
  dataset.index_block = parts.index_block();
  dataset.retention_ids.push_back(blocks_.retain_block(parts.index_block(), get_policy(dataset)));
  blocks_.set_outside_pages(to_block_key(parts.index_block().id()), true);
}

void DatasetTable::announce_change(const std::string& name, const DatasetView& view) {
  if (!announces_changes_) return;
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
  append_chunk(parts, entry.chunks);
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
  return summarize_record(dataset.id, dataset.record, dataset.record_count, dataset.size_bytes);
}

wire::DatasetSummary DatasetTable::summarize_dataset(const wire::PagedDataset& dataset) const {
  return summarize_record(dataset.dataset_id(), dataset.record(), dataset.record_count(),
                          dataset.size_bytes());
}

wire::DatasetSummary DatasetTable::summarize_record(uint64_t dataset_id, const wire::DatasetRecord& record,
                                                    uint64_t record_count, uint64_t size_bytes) const {
  wire::DatasetSummary summary;
  summary.set_name(record.name());
  summary.set_user(record.user());
  summary.set_dataset_id(dataset_id);
  summary.set_is_stream(record.is_stream());
  summary.set_is_sealed(record.state() == wire::DATASET_STATE_SEALED);
  summary.set_record_count(record_count);
  summary.set_size_bytes(size_bytes);
  summary.set_creation_time(record.creation_time());
  summary.set_age_seconds(context_.clock.compute_age_seconds(
      record.creation_time(), record.has_creation_running_seconds()
                                  ? std::optional(record.creation_running_seconds())
                                  : std::nullopt));
  *summary.mutable_attributes() = record.attributes();
  *summary.mutable_readers() = record.readers();
  return summary;
}

}  // namespace lockstep::storage
