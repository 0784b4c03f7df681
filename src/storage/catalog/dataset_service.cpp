#include "storage/catalog/dataset_service.h"

#include "common/error_message.h"
#include "storage/catalog/catalog_records.h"
#include "storage/catalog/dataset_listing.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

using Request = wire::CatalogRequest;

constexpr size_t kMaximumStreamOptionsSizeBytes = 4096;
constexpr double kMaximumIdleTimeoutSeconds = 365.0 * 24 * 3600;
/// One part must fit into a metadata transaction.
constexpr size_t kMaximumPartSizeBytes = 1'000'000;
/// For each call of advance_all_streams.
constexpr size_t kMaximumCleanupCount = 100;
/// Their deletion must fit into a metadata transaction.
constexpr int kMaximumDeletedDatasetCount = 100;

Status make_missing_dataset_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", name);
}

Status make_foreign_dataset_error(const wire::DatasetRecord& record, std::string_view user) {
  return make_error(ErrorCode::kPermissionDenied, "dataset '{}' belongs to user '{}', not to '{}'",
                    record.name(), record.user(), user);
}

Status check_expected_attribute(const wire::DatasetRecord& record, const Request& request) {
  const auto has_expected_value = [&](const wire::Attribute& attribute) {
    return attribute.key() == request.set_attribute().key() &&
           attribute.value() == request.expected_attribute_value();
  };
  if (!request.has_expected_attribute_value() ||
      std::any_of(record.attributes().begin(), record.attributes().end(), has_expected_value))
    return {};
  return make_error(ErrorCode::kAborted, "the attribute of stream '{}' differs from expected_value",
                    record.name());
}

bool is_unchanged(const wire::DatasetRecord& record, const wire::DatasetSummary& expected) {
  const auto to_map = [](const auto& attributes) {
    std::map<std::string_view, std::string_view> values;
    for (const wire::Attribute& attribute : attributes) values[attribute.key()] = attribute.value();
    return values;
  };
  return record.creation_time() == expected.creation_time() &&
         to_map(record.attributes()) == to_map(expected.attributes());
}

Status check_part_sizes(const proto::Manifest& manifest) {
  for (const proto::Part& part : manifest.parts()) {
    if (part.ByteSizeLong() <= kMaximumPartSizeBytes) continue;
    return make_error(ErrorCode::kResourceExhausted,
                      "the manifest entry of a block with {} partitions exceeds the limit of {} bytes",
                      part.section_keys_size(), kMaximumPartSizeBytes);
  }
  return {};
}

}  // namespace

Result<wire::CatalogResponse> to_response(const Status& status) {
  if (!status.ok()) return status;
  return wire::CatalogResponse();
}

void DatasetService::restore_record(const wire::CatalogRecord& record, Restoration& restoration) {
  DatasetEntry*& dataset = restoration.last_dataset;
  if (record.has_dataset()) {
    dataset = &datasets_.restore_dataset(record.dataset_id(), record.dataset());
    if (dataset->record.state() == wire::DATASET_STATE_SEALED &&
        !dataset->record.has_missing_records_error()) {
      restoration.sealed_datasets.push_back(dataset);
    } else {
      open_streams_.try_emplace(dataset->id, context_, blocks_, datasets_, *dataset);
    }
  } else if (dataset == nullptr || dataset->id != record.dataset_id()) {
    restoration.incomplete_dataset_ids.insert(record.dataset_id());
  } else if (record.has_parts()) {
    datasets_.restore_parts(*dataset, record.parts());
  } else if (OpenStream* stream = find_value(open_streams_, dataset->id)) {
    stream->restore_writer(record.writer());
  } else {
    uncleaned_stream_ids_.insert(dataset->id);
  }
}

void DatasetService::finish_restoring(const Restoration& restoration) {
  datasets_.finish_restoring(pages_.get_user_bytes());
  for (const DatasetEntry* sealed : restoration.sealed_datasets) compactor_.add_sealed_dataset(*sealed);
  // The previous leader failed while it was saving these.
  for (const uint64_t dataset_id : restoration.incomplete_dataset_ids) {
    context_.log.submit_mutation(
        {.deletes = {{.key = get_dataset_key_prefix(dataset_id), .is_prefix = true}}});
  }
}

void DatasetService::prepare_request(const Request& request, DatasetPager::Callback on_resident) {
  if (request.has_list_datasets() || request.has_watch_datasets() || request.has_get_dataset() ||
      request.delete_datasets().datasets_size() > kMaximumDeletedDatasetCount)
    return on_resident({});
  std::vector<std::string> names{request.dataset_name()};
  if (request.delete_datasets().has_unchanged_dataset())
    names.push_back(request.delete_datasets().unchanged_dataset().name());
  for (const wire::DatasetSummary& summary : request.delete_datasets().datasets())
    names.push_back(summary.name());
  use_datasets(std::move(names), std::move(on_resident));
}

void DatasetService::use_datasets(std::vector<std::string> names, DatasetPager::Callback on_resident) {
  auto mark_used = [this, names, on_resident = std::move(on_resident)](const Status& status) {
    for (const std::string& name : names) {
      if (DatasetEntry* dataset = datasets_.find_entry(name)) dataset->last_use_time = context_.uptime;
    }
    on_resident(status);
  };
  pager_.page_in(std::move(names), std::move(mark_used));
}

void DatasetService::answer_listing(const Principal& principal, const Request& request, Responder respond) {
  ListingResult result = list_datasets(datasets_, pages_, principal, request);
  if (result.missing_page == nullptr) return respond(std::move(result.response));
  pages_.load_page(*result.missing_page, [this, principal, request, respond](const Status& status) {
    status.ok() ? answer_listing(principal, request, respond) : respond(status);
  });
}

void DatasetService::describe_dataset(const Principal& principal, const Request& request, Responder respond) {
  const std::string& name = request.dataset_name();
  wire::CatalogResponse response;
  if (const DatasetEntry* dataset = datasets_.find_entry(name)) {
    *response.add_datasets() = datasets_.summarize_dataset(*dataset);
  } else if (const wire::PageInfo* info = pages_.find_covering_page(name)) {
    const wire::DatasetPage* page = pages_.find_cached_page(*info);
    if (page == nullptr) {
      return pages_.load_page(*info, [this, principal, request, respond](const Status& status) {
        status.ok() ? describe_dataset(principal, request, respond) : respond(status);
      });
    }
    if (const wire::PagedDataset* paged = find_paged_dataset(*page, name))
      *response.add_datasets() = datasets_.summarize_dataset(*paged);
  }
  if (response.datasets().empty() ||
      (request.dataset_id() != 0 && request.dataset_id() != response.datasets(0).dataset_id()))
    return respond(make_missing_dataset_error(name));
  const wire::DatasetSummary& summary = response.datasets(0);
  const Status status =
      check_read_permission(principal, name, {summary.user(), to_vector(summary.readers())});
  status.ok() ? respond(std::move(response)) : respond(status);
}

void DatasetService::handle_request(const StorageCaller& caller, const Request& request, Responder respond) {
  const std::string& name = request.dataset_name();
  if (request.has_create_stream()) return respond(to_response(create_stream(caller, request)));
  const Principal principal{caller.user, caller.is_administrator};
  if (request.has_watch_datasets()) return watches_.add_watch(principal, request, std::move(respond));
  if (request.has_list_datasets()) return answer_listing(principal, request, std::move(respond));
  if (request.has_get_dataset()) return describe_dataset(principal, request, std::move(respond));
  if (request.has_delete_datasets())
    return respond(to_response(delete_requested_datasets(principal, request.delete_datasets())));

  DatasetEntry* dataset = datasets_.find_entry(name);
  if (dataset == nullptr || (request.dataset_id() != 0 && request.dataset_id() != dataset->id)) {
    return respond(make_missing_dataset_error(name));
  }
  if (Status status = check_read_permission(principal, name, get_dataset_access(dataset->record));
      !status.ok())
    return respond(std::move(status));
  if (OpenStream* stream = find_value(open_streams_, dataset->id);
      stream != nullptr && request.has_open_dataset()) {
    return stream->wait_for_acknowledged_records(
        [this, request, respond = std::move(respond)](const Status& status) {
          status.ok() ? open_dataset(request, respond) : respond(status);
        });
  }
  if (request.has_open_dataset()) return open_dataset(request, std::move(respond));

  if (!principal.has_access_to(dataset->record.user())) {
    return respond(make_foreign_dataset_error(dataset->record, caller.user));
  }
  if (request.has_set_shared())
    return respond(to_response(datasets_.set_shared(*dataset, request.set_shared())));
  if (!request.has_delete_dataset()) return handle_stream_request(*dataset, request, std::move(respond));
  respond(to_response(delete_datasets({dataset})));
}

void DatasetService::handle_stream_request(DatasetEntry& dataset, const Request& request, Responder respond) {
  const std::string& name = dataset.record.name();
  if (!dataset.record.is_stream()) {
    return respond(make_error(ErrorCode::kInvalidArgument, "'{}' is a saved dataset, not a stream", name));
  }
  if (request.has_set_attribute()) {
    if (Status status = check_expected_attribute(dataset.record, request); !status.ok())
      return respond(std::move(status));
    return respond(to_response(datasets_.set_attribute(dataset, request.set_attribute())));
  }
  OpenStream* stream = find_value(open_streams_, dataset.id);
  if (stream == nullptr) {
    return respond(to_response(request.has_seal_stream() ? Status() : make_sealed_stream_error(name)));
  }
  // A compacted stream is sealed, and its index cannot deduplicate the records of further writers.
  if (!request.has_seal_stream() && !verify_restored_stream(dataset)) {
    return respond(
        make_error(ErrorCode::kUnavailable,
                   "stream '{}' was restored from earlier metadata, and accepts no records until the "
                   "workers with its blocks have returned",
                   name));
  }
  switch (request.request_case()) {
    case Request::kUpdateWriter:
      return respond(stream->update_writer(request.update_writer()));
    case Request::kOpenWriter:
      stream->open_writer(request.open_writer(), std::move(respond));
      return advance_stream(dataset.id);
    case Request::kSealStream:
      stream->seal_stream(std::move(respond));
      return advance_stream(dataset.id);
    default:
      return respond(make_error(ErrorCode::kInvalidArgument, "the storage request has an unknown type"));
  }
}

Status DatasetService::create_stream(const StorageCaller& caller, const Request& request) {
  const wire::CreateStream& options = request.create_stream();
  if (!(options.idle_timeout_seconds() >= 0 &&
        options.idle_timeout_seconds() <= kMaximumIdleTimeoutSeconds)) {
    return make_error(ErrorCode::kInvalidArgument, "idle_timeout is {} s, but must be between 0 and {} s",
                      options.idle_timeout_seconds(), kMaximumIdleTimeoutSeconds);
  }
  if (options.ByteSizeLong() > kMaximumStreamOptionsSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "required_labels exceed the limit of {} bytes",
                      kMaximumStreamOptionsSizeBytes);
  }
  const DatasetEntry* existing = datasets_.find_entry(request.dataset_name());
  if (existing != nullptr && existing->record.is_stream() && existing->record.user() == caller.user)
    return {};
  LOCKSTEP_RETURN_IF_ERROR(datasets_.check_new_name(request.dataset_name()));

  wire::DatasetRecord record;
  record.set_name(request.dataset_name());
  record.set_user(caller.user);
  record.set_is_stream(true);
  *record.mutable_required_labels() = options.required_labels();
  record.set_idle_timeout_seconds(options.idle_timeout_seconds());
  for (const wire::Attribute& attribute : request.initial_attributes())
    LOCKSTEP_RETURN_IF_ERROR(set_record_attribute(record, attribute));
  DatasetEntry& dataset = datasets_.create_dataset(std::move(record));
  open_streams_.try_emplace(dataset.id, context_, blocks_, datasets_, dataset);
  return {};
}

void DatasetService::save_dataset(wire::DatasetRecord record, const proto::Manifest& manifest) {
  CatalogEffects::SaveResult result{.source_id = record.source_id()};
  const DatasetEntry* existing = datasets_.find_entry(record.name());
  if (existing == nullptr || existing->record.is_stream() ||
      existing->record.source_id() != result.source_id) {
    result.status = datasets_.check_new_name(record.name());
    if (result.status.ok()) result.status = check_part_sizes(manifest);
    record.set_state(wire::DATASET_STATE_SEALED);
    if (result.status.ok())
      compactor_.add_sealed_dataset(datasets_.create_dataset(std::move(record), manifest));
  }
  datasets_.delete_draft(result.source_id);
  context_.log.submit_barrier([this, result] { context_.effects.save_results.push_back(result); });
}

Status DatasetService::append_saved_parts(const wire::DatasetRecord& record,
                                          const proto::Manifest& manifest) {
  LOCKSTEP_RETURN_IF_ERROR(check_part_sizes(manifest));
  datasets_.extend_draft(record, manifest);
  return {};
}

ManifestPage DatasetService::read_manifest(std::string_view name,
                                           std::optional<uint64_t> first_part_index) const {
  const DatasetEntry* dataset = find_value(datasets_.get_entries(), name);
  const DatasetView& view = *datasets_.find_partial_view(name);
  // The pages of one read must come from one manifest.
  const bool is_final = view.is_sealed && dataset != nullptr && dataset->id == view.dataset_id &&
                        !needs_compaction(*dataset, context_.options);
  if (first_part_index && (is_final || *first_part_index > 0))
    return datasets_.read_page(name, *first_part_index);
  return {datasets_.find_view(name)->manifest};
}

void DatasetService::open_dataset(const Request& request, Responder respond) {
  const std::string& name = request.dataset_name();
  auto send_manifest = [this, name, request, respond = std::move(respond)](const Status& status) {
    if (!status.ok()) return respond(status);
    const DatasetView* view = datasets_.find_partial_view(name);
    if (view == nullptr || (request.dataset_id() != 0 && request.dataset_id() != view->dataset_id))
      return respond(make_missing_dataset_error(name));
    if (!view->error.ok() && !request.accepts_data_loss()) return respond(view->error);
    wire::CatalogResponse response;
    if (!view->error.ok()) *response.mutable_data_loss() = to_proto(view->error);
    ManifestPage page = read_manifest(
        name, request.has_first_part_index() ? std::optional(request.first_part_index()) : std::nullopt);
    response.set_dataset_id(view->dataset_id);
    response.set_next_part_index(page.next_index);
    blocks_.fill_locations(*response.mutable_manifest() = std::move(page.manifest));
    collector_.lease_manifest(response.manifest());
    respond(std::move(response));
  };
  // After the barrier, the view includes everything that preceded the request.
  context_.log.submit_barrier([this, name, send_manifest] { use_datasets({name}, send_manifest); });
}

Status DatasetService::delete_requested_datasets(const Principal& principal,
                                                 const wire::DeleteDatasets& request) {
  if (request.datasets_size() > kMaximumDeletedDatasetCount) {
    return make_error(ErrorCode::kInvalidArgument, "cannot delete {} datasets at once; the limit is {}",
                      request.datasets_size(), kMaximumDeletedDatasetCount);
  }
  if (const wire::DatasetSummary& expected = request.unchanged_dataset(); request.has_unchanged_dataset()) {
    const DatasetEntry* dataset = datasets_.find_entry(expected.name());
    if (dataset == nullptr || !get_dataset_access(dataset->record).permits_reading(principal) ||
        !is_unchanged(dataset->record, expected))
      return make_error(ErrorCode::kAborted, "dataset '{}' has changed since it was read", expected.name());
  }
  std::vector<DatasetEntry*> datasets;
  for (const wire::DatasetSummary& summary : request.datasets()) {
    DatasetEntry* dataset = datasets_.find_entry(summary.name());
    if (dataset == nullptr || dataset->id != summary.dataset_id() || contains_value(datasets, dataset))
      continue;
    if (!principal.has_access_to(dataset->record.user()))
      return make_foreign_dataset_error(dataset->record, principal.user);
    datasets.push_back(dataset);
  }
  return datasets.empty() ? Status() : delete_datasets(datasets);
}

Status DatasetService::delete_datasets(const std::vector<DatasetEntry*>& datasets) {
  for (const DatasetEntry* dataset : datasets) {
    const std::optional<JobId> job_id = datasets_.find_pinning_job(dataset->record.name());
    if (job_id && dataset->record.state() == wire::DATASET_STATE_SEALED) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "dataset '{}' cannot be deleted until job {} has ended", dataset->record.name(),
                        *job_id);
    }
  }
  std::vector<std::pair<decltype(open_streams_)::node_type, Status>> streams;
  for (const DatasetEntry* dataset : datasets) {
    streams.emplace_back(open_streams_.extract(dataset->id),
                         make_missing_dataset_error(dataset->record.name()));
    recovering_stream_ids_.erase(dataset->id);
    compaction_recovery_.remove_dataset(dataset->id);
  }
  datasets_.delete_datasets(datasets);
  for (const auto& [stream, error] : streams) {
    if (stream) stream.mapped().abandon_stream(error);
  }
  return {};
}

bool DatasetService::is_sealing(const std::string& name) {
  const DatasetEntry* dataset = datasets_.find_entry(name);
  return dataset != nullptr && dataset->record.state() == wire::DATASET_STATE_SEALING;
}

void DatasetService::handle_fenced_segment(WorkerId worker_id, const wire::FencedSegment& answer) {
  if (OpenStream* stream = find_value(open_streams_, answer.id().writer_id())) {
    stream->handle_fenced_segment(worker_id, answer);
  }
}

void DatasetService::advance_all_streams() {
  for (size_t count = 0; count < kMaximumCleanupCount && !uncleaned_stream_ids_.empty(); ++count) {
    const uint64_t dataset_id = uncleaned_stream_ids_.extract(uncleaned_stream_ids_.begin()).value();
    context_.log.submit_mutation({.deletes = {make_writers_deletion(dataset_id)}});
  }
  compaction_recovery_.retry_candidates();
  verify_pinned_streams();
  compactor_.advance_compactions();
  pager_.page_out_if_due();
  for (auto entry = open_streams_.begin(); entry != open_streams_.end();) advance_stream((entry++)->first);
}

void DatasetService::advance_recovering_streams() {
  for (const uint64_t dataset_id : to_vector(recovering_stream_ids_)) advance_stream(dataset_id);
}

bool DatasetService::verify_restored_stream(DatasetEntry& dataset) {
  if (dataset.record.verified_generation() == context_.generation) return true;
  // A compaction deletes the blocks of all sealed and open segments.
  const OpenStream* stream = find_value(open_streams_, dataset.id);
  if (stream != nullptr && stream->lacks_segment_replicas()) return false;
  if (!dataset.index_block &&
      !std::ranges::all_of(dataset.retention_ids, std::bind_front(&BlockTable::is_readable, &blocks_)))
    return false;
  dataset.record.set_verified_generation(context_.generation);
  datasets_.store_record(dataset);
  return true;
}

void DatasetService::verify_pinned_streams() {
  if (context_.generation == 0) return;
  for (const auto& [name, job_id] : datasets_.get_pins()) {
    DatasetEntry* dataset = datasets_.find_entry(name);
    if (dataset != nullptr && dataset->record.is_stream()) verify_restored_stream(*dataset);
  }
}

void DatasetService::close_stream(const DatasetEntry& dataset) {
  const auto stream = open_streams_.extract(dataset.id);
  if (!stream) return;
  recovering_stream_ids_.erase(dataset.id);
  uncleaned_stream_ids_.insert(dataset.id);
  stream.mapped().abandon_stream(make_sealed_stream_error(dataset.record.name()));
}

void DatasetService::advance_stream(uint64_t dataset_id) {
  OpenStream& stream = open_streams_.at(dataset_id);
  stream.advance_stream();
  if (stream.has_recovery()) {
    recovering_stream_ids_.insert(dataset_id);
  } else {
    recovering_stream_ids_.erase(dataset_id);
  }
  if (!stream.is_sealed() || stream.has_missing_records()) return;
  if (stream.has_writer_records()) uncleaned_stream_ids_.insert(dataset_id);
  compactor_.add_sealed_dataset(stream.get_dataset());
  open_streams_.erase(dataset_id);
}

}  // namespace lockstep::storage
