// The state of Communicator::run_on_first_ranks.
#pragma once

#include "collectives/node_calls.h"
#include "collectives/operation_log.h"

namespace lockstep::collectives {

/// Restricts a node's barriers and calls to its first ranks. The idle ranks enter no operation. When local
/// rank 0 has finished, they adopt its sequence number, hash and counters.
class ActiveRanks {
 public:
  ActiveRanks(Context& context, OperationLog& log, StepBarrier& barrier, NodeCalls& calls)
      : context_(context),
        log_(log),
        barrier_(barrier),
        calls_(calls),
        control_(context.memory->get_node_control().idle_ranks) {}

  /// Fails between begin_body and finish_body. `operation_name` is for the error message.
  Status check_all_active(std::string_view operation_name) const;
  bool is_restricted() const { return active_rank_count_.has_value(); }

  /// A barrier of all local ranks, which verifies that they pass the same `active_rank_count`.
  Task begin_body(uint32_t active_rank_count);

  // For active ranks.

  /// Asks the idle ranks to vote for the checkpoint that this rank has just entered.
  void publish_checkpoint();
  void finish_body(const Status& result);

  // For idle ranks.

  bool has_checkpoint() const { return checkpoint_count_ < control_.checkpoint_count; }
  /// Requires has_checkpoint().
  OperationRecord pop_checkpoint();
  bool has_body_finished() const { return control_.finished_body_count == started_body_count_; }
  /// Requires has_body_finished(). Returns the result of local rank 0.
  Status rejoin_active_ranks();

 private:
  void set_active_rank_count(std::optional<uint32_t> rank_count);
  void wake_idle_ranks();

  Context& context_;
  OperationLog& log_;
  StepBarrier& barrier_;
  NodeCalls& calls_;
  IdleRankControl& control_;
  std::optional<uint32_t> active_rank_count_;
  uint64_t started_body_count_ = 0;
  uint64_t checkpoint_count_ = 0;  ///< The entries of `control_.checkpoints` that need no vote of this rank.
};

}  // namespace lockstep::collectives
