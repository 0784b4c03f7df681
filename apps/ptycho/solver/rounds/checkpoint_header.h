// A checkpoint's shared state, which the engine gives to every rank of a retry
// (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/rounds/checkpoint_corrections.h"

namespace lockstep::ptycho {

struct CheckpointHeader {
  struct ShareSpeed {
    uint32_t share_index = 0;
    SpeedReport speed;
  };

  ScanModel model;
  bool is_compact = false;                             ///< Of the CheckpointArray.
  std::vector<CheckpointCorrections::Writer> writers;  ///< Empty unless positions are refined.
  /// Of the nodes when it was saved, so that a retry does not begin by waiting for the slow ones.
  std::vector<ShareSpeed> speeds;
};

std::string encode_checkpoint_header(const CheckpointHeader& header);
/// Not collective. Requires a restored round, and restores this rank's output.
Result<CheckpointHeader> read_checkpoint_header(Gang& gang);

}  // namespace lockstep::ptycho
