// Saves and restores the solver's state without delaying a round (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/rounds/checkpoint_array.h"
#include "ptycho/solver/rounds/reconstruction.h"

namespace lockstep::ptycho {

/// A checkpoint's shared state, in a node buffer.
struct SharedSnapshot {
  struct Header {
    ScanModel model;          ///< It comes first, because it determines the layout of the rest.
    bool is_compact = false;  ///< Of the CheckpointArray.
  };

  /// Collective over the node.
  static Result<SharedSnapshot> create(Communicator& communicator, const NodeState& state);

  Header* header = nullptr;
  MutableByteSpan replicated_state;
  std::vector<ProbeSums> probe_sums;  ///< By slot. Only the pending ones are valid.
  /// The memory of `errors` and `corrections`, which one allreduce collects. One node writes each correction,
  /// so an integer sum copies its bits.
  std::span<int64_t> distributed_values;
  std::span<int64_t> errors;  ///< The sums of NodeState::node_errors.
  /// The current and the next one of each input record. Empty unless positions are refined.
  std::span<Position> corrections;
  SharedBuffer buffer;
};

/// The checkpoint of round r has the state at the start of that round, and the sums of earlier rounds that
/// are pending then. The saver copies each sum when its delay ends, and then saves the checkpoint. It waits
/// for a sum earlier only if the next checkpoint or the end of the rounds comes first. All methods are
/// collective.
class CheckpointSaver {
 public:
  /// Precedes Reconstruction::run_on_team. The arguments must outlive the result.
  static Result<CheckpointSaver> create(Gang& gang, const NodeState& state, Reconstruction& reconstruction);

  /// Between two rounds. Saves the checkpoint whose copy is complete, and copies the state if one is due.
  Status advance_checkpoints();
  /// Between compute_gradients and apply_gradients.
  Status copy_pending_sums();

 private:
  CheckpointSaver(Gang& gang, const NodeState& state, Reconstruction& reconstruction, SharedSnapshot shared,
                  CheckpointArray array);

  CheckpointState describe_checkpoint() const;
  void copy_state(uint32_t round) const;

  Gang* gang_;
  const NodeState* state_;
  Reconstruction* reconstruction_;
  uint32_t first_round_;
  SharedSnapshot shared_;
  CheckpointArray array_;
  uint32_t checkpoint_round_ = 0;
  /// The checkpoint of `checkpoint_round_` is saved at the start of this round. Empty if none is in progress.
  std::optional<uint32_t> save_round_;
  Request request_;  ///< Of `distributed_values`.
};

/// Collective. Restores `state` with its pending sums, and resumes `reconstruction`. Only local rank 0 passes
/// the checkpoint's `shared_state`.
Status restore_checkpoint(Gang& gang, const NodeState& state, std::string_view shared_state,
                          Reconstruction& reconstruction);

}  // namespace lockstep::ptycho
