// What the screening needs of one frame, in a form that does not depend on the other frames.
#pragma once

#include "ptycho/records/input_records.h"

namespace lockstep::ptycho {

/// The beam's area consists of square cells with this side. Single pixels would include the background's
/// photon noise in it.
inline constexpr uint32_t kBeamCellSide = 4;

/// A spike with a smaller fraction of a frame's total does not affect the image.
inline constexpr double kMinimumSpikeFraction = 1e-3;

inline uint32_t count_beam_cells(uint32_t side) { return side / kBeamCellSide + 1; }

struct FrameDigest {
  /// Over the valid pixels of one cell.
  struct Cell {
    uint32_t index = 0;  ///< Row-major.
    float sum = 0;
    float square_sum = 0;
  };

  std::vector<Cell> cells;  ///< Those with a positive pixel.
  std::vector<uint32_t> invalid_indices;
  /// Those above `bright_threshold`. They include every spike, unless the frame is twice as bright as most.
  std::vector<NonzeroPixel> bright_pixels;
  double bright_threshold = 0;
  double pair_count = 0;   ///< Of the photons that share a pixel.
  double valid_total = 0;  ///< Includes the ignored pixels.
};

/// Ignores the pixels whose element of `typical_intensities` is negative, unless that is empty.
FrameDigest make_frame_digest(FrameShape shape, std::span<const NonzeroPixel> pixels,
                              std::span<const float> typical_intensities = {});

}  // namespace lockstep::ptycho
