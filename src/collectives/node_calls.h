// Operations that every rank of a node calls, and that do not wait for the other collectives.
#pragma once

#include <bitset>

#include "collectives/context.h"

namespace lockstep::collectives {

/// Part of the `buffer_offset` of an incremental region allreduce.
inline constexpr uint64_t kIncrementalCallFlag = uint64_t{1} << 63;

/// Tracks node and region allreduces, which all ranks number alike from 0. Local rank 0, the driver, does all
/// the work of a call. The others only publish their arrival and read the completion, so they need no thread.
class NodeCalls {
 public:
  explicit NodeCalls(Context& context) : context_(context) {}

  /// Fails if too many calls have been started since the oldest one that has not been waited for.
  Status check_capacity() const;
  /// Publishes this rank's arrival, and returns the call's index. All ranks must pass one `buffer_offset`.
  uint64_t start_call(const OperationRecord& record, uint64_t buffer_offset);

  /// Restricts the following calls to the first `rank_count` ranks.
  void set_rank_count(uint32_t rank_count) { rank_count_ = rank_count; }
  uint32_t rank_count() const { return rank_count_; }
  uint64_t started_count() const { return started_count_; }
  /// Skips the calls below `index`, from which this rank was excluded.
  void skip_to_call(uint64_t index) { started_count_ = index; }

  /// On the driver: completes when the first `rank_count` ranks have started the same call.
  Task wait_for_ranks(uint64_t index, uint32_t rank_count);
  void complete_call(uint64_t index);

  /// Asks the driver to wake this rank when the call completes, and releases the call's capacity.
  void begin_wait(uint64_t index);
  bool is_complete(uint64_t index) const;

 private:
  RankControl& get_control(uint32_t local_rank) const {
    return context_.memory->get_rank_control(local_rank);
  }
  bool have_all_started(uint64_t index, uint32_t rank_count) const;

  Context& context_;
  uint32_t rank_count_ = context_.topology.local_rank_count;
  uint64_t started_count_ = 0;
  std::bitset<kMaximumConcurrentOperationCount> is_slot_used_;
};

/// Collective over the node. Sets `result` to the same memory on all its ranks, or to an error on all.
Task allocate_for_node(Context& context, StepBarrier& barrier, size_t size_bytes,
                       Result<SharedBuffer>& result);

}  // namespace lockstep::collectives
