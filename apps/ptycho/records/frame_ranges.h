// Maps frame indices to the shuffle partitions of the live schedule (docs/formats/solver-records.md).
#pragma once

#include <algorithm>
#include <cstdint>

namespace lockstep::ptycho {

/// Each partition holds consecutive frames, so that the sizes of a batch's partitions show how far the scan
/// has progressed. It affects only the solver's speed, never the image.
class FrameRanges {
 public:
  explicit FrameRanges(uint64_t planned_frame_count)
      : frames_per_partition_(
            std::max(kMinimumFramesPerPartition, planned_frame_count / kMaximumPartitionCount + 1)),
        partition_count_(static_cast<uint32_t>(planned_frame_count / frames_per_partition_ + 1)) {}

  uint64_t get_frames_per_partition() const { return frames_per_partition_; }
  uint32_t get_partition_count() const { return partition_count_; }
  /// The last partition also has all frames beyond the planned ones.
  uint32_t get_partition_index(uint64_t frame_index) const {
    return static_cast<uint32_t>(
        std::min<uint64_t>(frame_index / frames_per_partition_, partition_count_ - 1));
  }

 private:
  static constexpr uint64_t kMinimumFramesPerPartition = 16;
  /// Every rank receives the size of each partition of each batch.
  static constexpr uint64_t kMaximumPartitionCount = 16384;

  uint64_t frames_per_partition_;
  uint32_t partition_count_;
};

}  // namespace lockstep::ptycho
