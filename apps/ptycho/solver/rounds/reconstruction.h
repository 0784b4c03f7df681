// The rounds of the preconditioned gradient method (docs/solver.md).
#pragma once

#include "ptycho/solver/rounds/error_sums.h"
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
  /// May precede run_on_team on the first rank of each node. The sum is unspecified if is_detached.
  Status sum_restored_values(std::span<int32_t> values);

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
  /// Completes `error_sums` before `end_round`, which is a round of start_error_sum.
  Status wait_for_error_sums(uint32_t end_round);
  Status wait_for_preview_sum(uint32_t round);

  /// Sums the errors before the current round in the background.
  void start_error_sum() { run_->errors->end_range(round_, run_->sums.get_roles()); }
  /// Sums `values` for node 0 in the background.
  void start_preview_sum(std::span<int32_t> values);
  /// Whether the other nodes continue without this one, which makes the methods above fail. It then calls
  /// leave_rounds instead of finish_rounds.
  bool is_detached() const { return run_->sums.is_detached(); }
  Status leave_rounds();
  /// Whether this node publishes the progress and the previews.
  bool is_first_attached_node() const;
  /// This node's part of the current round's object in a checkpoint.
  std::vector<Rectangle> list_stored_patches() const { return run_->sums.list_stored_patches(); }
  std::span<const NodeRole> get_roles() const { return run_->sums.get_queue().get_roles(); }
  WorkQueue& get_queue() { return run_->sums.get_queue(); }
  /// The object with which the current round started. It is the state's own only outside run_on_team.
  std::span<float> get_object() const { return views_.get_views()[views_.get_view_index(round_)].object; }
  /// The number of completed rounds.
  uint32_t get_round() const { return round_; }
  /// Why one of these methods has failed with kDefectiveNode.
  const std::optional<Defect>& get_defect() const { return run_->sums.get_defect(); }
  /// Since the start or the restore. Only on the first rank.
  const RoundStatistics& get_statistics() const { return statistics_; }

  /// Collective. Follows run_on_team if a node may have been detached. If node 0 was, it gets the final
  /// replicated state and errors.
  Status update_first_node();

  // These are valid on all ranks after run_on_team.

  /// If it is true, the state and the errors are unspecified on some nodes, but not on node 0 after
  /// update_first_node.
  bool has_detached_nodes() const { return outcome_->has_detached_nodes; }
  double get_final_error() const { return outcome_->final_error; }
  double get_fitted_error() const { return outcome_->fitted_error; }
  /// The parts of the final object and the held frames for which this rank writes the result.
  std::span<const Rectangle> get_result_patches() const { return result_patches_; }
  std::span<const uint32_t> get_result_frames() const { return result_frames_; }
  const NodeTeam& get_team() const { return jobs_.get_team(); }

 private:
  struct Outcome {
    double final_error;
    double fitted_error;
    bool has_detached_nodes;
    bool is_detached;
  };
  /// The first rank's state in run_on_team.
  struct Run {
    RoundSums sums;
    std::optional<GradientPass> pass;
    uint32_t first_round = 0;
    std::optional<RoundPlan> plan;  ///< From start_gradients until compute_gradients.
    /// The round whose `next_corrections` are awaited from the other holders.
    std::optional<uint32_t> correction_round;
    std::unique_ptr<CrossChecks> cross_checks;  ///< Null in a trial.
    std::optional<ErrorSums> errors;
    /// The greatest weight of each node, and the number of ranks that compute.
    std::vector<int32_t> setup_values;
  };

  Reconstruction(Communicator& communicator, const NodeState& state, RoundViews views, TeamJobs jobs);

  Status prepare_run();
  Status run_first_rank(const std::function<Status()>& run_rounds);
  /// Computes the first `object_step_sizes` of an attempt.
  Status initialize_step_sizes();
  /// Sums `values` with the current roles.
  Status sum_values(SumKind kind, std::span<int32_t> values);
  void start_frame_checks();
  void finish_frame_checks(FramePass pass);
  void start_probe_sum(uint32_t round, const NodeRoles& roles);
  /// Follows a round after which the roles may differ from `old_roles`.
  void handle_role_changes(NodeRoles old_roles);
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
  Outcome* outcome_ = nullptr;
  uint32_t round_ = 0;
  Request initial_probe_request_;

  // The state of the first rank.
  std::unique_ptr<Run> run_;
  uint64_t pass_count_ = 0;
  RoundStatistics statistics_;
  std::vector<Rectangle> result_patches_;
  std::vector<uint32_t> result_frames_;
  /// The state's scalars with the changes of the current round, which a checkpoint of that round lacks.
  ReplicatedScalars scalars_;
};

}  // namespace lockstep::ptycho
