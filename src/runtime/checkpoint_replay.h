#pragma once

#include "lockstep/collectives.h"

namespace lockstep {

/// Opens a checkpoint of format version 1, which omits the records that precede it and does not say whether
/// there were any. The gang's function computes its rounds again to find out (docs/formats/checkpoint.md).
class CheckpointReplay {
 public:
  explicit CheckpointReplay(uint64_t restored_round) : restored_round_(restored_round) {}

  void handle_record() { has_record_ = true; }

  /// Collective. Returns whether to store the checkpoint of `round`, or an error that ends the function once
  /// the restore point has proved to be complete.
  Result<bool> handle_save(uint64_t round, Communicator& communicator) {
    if (round >= restored_round_ && !is_complete_) {
      uint32_t has_record = has_record_ ? 1 : 0;
      LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce(std::span(&has_record, 1), Reduction::kMaximum));
      is_complete_ = has_record == 0;
    }
    if (!is_checkpoint_complete()) return round > restored_round_;
    return make_error(ErrorCode::kAborted, "the function restarts from round {}", restored_round_);
  }

  /// Whether no record precedes the restore point.
  bool is_checkpoint_complete() const { return is_complete_.value_or(false); }

 private:
  uint64_t restored_round_;
  bool has_record_ = false;
  std::optional<bool> is_complete_;
};

}  // namespace lockstep
