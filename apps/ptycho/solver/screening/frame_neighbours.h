// Finds the adjacent frames of a frame in a raster, a spiral or a fly scan.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// The index of the nearest position in each quadrant: to the left, to the right, above and below.
using FrameNeighbours = std::array<std::optional<uint32_t>, 4>;

class NeighbourIndex {
 public:
  NeighbourIndex(std::vector<Position> positions, double maximum_distance);

  /// Ignores equal positions and those beyond `maximum_distance`. The lower index wins a tie.
  FrameNeighbours find_neighbours(uint32_t index) const;

 private:
  using Cell = std::pair<int64_t, int64_t>;

  Cell get_cell(Position position) const;

  std::vector<Position> positions_;
  double cell_side_;
  std::map<Cell, std::vector<uint32_t>> cells_;
};

}  // namespace lockstep::ptycho
