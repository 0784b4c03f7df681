// The rounds of the preconditioned gradient method (docs/solver.md).
#pragma once

#include "ptycho/solver/gradient_pass.h"

namespace lockstep::ptycho {

/// One rank's part in the iteration. Every method that returns a Status or Result is collective. After
/// start_from_probe or restore_checkpoint, a round is compute_gradients, optionally save_checkpoint, and
/// apply_gradients.
class Reconstruction {
 public:
  /// `gang` and `state` must outlive the result.
  static Result<Reconstruction> create(Gang& gang, const NodeState& state);

  /// Starts at round 0 with a uniform object and rank 0's `probe`. Other ranks' `probe` is ignored.
  Status start_from_probe(const Probe& probe, FrameUsage frame_usage);
  Status restore_checkpoint();

  /// Sums this round's object gradient. The sum of its probe gradient continues in the background.
  Status compute_gradients();
  /// Saves the state after get_round() rounds.
  Status save_checkpoint();
  /// Applies this round's object gradient and the previous round's probe gradient.
  Status apply_gradients();

  /// Ends the iteration, completes `error_history` and returns the error of the final state.
  Result<double> compute_final_error();

  /// The number of completed rounds.
  uint32_t get_round() const { return round_; }
  /// The time from the last arrival of this node's ranks at an allreduce to its end, summed over the rounds.
  Duration get_collective_time() const { return collective_time_; }

 private:
  struct NodeCounters {
    WorkCounter update_items;
    CompletionLatch update_completion;
    std::atomic<TimePoint> last_arrival_times[2];  ///< By the round's parity.
  };

  Reconstruction(Gang& gang, const NodeState& state, GradientPass gradient_pass);

  double get_error(uint32_t round) const;
  void record_previous_error() const;
  void apply_probe_gradient() const;

  Gang* gang_;
  Communicator* communicator_;
  const NodeState* state_;
  GradientPass gradient_pass_;
  SharedBuffer buffer_;
  NodeCounters* counters_ = nullptr;
  uint64_t update_index_ = 0;
  uint32_t round_ = 0;
  float object_scale_ = 0;  ///< Of this round's sums. A copy, because the probe's update changes its source.
  Request previous_probe_request_;
  Duration collective_time_{};
};

}  // namespace lockstep::ptycho
