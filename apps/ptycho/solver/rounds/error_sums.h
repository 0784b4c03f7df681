// Sums each round's error over the nodes, with some counters of RoundStatistics and the cross-checks.
#pragma once

#include "ptycho/solver/rounds/cross_checks.h"
#include "ptycho/solver/rounds/gradient_pass.h"

namespace lockstep::ptycho {

/// Sums NodeState::node_errors into NodeState::error_sums, in consecutive ranges of rounds. A follower takes
/// part in no sum, so a range ends when a node becomes one. Runs on each node's first rank.
class ErrorSums {
 public:
  /// The arguments must outlive this object. `cross_checks` is null in a trial.
  ErrorSums(const NodeState& state, RoundSums& sums, TeamJobs& jobs, GradientPass& pass,
            CrossChecks* cross_checks, RoundStatistics& statistics, uint32_t first_round)
      : state_(&state),
        sums_(&sums),
        jobs_(&jobs),
        pass_(&pass),
        cross_checks_(cross_checks),
        statistics_(&statistics),
        end_round_(first_round) {}

  /// Ends a range before `end_round`, unless one ends there. `roles` lets every node add that has computed a
  /// frame in it.
  void end_range(uint32_t end_round, NodeRoles roles);
  /// Starts the sums of the ranges up to `end_round`. The object's sums of those rounds must be complete,
  /// because a node can be handed frames until then.
  void start_sums(uint32_t end_round);
  /// Completes `error_sums` for the ranges up to `end_round`, with the same requirement. Fails if the
  /// cross-checks of those rounds have found a defect.
  Status wait_for_sums(uint32_t end_round);

 private:
  struct Range {
    uint32_t first_round = 0;
    uint32_t end_round = 0;
    NodeRoles roles;
    std::vector<int32_t> check_table;
    /// The digits of the errors and counters, the `check_table`, the checksum of the array sums, and that of
    /// these values. Empty until the sum is started.
    std::vector<int32_t> values;

    SumKey get_key() const { return {SumKind::kErrors, end_round}; }
  };

  void take_first_range();
  std::optional<Defect> find_defect(const Range& range) const;

  const NodeState* state_;
  RoundSums* sums_;
  TeamJobs* jobs_;
  GradientPass* pass_;
  CrossChecks* cross_checks_;
  RoundStatistics* statistics_;
  uint32_t end_round_;
  std::deque<Range> ranges_;
};

}  // namespace lockstep::ptycho
