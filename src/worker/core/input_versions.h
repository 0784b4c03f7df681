#pragma once

#include <set>

#include "worker/core/batch_log.h"

namespace lockstep {

/// A block's writer_id and unique_id.
using BlockIdentity = std::pair<uint64_t, uint64_t>;

inline BlockIdentity get_block_identity(const proto::Part& part) {
  return {part.block().id().writer_id(), part.block().id().unique_id()};
}

/// The input from which a buffer was computed.
struct InputVersion {
  std::vector<uint64_t> batch_counts;  ///< For each input: the batches that the node's ranks have seen.
  uint64_t digest = 0;                 ///< Of their blocks, and those of the inputs without batches.

  friend bool operator==(const InputVersion&, const InputVersion&) = default;
};

/// Digests of the prefixes of each input's batches, as the latest attempt on this worker has seen them.
struct InputHistory {
  struct Prefixes {
    uint64_t first_batch_count = 0;
    std::vector<uint64_t> digests;  ///< By batch count, from the first on.
  };

  /// That attempt, and the one whose checkpoint it restored. Their checkpoints have consumed these batches.
  std::set<uint64_t> attempt_ids;
  std::vector<Prefixes> inputs;
};

/// Identifies the input that one node's ranks have seen, by its blocks and not by their locations.
class InputVersions {
 public:
  /// Continues `history` if the restored checkpoint belongs to it, and replaces it at destruction. The
  /// references must outlive this object.
  InputVersions(uint64_t attempt_id, const proto::GangData& data, const BatchLog& batches,
                InputHistory& history);
  InputVersions(const InputVersions&) = delete;
  ~InputVersions() { stored_history_ = std::move(history_); }

  /// Adds the batches that have arrived. Call it before a checkpoint can consume them.
  void extend_history();
  /// A local rank has got the description or the records of this batch.
  void record_batch(uint32_t input_index, uint64_t batch_index);
  const std::vector<uint64_t>& get_seen_batch_counts() const { return seen_batch_counts_; }
  /// Returns the version of each input's first `batch_counts` batches, or nothing if it is unknown.
  std::optional<InputVersion> find_version(const std::vector<uint64_t>& batch_counts);

 private:
  const BatchLog& batches_;
  const proto::GangData& data_;
  std::optional<uint64_t> complete_digest_;  ///< Of the inputs without batches.
  std::vector<uint64_t> seen_batch_counts_;
  InputHistory history_;
  InputHistory& stored_history_;
};

}  // namespace lockstep
