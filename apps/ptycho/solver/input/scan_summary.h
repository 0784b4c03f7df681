// The totals and extents of a scan's used frames.
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/formats/pixel_type.h"
#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

/// With more frames, a 32-bit sum would leave too few bits for each frame's term.
inline constexpr uint64_t kMaximumUsedFrameCount = uint64_t{1} << 22;

/// The limit of PositionMode::kRefined in each dimension. The object has a margin of this width.
inline constexpr double kMaximumCorrectionPixels = 4;

/// Equal on all ranks.
struct ScanSummary {
  FrameShape frame_shape;
  FrameShape object_shape;   ///< Set by place_frames, like `margin`.
  Position origin;           ///< The input position of the object's first pixel.
  Position position_extent;  ///< The greatest minus the least input position.
  uint64_t frame_count = 0;  ///< The used frames.
  double margin = 0;         ///< The pixels by which a frame may move.
  uint64_t rejection_count = 0;
  uint64_t outlier_count = 0;  ///< Of the rejections.
  uint64_t duplicate_count = 0;
  double mean_frame_intensity = 0;
  PixelType pixel_type = PixelType::kUint16;
};

/// Collective. `input` has been screened. Returns kInvalidArgument if no rank has a frame, or if the scan
/// exceeds a limit.
Result<ScanSummary> summarize_scan(Communicator& communicator, const RankInput& input);

}  // namespace lockstep::ptycho
