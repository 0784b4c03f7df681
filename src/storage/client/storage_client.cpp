#include "storage/client/storage_client.h"

#include <thread>

#include "common/error_message.h"
#include "common/random.h"
#include "storage/client/manifest_reader.h"
#include "storage/client/stream_writer.h"
#include "storage/format/block_grant.h"
#include "storage/format/containers.h"
#include "storage/format/manifest_pages.h"
#include "storage/format/stream_limits.h"
#include "storage/transfer/replicated_write.h"

namespace lockstep::storage {
namespace {

/// A worker's report of a new replica, or its inventory for a new leader, can arrive after a lookup.
constexpr Duration kUploadLookupInterval = std::chrono::milliseconds(50);
constexpr int kUploadLookupCount = 300;

wire::CatalogRequest make_dataset_request(std::string_view name) {
  wire::CatalogRequest request;
  request.set_dataset_name(std::string(name));
  return request;
}

DatasetInfo to_dataset_info(const wire::DatasetSummary& summary) {
  DatasetInfo info{.name = summary.name(),
                   .user = summary.user(),
                   .is_stream = summary.is_stream(),
                   .is_sealed = summary.is_sealed(),
                   .record_count = summary.record_count(),
                   .size_bytes = summary.size_bytes(),
                   .creation_time = summary.creation_time(),
                   .readers = to_vector(summary.readers()),
                   .age_seconds = summary.age_seconds()};
  for (const wire::Attribute& attribute : summary.attributes())
    info.attributes[attribute.key()] = attribute.value();
  return info;
}

void add_attributes(const std::map<std::string, std::string>& values,
                    google::protobuf::RepeatedPtrField<wire::Attribute>& attributes) {
  for (const auto& [key, value] : values) {
    wire::Attribute& attribute = *attributes.Add();
    attribute.set_key(key);
    attribute.set_value(value);
  }
}

class BlockingClient final : public StorageClient {
 public:
  BlockingClient(EventLoop& loop, StorageClientOptions options) : loop_(loop) {
    run_on_loop(loop_, [&] { session_.emplace(loop_, std::move(options)); });
  }

  ~BlockingClient() override {
    session_->release_leases();
    run_on_loop(loop_, [this] { session_.reset(); });
  }

  Result<UploadedBlock> upload_block(ByteSpan bytes,
                                     const std::vector<std::string>& required_labels) override {
    // The lease precedes the first replica, which would otherwise be garbage.
    const std::string secret = generate_random_bytes(kUploadSecretSizeBytes);
    const uint64_t writer_id = derive_upload_writer_id(secret);
    UploadedBlock upload{.lease = session_->acquire_lease({writer_id}, required_labels)};
    LOCKSTEP_RETURN_IF_ERROR(session_->renew_leases());

    wire::CatalogRequest request;
    request.mutable_lookup()->mutable_targets()->mutable_required_labels()->Add(required_labels.begin(),
                                                                                required_labels.end());
    LOCKSTEP_ASSIGN_OR_RETURN(const wire::CatalogResponse response, session_->execute_request(request));
    const wire::TargetList& targets = response.lookup_result().targets();

    // A stalled target's connection can refer to the bytes after this call has returned.
    const Payload copy = make_payload(std::string(to_string_view(bytes)));
    const BlockWrite write{writer_id,       {copy.bytes},
                           copy.owner,      targets.replication_factor(),
                           required_labels, /*is_checkpoint=*/false,
                           secret};
    PendingOperation operation;
    auto block = start_on_loop<Result<proto::BlockRef>>(loop_, [&](const auto& on_written) {
      TransferContext& context = session_->get_context();
      context.cached_targets[required_labels] = {targets, TimePoint::max()};
      operation = write_replicated_block(context, write, on_written);
    });
    block.wait();
    run_on_loop(loop_, [&] { operation.reset(); });
    LOCKSTEP_ASSIGN_OR_RETURN(upload.block, block.get());
    return upload;
  }

  Result<std::optional<UploadedBlock>> reuse_block(const proto::BlockRef& block) override {
    // The lease precedes the lookup, so a block that the lookup finds is not deleted afterwards.
    const std::optional<UploadedBlock> upload{{block, session_->acquire_lease({block.id().writer_id()})}};
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_readable, is_block_readable(block));
    return is_readable ? upload : std::nullopt;
  }

  Result<bool> is_block_readable(const proto::BlockRef& block) override {
    LOCKSTEP_RETURN_IF_ERROR(session_->renew_leases());
    wire::CatalogRequest request;
    *request.mutable_lookup()->mutable_locations()->add_parts()->mutable_block() = block;
    LOCKSTEP_ASSIGN_OR_RETURN(const wire::CatalogResponse response, session_->execute_request(request));
    return !response.lookup_result().locations().workers().empty();
  }

  Status confirm_uploads(const std::vector<proto::BlockRef>& blocks) override {
    if (blocks.empty()) return {};
    LOCKSTEP_RETURN_IF_ERROR(session_->renew_leases());
    wire::CatalogRequest request;
    for (const proto::BlockRef& block : blocks)
      *request.mutable_lookup()->mutable_locations()->add_parts()->mutable_block() = block;
    for (int lookup_count = 1;; ++lookup_count) {
      LOCKSTEP_ASSIGN_OR_RETURN(const wire::CatalogResponse response, session_->execute_request(request));
      const auto& conditions = response.lookup_result().conditions();
      const auto missing = std::ranges::find_if(conditions, &wire::BlockCondition::has_location_error);
      if (missing == conditions.end()) return {};
      if (lookup_count == kUploadLookupCount) {
        return make_error(ErrorCode::kUnavailable, "an upload has expired or its workers are lost: {}",
                          missing->location_error().message());
      }
      std::this_thread::sleep_for(kUploadLookupInterval);
    }
  }

  void extend_lease(const UploadedBlock& upload, Duration duration) override {
    loop_.post([this, lease = upload.lease, duration] { session_->hold_lease(lease, duration); });
  }

  std::unique_ptr<RecordReader> open_manifest(proto::Manifest manifest) override {
    return open_manifest_reader(*session_, std::move(manifest), "the job's output");
  }

  void prepare_connections(std::vector<proto::WorkerAddress> workers) override {
    loop_.post([this, workers = std::move(workers)] { session_->prepare_connections(workers); });
  }

  Result<std::unique_ptr<RecordReader>> open_dataset(std::string_view name) override {
    LOCKSTEP_ASSIGN_OR_RETURN(proto::Manifest manifest, fetch_manifest(name, nullptr));
    return open_manifest_reader(*session_, std::move(manifest), fmt::format("dataset '{}'", name));
  }

  Result<std::unique_ptr<RecordReader>> open_intact_records(
      std::string_view name, std::function<void(const Status&)> handle_loss) override {
    LOCKSTEP_ASSIGN_OR_RETURN(proto::Manifest manifest, fetch_manifest(name, handle_loss));
    return open_manifest_reader(*session_, std::move(manifest), fmt::format("dataset '{}'", name),
                                std::move(handle_loss));
  }

  Result<DatasetInfo> get_dataset(std::string_view name) override {
    LOCKSTEP_ASSIGN_OR_RETURN(const wire::DatasetSummary summary, get_summary(name));
    return to_dataset_info(summary);
  }

  Result<std::vector<DatasetInfo>> list_datasets(std::string_view name_prefix,
                                                 uint32_t newest_count) override {
    wire::ListingPage query;
    query.set_newest_count(newest_count);
    return collect_listing(name_prefix, query);
  }

  Result<std::vector<DatasetInfo>> list_oldest_datasets(std::string_view name_prefix, uint32_t count,
                                                        double minimum_creation_time) override {
    if (count == 0) return std::vector<DatasetInfo>();
    wire::ListingPage query;
    query.set_oldest_count(count);
    query.set_minimum_creation_time(minimum_creation_time);
    return collect_listing(name_prefix, query);
  }

  Result<uint64_t> sum_dataset_sizes(std::string_view name_prefix) override {
    wire::ListingPage query;
    query.set_sums_sizes(true);
    uint64_t size_bytes = 0;
    LOCKSTEP_RETURN_IF_ERROR(visit_listing(name_prefix, query, [&](const wire::CatalogResponse& response) {
      size_bytes += response.total_size_bytes();
    }));
    return size_bytes;
  }

  Result<DatasetChanges> wait_for_dataset_changes(std::string_view name_prefix, DatasetCursor cursor,
                                                  Duration timeout, bool needs_deletions) override {
    const TimePoint start_time = Clock::now();
    while (true) {
      const Duration remaining_time =
          std::clamp(timeout - (Clock::now() - start_time), {}, kMaximumWatchDuration);
      LOCKSTEP_ASSIGN_OR_RETURN(DatasetChanges changes, poll_changes(name_prefix, cursor, remaining_time));
      if (changes.is_full_listing) {
        wire::ListingPage query;
        query.set_page_out_count(needs_deletions ? 0 : cursor.page_out_count);
        LOCKSTEP_ASSIGN_OR_RETURN(changes.datasets, collect_listing(name_prefix, query));
        changes.is_full_listing = needs_deletions;
        return changes;
      }
      if (!changes.datasets.empty() || !changes.deleted_names.empty() ||
          Clock::now() - start_time >= timeout) {
        return changes;
      }
      cursor = changes.next_cursor;
    }
  }

  Status set_dataset_shared(std::string_view name, std::string_view user, bool is_shared) override {
    wire::CatalogRequest request = make_dataset_request(name);
    request.mutable_set_shared()->set_user(std::string(user));
    request.mutable_set_shared()->set_is_shared(is_shared);
    return session_->execute_request_once(std::move(request));
  }

  Status delete_dataset(std::string_view name) override {
    // With the identifier, a repeated request cannot delete a newer dataset of the same name.
    LOCKSTEP_ASSIGN_OR_RETURN(const wire::DatasetSummary summary, get_summary(name));
    wire::CatalogRequest request = make_dataset_request(name);
    request.set_dataset_id(summary.dataset_id());
    request.set_delete_dataset(true);
    const Status status = session_->execute_request(request).status();
    return status.code() == ErrorCode::kNotFound ? Status() : status;
  }

  Status delete_datasets(const std::vector<std::string>& names,
                         const DatasetInfo* unchanged_dataset) override {
    wire::CatalogRequest request;
    wire::DeleteDatasets& deletion = *request.mutable_delete_datasets();
    if (unchanged_dataset != nullptr) {
      wire::DatasetSummary& expected = *deletion.mutable_unchanged_dataset();
      expected.set_name(unchanged_dataset->name);
      expected.set_creation_time(unchanged_dataset->creation_time);
      add_attributes(unchanged_dataset->attributes, *expected.mutable_attributes());
    }
    for (const std::string& name : names) {
      const Result<wire::DatasetSummary> summary = get_summary(name);
      if (summary.status().code() == ErrorCode::kNotFound) continue;
      LOCKSTEP_RETURN_IF_ERROR(summary.status());
      wire::DatasetSummary& dataset = *deletion.add_datasets();
      dataset.set_name(name);
      dataset.set_dataset_id(summary->dataset_id());
    }
    return session_->execute_request(request).status();
  }

  Status create_stream(std::string_view name, const StreamOptions& options) override {
    wire::CatalogRequest request = make_dataset_request(name);
    wire::CreateStream& stream = *request.mutable_create_stream();
    stream.mutable_required_labels()->Add(options.required_labels.begin(), options.required_labels.end());
    stream.set_idle_timeout_seconds(to_seconds(options.idle_timeout));
    add_attributes(options.attributes, *request.mutable_initial_attributes());
    return session_->execute_request_once(std::move(request));
  }

  Result<std::unique_ptr<StreamWriter>> open_stream_writer(std::string_view name,
                                                           const StreamWriterOptions& options) override {
    return writers_.open_writer(*session_, name, options);
  }

  Status set_stream_attribute(std::string_view name, std::string_view key, std::string_view value,
                              std::optional<std::string_view> expected_value) override {
    wire::CatalogRequest request = make_dataset_request(name);
    request.mutable_set_attribute()->set_key(std::string(key));
    request.mutable_set_attribute()->set_value(std::string(value));
    if (expected_value) request.set_expected_attribute_value(std::string(*expected_value));
    return session_->execute_request_once(std::move(request));
  }

  Status seal_stream(std::string_view name) override {
    LOCKSTEP_RETURN_IF_ERROR(writers_.close_writers(name));
    wire::CatalogRequest request = make_dataset_request(name);
    request.set_seal_stream(true);
    return session_->execute_request_once(std::move(request));
  }

  Status set_worker_draining(uint32_t worker_id, bool is_draining) override {
    wire::CatalogRequest request;
    request.mutable_set_draining()->set_worker_id(worker_id);
    request.mutable_set_draining()->set_is_draining(is_draining);
    return session_->execute_request_once(std::move(request));
  }

 private:
  /// Without `handle_loss`, a stream that lacks records is an error.
  Result<proto::Manifest> fetch_manifest(std::string_view name,
                                         const std::function<void(const Status&)>& handle_loss) {
    wire::CatalogRequest request = make_dataset_request(name);
    request.set_open_dataset(true);
    request.set_accepts_data_loss(handle_loss != nullptr);
    request.set_first_part_index(0);
    ManifestAssembler assembler;
    do {
      LOCKSTEP_ASSIGN_OR_RETURN(wire::CatalogResponse response, session_->execute_request(request));
      if (response.has_data_loss() && request.first_part_index() == 0)
        handle_loss(to_status(response.data_loss()));
      assembler.add_page(std::move(*response.mutable_manifest()));
      request.set_dataset_id(response.dataset_id());
      request.set_first_part_index(response.next_part_index());
    } while (request.first_part_index() != 0);
    return assembler.take_manifest();
  }

  Status visit_listing(std::string_view name_prefix, const wire::ListingPage& query,
                       const std::function<void(const wire::CatalogResponse&)>& visit_response) {
    wire::CatalogRequest request = make_dataset_request(name_prefix);
    request.set_list_datasets(true);
    std::string& first_name = *(*request.mutable_listing_page() = query).mutable_first_name();
    do {
      LOCKSTEP_ASSIGN_OR_RETURN(const wire::CatalogResponse response, session_->execute_request(request));
      visit_response(response);
      first_name = response.next_name();
    } while (!first_name.empty());
    return {};
  }

  Result<std::vector<DatasetInfo>> collect_listing(std::string_view name_prefix,
                                                   const wire::ListingPage& query) {
    std::vector<DatasetInfo> datasets;
    LOCKSTEP_RETURN_IF_ERROR(visit_listing(name_prefix, query, [&](const wire::CatalogResponse& response) {
      std::ranges::transform(response.datasets(), std::back_inserter(datasets), to_dataset_info);
      if (query.newest_count() > 0)
        keep_greatest(datasets, query.newest_count(), &DatasetInfo::creation_time);
      if (query.oldest_count() > 0)
        keep_greatest(datasets, query.oldest_count(),
                      [](const DatasetInfo& info) { return -info.creation_time; });
    }));
    return datasets;
  }

  Result<DatasetChanges> poll_changes(std::string_view name_prefix, DatasetCursor cursor, Duration timeout) {
    wire::CatalogRequest request = make_dataset_request(name_prefix);
    wire::WatchDatasets& watch = *request.mutable_watch_datasets();
    watch.mutable_cursor()->set_epoch(cursor.epoch);
    watch.mutable_cursor()->set_change_count(cursor.change_count);
    watch.set_timeout_milliseconds(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
    LOCKSTEP_ASSIGN_OR_RETURN(const wire::CatalogResponse response, session_->execute_request(request));
    DatasetChanges changes{
        .deleted_names = to_vector(response.deleted_names()),
        .is_full_listing = response.needs_listing(),
        .next_cursor = {response.next_cursor().epoch(), response.next_cursor().change_count(),
                        response.next_cursor().page_out_count()}};
    for (const wire::DatasetSummary& summary : response.datasets())
      changes.datasets.push_back(to_dataset_info(summary));
    return changes;
  }

  Result<wire::DatasetSummary> get_summary(std::string_view name) {
    wire::CatalogRequest request = make_dataset_request(name);
    request.set_get_dataset(true);
    LOCKSTEP_ASSIGN_OR_RETURN(const wire::CatalogResponse response, session_->execute_request(request));
    if (response.datasets().empty())
      return make_error(ErrorCode::kInternal, "the coordinator sent no dataset");
    return response.datasets(0);
  }

  EventLoop& loop_;
  std::optional<ClientSession> session_;
  StreamWriterSet writers_;
};

}  // namespace
}  // namespace lockstep::storage

namespace lockstep {

std::unique_ptr<StorageClient> StorageClient::create(EventLoop& loop, StorageClientOptions options) {
  return std::make_unique<storage::BlockingClient>(loop, std::move(options));
}

}  // namespace lockstep
