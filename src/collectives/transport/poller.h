// How a rank sleeps, and how sockets and the other ranks of its node wake it.
#pragma once

#include <sys/epoll.h>

#include "collectives/shared_memory/node_memory.h"

namespace lockstep::collectives {

/// A rank that waits only for its node sleeps on a futex. One that also waits for sockets sleeps in epoll,
/// and is woken by a datagram. To lose no wakeup, call announce_sleep, test the awaited condition, then
/// sleep.
class Poller {
 public:
  enum class SleepState : uint8_t { kAwake, kFutex, kEpoll };

  /// Set by edge-triggered events. The descriptor's user clears a flag when a call would block.
  struct Readiness {
    bool is_readable = true;
    bool is_writable = true;
    bool is_closed = false;
  };

  Poller(NodeMemory& memory, const Topology& topology) : memory_(memory), topology_(topology) {}

  Status open_descriptors();
  Status watch_descriptor(int descriptor, Readiness& readiness);

  void announce_sleep(SleepState state);
  void sleep_on_futex(Duration timeout) const;
  /// Updates the Readiness of the watched descriptors, after sleeping for at most `timeout` if none changed.
  void collect_events(Duration timeout);
  /// Sleeps until collect_events has something to collect. Unlike the other methods, it is thread-safe.
  void wait_for_events(Duration timeout) const;

  /// The caller has published the awaited state with a sequentially consistent store.
  void wake_rank(uint32_t local_rank) {
    if (is_sleeping(local_rank)) wake_futex(claim_wakeup(local_rank));
  }

 private:
  friend class LocalWaker;

  bool is_sleeping(uint32_t local_rank) const {
    return memory_.get_rank_control(local_rank).sleep_state != 0;
  }
  /// Wakes a rank that sleeps in epoll. Returns the futex mask of a rank that sleeps on the futex.
  uint32_t claim_wakeup(uint32_t local_rank);
  void wake_futex(uint32_t mask);
  bool read_wakeup();

  NodeMemory& memory_;
  const Topology& topology_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_socket_;
  Readiness wakeup_readiness_;
  uint32_t futex_value_ = 0;
  SleepState announced_state_ = SleepState::kAwake;
  int unread_wakeup_count_ = 0;  ///< -1 if a datagram was read before announce_sleep counted it.
};

/// Wakes the local ranks of one communicator, like Poller::wake_rank.
class LocalWaker {
 public:
  LocalWaker(Poller& poller, const Topology& topology) : poller_(poller) {
    for (uint32_t local_rank = 0; local_rank < topology.local_rank_count; ++local_rank) {
      gang_local_ranks_.push_back(topology.get_gang_rank(topology.get_first_local_rank() + local_rank) -
                                  poller.topology_.get_first_local_rank());
    }
  }

  /// Wakes each sleeping local rank for which `is_selected(local_rank)` is true.
  template <typename Predicate>
  void wake_ranks(Predicate is_selected) {
    uint32_t futex_mask = 0;
    for (uint32_t local_rank = 0; const uint32_t gang_local_rank : gang_local_ranks_) {
      if (poller_.is_sleeping(gang_local_rank) && is_selected(local_rank))
        futex_mask |= poller_.claim_wakeup(gang_local_rank);
      ++local_rank;
    }
    poller_.wake_futex(futex_mask);
  }
  void wake_rank(uint32_t local_rank) { poller_.wake_rank(gang_local_ranks_[local_rank]); }

 private:
  Poller& poller_;
  std::vector<uint32_t> gang_local_ranks_;
};

}  // namespace lockstep::collectives
