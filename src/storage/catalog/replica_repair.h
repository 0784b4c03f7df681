// Brings the replicas of each retained block to its replication factor: copies and surplus deletions.
#pragma once

#include "storage/catalog/block_table.h"

namespace lockstep::storage {

/// Returns the index of the replica that a copy of the block tries first. All holders thus share a repair.
int select_first_source(BlockKey key, int source_count);

class ReplicaRepair {
 public:
  ReplicaRepair(CatalogContext& context, BlockTable& blocks) : context_(context), blocks_(blocks) {}

  /// Deletes the surplus replicas of a changed block, starts its urgent copies and schedules the others.
  void examine_block(BlockKey key);
  /// Starts the scheduled copies that are due, up to the limit on concurrent ones.
  void start_due_copies();
  void handle_copy_result(WorkerId worker_id, const wire::CopyResult& result);
  /// Counts the copies of each worker that has answered none of them in time as failed.
  void expire_copies();
  /// Forgets the copies in flight to a worker whose connection has ended or was replaced.
  void cancel_copies(WorkerId worker_id);
  /// Delays the repair of the worker's blocks, because it may return.
  void delay_repairs(WorkerId worker_id);
  /// Ends that delay, once the worker's new inventory has shown which replicas it has kept.
  void resume_repairs(WorkerId worker_id);

  /// Counts the readable blocks that lack a replica.
  size_t get_pending_count() const { return repairs_.size(); }
  bool is_being_copied(BlockKey key) const;
  void add_metrics(std::map<std::string, double>& metrics) const;

 private:
  struct Repair {
    Duration due_time{};
    bool is_backing_off = false;  ///< `due_time` also applies to an urgent copy.
    std::vector<uint32_t> failed_worker_ids;
    WorkerId awaited_worker_id;  ///< The cause of delay_repairs.
  };

  /// The copies in flight to one worker, which executes only a few at a time.
  struct CopyQueue {
    std::set<BlockKey> keys;
    std::set<BlockKey> background_keys;  ///< Those of `keys` that were not ordered as urgent.
    uint64_t largest_size_bytes = 0;
    Duration last_progress_time{};
  };

  void record_failure(BlockKey key, WorkerId worker_id);
  /// Returns the workers, in distinct failure domains, whose replicas count toward `factor`.
  std::vector<const WorkerEntry*> find_keepers(const BlockEntry& block, uint32_t factor) const;
  std::vector<const WorkerEntry*> select_copy_targets(BlockKey key, const BlockEntry& block,
                                                      const BlockRequirement& requirement);
  void start_copies(BlockKey key, const BlockEntry& block);
  void schedule_repair(BlockKey key, Duration due_time);
  void forget_repair(BlockKey key);

  CatalogContext& context_;
  BlockTable& blocks_;
  std::map<BlockKey, Repair> repairs_;
  std::set<std::pair<Duration, BlockKey>> schedule_;
  std::set<std::pair<BlockKey, WorkerId>> copies_in_flight_;
  std::map<WorkerId, CopyQueue> copy_queues_;
  std::set<WorkerId> awaited_worker_ids_;
  uint64_t completed_copy_count_ = 0;
  uint64_t failed_copy_count_ = 0;
};

}  // namespace lockstep::storage
