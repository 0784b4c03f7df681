// A loop over a gang's rounds, in which the engine restores and saves the checkpoints.
#pragma once

#include <functional>
#include <optional>

#include "lockstep/checkpoint.h"
#include "lockstep/status.h"

namespace lockstep {

class Gang;

/// `round_count`, `checkpoint_interval` and the results of `is_finished` must be equal on all ranks.
struct RoundLoop {
  /// Rounds count from 1.
  uint64_t round_count = UINT64_MAX;
  /// A checkpoint follows each round that is a multiple of it. 0 saves none.
  uint64_t checkpoint_interval = 1;
  /// Returns the state for a checkpoint, whose memory must outlive the call. Without it, the state is empty.
  std::function<Result<CheckpointState>()> get_state;
  /// Reads the state with the restore functions of Gang. Called before the first round of an attempt that has
  /// a checkpoint. Required with `get_state`.
  std::function<Status()> restore_state;
  /// Optional. Called before each round, and ends the loop by returning true.
  std::function<bool()> is_finished;
};

/// Gang::iterate_rounds without a callback for the body. The caller may leave the loop at any round.
class RoundIterator {
 public:
  RoundIterator(Gang& gang, RoundLoop loop) : gang_(gang), loop_(std::move(loop)) {}

  /// Collective. The first call restores the checkpoint, and each later one saves the previous round's if it
  /// is due. Returns the round to compute, or nothing after the last.
  Result<std::optional<uint64_t>> start_next_round();

 private:
  Status restore_checkpoint();
  Status save_checkpoint();

  Gang& gang_;
  RoundLoop loop_;
  std::optional<uint64_t> round_;
  bool has_ended_ = false;
};

}  // namespace lockstep
