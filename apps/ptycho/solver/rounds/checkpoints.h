// Saves and restores the solver's state without delaying a round (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/rounds/checkpoint_array.h"
#include "ptycho/solver/rounds/checkpoint_header.h"
#include "ptycho/solver/rounds/reconstruction.h"

namespace lockstep::ptycho {

/// The part of a checkpoint that is equal on all nodes. It is an array and not shared state, because the
/// engine broadcasts that before a retry can do anything else.
struct ReplicatedSnapshot {
  static Result<ReplicatedSnapshot> create(Communicator& communicator, const NodeState& state);

  /// Has no patch unless `is_stored`.
  RegionArray describe_array(bool is_stored) const;

  MutableByteSpan replicated_state;
  std::vector<ProbeSums> probe_sums;  ///< By slot. Only the pending ones are valid.
  std::span<int64_t> errors;          ///< NodeState::error_sums.
  SharedBuffer buffer;
};

/// The checkpoint of round r has the state at the start of that round, and the sums of earlier rounds that
/// are pending then. The saver copies each sum when its delay ends, and then saves the checkpoint. It waits
/// for a sum earlier only if the next checkpoint or the end of the rounds comes first. Each node's
/// first rank calls the methods in Reconstruction::run_on_team.
class CheckpointSaver {
 public:
  /// The arguments must outlive the result.
  static Result<CheckpointSaver> create(Gang& gang, const NodeState& state, Reconstruction& reconstruction);

  /// Between start_gradients and compute_gradients, and after the last round. Saves the checkpoint whose copy
  /// is complete, and copies the state if one is due.
  Status advance_checkpoints();
  /// Between compute_gradients and apply_gradients.
  Status copy_pending_sums();
  /// Follows Reconstruction::leave_rounds. A commit needs every rank's vote, but no data from this node.
  Status save_remaining_checkpoints();

 private:
  CheckpointSaver(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                  ReplicatedSnapshot replicated, CheckpointArray array, bool is_compact);

  Status save_checkpoint();
  void copy_state();

  Gang* gang_;
  const NodeState* state_;
  Reconstruction* reconstruction_;
  CheckpointHeader header_;
  ReplicatedSnapshot replicated_;
  CheckpointArray array_;
  std::optional<CheckpointCorrections> corrections_;
  uint32_t checkpoint_round_;       ///< Of the latest checkpoint that was copied or restored.
  std::vector<Rectangle> patches_;  ///< What this node stores of that checkpoint.
  bool stores_state_ = false;       ///< Whether it may store any part of that checkpoint.
  bool stores_replicated_ = false;  ///< The first relay does.
  /// The checkpoint of `checkpoint_round_` is saved at the start of this round. Empty if none is in progress.
  std::optional<uint32_t> save_round_;
};

/// Collective. Restores `state` with its pending sums, and resumes `reconstruction`. It waits for no joining
/// node.
Status restore_checkpoint(Gang& gang, const NodeState& state, Reconstruction& reconstruction);

}  // namespace lockstep::ptycho
