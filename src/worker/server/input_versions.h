#pragma once

#include "worker/core/batch_log.h"
#include "worker/server/stage_memory.h"

namespace lockstep {

/// Identifies the input that one node's ranks have seen, by its blocks and not by their locations.
class InputVersions {
 public:
  /// `batches` must outlive this object.
  InputVersions(const proto::GangData& data, const BatchLog& batches);

  /// A local rank has got the description or the records of this batch.
  void record_batch(uint32_t input_index, uint64_t batch_index);
  const std::vector<uint64_t>& get_seen_batch_counts() const { return seen_batch_counts_; }
  /// Returns the version of each input's first `batch_counts` batches, or nothing if one of them has not
  /// arrived or is consumed.
  std::optional<InputVersion> find_version(const std::vector<uint64_t>& batch_counts);

 private:
  const BatchLog& batches_;
  const proto::GangData& data_;
  std::optional<uint64_t> complete_digest_;  ///< Of the inputs without batches.
  std::vector<uint64_t> seen_batch_counts_;
  std::vector<std::vector<uint64_t>> prefix_digests_;  ///< By input and batch count.
};

}  // namespace lockstep
