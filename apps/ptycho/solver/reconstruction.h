// The rounds of the preconditioned gradient method (docs/solver.md).
#pragma once

#include "ptycho/solver/gradient_pass.h"
#include "ptycho/solver/round_statistics.h"

namespace lockstep::ptycho {

/// One rank's part in the iteration. Every method that returns a Status or Result is collective. After
/// start_from_probe or restore_checkpoint, a round is compute_gradients, optionally save_checkpoint, and
/// apply_gradients.
class Reconstruction {
 public:
  /// `gang` and `state` must outlive the result.
  static Result<Reconstruction> create(Gang& gang, const NodeState& state);

  /// Starts at round 0 with a uniform object and rank 0's `probe`, after prepare_probe. Other ranks' `probe`
  /// is ignored.
  Status start_from_probe(Probe probe);
  /// Only local rank 0 passes the checkpoint's `shared_state`.
  Status restore_checkpoint(std::string_view shared_state);

  /// Processes the frames and starts the allreduces of this round's gradients.
  Status compute_gradients();
  /// Completes rank 0's shared state, for which it waits for the sums.
  Status prepare_checkpoint();
  /// Follows prepare_checkpoint, and saves the state after get_round() rounds.
  Status save_checkpoint();
  /// Applies this round's object gradient and the previous round's probe gradient.
  Status apply_gradients();

  /// Ends the iteration, completes `error_history` and returns the error of the final state.
  Result<double> compute_final_error();

  /// The number of completed rounds.
  uint32_t get_round() const { return round_; }
  bool is_computing_rank() const { return gradient_pass_.is_computing_rank(); }
  /// Since the start or the restore. Only node 0 has the times of the frames.
  const RoundStatistics& get_statistics() const { return counters_->statistics; }

 private:
  struct NodeCounters {
    WorkCounter update_items;
    CompletionLatch update_completion;
    CompletionLatch checkpoint_copy;
    std::atomic<TimePoint> last_arrival_times[2];  ///< The end of the node's frames, by the round's parity.
    RoundStatistics statistics;
  };

  Reconstruction(Gang& gang, const NodeState& state, GradientPass gradient_pass);

  Status wait_for_sums();
  /// Returns the number of items that this rank applied.
  size_t apply_update_items(size_t item_count) const;
  double get_error(uint32_t round) const;
  void record_previous_error() const;
  void apply_probe_gradient() const;

  Gang* gang_;
  Communicator* communicator_;
  const NodeState* state_;
  GradientPass gradient_pass_;
  SharedBuffer buffer_;
  NodeCounters* counters_ = nullptr;
  std::span<Duration> node_frame_times_;
  uint64_t update_index_ = 0;
  uint64_t checkpoint_count_ = 0;
  uint32_t round_ = 0;
  float object_scale_ = 0;  ///< Of this round's sums. A copy, because the probe's update changes its source.
  std::optional<Request> object_request_;  ///< Until wait_for_sums.
  Request probe_request_;
  Request previous_probe_request_;
};

}  // namespace lockstep::ptycho
