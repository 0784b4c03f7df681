// Finds the compacted blocks of datasets whose restored manifests name the deleted originals.
#pragma once

#include "storage/catalog/dataset_table.h"
#include "storage/catalog/garbage_collector.h"

namespace lockstep::storage {

/// The BlockId.writer_id values of a dataset's compaction. Each function is its own inverse.
inline uint64_t get_merged_writer_id(uint64_t dataset_id) { return dataset_id ^ 0x4d45524745440000; }
inline uint64_t get_index_writer_id(uint64_t dataset_id) { return dataset_id ^ 0x494e444558000000; }

/// Returns the content of the index block that says that `merged_parts` hold the records of `sources`.
std::string encode_compaction_index(const proto::Manifest& sources, const wire::PartsRecord& merged_parts);

class CompactionRecovery {
 public:
  /// `close_stream` ends the writers and segment recoveries of a dataset, if it has any.
  CompactionRecovery(CatalogContext& context, BlockTable& blocks, GarbageCollector& collector,
                     DatasetTable& datasets, std::function<void(const DatasetEntry&)> close_stream)
      : context_(context),
        blocks_(blocks),
        collector_(collector),
        datasets_(datasets),
        close_stream_(std::move(close_stream)) {}

  /// From now on, keeps the blocks that a lost compaction of any existing dataset may have written.
  void await_indexes();
  /// Protects the unretained merged blocks and index blocks of the dataset.
  void add_writers(uint64_t dataset_id);
  /// Ends that protection, unless the dataset's index is awaited.
  void remove_writers(uint64_t dataset_id);
  /// The dataset is deleted or compacted, so its index is no longer awaited.
  void remove_dataset(uint64_t dataset_id);

  /// Requests the content of a changed block if it is an awaited index.
  void examine_block(BlockKey key);
  void handle_index_content(const wire::IndexContent& answer);
  /// Repeats the requests and adoptions that have not succeeded.
  void retry_candidates();

 private:
  /// An interrupted compaction can leave an index whose blocks are deleted, so a dataset may have several.
  struct Candidate {
    proto::BlockRef block;
    std::optional<wire::CompactionIndex> index;
    size_t request_count = 0;
  };

  void request_content(BlockKey key, Candidate& candidate);
  bool can_adopt_index(const DatasetEntry& dataset, const wire::CompactionIndex& index) const;
  void adopt_index_if_possible(BlockKey key, const Candidate& candidate);

  CatalogContext& context_;
  BlockTable& blocks_;
  GarbageCollector& collector_;
  DatasetTable& datasets_;
  std::function<void(const DatasetEntry&)> close_stream_;
  std::unordered_map<uint64_t, std::string> awaited_datasets_;  ///< Their names, by dataset ID.
  std::map<BlockKey, Candidate> candidates_;
  Duration next_retry_time_{};
};

}  // namespace lockstep::storage
