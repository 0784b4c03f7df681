// Deletes the blocks that no manifest, writer or lease protects, and has the protected ones repaired.
#pragma once

#include <unordered_set>

#include "proto/storage_records.pb.h"
#include "storage/catalog/block_table.h"

namespace lockstep::storage {

class GarbageCollector {
 public:
  GarbageCollector(CatalogContext& context, BlockTable& blocks) : context_(context), blocks_(blocks) {}

  void add_writer(uint64_t writer_id, const ReplicationPolicy& policy = {});
  void remove_writer(uint64_t writer_id);
  void restore_lease(const wire::LeaseRecord& record);
  /// Submits a mutation if the session's writers have changed.
  Status renew_session(const StorageCaller& caller, const wire::SessionLeases& leases);
  void handle_connection_closed(uint64_t connection_id);
  /// Leases the blocks for long enough that the client that receives `manifest` can renew its session.
  void lease_manifest(const proto::Manifest& manifest);

  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_suspended() const { return is_suspended_; }

  bool has_writer(uint64_t writer_id) const { return writer_policies_.contains(writer_id); }
  bool protects_writer(uint64_t writer_id) const { return has_writer(writer_id) || is_leased(writer_id); }

  /// Whether unprotected blocks wait for the proof that no page names them.
  bool has_unverified_blocks() const { return !unverified_keys_.empty() || !verifying_keys_.empty(); }
  /// The caller passes every block of every page to set_paged_out, and then ends the verification. The other
  /// blocks that were waiting at its beginning are garbage if it `is_complete`.
  void begin_verification();
  void end_verification(bool is_complete);
  void set_paged_out(BlockKey key);

  /// Queues a changed block for deletion if it is unprotected.
  void examine_block(BlockKey key);
  /// Expires leases and deletes the queued blocks, if a collection is due.
  void collect_garbage();

 private:
  using WriterList = std::shared_ptr<const std::vector<uint64_t>>;  ///< Ascending.

  struct Lease {
    Duration expiry_time{};
    WriterList writer_ids = std::make_shared<const std::vector<uint64_t>>();
    std::vector<wire::LabeledUploads> labeled_uploads;
    uint64_t sequence_number = 0;
    uint64_t connection_id = 0;  ///< Of the last renewal, while that connection is open.
    bool is_incomplete = false;  ///< Restored from a record that lacks some of the writers.
  };

  bool is_leased(uint64_t writer_id) const;
  void examine_unleased_writer(uint64_t writer_id);
  bool is_protected(BlockKey key, const BlockEntry& block) const;
  /// Returns whether the block is garbage. One that only a page can protect starts to wait for a
  /// verification.
  bool classify_block(BlockKey key);
  /// Returns nullptr unless the block is unretained, protected and replicated.
  std::shared_ptr<const ReplicationPolicy> find_provisional_policy(BlockKey key) const;
  void store_lease(uint64_t session_id, const Lease& lease);
  void acquire_lease(const Lease& lease);
  void release_lease(const Lease& lease);
  void expire_leases();
  void delete_blocks(const std::vector<BlockKey>& keys);

  CatalogContext& context_;
  BlockTable& blocks_;
  ShardedMap<uint64_t, std::shared_ptr<const ReplicationPolicy>> writer_policies_;
  std::deque<std::pair<Duration, BlockKey>> provisional_candidates_;  ///< In order of their due time.
  std::map<uint64_t, Lease> session_leases_;
  std::deque<Lease> manifest_leases_;          ///< In order of expiry.
  ShardedMap<uint64_t, size_t> lease_counts_;  ///< By writer identifier.
  /// These have too many writers to count them in one step.
  std::vector<WriterList> large_leases_;
  std::deque<std::pair<WriterList, size_t>> released_leases_;  ///< With the number of examined writers.
  /// Of the leased writers that have required labels.
  std::unordered_map<uint64_t, std::shared_ptr<const ReplicationPolicy>> upload_policies_;
  std::set<BlockKey> candidates_;
  std::set<BlockKey> unverified_keys_;
  std::set<BlockKey> verifying_keys_;
  std::set<BlockKey> verified_keys_;
  Duration next_collection_time_{};
  bool is_suspended_ = false;
};

}  // namespace lockstep::storage
