#include "ptycho/solver/screening/frame_neighbours.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

/// The maximum distance, in cells.
constexpr int64_t kRingCount = 16;
/// The tangent of the quadrants' rotation. Without it, all four neighbours in a raster that is rotated by 45
/// degrees lie on the quadrants' boundaries.
constexpr double kQuadrantSlope = 0.125;

/// Returns the index in FrameNeighbours of an offset between two positions.
size_t find_quadrant(double row_offset, double column_offset) {
  const double row = row_offset - kQuadrantSlope * column_offset;
  const double column = column_offset + kQuadrantSlope * row_offset;
  return std::abs(column) > std::abs(row) ? (column < 0 ? 0 : 1) : (row < 0 ? 2 : 3);
}

}  // namespace

NeighbourIndex::NeighbourIndex(std::vector<Position> positions, double maximum_distance)
    : positions_(std::move(positions)), cell_side_(maximum_distance / kRingCount) {
  for (uint32_t index = 0; index < positions_.size(); ++index)
    cells_[get_cell(positions_[index])].push_back(index);
}

NeighbourIndex::Cell NeighbourIndex::get_cell(Position position) const {
  return {std::llround(position.row / cell_side_), std::llround(position.column / cell_side_)};
}

FrameNeighbours NeighbourIndex::find_neighbours(uint32_t index) const {
  FrameNeighbours neighbours;
  std::array<double, 4> distances{};
  distances.fill(kRingCount * cell_side_);
  const auto search_cell = [&](Cell cell) {
    const auto entry = cells_.find(cell);
    if (entry == cells_.end()) return;
    for (const uint32_t other : entry->second) {
      const double row = positions_[other].row - positions_[index].row;
      const double column = positions_[other].column - positions_[index].column;
      const double distance = std::sqrt(row * row + column * column);
      const size_t direction = find_quadrant(row, column);
      if (distance == 0 || distance > distances[direction]) continue;
      if (distance == distances[direction] && other > neighbours[direction]) continue;
      distances[direction] = distance;
      neighbours[direction] = other;
    }
  };
  const Cell center = get_cell(positions_[index]);
  for (int64_t ring = 0; static_cast<double>(ring - 1) * cell_side_ <= std::ranges::max(distances); ++ring) {
    for (int64_t row = -ring; row <= ring; ++row) {
      for (int64_t column = -ring; column <= ring; column += std::abs(row) == ring ? 1 : 2 * ring)
        search_cell({center.first + row, center.second + column});
    }
  }
  return neighbours;
}

}  // namespace lockstep::ptycho
