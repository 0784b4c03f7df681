// Deletes the blocks that no manifest, writer or lease protects.
#pragma once

#include <unordered_set>

#include "storage/catalog/block_table.h"

namespace lockstep::storage {

class GarbageCollector {
 public:
  GarbageCollector(CatalogContext& context, BlockTable& blocks) : context_(context), blocks_(blocks) {}

  void add_writer(uint64_t writer_id) { writer_ids_.insert(writer_id); }
  void remove_writer(uint64_t writer_id);
  Status renew_session(uint64_t session_id, const wire::SessionLeases& leases);
  /// Leases the blocks for long enough that the client that receives `manifest` can renew its session.
  void lease_manifest(const proto::Manifest& manifest);

  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_suspended() const { return is_suspended_; }

  /// Queues a changed block for deletion if it is unprotected.
  void examine_block(BlockKey key);
  /// Expires leases and deletes the queued blocks, if a collection is due.
  void collect_garbage();

 private:
  struct Lease {
    Duration expiry_time{};
    std::vector<uint64_t> writer_ids;
    uint64_t sequence_number = 0;
  };

  bool is_garbage(BlockKey key) const;
  void acquire_lease(const Lease& lease);
  void release_lease(const Lease& lease);
  void expire_leases();
  void delete_blocks(const std::vector<BlockKey>& keys);

  CatalogContext& context_;
  BlockTable& blocks_;
  std::unordered_set<uint64_t> writer_ids_;
  std::map<uint64_t, Lease> session_leases_;
  std::deque<Lease> manifest_leases_;                  ///< In order of expiry.
  std::unordered_map<uint64_t, size_t> lease_counts_;  ///< By writer identifier.
  std::set<BlockKey> candidates_;
  Duration next_collection_time_{};
  bool is_suspended_ = false;
};

}  // namespace lockstep::storage
