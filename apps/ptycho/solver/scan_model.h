// The choices that precede the rounds. A checkpoint stores them, so that a retry does not repeat the trials.
#pragma once

#include "ptycho/solver/frame_placement.h"

namespace lockstep::ptycho {

/// How well a trial predicted the frames that it did not fit.
struct Validation {
  double held_out_error = 0;
  double unexplained_fraction = 0;         ///< Of that error, by ErrorScale.
  std::optional<AxisMapping> better_axes;  ///< A mapping of the input positions that fits much better.
};

/// Equal on all ranks. Trivially copyable.
struct ScanModel {
  FramePlacement placement;
  uint32_t mode_count = 1;
  std::optional<double> normalized_defocus;  ///< Of an estimated probe.
  std::optional<Validation> validation;
  /// The rounds of a discarded reconstruction. The numbers of the checkpoints continue after them.
  uint64_t discarded_round_count = 0;
};

}  // namespace lockstep::ptycho
