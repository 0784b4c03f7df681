// The leading coordinator's view of stored data. A deterministic state machine that performs no I/O.
#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "common/identifiers.h"
#include "common/principal.h"
#include "health/health_state.h"
#include "metadata/transaction_writer.h"
#include "proto/common.pb.h"
#include "proto/storage.pb.h"

namespace lockstep {

/// The catalog owns the metadata keys with this prefix.
inline constexpr std::string_view kStorageKeyPrefix = "storage/";

/// Identifies one call of retain_manifest. Nonzero, and valid only in the catalog that returned it.
using RetentionId = Identifier<struct RetentionTag>;

struct CatalogOptions {
  uint64_t seed = 0;                       ///< Random, and different for each leader.
  double unix_time_seconds = 0;            ///< The wall-clock time at the `now` of StorageCatalog::load.
  uint32_t replication_factor = 3;         ///< Saved datasets and uploads.
  uint32_t stream_replication_factor = 3;  ///< Streams.
  /// The replicas of a disconnected worker are replaced after this time.
  Duration repair_delay = std::chrono::seconds(10);
  /// A new leader deletes nothing for this time, in which workers report their attempts.
  Duration deletion_delay = std::chrono::seconds(10);
  /// The oldest fragmented datasets are compacted while all of them together have more blocks than this.
  uint64_t compaction_block_count = 20'000;
  double compaction_bytes_per_second = 100e6;  ///< Of the whole cluster, before replication. 0: never.
  /// Beyond this many datasets in memory, sealed ones that were unused for the duration are paged out.
  uint64_t resident_dataset_count = 1000;
  Duration resident_dataset_duration = std::chrono::seconds(30);
  std::string data_key;  ///< Signs the grants of blocks.
};

struct ReplicationPolicy {
  uint32_t replication_factor = 0;  ///< 0: recomputable data, which is neither fsynced nor repaired.
  std::vector<std::string> required_labels;
};

/// The origin of a StorageRequest.
struct StorageCaller {
  uint64_t connection_id = 0;  ///< This and `request_id` are copied to the response.
  uint64_t request_id = 0;
  uint64_t session_id = 0;
  std::string user;
  bool is_administrator = false;
};

/// Who may read a dataset. Only its owner and administrators may change it.
struct DatasetAccess {
  std::string owner;
  std::vector<std::string> readers;  ///< "*" stands for all users.

  bool permits_reading(const Principal& principal) const {
    return principal.has_access_to(owner) || std::ranges::any_of(readers, [&](const std::string& reader) {
             return reader == "*" || reader == principal.user;
           });
  }
};

/// The space for replicas on one worker, which its quota and its file system limit.
struct StorageSpace {
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
};

/// A stream or saved dataset. It shows only durable state.
struct DatasetView {
  uint64_t dataset_id = 0;  ///< Differs from that of a deleted dataset with the same name.
  uint64_t source_id = 0;   ///< The argument of save_dataset.
  bool is_stream = false;
  bool is_sealed = false;
  DatasetAccess access;
  /// Without locations. A stream's manifest only grows: part i is a sealed segment with section key i.
  proto::Manifest manifest;
  Status error;             ///< kDataLoss while no replica of an open segment has its acknowledged records.
  std::string wait_reason;  ///< Set while the segments of a failed writer cannot be recovered. Not durable.
  /// A job may read a stream only if this is the current generation. Otherwise the manifest was restored, and
  /// that of a later compaction may still replace it. The catalog verifies pinned streams.
  uint64_t verified_generation = 0;
  uint64_t adoption_generation = 0;  ///< In which that replacement has happened.
};

struct ManifestPage {
  proto::Manifest manifest;
  uint64_t next_index = 0;  ///< 0 after the last page.
};

struct AttributedStream {
  std::string name;
  double creation_time = 0;
  uint64_t record_count = 0;
  std::map<std::string, std::string> attributes;
};

struct AttributedStreamPage {
  std::vector<AttributedStream> streams;
  std::string next_name;  ///< The first name of the next page, or empty.
};

struct CatalogEffects {
  struct Command {
    WorkerId worker_id;
    proto::StorageCommand command;
  };
  struct Response {
    uint64_t connection_id = 0;
    uint64_t request_id = 0;
    proto::StorageResponse response;
  };
  struct SaveResult {
    uint64_t source_id = 0;
    Status status;
  };

  std::vector<Command> commands;
  std::vector<Response> responses;
  std::vector<RetentionId> changed_retentions;  ///< is_readable or is_durable may have changed.
  std::vector<std::string> changed_datasets;    ///< Created, grown, sealed, failed or deleted.
  std::vector<SaveResult> save_results;
};

enum class DrainState { kNone, kDraining, kDrained };

/// One instance serves one epoch. The owner calls take_effects after each group of other calls.
class StorageCatalog {
 public:
  /// Ignores the entries of `snapshot` outside kStorageKeyPrefix. Before the first advance_time, the owner
  /// adds every unfenced writer and retains every manifest that its own durable records name.
  /// The owner executes the transactions of `writer`, which must outlive the catalog.
  static Result<std::unique_ptr<StorageCatalog>> load(const CatalogOptions& options,
                                                      const MetadataSnapshot& snapshot,
                                                      TransactionWriter& writer, TimePoint now);
  virtual ~StorageCatalog() = default;

  /// Call about every 100 ms.
  virtual void advance_time(TimePoint now) = 0;
  /// Processes a bounded part of the inventories and releases that wait. advance_time does so too.
  virtual void run_backlog_step() = 0;
  virtual bool has_backlog() const = 0;
  /// Cheap when there are no effects.
  virtual CatalogEffects take_effects() = 0;
  virtual void handle_request(const StorageCaller& caller, const proto::StorageRequest& request) = 0;
  /// Shortens the leases that were last renewed on the connection.
  virtual void handle_connection_closed(uint64_t connection_id) = 0;

  /// Call for each worker of the previous leader that was not lost. It can be drained before it registers.
  virtual void expect_worker(WorkerId worker_id) = 0;
  /// Call for each accepted RegisterWorker. The worker's inventory follows through handle_report.
  virtual void connect_worker(const proto::WorkerAddress& address, std::vector<std::string> labels) = 0;
  /// New replicas and reads go to the healthiest workers. The state outlasts the worker's connections.
  virtual void set_worker_health(WorkerId worker_id, HealthState health) = 0;
  /// The worker is lost: its replicas are unreadable until it has registered again, and not durable until it
  /// has then verified them.
  virtual void disconnect_worker(WorkerId worker_id) = 0;
  virtual void handle_report(WorkerId worker_id, const proto::StorageReport& report) = 0;
  /// Whether the worker has reported all its blocks since connect_worker.
  virtual bool has_inventory(WorkerId worker_id) const = 0;
  /// Returns the connected workers whose disks fail or hang.
  virtual const std::map<WorkerId, Status>& get_disk_errors() const = 0;
  /// Durable, and set by a client's request. Only a worker with kNone gets new work.
  virtual DrainState get_drain_state(WorkerId worker_id) const = 0;

  /// While `is_suspended`, no block is deleted as garbage.
  virtual void set_deletion_suspended(bool is_suspended) = 0;
  /// Call before the first report if an operator has ever accepted the loss of writes, which increases
  /// `generation`. A dataset whose compaction was lost then gets the merged blocks.
  virtual void set_generation(uint64_t generation) = 0;
  /// Protects the blocks of an attempt that were never retained. Call before launching the attempt.
  /// Those that it has completed are repaired according to `policy`.
  virtual void add_writer(uint64_t writer_id, const ReplicationPolicy& policy = {}) = 0;
  /// Call once no further block of the attempt can be published: it is durably fenced or has been retained.
  virtual void remove_writer(uint64_t writer_id) = 0;

  /// Keeps the blocks of `manifest` and maintains their replicas. Several retentions may share a block.
  /// BlockRef.worker_ids count as locations until those workers deny it, so new output is readable at once.
  virtual RetentionId retain_manifest(const proto::Manifest& manifest, const ReplicationPolicy& policy) = 0;
  /// Call once no durable record names the manifest. Blocks without a retention or lease are then deleted,
  /// even if their attempt is still a writer.
  virtual void release_manifest(RetentionId retention_id) = 0;
  /// Whether every block has a replica on a connected worker. Constant time.
  virtual bool is_readable(RetentionId retention_id) const = 0;
  /// Whether every block is fsynced in replication_factor failure domains. To make task output durable,
  /// retain it again with a nonzero factor, which starts the copies at once, and wait for this.
  virtual bool is_durable(RetentionId retention_id) const = 0;
  /// Starts the copies that is_durable needs at once, without the repair delay and the rate limit.
  virtual void expedite_repair(RetentionId retention_id) = 0;
  /// Whether a worker is copying one of the blocks.
  virtual bool is_being_copied(RetentionId retention_id) const = 0;
  /// Names an unreadable block and its last known holders. Empty if is_readable.
  virtual std::string describe_unreadable_block(RetentionId retention_id) const = 0;
  /// Replaces every BlockRef.worker_ids and Manifest.workers with the current locations.
  virtual void fill_locations(proto::Manifest& manifest) const = 0;
  /// Keeps the blocks of a manifest that is sent to a client, until its StorageClient takes over the lease.
  virtual void lease_manifest(const proto::Manifest& manifest) = 0;

  /// Calls `on_resident` when none of `names` is paged out, and at once if that needs no read. It gets
  /// kDataLoss if a page is corrupt. find_dataset and the checks of names see only resident datasets, which
  /// include the pinned ones and those whose blocks the owner retains.
  virtual void page_in_datasets(std::vector<std::string> names,
                                std::function<void(const Status&)> on_resident) = 0;
  /// Returns nullptr for an unknown name. Valid until the next non-const call. A user may delete an
  /// unpinned dataset at any time, so a job retains the parts that it reads.
  virtual const DatasetView* find_dataset(std::string_view name) const = 0;
  /// Returns the parts from `first_part_index` on of the dataset that `source_id` has saved, or nothing if it
  /// is deleted. Without an index, and for a dataset that may yet be compacted, the page has all parts.
  virtual std::optional<ManifestPage> read_saved_manifest(std::string_view name, uint64_t source_id,
                                                          std::optional<uint64_t> first_part_index) const = 0;
  /// Returns the streams with attributes among the `newest_count` readable datasets of one page of names.
  /// While it reads paged-out datasets, it returns an empty page that does not advance.
  virtual AttributedStreamPage list_attributed_streams(const Principal& principal,
                                                       const std::string& name_prefix,
                                                       const std::string& first_name,
                                                       uint32_t newest_count) const = 0;
  /// Returns kPermissionDenied if the dataset exists and is neither owned by nor shared with `principal`.
  virtual Status check_dataset_readable(const Principal& principal, std::string_view name) const = 0;
  /// A sealed dataset cannot be deleted while a job, which a new leader would resume from it, pins its name.
  virtual void set_dataset_pinned(const std::string& name, JobId job_id, bool is_pinned) = 0;
  /// Returns kInvalidArgument for a malformed name and kAlreadyExists for a used one.
  virtual Status check_new_dataset_name(std::string_view name) const = 0;
  /// Durably keeps `manifest` under `name`, and then emits a SaveResult. `source_id` identifies the job's
  /// stage; a repetition with the same value succeeds, also after a failover.
  virtual void save_dataset(uint64_t source_id, const std::string& name, const std::string& user,
                            const proto::Manifest& manifest, std::vector<std::string> required_labels,
                            bool permits_repartitioning = false) = 0;
  /// Stores parts that precede those of the next save_dataset with `source_id`. They stay invisible, and a
  /// failover or abandon_save deletes them.
  virtual Status append_saved_parts(uint64_t source_id, const std::string& user,
                                    const proto::Manifest& manifest,
                                    std::vector<std::string> required_labels) = 0;
  virtual void abandon_save(uint64_t source_id) = 0;

  /// These two are those of RetentionClock. Every expiry uses them.
  virtual double get_running_seconds() const = 0;
  virtual double compute_age_seconds(double unix_time, std::optional<double> running_seconds) const = 0;

  /// The size of each owner's datasets and sealed stream segments, before replication. Constant time.
  virtual const std::map<std::string, uint64_t>& get_stored_bytes() const = 0;
  /// Zero for a worker that is not connected.
  virtual StorageSpace get_worker_space(WorkerId worker_id) const = 0;
  /// Describes the shortages of space that an operator should resolve.
  virtual std::vector<std::string> list_warnings() const = 0;
  /// Counters and gauges by Prometheus name.
  virtual std::map<std::string, double> get_metrics() const = 0;
};

}  // namespace lockstep
