#pragma once

#include "worker/core/batch_log.h"
#include "worker/server/stage_memory.h"

namespace lockstep {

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
