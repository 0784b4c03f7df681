// Operations that every rank of a node calls, and that do not wait for the other collectives.
#pragma once

#include <bitset>

#include "collectives/context.h"

namespace lockstep::collectives {

/// Tracks node and region allreduces, which all ranks number alike from 0. One rank, the driver, does all the
/// work of a call. The others only publish their arrival and read the completion, so they need no thread.
class NodeCalls {
 public:
  explicit NodeCalls(Context& context) : context_(context) {}

  /// Fails if too many calls have been started since the oldest one that has not been waited for.
  Status check_capacity() const;
  /// Publishes this rank's arrival, and returns the call's index.
  uint64_t start_call(const Operation& operation, uint32_t driver_local_rank);

  /// On the driver: completes when all local ranks have started the same call.
  Task wait_for_ranks(uint64_t index);
  void complete_call(uint64_t index);

  /// Asks the driver to wake this rank when the call completes, and releases the call's capacity.
  void begin_wait(uint64_t index);
  bool is_complete(uint64_t index) const;

 private:
  RankControl& get_control(uint32_t local_rank) const {
    return context_.memory->get_rank_control(local_rank);
  }
  bool have_all_started(uint64_t index) const;

  Context& context_;
  uint64_t started_count_ = 0;
  std::bitset<kMaximumConcurrentOperationCount> is_slot_used_;
};

/// Collective over the node. Sets `result` to the same memory on all its ranks, or to an error on all.
Task allocate_for_node(Context& context, StepBarrier& barrier, size_t size_bytes,
                       Result<SharedBuffer>& result);

}  // namespace lockstep::collectives
