#include "collectives/local_group.h"

#include "collectives/peer.h"

namespace lockstep::collectives {
namespace {

constexpr size_t kMinimumScratchSizeBytes = kMebibyte;
constexpr size_t kMaximumRetainedScratchSizeBytes = 512 * kMebibyte;

static_assert(sizeof(Announcement) <= kCacheLineSizeBytes);

uint64_t describe_buffer(const NodeMemory& memory, ByteSpan buffer) {
  if (buffer.empty()) return Announcement::kAbsent;
  return memory.contains(buffer.data()) ? memory.get_offset(buffer.data()) : Announcement::kPrivate;
}

}  // namespace

void StepBarrier::arrive(uint64_t step_count) {
  const uint64_t previous_step = std::exchange(step_, step_ + step_count);
  (memory_.get_rank_control(topology_.local_rank).*counter_).store(step_);
  // Of ranks that arrive at the same time, at least one sees all the others' steps.
  const uint64_t minimum_step = get_minimum_step();
  if (minimum_step <= previous_step) return;
  poller_.wake_ranks([&](uint32_t local_rank) {
    return local_rank != topology_.local_rank &&
           memory_.get_rank_control(local_rank).*counter_ <= minimum_step;
  });
}

uint64_t StepBarrier::get_minimum_step() const {
  uint64_t minimum_step = step_;
  for (uint32_t local_rank = 0; local_rank < topology_.local_rank_count; ++local_rank) {
    minimum_step = std::min<uint64_t>(minimum_step, memory_.get_rank_control(local_rank).*counter_);
  }
  return minimum_step;
}

Task LocalGroup::announce_operation(const Operation& operation, uint64_t parameter) {
  const Announcement own{operation.record, describe_buffer(memory_, operation.input),
                         describe_buffer(memory_, operation.output), parameter};
  std::memcpy(memory_.get_staging_slot(topology_.local_rank, round_), &own, sizeof(own));
  co_await synchronize();
  for (uint32_t local_rank = 0; local_rank < topology_.local_rank_count; ++local_rank) {
    Announcement& other = announcements_[local_rank];
    std::memcpy(&other, memory_.get_staging_slot(local_rank, round_), sizeof(other));
    if (other.record.hash == own.record.hash) continue;
    co_await executor_.report_error(make_mismatch_error(
        topology_.rank, own.record, topology_.get_first_local_rank() + local_rank, other.record));
  }
}

std::byte* LocalGroup::find_common_output() const {
  uint64_t offset = Announcement::kAbsent;
  for (const Announcement& announcement : announcements_) {
    if (announcement.output_offset == Announcement::kAbsent) continue;
    if (offset != Announcement::kAbsent && offset != announcement.output_offset) return nullptr;
    offset = announcement.output_offset;
  }
  return offset > Announcement::kPrivate ? memory_.get_address(offset) : nullptr;
}

Task LocalGroup::reserve_scratch(size_t size_bytes) {
  if (size_bytes <= scratch_.bytes().size()) co_return;
  uint64_t& offset = memory_.get_node_control().scratch_offset;
  scratch_ = {};
  if (topology_.local_rank == 0) {
    Result<SharedBuffer> buffer = memory_.allocate_buffer(std::max(size_bytes, kMinimumScratchSizeBytes));
    if (!buffer.ok()) co_await executor_.report_error(buffer.status());
    scratch_ = *std::move(buffer);
    offset = memory_.get_offset(get_scratch());
  }
  co_await synchronize();
  std::optional<SharedBuffer> buffer =
      memory_.retain_buffer(ByteSpan(memory_.get_address(offset), size_bytes));
  LOCKSTEP_CHECK(buffer.has_value());
  scratch_ = *std::move(buffer);
}

void LocalGroup::trim_scratch() {
  if (scratch_.bytes().size() > kMaximumRetainedScratchSizeBytes) scratch_ = {};
}

}  // namespace lockstep::collectives
