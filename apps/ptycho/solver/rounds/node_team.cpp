#include "ptycho/solver/rounds/node_team.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "ptycho/solver/node_cores.h"

namespace lockstep::ptycho {
namespace {

/// With fewer frames, the cache misses and the merge of a rank's private sums cost more than its frames.
constexpr size_t kMinimumFramesPerRank = 16;
/// About the time of one frame. An idle virtual CPU needs as long to wake.
constexpr Duration kSpinDuration = std::chrono::microseconds(200);

}  // namespace

std::optional<size_t> TicketCounter::claim_ticket(uint64_t first_ticket, size_t count) {
  uint64_t ticket = next_ticket_.load(std::memory_order_relaxed);
  while (ticket < first_ticket + count) {
    if (next_ticket_.compare_exchange_weak(ticket, ticket + 1, std::memory_order_relaxed)) {
      return ticket - first_ticket;
    }
  }
  return std::nullopt;
}

Result<NodeTeam> NodeTeam::create(Communicator& communicator, size_t frame_count) {
  NodeTeam team;
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  team.rank_count_ = std::clamp<size_t>(frame_count / kMinimumFramesPerRank, 1,
                                        std::min<size_t>(communicator.local_rank_count(), core_count));
  team.is_member_ = communicator.local_rank() < team.rank_count_;
  NodeArrayAllocator allocator;
  allocator.add_value(team.counters_);
  LOCKSTEP_ASSIGN_OR_RETURN(team.buffer_, allocator.allocate_arrays(communicator));
  return team;
}

// std::atomic::wait is private to one process, so this uses the system call.
void NodeTeam::wait_for_items() {
  if (!is_member_) return;
  std::atomic<uint32_t>& finished_count = counters_->finished_count;
  uint32_t observed = finished_count += std::exchange(unreported_count_, 0);
  if (observed == expected_count_ && counters_->sleeping_rank_count > 0) {
    syscall(SYS_futex, &finished_count, FUTEX_WAKE, INT_MAX);
  }
  const TimePoint spin_deadline = Clock::now() + kSpinDuration;
  // Other ranks may have finished later items before this rank wakes.
  for (; static_cast<int32_t>(observed - expected_count_) < 0; observed = finished_count) {
    if (Clock::now() < spin_deadline) continue;
    ++counters_->sleeping_rank_count;
    syscall(SYS_futex, &finished_count, FUTEX_WAIT, observed, nullptr);
    --counters_->sleeping_rank_count;
  }
}

void NodeTeam::wait_for_ranks() {
  ++unreported_count_;
  expected_count_ += rank_count_;
  wait_for_items();
}

}  // namespace lockstep::ptycho
