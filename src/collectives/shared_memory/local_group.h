// Synchronization and staging between the ranks of one node.
#pragma once

#include "collectives/operation.h"
#include "collectives/shared_memory/announcement_ring.h"
#include "collectives/shared_memory/process_reader.h"

namespace lockstep::collectives {

/// A barrier in which each rank counts its own steps, and waits until no rank is behind it.
class StepBarrier {
 public:
  StepBarrier(const Topology& topology, NodeMemory& memory, LocalWaker& waker, Executor& executor,
              SharedCounter RankControl::*counter)
      : topology_(topology), memory_(memory), waker_(waker), executor_(executor), counter_(counter) {}

  /// Returns an awaitable. A rank with no work between consecutive barriers passes them all with one
  /// `step_count`, and is woken once.
  auto synchronize(uint64_t step_count = 1) {
    arrive(step_count);
    return executor_.wait_until([this] { return get_minimum_step() >= step_; });
  }

  /// Revokes this rank's arrival at the barriers that have not completed. No barrier may follow.
  void revoke_arrival();

  /// Restricts the following barriers to the first `rank_count` ranks.
  void set_rank_count(uint32_t rank_count) { rank_count_ = rank_count; }
  uint64_t step() const { return step_; }
  /// Skips the barriers up to `step`, from which this rank was excluded.
  void skip_to_step(uint64_t step) { step_ = step; }

 private:
  void arrive(uint64_t step_count);
  uint64_t get_minimum_step() const;

  const Topology& topology_;
  NodeMemory& memory_;
  LocalWaker& waker_;
  Executor& executor_;
  SharedCounter RankControl::*counter_;
  uint32_t rank_count_ = topology_.local_rank_count;
  uint64_t step_ = 0;
};

/// The state of the collectives that execute one at a time.
///
/// Data that other ranks cannot address passes through staging slots, in rounds. In a round, each rank writes
/// its own slot, synchronizes, and reads the others' slots until it synchronizes in the next round.
/// Consecutive rounds use different slots, so a round needs only one barrier.
class LocalGroup {
 public:
  /// The most that a rank stages in one round, apart from a table.
  /// journal/decisions/collectives-within-a-node.md compares sizes.
  static constexpr size_t kRoundSizeBytes = kMebibyte;
  /// Up to this size, staging a shared buffer costs less than the barrier that must follow direct access.
  static constexpr size_t kMaximumEagerSizeBytes = 2 * kKibibyte;

  LocalGroup(const Topology& topology, NodeMemory& memory, LocalWaker& waker, Executor& executor,
             AnnouncementRing& ring)
      : topology_(topology),
        memory_(memory),
        executor_(executor),
        ring_(ring),
        barrier_(topology, memory, waker, executor, &RankControl::collective_step),
        reader_(topology, memory) {}

  auto synchronize(uint64_t step_count = 1) { return barrier_.synchronize(step_count); }

  /// Returns this rank's slot in the new round.
  std::byte* begin_round() {
    ++round_;
    return get_slot(topology_.local_rank);
  }
  std::byte* get_slot(uint32_t local_rank) const { return memory_.get_staging_slot(local_rank, round_); }

  /// If `exposes_input`, a private input is announced by its address where other ranks are permitted to read
  /// it.
  Announcement make_announcement(const Operation& operation, bool exposes_input = false) const;
  /// The barrier of a collective's first round. It verifies that all local ranks made the same call.
  Task exchange_announcements(Announcement own);
  Task announce_operation(const Operation& operation, uint64_t parameter = 0);
  const Announcement& get_announcement(uint32_t local_rank) const {
    return ring_.get_announcement(local_rank);
  }
  /// Fills `destination` from `offset` of an input that is announced by its address. A barrier must follow.
  Task read_process_input(uint32_t local_rank, size_t offset, MutableByteSpan destination) const;
  /// Returns the shared memory that is the output of every local rank that has an output, or null.
  std::byte* find_common_output() const;

  /// Collective. Grows the node's scratch buffer, which is free once announce_operation has completed.
  Task reserve_scratch(size_t size_bytes);
  std::byte* get_scratch() const { return scratch_.bytes().data(); }
  /// Collective, without synchronization. Releases a scratch buffer that is too large to keep.
  void trim_scratch();

  /// Call before an error returns this rank's buffers to the user. A rank that is still reading them then
  /// never passes the barrier that follows, so it cannot return a result of modified inputs.
  void abandon_operation() { barrier_.revoke_arrival(); }

 private:
  const Topology& topology_;
  NodeMemory& memory_;
  Executor& executor_;
  AnnouncementRing& ring_;
  StepBarrier barrier_;
  uint64_t round_ = 0;
  ProcessReader reader_;
  SharedBuffer scratch_;
};

}  // namespace lockstep::collectives
