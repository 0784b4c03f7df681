#include "ptycho/solver/rounds/node_team.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "ptycho/solver/node_cores.h"

namespace lockstep::ptycho {
namespace {

/// About the time of one frame. An idle virtual CPU needs as long to wake.
constexpr Duration kSpinDuration = std::chrono::microseconds(300);

IndexRange decode_range(uint64_t range) { return {range & UINT32_MAX, range >> 32}; }

}  // namespace

// std::atomic::wait is private to one process, so this uses the system call.
void NodeTeam::Futex::wait_for_change(uint32_t old_value, std::optional<Duration> timeout) {
  for (const TimePoint deadline = Clock::now() + kSpinDuration; Clock::now() < deadline;) {
    if (value != old_value) return;
  }
  const timespec limit{0, timeout.value_or(Duration()) / std::chrono::nanoseconds(1)};
  ++sleeping_rank_count;
  syscall(SYS_futex, &value, FUTEX_WAIT, old_value, timeout ? &limit : nullptr);
  --sleeping_rank_count;
}

void NodeTeam::Futex::wake_ranks() {
  if (sleeping_rank_count > 0) syscall(SYS_futex, &value, FUTEX_WAKE, INT_MAX);
}

Result<NodeTeam> NodeTeam::create(Communicator& communicator, size_t maximum_rank_count) {
  NodeTeam team;
  team.local_rank_ = communicator.local_rank();
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  NodeArrayAllocator allocator;
  allocator.add_value(team.counters_);
  allocator.add_array(team.parts_,
                      std::clamp<size_t>(maximum_rank_count, 1,
                                         std::min<size_t>(communicator.local_rank_count(), core_count)));
  LOCKSTEP_ASSIGN_OR_RETURN(team.buffer_, allocator.allocate_arrays(communicator));
  return team;
}

std::optional<size_t> NodeTeam::claim_item() {
  for (size_t offset = 0; offset < parts_.size(); ++offset) {
    std::atomic<uint64_t>& part = parts_[(local_rank_ + offset) % parts_.size()].range;
    // If another job has stored the same range meanwhile, this claims an item of that job.
    for (uint64_t range = part; decode_range(range).size() > 0;) {
      if (part.compare_exchange_weak(range, range + 1)) return decode_range(range).begin;
    }
  }
  return std::nullopt;
}

void NodeTeam::finish_item() {
  if (--counters_->unfinished_item_count.value == 0) counters_->unfinished_item_count.wake_ranks();
}

void NodeTeam::add_items(IndexRange items) {
  if (items.size() == 0) return;
  counters_->unfinished_item_count.value += static_cast<uint32_t>(items.size());
  for (size_t index = 0; index < parts_.size(); ++index) {
    const IndexRange part = get_equal_part(items.size(), index, parts_.size());
    parts_[index].range = (items.begin + part.end) << 32 | (items.begin + part.begin);
  }
  ++counters_->event_count.value;
  counters_->event_count.wake_ranks();
}

std::vector<size_t> NodeTeam::cancel_items() {
  std::vector<size_t> indices;
  for (Part& part : parts_) {
    const IndexRange range = decode_range(part.range.exchange(0));
    for (size_t index = range.begin; index < range.end; ++index) indices.push_back(index);
  }
  counters_->unfinished_item_count.value -= static_cast<uint32_t>(indices.size());
  return indices;
}

size_t NodeTeam::count_unfinished_items() const { return counters_->unfinished_item_count.value; }

bool NodeTeam::wait_for_items(Duration timeout) {
  Futex& futex = counters_->unfinished_item_count;
  if (const uint32_t count = futex.value; count > 0) futex.wait_for_change(count, timeout);
  return futex.value == 0;
}

void NodeTeam::dismiss_helpers() {
  ++counters_->dismissal_count;
  ++counters_->event_count.value;
  counters_->event_count.wake_ranks();
}

bool NodeTeam::wait_for_job() {
  for (;;) {
    const uint32_t event_count = counters_->event_count.value;
    if (counters_->dismissal_count != seen_dismissal_count_) {
      ++seen_dismissal_count_;
      return false;
    }
    if (std::exchange(seen_event_count_, event_count) != event_count) return true;
    counters_->event_count.wait_for_change(event_count, std::nullopt);
  }
}

}  // namespace lockstep::ptycho
