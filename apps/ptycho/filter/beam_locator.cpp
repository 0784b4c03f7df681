#include "ptycho/filter/beam_locator.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kSamplesPerOctave = 32;
/// The half width of the median filter that removes hot pixels and hot lines from a profile.
constexpr size_t kMedianRadius = 2;
/// The beam may cover most of the detector, so the background is a low quantile of a profile.
constexpr double kBackgroundQuantile = 0.1;
/// The standard deviations by which a beam exceeds the background's photon noise.
constexpr double kSignificance = 6;
/// An uneven beam has no exact centre. The solver absorbs such an offset as a phase ramp of the probe.
constexpr double kToleranceWidthFraction = 0.05;
constexpr double kMinimumTolerancePixels = 1.5;

double compute_quantile(std::span<const double> values, double quantile) {
  std::vector<double> copy(values.begin(), values.end());
  const auto element = copy.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(copy.size()));
  std::ranges::nth_element(copy, element);
  return *element;
}

/// Returns the mean weight of each line. Lines without valid pixels, such as module gaps, are interpolated.
std::vector<double> compute_mean_weights(std::span<const LineSums> lines) {
  std::vector<double> means(lines.size());
  std::optional<size_t> previous;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (lines[index].pixel_count == 0) continue;
    means[index] = static_cast<double>(lines[index].weight) / static_cast<double>(lines[index].pixel_count);
    const size_t start = previous.value_or(index);
    for (size_t gap = start + 1; gap < index; ++gap) {
      means[gap] = std::lerp(means[start], means[index],
                             static_cast<double>(gap - start) / static_cast<double>(index - start));
    }
    previous = index;
  }
  return means;
}

std::vector<double> apply_median_filter(std::span<const double> values) {
  std::vector<double> medians(values.size());
  const size_t size = std::min(values.size(), 2 * kMedianRadius + 1);
  for (size_t index = 0; index < values.size(); ++index) {
    const size_t start = std::min(std::max(index, kMedianRadius) - kMedianRadius, values.size() - size);
    medians[index] = compute_quantile(values.subspan(start, size), 0.5);
  }
  return medians;
}

/// The lines of a profile above half of its maximum.
struct Peak {
  double area = 0;
  double moment = 0;
  double width = 0;

  double get_center() const { return moment / area; }
  bool is_near(double coordinate) const {
    return std::abs(get_center() - coordinate) <=
           std::max(kMinimumTolerancePixels, kToleranceWidthFraction * width);
  }
};

std::optional<Peak> find_peak(std::span<const LineSums> lines) {
  const std::vector<double> profile = apply_median_filter(compute_mean_weights(lines));
  const double background = compute_quantile(profile, kBackgroundQuantile);
  const double maximum = std::ranges::max(profile);
  const auto pixel_count =
      static_cast<double>(std::ranges::max(lines, {}, &LineSums::pixel_count).pixel_count);
  if ((maximum - background) * pixel_count <= kSignificance * std::sqrt(maximum * pixel_count))
    return std::nullopt;
  Peak peak;
  for (size_t index = 0; index < profile.size(); ++index) {
    const double excess = profile[index] - (background + maximum) / 2;
    if (excess <= 0) continue;
    peak.area += excess;
    peak.moment += excess * static_cast<double>(index);
    ++peak.width;
  }
  return peak;
}

}  // namespace

void BeamProfile::add_frame(std::span<const NonzeroPixel> pixels) {
  for (LineSums& row : rows) row.pixel_count += columns.size();
  for (LineSums& column : columns) column.pixel_count += rows.size();
  for (const auto [index, intensity] : pixels) {
    for (LineSums* line : {&rows[index / columns.size()], &columns[index % columns.size()]}) {
      if (intensity < 0 || is_possible_flag(intensity)) {
        --line->pixel_count;
      } else {
        line->weight += std::bit_width(static_cast<uint32_t>(std::min(intensity, 0x1p31F)));
      }
    }
  }
}

void BeamProfile::add_profile(const BeamProfile& other) {
  LOCKSTEP_CHECK(other.rows.size() == rows.size() && other.columns.size() == columns.size());
  const auto add_sums = [](LineSums left, LineSums right) {
    return LineSums{left.weight + right.weight, left.pixel_count + right.pixel_count};
  };
  std::ranges::transform(rows, other.rows, rows.begin(), add_sums);
  std::ranges::transform(columns, other.columns, columns.begin(), add_sums);
}

bool is_beam_sample(uint64_t frame_index) {
  return frame_index % std::max<uint64_t>(1, std::bit_floor(frame_index) / kSamplesPerOctave) == 0;
}

Position find_beam_center(const BeamProfile& profile, Position default_center) {
  const std::optional<Peak> row = find_peak(profile.rows);
  const std::optional<Peak> column = find_peak(profile.columns);
  if (!row || !column || (row->is_near(default_center.row) && column->is_near(default_center.column)))
    return default_center;
  return {std::round(row->get_center()), std::round(column->get_center())};
}

}  // namespace lockstep::ptycho
