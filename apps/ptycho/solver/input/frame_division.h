// Divides a scan's frames between nodes by recursive bisection. See journal/decisions/frame-shares.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace lockstep::ptycho {

/// A frame's position on a grid of square cells that covers the scan.
struct FrameCell {
  uint16_t row = 0;
  uint16_t column = 0;
};

/// Returns the new node of each frame. `cells` lists the `held_counts[0]` frames of node 0, then those of
/// node 1, and so on. Each node gets a rectangle of positions, with a frame count that is within one of its
/// share of the positive `weights`. Of equally compact divisions, it prefers one that moves few frames.
std::vector<uint32_t> assign_frames_to_nodes(std::span<const FrameCell> cells,
                                             std::span<const uint32_t> held_counts,
                                             std::span<const double> weights);

}  // namespace lockstep::ptycho
