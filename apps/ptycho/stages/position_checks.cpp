#include "ptycho/stages/position_checks.h"

#include <algorithm>
#include <cmath>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

/// Closer positions are repeated exposures of one point.
constexpr double kSamePointPixels = 2;
constexpr double kMaximumStationaryFraction = 0.9;
/// In frame sides. A well-sampled probe is at most half as wide as the frame.
constexpr double kMaximumNeighbourDistance = 0.75;
constexpr size_t kMaximumSampleCount = 256;

constexpr std::string_view kUnitAdvice =
    "check the units of the positions, the energy (eV), the distance (m) and the pixel size (m)";

bool is_same_point(Position first, Position second) {
  const double rows = first.row - second.row;
  const double columns = first.column - second.column;
  return rows * rows + columns * columns < kSamePointPixels * kSamePointPixels;
}

double compute_median(std::vector<Position> positions, double Position::*coordinate) {
  const auto middle = positions.begin() + std::ssize(positions) / 2;
  std::ranges::nth_element(positions, middle, {}, coordinate);
  return (*middle).*coordinate;
}

Status check_movement(const std::vector<Position>& positions, const ScanGeometry& geometry) {
  const Position median{compute_median(positions, &Position::row),
                        compute_median(positions, &Position::column)};
  const auto stationary_count =
      std::ranges::count_if(positions, [&](Position position) { return is_same_point(position, median); });
  if (static_cast<double>(stationary_count) <
      kMaximumStationaryFraction * static_cast<double>(positions.size()))
    return {};
  return make_input_error(
      "the sample barely moves: {} of {} positions are within {} object pixels of {:.3g} m of one point; "
      "check that the "
      "stage moved, and {}",
      stationary_count, positions.size(), kSamePointPixels, geometry.object_pixel_width, kUnitAdvice);
}

bool has_overlapping_frame(std::span<const Position> positions, size_t index, FrameShape shape) {
  const auto is_overlapping = [&](Position other) {
    const double rows = (other.row - positions[index].row) / shape.height;
    const double columns = (other.column - positions[index].column) / shape.width;
    return rows * rows + columns * columns < kMaximumNeighbourDistance * kMaximumNeighbourDistance &&
           !is_same_point(other, positions[index]);
  };
  // The next frame usually overlaps, which ends the search.
  return std::ranges::any_of(positions.subspan(index), is_overlapping) ||
         std::ranges::any_of(positions.first(index), is_overlapping);
}

Status check_overlap(std::span<const Position> positions, const ScanGeometry& geometry) {
  const size_t sample_count = std::min(positions.size(), kMaximumSampleCount);
  size_t isolated_count = 0;
  for (size_t sample = 0; sample < sample_count; ++sample)
    isolated_count +=
        !has_overlapping_frame(positions, sample * positions.size() / sample_count, geometry.frame_shape);
  if (2 * isolated_count <= sample_count) return {};
  return make_input_error(
      "the frames do not overlap: {}% of the positions have no other within {:.3g} m, which is {} of the "
      "width of a "
      "frame in the object; {}",
      100 * isolated_count / sample_count,
      kMaximumNeighbourDistance * geometry.frame_shape.width * geometry.object_pixel_width,
      kMaximumNeighbourDistance, kUnitAdvice);
}

}  // namespace

Status check_positions(std::vector<Position> positions, const ScanGeometry& geometry) {
  std::erase_if(positions,
                [](Position position) { return std::isnan(position.row) || std::isnan(position.column); });
  if (positions.size() < 2) return {};
  LOCKSTEP_RETURN_IF_ERROR(check_movement(positions, geometry));
  return check_overlap(positions, geometry);
}

}  // namespace lockstep::ptycho
