// Synchronization and staging between the ranks of one node.
#pragma once

#include "collectives/executor.h"
#include "collectives/operation.h"
#include "collectives/poller.h"

namespace lockstep::collectives {

/// A barrier in which each rank counts its own steps, and waits until no rank is behind it.
class StepBarrier {
 public:
  StepBarrier(const Topology& topology, NodeMemory& memory, Poller& poller, Executor& executor,
              SharedCounter RankControl::*counter)
      : topology_(topology), memory_(memory), poller_(poller), executor_(executor), counter_(counter) {}

  /// Returns an awaitable. A rank with no work between consecutive barriers passes them all with one
  /// `step_count`, and is woken once.
  auto synchronize(uint64_t step_count = 1) {
    arrive(step_count);
    return executor_.wait_until([this] { return get_minimum_step() >= step_; });
  }

 private:
  void arrive(uint64_t step_count);
  uint64_t get_minimum_step() const;

  const Topology& topology_;
  NodeMemory& memory_;
  Poller& poller_;
  Executor& executor_;
  SharedCounter RankControl::*counter_;
  uint64_t step_ = 0;
};

/// What a rank tells its node at the start of a collective.
struct Announcement {
  static constexpr uint64_t kAbsent = 0;
  static constexpr uint64_t kPrivate = 1;

  OperationRecord record;
  uint64_t input_offset;   ///< In the node's memory, or one of the constants.
  uint64_t output_offset;  ///< In the node's memory, or one of the constants.
  uint64_t parameter;      ///< Defined by the algorithm.
};

/// The state of the collectives that execute one at a time.
///
/// Data that other ranks cannot address passes through staging slots, in rounds. In a round, each rank writes
/// its own slot, synchronizes, and reads the others' slots until it synchronizes in the next round.
/// Consecutive rounds use different slots, so a round needs only one barrier.
class LocalGroup {
 public:
  static constexpr size_t kSlotCapacityBytes = kStagingSlotSizeBytes - kCacheLineSizeBytes;
  /// Up to this size, staging a shared buffer costs less than the barrier that must follow direct access.
  static constexpr size_t kMaximumEagerSizeBytes = 2 * kKibibyte;

  LocalGroup(const Topology& topology, NodeMemory& memory, Poller& poller, Executor& executor)
      : topology_(topology),
        memory_(memory),
        executor_(executor),
        barrier_(topology, memory, poller, executor, &RankControl::collective_step),
        announcements_(topology.local_rank_count) {}

  auto synchronize(uint64_t step_count = 1) { return barrier_.synchronize(step_count); }

  /// Returns this rank's slot in the new round.
  std::byte* begin_round() {
    ++round_;
    return get_slot(topology_.local_rank);
  }
  std::byte* get_slot(uint32_t local_rank) const {
    return memory_.get_staging_slot(local_rank, round_) + kCacheLineSizeBytes;
  }

  /// The barrier of a collective's first round. It verifies that all local ranks made the same call.
  Task announce_operation(const Operation& operation, uint64_t parameter = 0);
  std::span<const Announcement> announcements() const { return announcements_; }
  /// Returns the shared memory that is the output of every local rank that has an output, or null.
  std::byte* find_common_output() const;

  /// Collective. Grows the node's scratch buffer, which is free once announce_operation has completed.
  Task reserve_scratch(size_t size_bytes);
  std::byte* get_scratch() const { return scratch_.bytes().data(); }
  /// Collective, without synchronization. Releases a scratch buffer that is too large to keep.
  void trim_scratch();

 private:
  const Topology& topology_;
  NodeMemory& memory_;
  Executor& executor_;
  StepBarrier barrier_;
  uint64_t round_ = 0;
  std::vector<Announcement> announcements_;
  SharedBuffer scratch_;
};

}  // namespace lockstep::collectives
