// Everything that a stage's processes read: its input datasets and its program.
#pragma once

#include "coordinator/core/jobs/job_dataset.h"

namespace lockstep::coordinator {

struct StageInput {
  JobDataset* dataset = nullptr;
  StageController* producer = nullptr;  ///< nullptr for a stream or an upload.
  bool is_broadcast = false;
  bool is_batched = false;  ///< A BatchFeed handles it, and StageInputs ignores it.

  /// Whether task i reads only fragment i.
  bool is_narrow() const { return !is_broadcast && dataset->is_narrow(); }
  /// Returns the producer unless the input is batched.
  StageController* find_unbatched_producer() const { return is_batched ? nullptr : producer; }
  PartitionSelection select_partitions(PartitionSelection reader) const {
    return is_broadcast ? kAllPartitions : reader;
  }
};

/// `reader` is the index of a task, or kAllPartitions for a gang.
struct StageInputs {
  /// Returns nullptr if the reader can start.
  const JobDataset* find_unreadable_dataset(PartitionSelection reader) const;
  bool are_readable(PartitionSelection reader) const { return find_unreadable_dataset(reader) == nullptr; }
  /// Returns nothing unless the content of all the reader's input is known.
  std::optional<Fingerprint> compute_fingerprint(PartitionSelection reader) const;
  void request_partitions(PartitionSelection reader) const;
  /// Adds one manifest with current locations for each input. Requires are_readable. That of a shared input
  /// is empty.
  void add_manifests(PartitionSelection reader, const StorageCatalog& catalog,
                     google::protobuf::RepeatedPtrField<proto::Manifest>& manifests) const;

  /// An input is shared if its dataset has section tables. All tasks then use its whole manifest, which each
  /// worker receives once. This adds those manifests, and an empty one for each other input.
  void add_shared_manifests(const StorageCatalog& catalog,
                            google::protobuf::RepeatedPtrField<proto::Manifest>& manifests) const;
  /// Changes with the shared inputs. 0 if there is none.
  uint64_t get_shared_version() const;
  /// Without their locations.
  size_t get_shared_size_bytes() const;

  std::vector<StageInput> edges;
  JobDataset* program = nullptr;
};

}  // namespace lockstep::coordinator
