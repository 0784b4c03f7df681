// The catalog's blocks: where their replicas are, and which manifests retain them.
#pragma once

#include <array>
#include <deque>
#include <unordered_map>

#include "common/sharded_map.h"
#include "storage/catalog/catalog_context.h"
#include "storage/format/block_key.h"

namespace lockstep::storage {

/// A replica on a connected worker.
struct ReplicaEntry {
  WorkerId worker_id;
  uint32_t list_index = 0;  ///< In the list of the worker's blocks.
  uint64_t size_bytes = 0;
  bool is_durable = false;
  bool is_assumed = false;   ///< A manifest names it, and the worker has not yet answered the probe.
  bool is_deleting = false;  ///< Its deletion is ordered and not yet confirmed.
  bool is_unlisted = false;  ///< The inventory in progress has not listed it yet.
};

/// The contribution of one block to the metrics, or their sum.
struct BlockTotals {
  uint64_t replica_bytes = 0;
  uint32_t replica_count = 0;
  uint32_t unreadable_count = 0;
  uint32_t underreplicated_count = 0;
};

struct BlockEntry {
  /// The size and checksum are known if `has_size`.
  uint64_t size_bytes = 0;
  uint32_t crc32c = 0;
  uint64_t first_sequence_number = 0;  ///< Of a segment in recovery.
  std::vector<ReplicaEntry> replicas;
  std::vector<RetentionId> retention_ids;
  std::vector<uint32_t> last_holder_ids;  ///< For error messages.
  /// Of its last retention, or of the attempt that wrote it. It applies while `is_provisional`.
  std::shared_ptr<const ReplicationPolicy> unretained_policy;
  bool is_provisional = false;  ///< It has no retention, but an attempt or a client needs it.
  bool has_size = false;
  bool was_retained = false;
  bool is_open_segment = false;
  bool is_outside_pages =
      false;  ///< Known not to belong to a paged-out dataset. Only then can it be garbage.
  bool is_change_deferred = false;  ///< Until mark_restored_blocks_changed, or a change of its retentions.
  // Derived from `replicas`, and reflected in the counts of the block's retentions.
  bool is_readable = false;
  uint32_t durable_domain_count = 0;
  BlockTotals totals;

  bool is_complete(const ReplicaEntry& replica) const {
    return !replica.is_deleting && replica.size_bytes >= size_bytes;
  }
};

/// The strictest requirement among the retentions of one block.
struct BlockRequirement {
  ReplicationPolicy policy;
  bool is_urgent = false;  ///< A new retention has not been durable yet, so its owner may be waiting.
};

/// StorageCatalog documents the functions that it forwards.
class BlockTable {
 public:
  explicit BlockTable(CatalogContext& context) : context_(context) {}

  RetentionId retain_manifest(const proto::Manifest& manifest, const ReplicationPolicy& policy);
  RetentionId retain_block(const proto::BlockRef& block, const ReplicationPolicy& policy);
  /// The blocks of a large retention are released by the following calls of continue_releases.
  void release_retention(RetentionId retention_id);
  /// Leaves all of them to continue_releases.
  void release_retentions(const std::vector<RetentionId>& retention_ids);
  void release_whole_retention(RetentionId retention_id);
  void continue_releases();
  /// Whether continue_releases or take_changed_blocks has more work.
  bool has_backlog() const { return !released_retention_ids_.empty() || !changed_blocks_.empty(); }
  void expedite_repair(RetentionId retention_id);
  bool is_readable(RetentionId retention_id) const;
  bool is_durable(RetentionId retention_id) const;
  std::string describe_unreadable_block(RetentionId retention_id) const;
  void fill_locations(proto::Manifest& manifest) const;
  /// `located_block` comes from fill_locations.
  wire::BlockCondition describe_condition(const proto::BlockRef& located_block) const;

  /// An open segment is protected from deletion, although it has no size yet.
  void set_open_segment(BlockKey key, bool is_open);
  /// Ignores an unknown block.
  void set_outside_pages(BlockKey key, bool is_outside_pages);
  void set_first_sequence_number(BlockKey key, uint64_t sequence_number);
  /// Has an unretained block with a known size repaired and counted, until it is retained. Without a
  /// `policy`, ends that.
  void set_provisional_policy(BlockKey key, std::shared_ptr<const ReplicationPolicy> policy);

  /// The worker's known replicas remain readable until its new inventory is complete.
  void begin_inventory(WorkerId worker_id);
  void apply_inventory_page(WorkerId worker_id, const wire::Inventory& page);
  /// Returns the entry of the replica, or nullptr if it is absent.
  ReplicaEntry* apply_replica(WorkerId worker_id, const wire::Replica& replica, bool answers_probe);
  /// None of the replicas in the worker's next inventory counts as durable until it is verified.
  void remove_worker(WorkerId worker_id);
  /// None of the worker's replicas counts as durable until its next report.
  void revoke_durability(WorkerId worker_id);
  /// Forgets the replica, if it is known.
  void remove_replica(BlockKey key, WorkerId worker_id);
  /// Orders the worker to delete its replica.
  void delete_replica(BlockKey key, WorkerId worker_id);

  const std::vector<BlockKey>& get_retained_keys(RetentionId id) const { return retentions_.at(id).keys; }
  const BlockEntry* find_block(BlockKey key) const;
  BlockRequirement get_requirement(const BlockEntry& block) const;
  std::vector<BlockKey> list_unretained_blocks(uint64_t writer_id) const;
  std::vector<BlockKey> list_worker_blocks(WorkerId worker_id) const;
  bool has_replicas(WorkerId worker_id) const;
  void add_metrics(std::map<std::string, double>& metrics) const;

  /// The blocks that a new leader restores do not count as changed while their replicas are being reported.
  /// This ends that state for up to `block_count` of them.
  void mark_restored_blocks_changed(size_t block_count);
  /// Returns a bounded number of the blocks whose replicas or retentions have changed.
  std::vector<BlockKey> take_changed_blocks();
  std::set<RetentionId> take_changed_retentions() { return std::exchange(changed_retentions_, {}); }

 private:
  struct Retention {
    std::shared_ptr<const ReplicationPolicy> policy;
    std::vector<BlockKey> keys;
    int64_t unreadable_block_count = 0;
    int64_t underreplicated_block_count = 0;
    bool is_urgent = false;
  };

  struct KeyHash {
    size_t operator()(BlockKey key) const noexcept { return key.writer_id * 31 + key.unique_id; }
  };
  using Shard = std::unordered_map<BlockKey, BlockEntry, KeyHash>;
  /// Rehashing one table of ten million blocks would pause the leader for longer than its election permits.
  static constexpr size_t kShardCount = 256;

  static size_t get_shard_index(BlockKey key) { return KeyHash()(key) % kShardCount; }
  BlockEntry& get_block(BlockKey key) { return shards_[get_shard_index(key)].at(key); }
  BlockEntry& get_or_add_block(BlockKey key) { return shards_[get_shard_index(key)][key]; }
  Status make_location_error(BlockKey key) const;
  void add_block(RetentionId retention_id, Retention& retention, const proto::BlockRef& reference);
  /// Releases a bounded number of blocks. Erases the retention and returns true if none remains.
  bool release_blocks(RetentionId retention_id);
  void assume_replica(BlockKey key, BlockEntry& block, WorkerId worker_id);
  ReplicaEntry& get_or_add_replica(BlockKey key, BlockEntry& block, WorkerId worker_id);
  /// Recomputes the derived state, and erases the block if nothing refers to it.
  void refresh_block(BlockKey key, BlockEntry& block);
  void update_totals(BlockEntry& block);

  CatalogContext& context_;
  std::array<Shard, kShardCount> shards_;
  std::set<BlockKey> unretained_keys_;
  std::vector<BlockKey> restored_keys_;
  ShardedMap<RetentionId, Retention> retentions_;
  std::unordered_map<WorkerId, std::vector<Shard::pointer>> worker_blocks_;
  std::set<WorkerId> returning_worker_ids_;
  BlockTotals totals_;
  uint64_t last_retention_id_ = 0;
  std::deque<RetentionId> released_retention_ids_;
  std::set<BlockKey> changed_blocks_;
  std::set<RetentionId> changed_retentions_;
};

}  // namespace lockstep::storage
