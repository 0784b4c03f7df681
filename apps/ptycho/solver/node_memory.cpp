#include "ptycho/solver/node_memory.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace lockstep::ptycho {

Result<SharedBuffer> NodeArrayAllocator::allocate_arrays(Communicator& communicator) const {
  LOCKSTEP_ASSIGN_OR_RETURN(SharedBuffer buffer,
                            communicator.allocate_node_buffer(std::max(size_bytes_, kAlignment)));
  for (const auto& bind_array : binders_) bind_array(buffer.bytes().data());
  return buffer;
}

Result<std::vector<size_t>> compute_node_offsets(Communicator& communicator, size_t size) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(
                                                           communicator.local_rank_count() * sizeof(size)));
  const std::span<size_t> sizes = buffer.as_span<size_t>();
  sizes[communicator.local_rank()] = size;
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  std::vector<size_t> offsets{0};
  for (const size_t rank_size : sizes) offsets.push_back(offsets.back() + rank_size);
  return offsets;
}

std::optional<size_t> WorkCounter::claim_item(uint64_t pass_index, size_t item_count) {
  const uint64_t first_ticket = pass_index * item_count;
  uint64_t observed = next_ticket_.load(std::memory_order_relaxed);
  while (true) {
    const uint64_t ticket = std::max(observed, first_ticket);
    if (ticket >= first_ticket + item_count) return std::nullopt;
    if (next_ticket_.compare_exchange_weak(observed, ticket + 1, std::memory_order_relaxed)) {
      return ticket - first_ticket;
    }
  }
}

// std::atomic::wait is private to one process, so this uses the system call.
void CompletionLatch::finish_and_wait(uint64_t pass_index, size_t item_count, size_t finished_count) {
  const auto target = static_cast<uint32_t>((pass_index + 1) * item_count);
  uint32_t observed = finished_count_ += static_cast<uint32_t>(finished_count);
  if (observed == target && finished_count > 0) syscall(SYS_futex, &finished_count_, FUTEX_WAKE, INT_MAX);
  // Other ranks may have finished items of the next pass before this rank wakes.
  for (; static_cast<int32_t>(observed - target) < 0; observed = finished_count_) {
    syscall(SYS_futex, &finished_count_, FUTEX_WAIT, observed, nullptr);
  }
}

}  // namespace lockstep::ptycho
