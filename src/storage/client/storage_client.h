// A client's access to blocks, datasets and streams.
#pragma once

#include "lockstep/records.h"
#include "lockstep/stream.h"
#include "net/event_loop.h"
#include "proto/common.pb.h"
#include "proto/storage.pb.h"

namespace lockstep {

struct StorageClientOptions {
  using ResponseCallback = std::function<void(Result<proto::StorageResponse>)>;

  std::string data_key;
  /// Sends a request to the leader, and repeats it across failovers until its timeout. It is called on the
  /// loop's thread, and calls the callback once, later, on that thread.
  std::function<void(proto::StorageRequest, ResponseCallback)> send_request;
};

struct UploadedBlock {
  proto::BlockRef block;
  /// The cluster keeps the block while a copy of this exists and the client renews it, or a job retains it.
  std::shared_ptr<const void> lease;
};

/// Thread-safe. Every call blocks, the destructor included, so none is made on the loop's thread. `loop` runs
/// until the client is destroyed; readers and writers are destroyed before it. lockstep::Client documents
/// the calls that it forwards.
class StorageClient {
 public:
  static std::unique_ptr<StorageClient> create(EventLoop& loop, StorageClientOptions options);
  virtual ~StorageClient() = default;

  /// Stores `bytes` with the cluster's replication factor, on workers that have all `required_labels`.
  virtual Result<UploadedBlock> upload_block(ByteSpan bytes,
                                             const std::vector<std::string>& required_labels) = 0;
  /// Whether `block` has a reachable replica.
  virtual Result<bool> is_block_readable(const proto::BlockRef& block) = 0;
  /// Renews the leases, and fails if one of the uploaded `blocks` was deleted or has no reachable replica.
  virtual Status confirm_uploads(const std::vector<proto::BlockRef>& blocks) = 0;
  /// Leases an earlier upload again. Returns nothing if it was deleted or has no reachable replica.
  virtual Result<std::optional<UploadedBlock>> reuse_block(const proto::BlockRef& block) = 0;
  /// Holds a copy of `upload.lease` for `duration`. Does not block.
  virtual void extend_lease(const UploadedBlock& upload, Duration duration) = 0;
  /// Reads the records of `manifest` in partition order, and holds a lease on its blocks meanwhile.
  virtual std::unique_ptr<RecordReader> open_manifest(proto::Manifest manifest) = 0;
  /// Opens, or keeps open, a connection to each of `workers`. Does not block.
  virtual void prepare_connections(std::vector<proto::WorkerAddress> workers) = 0;

  virtual Result<std::unique_ptr<RecordReader>> open_dataset(std::string_view name) = 0;
  virtual Result<std::unique_ptr<RecordReader>> open_intact_records(
      std::string_view name, std::function<void(const Status&)> handle_loss) = 0;
  virtual Result<DatasetInfo> get_dataset(std::string_view name) = 0;
  virtual Result<std::vector<DatasetInfo>> list_datasets(std::string_view name_prefix,
                                                         uint32_t newest_count = 0) = 0;
  virtual Result<DatasetChanges> wait_for_dataset_changes(std::string_view name_prefix, DatasetCursor cursor,
                                                          Duration timeout, bool needs_deletions = true) = 0;
  virtual Result<std::vector<DatasetInfo>> list_oldest_datasets(std::string_view name_prefix, uint32_t count,
                                                                double minimum_creation_time) = 0;
  virtual Result<uint64_t> sum_dataset_sizes(std::string_view name_prefix) = 0;
  virtual Status set_dataset_shared(std::string_view name, std::string_view user, bool is_shared) = 0;
  virtual Status delete_dataset(std::string_view name) = 0;
  virtual Status delete_datasets(const std::vector<std::string>& names,
                                 const DatasetInfo* unchanged_dataset = nullptr) = 0;

  virtual Status create_stream(std::string_view name, const StreamOptions& options) = 0;
  virtual Result<std::unique_ptr<StreamWriter>> open_stream_writer(std::string_view name,
                                                                   const StreamWriterOptions& options) = 0;
  virtual Status set_stream_attribute(std::string_view name, std::string_view key, std::string_view value,
                                      std::optional<std::string_view> expected_value = std::nullopt) = 0;
  virtual Status seal_stream(std::string_view name) = 0;

  virtual Status set_worker_draining(uint32_t worker_id, bool is_draining) = 0;
};

}  // namespace lockstep
