// Computes the frames that a node is assigned or handed in each round, and sends their terms.
#pragma once

#include "ptycho/solver/rounds/round_statistics.h"
#include "ptycho/solver/rounds/round_sums.h"
#include "ptycho/solver/rounds/team_jobs.h"

namespace lockstep::ptycho {

/// What each frame contributes to one round.
struct RoundPlan {
  FramePass pass;  ///< Its `number` is set by GradientPass.
  bool computes_weights = false;
  bool computes_probe_weights = false;
  bool allows_handoff = false;
};

/// What a node did for its own part of a round.
struct PassWork {
  size_t frame_count = 0;
  Duration busy_duration{};
};

/// Runs on a node's first rank, for one run of the rounds.
class GradientPass {
 public:
  /// The arguments must outlive this object. Pass numbers continue from `pass_count`.
  GradientPass(Communicator& communicator, const NodeState& state, TeamJobs& jobs, RoundSums& sums,
               uint64_t& pass_count);

  /// Starts the round's sums over the object, and gives its frames to the node's other ranks.
  void start_round(const RoundPlan& plan);
  /// Computes the frames that remain or hands them off. The node may be handed more until the round's object
  /// sum is complete; its error and its terms for the probe are complete by then.
  Result<PassWork> finish_frames();
  /// Computes the frames that this node is handed until `is_done`. Adds the idle time to `total_wait`.
  Status wait_until(const std::function<bool()>& is_done, Duration& total_wait);
  Status wait_for_sum(SumKey key, Duration& total_wait) {
    return wait_until([&] { return sums_->is_complete(key); }, total_wait);
  }

  /// Between rounds. Sums the weights of the assigned frames into `object_weights`.
  void start_weight_sum(SumKey key, WeightVersion version, uint32_t view_index);
  /// Between rounds. Returns the error of the assigned frames, without any gradient.
  Result<int64_t> compute_error(FramePass pass);

  /// Return the node's time in frames, and the frames that it has handed off, since their previous call.
  Duration take_frame_duration() { return std::exchange(unreported_frame_duration_, {}); }
  size_t take_handoff_count() { return std::exchange(handoff_count_, 0); }

 private:
  /// Why process_own_frames has returned.
  enum class Interruption { kNone, kLate, kEarlierRound };

  const RoundPlan& get_plan(uint32_t round) const { return plans_[state_->rule.get_object_slot(round)]; }
  void find_interior_frames();
  void start_own_frames(std::vector<uint32_t> frame_indices);
  Result<Interruption> process_own_frames();
  /// Returns the frames that no rank has claimed. The others count as computed.
  std::vector<uint32_t> cancel_own_frames();
  /// Waits for the other ranks, and merges their terms.
  void stop_own_frames();
  Status process_received_frames();
  /// Computes all `frame_indices`, and polls between them.
  Result<FrameTotals> process_frames(const FramePass& pass, std::span<const uint32_t> frame_indices);
  void record_totals(uint32_t round, const FrameTotals& totals);
  /// Sends all that `plan` needs from these computed and merged frames.
  void send_terms(const RoundPlan& plan, std::span<const uint32_t> frame_indices);
  void send_deferred_terms();
  /// Computes frames only to measure this node's speed, until `is_done` or until it is handed some.
  Status measure_speed(const std::function<bool()>& is_done);

  Communicator* communicator_;
  const NodeState* state_;
  TeamJobs* jobs_;
  RoundSums* sums_;
  WorkQueue* queue_;
  uint64_t* pass_count_;
  std::vector<RoundPlan> plans_;   ///< By object slot.
  std::vector<bool> is_interior_;  ///< For each held frame, or empty if no frame is computed last.

  // Of the current round. All lists of frames ascend.
  uint32_t round_ = 0;
  std::optional<TimePoint> start_time_;
  Duration idle_duration_{};
  Duration frame_duration_{};  ///< Including the frames of earlier rounds.
  FrameTotals own_totals_;     ///< Of the stopped jobs.
  std::vector<uint32_t> job_frames_;
  std::vector<uint32_t> queued_frames_;    ///< Received, and not yet in a job.
  std::vector<uint32_t> interior_frames_;  ///< Follow once the terms of the others are sent.
  std::vector<uint32_t> computed_frames_;  ///< Whose terms are not yet sent.
  /// The round of `computed_frames_`, if their terms are sent while the other ranks start the next round.
  std::optional<uint32_t> deferred_round_;
  FramePass measurement_pass_;
  bool needs_measurement_ = false;

  Duration unreported_frame_duration_{};
  size_t handoff_count_ = 0;
};

}  // namespace lockstep::ptycho
