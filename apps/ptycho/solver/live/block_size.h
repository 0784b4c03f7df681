// Selects the frame count of a block from the scan's path (docs/live-schedule.md).
#pragma once

#include <span>

#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// Returns the diameter in pixels of the circle around the beam's centroid that has 90% of its intensity.
double measure_probe_width(const Probe& probe);

/// Returns the number of consecutive frames after which the scan has moved on by `thickness` pixels: for 95%
/// of the frames, no later frame is that near. `positions` are by frame index, and may be NaN.
uint64_t count_frames_in_thickness(std::span<const Position> positions, double thickness);

/// The frame counts of a block for one scan and probe.
struct BlockSizes {
  uint64_t minimum = 0;  ///< Thinner blocks leave phase vortices in a strong object.
  uint64_t preferred = 0;
};

BlockSizes select_block_sizes(std::span<const Position> positions, double probe_width);

}  // namespace lockstep::ptycho
