#include "ptycho/solver/live/block_size.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "ptycho/records/parameters.h"

namespace lockstep::ptycho {
namespace {

// journal/decisions/live-schedule.md has the measurements behind these values.

constexpr double kProbeIntensityFraction = 0.9;
/// In probe widths.
constexpr double kMinimumThickness = 1;
constexpr double kPreferredThickness = 1.5;
/// With fewer frames, loading a window takes longer than its rounds.
constexpr uint64_t kMinimumPreferredFrameCount = 256;
/// A few frames may return to an earlier position. The prior lets them join the image there.
constexpr double kFrameQuantile = 0.95;

constexpr int64_t kCellsPerThickness = 6;
/// Bounds the memory for a sparse scan, whose cells are then larger.
constexpr double kMaximumCellsPerSide = 2048;

}  // namespace

double measure_probe_width(const Probe& probe) {
  const std::vector<float> intensity = compute_probe_intensity(probe);
  const auto get_position = [&](size_t index) {
    const size_t row = index / probe.shape.width;
    return Position{static_cast<double>(row), static_cast<double>(index % probe.shape.width)};
  };
  const double total = std::accumulate(intensity.begin(), intensity.end(), 0.0);
  if (!std::isnormal(total)) return 1;
  Position center;
  for (size_t index = 0; index < intensity.size(); ++index) {
    center.row += get_position(index).row * intensity[index] / total;
    center.column += get_position(index).column * intensity[index] / total;
  }
  // By diameter, rounded up.
  std::vector<double> ring_sums(2 * (size_t{probe.shape.height} + probe.shape.width) + 1);
  for (size_t index = 0; index < intensity.size(); ++index) {
    const double row = get_position(index).row - center.row;
    const double column = get_position(index).column - center.column;
    ring_sums[static_cast<size_t>(2 * std::sqrt(row * row + column * column)) + 1] += intensity[index];
  }
  std::partial_sum(ring_sums.begin(), ring_sums.end(), ring_sums.begin());
  return static_cast<double>(std::ranges::lower_bound(ring_sums, kProbeIntensityFraction * total) -
                             ring_sums.begin());
}

uint64_t count_frames_in_thickness(std::span<const Position> positions, double thickness) {
  Position first{HUGE_VAL, HUGE_VAL};
  Position last{-HUGE_VAL, -HUGE_VAL};
  for (const Position position : positions) {
    first = {std::fmin(first.row, position.row), std::fmin(first.column, position.column)};
    last = {std::fmax(last.row, position.row), std::fmax(last.column, position.column)};
  }
  if (first.row > last.row) return 0;
  const Position extent{last.row - first.row, last.column - first.column};
  const double cell_side =
      std::max(thickness / kCellsPerThickness, std::sqrt(extent.row * extent.column) / kMaximumCellsPerSide);
  const auto radius = static_cast<int64_t>(std::ceil(thickness / cell_side - 0.01));
  const int64_t width = static_cast<int64_t>(extent.column / cell_side) + 1 + 2 * radius;
  const int64_t height = static_cast<int64_t>(extent.row / cell_side) + 1 + 2 * radius;
  const auto get_cell = [&](Position position) {
    return (static_cast<int64_t>((position.row - first.row) / cell_side) + radius) * width +
           static_cast<int64_t>((position.column - first.column) / cell_side) + radius;
  };
  std::vector<uint32_t> last_indices(height * width);
  for (size_t index = 0; index < positions.size(); ++index) {
    if (!std::isnan(positions[index].row))
      last_indices[get_cell(positions[index])] = static_cast<uint32_t>(index);
  }
  std::vector<int64_t> offsets;
  for (int64_t row = -radius; row <= radius; ++row) {
    for (int64_t column = -radius; column <= radius; ++column) {
      if (row * row + column * column <= radius * radius) offsets.push_back(row * width + column);
    }
  }
  std::vector<uint32_t> gaps;
  for (size_t index = 0; index < positions.size(); ++index) {
    if (std::isnan(positions[index].row)) continue;
    const int64_t cell = get_cell(positions[index]);
    uint32_t last_index = 0;
    for (const int64_t offset : offsets) last_index = std::max(last_index, last_indices[cell + offset]);
    gaps.push_back(last_index - static_cast<uint32_t>(index));
  }
  const auto quantile =
      gaps.begin() + static_cast<ptrdiff_t>(kFrameQuantile * static_cast<double>(gaps.size()));
  std::ranges::nth_element(gaps, quantile);
  return *quantile;
}

BlockSizes select_block_sizes(std::span<const Position> positions, double probe_width) {
  const uint64_t minimum = std::max(kMinimumWindowFrameCount / 2,
                                    count_frames_in_thickness(positions, kMinimumThickness * probe_width));
  return {minimum, std::max({minimum, kMinimumPreferredFrameCount,
                             count_frames_in_thickness(positions, kPreferredThickness * probe_width)})};
}

}  // namespace lockstep::ptycho
