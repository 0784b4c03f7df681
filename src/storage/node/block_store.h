// The replicas of blocks and stream segments on one worker. All its I/O goes through Disk.
#pragma once

#include <map>
#include <unordered_set>

#include "proto/storage_control.pb.h"
#include "proto/storage_transfer.pb.h"
#include "storage/format/content_hasher.h"
#include "storage/format/omitted_replicas.h"
#include "storage/node/replica_files.h"

namespace lockstep::storage {

/// Blocks with this writer are copies in progress. They are never reported, and do not survive a restart.
inline constexpr uint64_t kTemporaryWriterId = 0;

struct BlockStoreOptions {
  uint64_t incarnation = 0;
  uint64_t disk_id = 0;
  uint64_t quota_bytes = 0;  ///< 0: no quota.
  /// Left free on the file system for logs, programs and the metadata store.
  uint64_t reserved_bytes = uint64_t{256} << 20;
};

struct PendingAppend {
  const wire::Append& request;
  ByteSpan payload;
  Status status;  ///< The outcome.
};

/// Not thread-safe; calls block on the disk.
class BlockStore {
 public:
  /// Reads the header of each replica. A replica counts as unsynced until verify_replica has read it.
  static Result<BlockStore> open(Disk& disk, const BlockStoreOptions& options);

  /// Executes `appends` in order, with one sync for each file that needs it. An append fails with
  /// kResourceExhausted on a full disk, and with kAborted if its stream writer is fenced.
  void append_group(std::span<PendingAppend> appends);
  /// Reads the replica, shortens it to its intact prefix, syncs it and returns that prefix.
  Result<BlockPrefix> verify_replica(BlockKey key);
  /// Like verify_replica, but also fails if the intact prefix does not hold all of `block`.
  Status verify_complete_replica(const proto::BlockRef& block);
  /// Atomically and durably replaces the replica of `key` by a synced temporary block.
  Status install_copy(BlockKey temporary_key, BlockKey key, uint64_t first_sequence_number);
  /// Makes every replica count as unsynced until verify_replica has read it again. Reports no replica.
  void reset_verification();
  /// Fails if the file system or its device no longer works.
  Status probe_disk();
  void delete_replica(BlockKey key);
  void probe_replica(BlockKey key);
  void fence_segment(const wire::FenceSegment& fence);
  /// Adds the disk's usage to the report if it has changed noticeably.
  void report_disk_usage();
  /// Verifies the next replicas in rotation, until about `budget_bytes` have been read.
  void scrub_replicas(uint64_t budget_bytes);

  /// The result stays valid when the store is moved.
  ReplicaFiles& get_files() { return *files_; }
  std::vector<wire::WorkerStorageReport> make_inventory() const;
  std::vector<wire::WorkerStorageReport> execute_omission_command(const wire::OmissionCommand& command);
  /// Verifies one omitted replica that needs it, and returns the bytes that this has cost, or 0 if none does.
  uint64_t verify_omitted_replica();
  /// Writes the file of omitted replicas if they have changed. It needs no sync.
  Status store_omitted_replicas();
  /// Returns the changed replicas and the answers to probes and fences since the previous call.
  wire::WorkerStorageReport take_report() { return std::exchange(report_, {}); }

 private:
  struct Entry {
    BlockHeader header;
    uint64_t charged_bytes = 0;  ///< Counted against the quota.
    bool is_verified = false;    ///< This process has written or read all of `header.written`.
    bool has_durable_name = false;
    bool is_corrupt = false;          ///< Synced bytes were lost.
    bool needs_verification = false;  ///< The disk may have changed since `is_verified` was set.
    bool is_whole_block = false;
    std::optional<ContentHasher> hasher;  ///< Of `header.written`, while a pooled file is being written.
  };

  struct DirtyFile {
    std::unique_ptr<DiskFile> file;
    bool needs_sync = false;
    bool needs_report = false;
    Status status;
  };
  using DirtyFiles = std::map<BlockKey, DirtyFile>;

  BlockStore(Disk& disk, const BlockStoreOptions& options)
      : disk_(&disk), files_(std::make_unique<ReplicaFiles>(disk)), options_(options) {}

  Status load_replica(BlockKey key);
  Status load_omitted_replicas();
  wire::Inventory get_identity() const;
  Status check_append(const wire::Append& request, ByteSpan payload, const BlockPrefix& written);
  wire::DiskUsage measure_disk_usage() const;
  Status check_space(uint64_t size_bytes) const;
  /// Like check_space, but removes the spare files before it fails.
  Status reclaim_space(uint64_t size_bytes);
  /// Starts an empty replica, in place of any existing one.
  Result<std::unique_ptr<DiskFile>> create_replica(const wire::Append& request);
  Status write_append(const wire::Append& request, ByteSpan payload, DirtyFiles& files);
  /// Writes the headers and syncs. A file that fails gets a status and loses its unsynced bytes.
  void commit_files(DirtyFiles& files);
  Result<BlockScan> scan_replica(BlockKey key, Entry& entry, bool counts_records);
  void set_charge(Entry& entry, uint64_t size_bytes);
  wire::Replica describe_replica(BlockKey key) const;
  void report_replica(BlockKey key);

  Disk* disk_;
  std::unique_ptr<ReplicaFiles> files_;
  BlockStoreOptions options_;
  std::map<BlockKey, Entry> entries_;
  OmittedReplicas omitted_replicas_;
  uint64_t used_bytes_ = 0;
  /// Volatile, because a restart changes the incarnation and so fences every segment.
  std::unordered_set<uint64_t> fenced_writer_ids_;
  BlockKey last_scrubbed_key_;
  wire::DiskUsage reported_usage_;
  wire::WorkerStorageReport report_;
};

}  // namespace lockstep::storage
