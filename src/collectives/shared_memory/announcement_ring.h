// How the ranks of a node tell each other which collective they have entered.
#pragma once

#include "collectives/executor.h"
#include "collectives/transport/poller.h"

namespace lockstep::collectives {

/// Every rank publishes the same sequence of announcements in its own ring. A rank waits only for those that
/// it needs, so a rank that needs none runs ahead, by less than kPayloadSlotCount announcements.
///
/// Waiting for an announcement compares its running hash with this rank's, so no payload is used unless its
/// writer and its reader agree on all calls so far.
class AnnouncementRing {
 public:
  AnnouncementRing(const Topology& topology, NodeMemory& memory, LocalWaker& waker, Executor& executor)
      : topology_(topology), memory_(memory), waker_(waker), executor_(executor) {}

  /// Publishes the next announcement at once, which becomes the current one. `payload` has at most
  /// kPayloadSlotSizeBytes. The task completes when the ring has space for another.
  Task publish_announcement(const Announcement& announcement, ByteSpan payload);

  /// These wait for the current announcement.
  Task wait_for_rank(uint32_t local_rank) { return wait_for_ranks({index_, local_rank, local_rank + 1}); }
  Task wait_for_all_ranks() { return verify_all_ranks(index_); }

  /// The results are valid from the end of a wait for `local_rank` until this rank's next announcement.
  const Announcement& get_announcement(uint32_t local_rank) const {
    return memory_.get_announcement_slot(local_rank, index_).announcement;
  }
  std::byte* get_payload(uint32_t local_rank, size_t size_bytes) const;

 private:
  /// The announcement `index` of the local ranks from `first_rank` to `end_rank` - 1.
  struct Selection {
    uint64_t index;
    uint32_t first_rank;
    uint32_t end_rank;
  };

  Task verify_all_ranks(uint64_t index);
  Task wait_for_ranks(Selection selection);
  Task suspend_until_published(Selection selection);
  std::optional<uint32_t> find_mismatched_rank(const Selection& selection) const;
  bool is_published(const Selection& selection) const;
  void wake_waiting_ranks();
  const OperationRecord& get_record(uint32_t local_rank, uint64_t index) const;
  Status describe_mismatch(uint32_t local_rank, uint64_t index) const;

  const Topology& topology_;
  NodeMemory& memory_;
  LocalWaker& waker_;
  Executor& executor_;
  uint64_t index_ = 0;           ///< Of the current announcement, from 1.
  uint64_t verified_index_ = 0;  ///< The latest index at which this rank has waited for all ranks.
};

}  // namespace lockstep::collectives
