// The statistics of each pixel over the whole scan (journal/decisions/outlier-screening.md).
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

/// A scan with fewer frames has no statistics that could tell a defect from a speckle.
inline constexpr uint64_t kMinimumScreenedFrameCount = 8;

struct TypicalFrame {
  FrameShape shape;
  uint64_t frame_count = 0;
  /// The geometric mean of 1 + each pixel's intensity, minus 1. kInvalidIntensity for a pixel that is valid
  /// in at most half of the frames.
  std::vector<float> intensities;
  /// The pixels that hold the flag of a narrower pixel type, such as 65535, in most frames.
  std::vector<uint32_t> stuck_indices;
  /// The factor that brings normalized frames to the scale of counts, which the screening's thresholds
  /// assume. `intensities` include it.
  float gain = 1;
};

/// Collective. The `frames` of all ranks have `shape`. Rank 0 and every rank with frames get the same
/// result. The other ranks have nothing to compare with it, so their result has no pixels.
Result<TypicalFrame> compute_typical_frame(Communicator& communicator,
                                           std::span<const OwnedInputRecord> frames, FrameShape shape);

/// Returns the ascending indices of the hot, dead and stuck pixels.
std::vector<uint32_t> find_defective_pixels(const TypicalFrame& typical);

/// Returns whether adjacent pixels are correlated, which they are not in a uniform background.
bool has_diffraction_pattern(const TypicalFrame& typical);

/// Returns for each pixel whether its surroundings are brighter than the mean of the frame.
std::vector<bool> find_beam_area(const TypicalFrame& typical);

}  // namespace lockstep::ptycho
