// Sums each round's error over the nodes, with some counters of RoundStatistics.
#pragma once

#include "ptycho/solver/rounds/gradient_pass.h"

namespace lockstep::ptycho {

/// Sums NodeState::node_errors into NodeState::error_sums, in consecutive ranges of rounds. A follower takes
/// part in no sum, so a range ends when a node becomes one. Runs on each node's first rank.
class ErrorSums {
 public:
  /// The arguments must outlive this object.
  ErrorSums(const NodeState& state, RoundSums& sums, TeamJobs& jobs, GradientPass& pass,
            RoundStatistics& statistics, uint32_t first_round)
      : state_(&state),
        sums_(&sums),
        jobs_(&jobs),
        pass_(&pass),
        statistics_(&statistics),
        end_round_(first_round) {}

  /// Ends a range before `end_round`, unless one ends there. `roles` lets every node add that has computed a
  /// frame in it.
  void end_range(uint32_t end_round, NodeRoles roles);
  /// Starts the sums of the ranges up to `end_round`. The object's sums of those rounds must be complete,
  /// because a node can be handed frames until then.
  void start_sums(uint32_t end_round);
  /// Completes `error_sums` for the ranges up to `end_round`, with the same requirement.
  Status wait_for_sums(uint32_t end_round);

 private:
  struct Range {
    uint32_t first_round = 0;
    uint32_t end_round = 0;
    NodeRoles roles;
    std::vector<int32_t> digits;  ///< Empty until the sum is started.

    SumKey get_key() const { return {SumKind::kErrors, end_round}; }
  };

  void take_first_range();

  const NodeState* state_;
  RoundSums* sums_;
  TeamJobs* jobs_;
  GradientPass* pass_;
  RoundStatistics* statistics_;
  uint32_t end_round_;
  std::deque<Range> ranges_;
};

}  // namespace lockstep::ptycho
