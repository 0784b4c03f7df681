// The rounds of the preconditioned gradient method (docs/solver.md).
#pragma once

#include "ptycho/solver/rounds/gradient_pass.h"
#include "ptycho/solver/rounds/round_views.h"

namespace lockstep::ptycho {

/// One rank's part in the iteration. After start_from_probe or resume_from_round, a round is
/// compute_gradients and then apply_gradients. Only the latter changes the object and the replicated state.
class Reconstruction {
 public:
  /// Collective. `communicator` and `state` must outlive the result.
  static Result<Reconstruction> create(Communicator& communicator, const NodeState& state);

  /// Collective. Starts at round 0 with a uniform object and rank 0's `probe`, after prepare_probe. Other
  /// ranks' `probe` is ignored. The probe's broadcast overlaps the collectives before run_on_team.
  /// With `is_on_all_nodes`, each node's first rank passes the same `probe`, which needs no broadcast.
  Status start_from_probe(Probe probe, bool is_on_all_nodes = false);
  /// Continues from the state and the pending sums that a checkpoint has restored.
  void resume_from_round(uint32_t round) { round_ = round; }

  /// Collective. Follows each start or resumption once. Each node's first rank calls `run_rounds`, which uses
  /// the methods below and ends with finish_rounds. The team's other ranks compute for it, and the rest
  /// sleep.
  Status run_on_team(const std::function<Status()>& run_rounds);

  /// May precede compute_gradients, so that the other ranks compute while this one reads the state.
  void start_gradients();
  /// Processes the frames and starts this round's sums.
  Result<PassWork> compute_gradients();
  /// Waits for the sums whose delay ends with this round, and applies them.
  Status apply_gradients();
  /// Follows the last round. Applies the pending sums, and computes `error_history` and the final error.
  Status finish_rounds();
  /// May follow finish_rounds in a trial. Computes the error of the frames that are not held out.
  Status compute_fitted_error();

  // These follow compute_gradients.

  /// Wait for the sums of a `round` that have not been applied. The first includes the round's weights and
  /// `next_corrections`.
  Status wait_for_object_sums(uint32_t round);
  Status wait_for_probe_sums(uint32_t round);
  /// Completes `error_sums` for the rounds before that of the latest start_error_sum.
  Status wait_for_error_sum();

  /// Follows start_gradients, and the wait for the previous error sum.
  void start_error_sum();
  /// The object with which the current round started. It is the state's own only outside run_on_team.
  std::span<float> get_object() const { return views_.get_views()[views_.get_view_index(round_)].object; }
  /// The number of completed rounds.
  uint32_t get_round() const { return round_; }
  /// Since the start or the restore. Only on the first rank.
  const RoundStatistics& get_statistics() const { return statistics_; }

  // These are valid on all ranks after run_on_team.

  double get_final_error() const { return errors_->final_error; }
  double get_fitted_error() const { return errors_->fitted_error; }
  const NodeTeam& get_team() const { return jobs_.get_team(); }

 private:
  struct Errors {
    double final_error;
    double fitted_error;
  };
  /// A sum of the `node_errors` of some rounds, and of the counters in `statistics_`.
  struct ErrorSum {
    uint32_t first_round = 0;
    uint32_t end_round = 0;
    std::vector<int32_t> digits;
  };
  /// The first rank's state in run_on_team.
  struct Run {
    RoundSums sums;
    std::optional<GradientPass> pass;
    uint32_t first_round = 0;
    std::optional<RoundPlan> plan;  ///< From start_gradients until compute_gradients.
    /// The round whose `next_corrections` are awaited from the other holders.
    std::optional<uint32_t> correction_round;
    ErrorSum error_sum;
    /// Every node that has computed a frame since the latest error sum takes part in the next.
    NodeRoles error_roles;
  };

  Reconstruction(Communicator& communicator, const NodeState& state, RoundViews views, TeamJobs jobs);

  Status prepare_run();
  Status run_first_rank(const std::function<Status()>& run_rounds);
  /// Computes the first `object_step_sizes` of an attempt.
  Status initialize_step_sizes();
  /// Sums `values` with the current roles.
  Status sum_values(SumKind kind, std::span<int32_t> values);
  Status wait_for_sum(SumKey key, Duration& total_wait);
  void start_probe_sum(uint32_t round, const NodeRoles& roles);
  void include_error_roles();
  void send_errors(const NodeRoles& roles);
  /// Applies the sums of `round`, if any, to the object of the current round.
  ObjectUpdate plan_update(std::optional<uint32_t> round, uint32_t view_index) const;
  void finish_update(const ObjectUpdate& update);
  void update_replicated_state();
  void apply_probe_sums(uint32_t round);
  Result<int64_t> compute_error(bool measures_fitted_frames);
  int32_t take_frame_microseconds();

  Communicator* communicator_;
  const NodeState* state_;
  RoundViews views_;
  TeamJobs jobs_;
  SharedBuffer buffer_;
  Errors* errors_ = nullptr;
  uint32_t round_ = 0;
  Request initial_probe_request_;

  // The state of the first rank.
  std::unique_ptr<Run> run_;
  uint64_t pass_count_ = 0;
  RoundStatistics statistics_;
  /// The state's scalars with the changes of the current round, which a checkpoint of that round lacks.
  ReplicatedScalars scalars_;
};

}  // namespace lockstep::ptycho
