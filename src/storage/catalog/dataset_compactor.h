// Merges the small blocks of old sealed datasets, so that their metadata depends only on their size.
#pragma once

#include <list>

#include "storage/catalog/compaction_recovery.h"
#include "storage/catalog/dataset_table.h"

namespace lockstep::storage {

/// Whether a compaction of the sealed dataset would at least halve its number of blocks.
bool needs_compaction(const DatasetEntry& dataset, const CatalogOptions& options);

/// A compaction has no durable state. One transaction replaces the manifest after all new blocks are durable;
/// without it, those blocks are garbage.
class DatasetCompactor {
 public:
  DatasetCompactor(CatalogContext& context, BlockTable& blocks, CompactionRecovery& recovery,
                   DatasetTable& datasets)
      : context_(context), blocks_(blocks), recovery_(recovery), datasets_(datasets) {}

  /// Queues the dataset if it needs a compaction.
  void add_sealed_dataset(const DatasetEntry& dataset);
  void handle_merge_result(const wire::MergeResult& result);
  /// Also starts the oldest queued datasets while the queue exceeds CatalogOptions::compaction_block_count
  /// or resident_dataset_count.
  void advance_compactions();

 private:
  struct Candidate {
    std::string name;
    uint64_t dataset_id = 0;
    uint64_t part_count = 0;
  };

  struct Merge {
    uint64_t writer_id = 0;
    WorkerId worker_id;
    Duration deadline{};
    uint64_t record_count = 0;
    bool is_index = false;
  };

  struct Compaction {
    Candidate candidate;
    int next_part_index = 0;  ///< In the old manifest.
    std::optional<Merge> merge;
    wire::PartsRecord new_parts;
    std::vector<RetentionId> retention_ids;
    bool merges_partitions = false;
    bool has_failed = false;
  };

  /// Returns nullptr if the dataset was deleted or has lost records.
  DatasetEntry* find_dataset(const Candidate& candidate);
  void queue_candidate(double due_time_seconds, Candidate candidate);
  /// Returns whether the compaction has ended.
  bool advance_compaction(Compaction& compaction);
  /// After the last part, writes the index block. Returns false if too few usable workers have space.
  bool start_next_merge(Compaction& compaction, const DatasetEntry& dataset);
  void add_new_part(Compaction& compaction, const DatasetEntry& dataset, proto::Part part);
  void end_compaction(const Compaction& compaction);

  CatalogContext& context_;
  BlockTable& blocks_;
  CompactionRecovery& recovery_;
  DatasetTable& datasets_;
  std::multimap<double, Candidate> queue_;  ///< By the Unix time of creation, or of the next retry.
  uint64_t queued_part_count_ = 0;
  std::list<Compaction> compactions_;
  Duration next_merge_time_{};  ///< Enforces CatalogOptions::compaction_bytes_per_second.
};

}  // namespace lockstep::storage
