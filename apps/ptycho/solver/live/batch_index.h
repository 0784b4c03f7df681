// Knows which batches of the input hold which frames, and decides when a block is complete.
#pragma once

#include <compare>
#include <span>
#include <vector>

#include "lockstep/gang.h"
#include "ptycho/records/frame_ranges.h"

namespace lockstep::ptycho {

/// Consecutive frame indices.
struct FrameBlock {
  /// The `end` of the last block, which also has every frame beyond the planned ones.
  static constexpr uint64_t kOpenEnd = UINT64_MAX;

  uint64_t begin = 0;
  uint64_t end = 0;

  bool contains(uint64_t frame_index) const { return frame_index >= begin && frame_index < end; }
  bool is_last() const { return end == kOpenEnd; }
};

/// A nonempty partition of one batch.
struct BatchSection {
  uint64_t batch_index = 0;
  uint32_t partition_index = 0;

  friend auto operator<=>(const BatchSection&, const BatchSection&) = default;
};

/// Performs no I/O. Its decisions depend only on the sequence of batches, so all ranks and attempts agree.
class BatchIndex {
 public:
  /// `socket_count` sockets write equal shares of the frames, each in about the order of their indices.
  BatchIndex(FrameRanges ranges, uint32_t socket_count, uint64_t first_batch_index);

  void add_batch(std::span<const PartitionSize> sizes);
  /// The index of the next batch.
  uint64_t get_batch_count() const { return batch_count_; }

  /// Returns whether every socket has delivered frames beyond `block`. If the block has a gap, as while a
  /// failed gateway holds some of its frames, they must be two further blocks ahead.
  bool is_complete(FrameBlock block) const;
  /// Returns whether any batch may hold a frame from `frame_index` on.
  bool has_frames_from(uint64_t frame_index) const;

  /// Returns the ascending sections that may hold frames of `block` or, from the batch
  /// `first_late_batch_index` on, earlier frames.
  std::vector<BatchSection> list_sections(FrameBlock block, uint64_t first_late_batch_index) const;
  /// Forgets the sections that hold only frames before `frame_index`. Returns the first batch that remains.
  uint64_t release_frames(uint64_t frame_index);

 private:
  /// Returns whether the group that starts with that partition has more frames than all sockets but one send.
  bool is_full_group(uint32_t first_partition_index) const;

  FrameRanges ranges_;
  uint32_t socket_count_;
  uint32_t group_partition_count_;
  uint64_t batch_count_;
  std::vector<BatchSection> sections_;   ///< Ascending.
  std::vector<uint64_t> record_counts_;  ///< By partition.
  uint32_t end_partition_index_ = 0;     ///< The later partitions are empty.
};

}  // namespace lockstep::ptycho
