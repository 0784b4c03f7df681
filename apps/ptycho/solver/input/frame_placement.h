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

/// Applies a placement to the positions of one scan.
class PositionMapping {
 public:
  /// `scan` has not been placed before.
  PositionMapping(const ScanSummary& scan, const FramePlacement& placement);

  /// Has the new origin, margin and object shape.
  const ScanSummary& get_placed_scan() const { return scan_; }
  /// Converts a position relative to the scan's origin to one in the object.
  Position map_position(Position position) const;

 private:
  Position move_to_object(Position mapped) const;

  ScanSummary scan_;
  FramePlacement placement_;
  Position offset_;
};

/// Collective over the node. Returns `frames`, which have not been placed before, with new positions, origin,
/// margin and object shape. The result shares their pixels.
Result<NodeFrames> place_frames(Communicator& communicator, const NodeFrames& frames,
                                const FramePlacement& placement);

}  // namespace lockstep::ptycho
