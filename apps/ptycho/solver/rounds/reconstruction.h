// The rounds of the preconditioned gradient method (docs/solver.md).
#pragma once

#include "ptycho/solver/rounds/gradient_pass.h"
#include "ptycho/solver/rounds/preconditioners.h"
#include "ptycho/solver/rounds/round_statistics.h"

namespace lockstep::ptycho {

/// One rank's part in the iteration. Every method but the getters is collective. After
/// start_from_probe or resume_from_round, a round is compute_gradients and then apply_gradients.
///
/// Between two rounds, and until this rank calls compute_gradients, the object, the probe and the replicated
/// state are constant, although other ranks may already process the next round's frames.
class Reconstruction {
 public:
  /// `communicator` and `state` must outlive the result.
  static Result<Reconstruction> create(Communicator& communicator, const NodeState& state);

  /// Starts at round 0 with a uniform object and rank 0's `probe`, after prepare_probe. Other ranks' `probe`
  /// is ignored. The probe's broadcast overlaps the collectives before run_on_team.
  /// With `is_on_all_nodes`, each node's first rank passes the same `probe`, which needs no broadcast.
  Status start_from_probe(Probe probe, bool is_on_all_nodes = false);
  /// Continues from the state and the pending sums that a checkpoint has restored.
  void resume_from_round(uint32_t round) { round_ = round; }

  /// Follows each start or resumption once. The team's ranks call `run_rounds`, which uses the methods below
  /// and ends with finish_rounds. The other ranks sleep.
  Status run_on_team(const std::function<Status()>& run_rounds);

  /// Processes the frames and starts the allreduces of this round's sums.
  Result<PassWork> compute_gradients();
  /// Waits for the sums whose delay ends with this round, and applies them.
  Status apply_gradients();
  /// Follows the last round. Applies the pending sums, and computes `error_history` and the final error.
  Status finish_rounds();
  /// May follow finish_rounds in a trial. Computes the error of the frames that are not held out.
  Status compute_fitted_error();

  /// Wait for the allreduce of a `round` whose sums have not been applied.
  Status wait_for_object_sums(uint32_t round);
  Status wait_for_probe_sums(uint32_t round);

  /// The number of completed rounds.
  uint32_t get_round() const { return round_; }
  double get_final_error() const { return *final_error_; }
  /// Requires that the run_on_team with compute_fitted_error has returned.
  double get_fitted_error() const;
  NodeTeam& get_team() { return team_; }
  /// Since the start or the restore.
  const RoundStatistics& get_statistics() const { return *statistics_; }

 private:
  Reconstruction(Communicator& communicator, const NodeState& state, NodeTeam team,
                 GradientPass gradient_pass);

  void start_weight_allreduce(WeightVersion version);
  /// Sets `object_weights` and `patch_weights`, and waits for the neighbouring nodes.
  Status sum_object_weights(float scale);
  /// Converts `object_weights` to `object_step_sizes`.
  void replace_step_sizes(const WeightScales& scales);
  /// Computes the first `object_step_sizes` of an attempt, and waits for the other nodes to do so.
  Status initialize_step_sizes();
  /// Processes the frames, and starts the allreduce of the object's sums.
  Result<PassWork> sum_frames(const PassOptions& options, const PassSums& sums);
  /// Adds the errors of the node's held-out or fitted frames to `error_sum`, without any gradient.
  Status accumulate_errors(bool measures_fitted_frames, int64_t* error_sum);
  Status wait_for_request(Request& request, Duration& total_wait);
  /// In dense mode, waits for the team's items and clears the sums outside the node's patches.
  void clear_dense_sums(std::span<int32_t> sums);
  Status apply_object_sums(uint32_t round);
  bool is_next_illumination_due() const;
  void update_replicated_state() const;
  void apply_probe_sums(uint32_t round) const;
  /// Returns the microseconds of frames since the previous call.
  int32_t take_frame_microseconds();

  Communicator* communicator_;
  const NodeState* state_;
  NodeTeam team_;
  GradientPass gradient_pass_;
  SharedBuffer buffer_;
  RoundStatistics* statistics_ = nullptr;
  double* final_error_ = nullptr;
  int64_t* fitted_error_sum_ = nullptr;
  std::span<Duration> node_frame_times_;
  std::span<int32_t> final_node_times_;  ///< Like ProbeSums::get_node_times, after the last probe round.
  uint32_t round_ = 0;
  /// This rank's copy of the state's scalars, which one rank changes while the others update the object.
  ReplicatedScalars scalars_;
  Duration unreported_frame_time_{};
  size_t unreported_frame_count_ = 0;
  Request initial_probe_request_;
  std::vector<Request> object_requests_;  ///< By slot, like `probe_requests_`.
  std::vector<Request> probe_requests_;
  Request weight_request_;
};

}  // namespace lockstep::ptycho
