#include "ptycho/solver/live/batch_index.h"

#include <numeric>

namespace lockstep::ptycho {
namespace {

/// Of a group of partitions. A few missing or repeated frames then do not decide whether it is full.
constexpr uint64_t kMinimumGroupFramesPerSocket = 64;
/// The blocks for which a gap may keep its block open.
constexpr uint64_t kMaximumWaitBlockCount = 2;

}  // namespace

BatchIndex::BatchIndex(FrameRanges ranges, uint32_t socket_count, uint64_t first_batch_index)
    : ranges_(ranges),
      socket_count_(std::max(socket_count, 1u)),
      group_partition_count_(static_cast<uint32_t>(
          (kMinimumGroupFramesPerSocket * socket_count_ - 1) / ranges.get_frames_per_partition() + 1)),
      batch_count_(first_batch_index),
      record_counts_(ranges.get_partition_count()) {}

void BatchIndex::add_batch(std::span<const PartitionSize> sizes) {
  LOCKSTEP_CHECK(sizes.size() <= record_counts_.size());
  for (uint32_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index].record_count == 0) continue;
    sections_.push_back({batch_count_, index});
    record_counts_[index] += sizes[index].record_count;
    end_partition_index_ = std::max(end_partition_index_, index + 1);
  }
  ++batch_count_;
}

bool BatchIndex::is_full_group(uint32_t first_partition_index) const {
  // The last partition has no fixed size.
  if (first_partition_index + group_partition_count_ >= record_counts_.size()) return false;
  const auto counts = std::span(record_counts_).subspan(first_partition_index, group_partition_count_);
  const uint64_t frame_count = group_partition_count_ * ranges_.get_frames_per_partition();
  return 2 * uint64_t{socket_count_} * std::reduce(counts.begin(), counts.end()) >
         (2 * socket_count_ - 1) * frame_count;
}

bool BatchIndex::is_complete(FrameBlock block) const {
  if (block.is_last()) return false;
  const uint32_t next_index = ranges_.get_partition_index(block.end - 1) + 1;
  bool has_gap = false;
  for (uint32_t index = ranges_.get_partition_index(block.begin); index <= next_index && !has_gap; ++index)
    has_gap = !is_full_group(index);
  if (!has_gap) return true;
  const uint64_t distant_frame_index = block.end + kMaximumWaitBlockCount * (block.end - block.begin);
  for (uint32_t index = ranges_.get_partition_index(distant_frame_index) + 1; index < end_partition_index_;
       ++index) {
    if (is_full_group(index)) return true;
  }
  return false;
}

bool BatchIndex::has_frames_from(uint64_t frame_index) const {
  return ranges_.get_partition_index(frame_index) < end_partition_index_;
}

std::vector<BatchSection> BatchIndex::list_sections(FrameBlock block, uint64_t first_late_batch_index) const {
  const uint32_t first_index = ranges_.get_partition_index(block.begin);
  const uint32_t last_index = ranges_.get_partition_index(block.end - 1);
  std::vector<BatchSection> sections;
  std::ranges::copy_if(sections_, std::back_inserter(sections), [&](const BatchSection& section) {
    return section.partition_index <= last_index &&
           (section.partition_index >= first_index || section.batch_index >= first_late_batch_index);
  });
  return sections;
}

uint64_t BatchIndex::release_frames(uint64_t frame_index) {
  const uint32_t first_index = ranges_.get_partition_index(frame_index);
  std::erase_if(sections_,
                [&](const BatchSection& section) { return section.partition_index < first_index; });
  return sections_.empty() ? batch_count_ : sections_.front().batch_index;
}

}  // namespace lockstep::ptycho
