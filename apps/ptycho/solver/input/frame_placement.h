// Converts the scan's positions to the positions in the object that the rounds use.
#pragma once

#include "ptycho/records/axis_mapping.h"
#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

struct FramePlacement {
  PositionMode position_mode = PositionMode::kWhole;  ///< Never kAutomatic.
  AxisMapping axes;                                   ///< Applied to each position.
  double pixel_aspect_ratio = 1;                      ///< An object pixel's height divided by its width.
  double position_scale = 1;                          ///< Multiplies each position.

  friend bool operator==(const FramePlacement&, const FramePlacement&) = default;
};

/// Collective over the node. Returns `frames`, which have not been placed before, with new positions, origin,
/// margin and object shape. The result shares their pixels.
Result<NodeFrames> place_frames(Communicator& communicator, const NodeFrames& frames,
                                const FramePlacement& placement);

}  // namespace lockstep::ptycho
