// Tells a sample's holes and opaque areas from faults of the beam or the detector (docs/input-formats.md).
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/records/image.h"
#include "ptycho/solver/screening/frame_classifier.h"

namespace lockstep::ptycho {

struct FrameSummary {
  uint64_t frame_index = 0;
  Position position;
  float total = 0;   ///< As in FrameMeasurement.
  float signal = 0;  ///< As in FrameMeasurement.
  /// The squared Hellinger distance from the typical frame: 0 for a multiple of it, and at most 1.
  /// NaN for a frame of an earlier block, which had another typical frame.
  float pattern_distance = 0;
  FrameClass frame_class = FrameClass::kRegular;
};

/// Collective. `frames` are this rank's frames of `shape`. Returns the ascending frame indices of the
/// kBright, kDim and kBlank frames that the sample's transmission explains, or nothing if this rank has no
/// such frame. The result depends only on the set of all ranks' frames.
Result<std::vector<uint64_t>> find_sample_frames(Communicator& communicator,
                                                 std::span<const FrameSummary> frames, FrameShape shape);

}  // namespace lockstep::ptycho
