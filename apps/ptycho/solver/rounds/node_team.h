// Divides the work of a round between the ranks of a node.
#pragma once

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {

/// The computing ranks of a node, which are its first ranks. The first one starts one job at a time, and any
/// of them may claim its items. A job waits only for the ranks that have claimed an item, so a rank without
/// a CPU delays the others by at most that item.
class NodeTeam {
 public:
  /// Collective over the node. The team has a rank for each core, up to `maximum_rank_count`, but at least
  /// one.
  static Result<NodeTeam> create(Communicator& communicator, size_t maximum_rank_count);

  uint32_t get_rank_count() const { return static_cast<uint32_t>(parts_.size()); }
  bool is_member() const { return local_rank_ < parts_.size(); }

  /// Returns an item of the current job, which this rank must then finish. A rank begins with its own equal
  /// part of the items, and sees what the first rank wrote before add_items.
  std::optional<size_t> claim_item();
  void finish_item();

  // The methods of the first rank.

  /// Adds items to the current job, whose earlier ones must be claimed or cancelled. It is a new job if they
  /// are also finished.
  void add_items(IndexRange items);
  /// Cancels the items that no rank has claimed, and returns them in ascending order.
  std::vector<size_t> cancel_items();
  size_t count_unfinished_items() const;
  /// Returns whether all items are finished or cancelled, after at most about `timeout`.
  bool wait_for_items(Duration timeout);
  /// Makes the current or next wait_for_job of each other rank return false, once.
  void dismiss_helpers();

  /// For the other ranks. Returns true when items were added since its previous call.
  bool wait_for_job();

 private:
  /// The unclaimed items: the first in the low half, and their end in the high half.
  struct alignas(64) Part {
    std::atomic<uint64_t> range;
  };
  /// A value on which ranks can sleep.
  struct alignas(64) Futex {
    std::atomic<uint32_t> value;
    std::atomic<uint32_t> sleeping_rank_count;

    /// May return early.
    void wait_for_change(uint32_t old_value, std::optional<Duration> timeout);
    void wake_ranks();
  };
  struct Counters {
    Futex unfinished_item_count;
    Futex event_count;  ///< Of jobs and dismissals.
    std::atomic<uint32_t> dismissal_count;
  };

  NodeTeam() = default;

  size_t local_rank_ = 0;
  SharedBuffer buffer_;
  std::span<Part> parts_;
  Counters* counters_ = nullptr;
  uint32_t seen_event_count_ = 0;
  uint32_t seen_dismissal_count_ = 0;
};

}  // namespace lockstep::ptycho
