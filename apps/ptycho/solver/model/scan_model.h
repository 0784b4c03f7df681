// The choices that precede the rounds. A checkpoint stores them, so that a retry does not repeat the trials.
#pragma once

#include "ptycho/solver/input/frame_placement.h"

namespace lockstep::ptycho {

/// After fewer rounds, neither the error nor the size of a given probe is evidence of a wrong scale.
inline constexpr uint32_t kMinimumScaleCheckRoundCount = 100;

/// The unexplained fraction of a trial's held-out frames above which the image is unreliable. A trial is
/// short and lacks some frames, so its fraction exceeds that of the reconstruction.
inline constexpr double kMaximumHeldOutFraction = 0.6;

/// How well a trial predicted the frames that it did not fit.
struct Validation {
  double held_out_error = 0;
  double unexplained_fraction = 0;         ///< Of that error, by ErrorScale.
  std::optional<AxisMapping> better_axes;  ///< A mapping of the input positions that fits much better.
  std::optional<double> better_scale;      ///< An unused factor of the positions that may be right.
};

/// Equal on all ranks. Trivially copyable.
struct ScanModel {
  FramePlacement placement;
  uint32_t mode_count = 1;
  std::optional<double> normalized_defocus;  ///< Of an estimated probe.
  /// As in ObjectFocus. Set unless the user has given the probe's curvature, and 0 without a trial.
  std::optional<double> absorption_correlation;
  std::optional<Validation> validation;
  /// The rounds of a discarded reconstruction. The numbers of the checkpoints continue after them.
  uint64_t discarded_round_count = 0;
};

}  // namespace lockstep::ptycho
