#include "collectives/shared_memory/local_group.h"

#include <thread>

namespace lockstep::collectives {
namespace {

constexpr size_t kMinimumScratchSizeBytes = kMebibyte;
constexpr size_t kMaximumRetainedScratchSizeBytes = 512 * kMebibyte;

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
  waker_.wake_ranks([&](uint32_t local_rank) {
    return local_rank != topology_.local_rank && local_rank < rank_count_ &&
           memory_.get_rank_control(local_rank).*counter_ <= minimum_step;
  });
}

void StepBarrier::revoke_arrival() {
  step_ = get_minimum_step();
  (memory_.get_rank_control(topology_.local_rank).*counter_).store(step_);
}

uint64_t StepBarrier::get_minimum_step() const {
  uint64_t minimum_step = step_;
  for (uint32_t local_rank = 0; local_rank < rank_count_; ++local_rank) {
    minimum_step = std::min<uint64_t>(minimum_step, memory_.get_rank_control(local_rank).*counter_);
  }
  return minimum_step;
}

Announcement LocalGroup::make_announcement(const Operation& operation, bool exposes_input) const {
  Announcement own{operation.record, describe_buffer(memory_, operation.input),
                   describe_buffer(memory_, operation.output)};
  if (exposes_input && own.input_offset == Announcement::kPrivate && reader_.is_permitted()) {
    own.input_offset =
        reinterpret_cast<uintptr_t>(operation.input.data()) | Announcement::kProcessAddressFlag;
  }
  return own;
}

Task LocalGroup::exchange_announcements(Announcement own) {
  co_await ring_.publish_announcement(own, {});
  co_await ring_.wait_for_all_ranks();
  reader_.probe_permission();
}

Task LocalGroup::announce_operation(const Operation& operation, uint64_t parameter) {
  Announcement own = make_announcement(operation);
  own.parameter = parameter;
  return exchange_announcements(own);
}

Task LocalGroup::read_process_input(uint32_t local_rank, size_t offset, MutableByteSpan destination) const {
  const uint64_t address = get_announcement(local_rank).input_offset & ~Announcement::kProcessAddressFlag;
  const Status status = reader_.read_bytes(local_rank, address + offset, destination);
  if (status.ok()) co_return;
  std::this_thread::sleep_for(kFailureReportDelay);
  co_await executor_.report_error(status);
}

std::byte* LocalGroup::find_common_output() const {
  uint64_t offset = Announcement::kAbsent;
  for (uint32_t local_rank = 0; local_rank < topology_.local_rank_count; ++local_rank) {
    const Announcement& announcement = get_announcement(local_rank);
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
