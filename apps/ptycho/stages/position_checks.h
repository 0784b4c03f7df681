// Refuses positions from which no image can be reconstructed (docs/input-formats.md).
#pragma once

#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// Returns kInvalidArgument if the sample barely moves, or if most frames overlap no other. An unknown
/// position is NaN.
Status check_positions(std::vector<Position> positions, const ScanGeometry& geometry);

}  // namespace lockstep::ptycho
