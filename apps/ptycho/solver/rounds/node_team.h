// Divides the work of a round between the ranks of a node.
#pragma once

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {

/// Hands out consecutive tickets, each to one rank. It lives in a node buffer and is never reset.
class alignas(64) TicketCounter {
 public:
  /// Claims one of the `count` tickets from `first_ticket`, and returns its offset. All earlier tickets must
  /// have been claimed.
  std::optional<size_t> claim_ticket(uint64_t first_ticket, size_t count);

 private:
  std::atomic<uint64_t> next_ticket_;
};

/// The computing ranks of a node, which are its first ranks. They make the same calls in the same order, and
/// the calls of the other ranks have no effect. A wait has no timeout, because the gang ends if one of its
/// ranks does.
class NodeTeam {
 public:
  /// Collective over the node. The team has a rank for each core that `frame_count` frames can use.
  static Result<NodeTeam> create(Communicator& communicator, size_t frame_count);

  uint32_t get_rank_count() const { return rank_count_; }
  bool is_member() const { return is_member_; }

  /// Calls `process(index)` on one rank for each index below `item_count`. It does not wait for the other
  /// ranks.
  template <typename Function>
  void process_items(size_t item_count, Function process) {
    while (const auto index =
               is_member_ ? counters_->tickets.claim_ticket(ticket_count_, item_count) : std::nullopt) {
      process(*index);
      ++unreported_count_;
    }
    ticket_count_ += item_count;
    expected_count_ += static_cast<uint32_t>(item_count);
  }

  /// Returns when all items so far are processed. It does not wait for a rank that took none.
  void wait_for_items();
  /// Returns when every rank of the team has called it.
  void wait_for_ranks();

 private:
  struct Counters {
    TicketCounter tickets;
    std::atomic<uint32_t> finished_count;  ///< Of items and arrivals, modulo 2^32: a futex.
    std::atomic<uint32_t> sleeping_rank_count;
  };

  NodeTeam() = default;

  uint32_t rank_count_ = 1;
  bool is_member_ = false;
  SharedBuffer buffer_;
  Counters* counters_ = nullptr;
  uint64_t ticket_count_ = 0;
  uint32_t expected_count_ = 0;    ///< The `finished_count` that ends the next wait.
  uint32_t unreported_count_ = 0;  ///< What this rank adds to `finished_count` in the next wait.
};

}  // namespace lockstep::ptycho
