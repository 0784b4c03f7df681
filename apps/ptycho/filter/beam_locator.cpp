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
/// The beam's intensity is the highest that all corners of a square with this side reach. A hot pixel, a
/// small cluster or a hot line covers only some of them.
constexpr size_t kCornerDistance = 6;
constexpr float kUnitIntensityFraction = 1.0F / 256;
constexpr float kBrightUnitIntensityFraction = 1.0F / 8;
/// A centre that is further from that of the bright pixels, relative to their width, is a background's.
constexpr double kMaximumOffsetWidthFraction = 0.125;

double compute_quantile(std::span<const double> values, double quantile) {
  std::vector<double> copy(values.begin(), values.end());
  const auto element = copy.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(copy.size()));
  std::ranges::nth_element(copy, element);
  return *element;
}

/// Returns the mean weight of each line. Lines without valid pixels, such as module gaps, are interpolated.
std::vector<double> compute_mean_weights(std::span<const LineSums> lines, uint64_t LineSums::*weight) {
  std::vector<double> means(lines.size());
  std::optional<size_t> previous;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (lines[index].pixel_count == 0) continue;
    means[index] = static_cast<double>(lines[index].*weight) / static_cast<double>(lines[index].pixel_count);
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

std::optional<Peak> find_peak(std::span<const LineSums> lines, uint64_t LineSums::*weight) {
  const std::vector<double> profile = apply_median_filter(compute_mean_weights(lines, weight));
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

/// The faint pixels give the better centre of an uneven beam, unless a background outweighs the beam.
std::optional<Peak> find_beam_peak(std::span<const LineSums> lines) {
  const std::optional<Peak> peak = find_peak(lines, &LineSums::weight);
  const std::optional<Peak> bright_peak = find_peak(lines, &LineSums::bright_weight);
  if (!peak || !bright_peak) return peak ? peak : bright_peak;
  const double offset = std::abs(peak->get_center() - bright_peak->get_center());
  return offset <= kMaximumOffsetWidthFraction * bright_peak->width ? peak : bright_peak;
}

/// A hot pixel weighs no more than one of the beam, whose intensity is `unit_intensity / unit_fraction`.
uint64_t compute_weight(float intensity, float unit_intensity, float unit_fraction) {
  return std::bit_width(
      static_cast<uint32_t>(std::min(intensity / unit_intensity + 0.5F, 1 / unit_fraction)));
}

bool is_valid_intensity(float intensity) { return intensity > 0 && !is_possible_flag(intensity); }

/// Returns the intensities that add 1 to LineSums::weight and to bright_weight. They are proportional to the
/// frame's values, so that the unit of those has no effect.
std::pair<float, float> find_unit_intensities(std::span<const NonzeroPixel> pixels, size_t height,
                                              size_t width) {
  std::vector<float> intensities(height * width);
  float smallest_intensity = HUGE_VALF;
  for (const auto [index, intensity] : pixels) {
    if (!is_valid_intensity(intensity)) continue;
    intensities[index] = intensity;
    smallest_intensity = std::min(smallest_intensity, intensity);
  }
  float beam_intensity = 0;
  for (const NonzeroPixel pixel : pixels) {
    const size_t top = pixel.index;
    const size_t bottom = top + kCornerDistance * width;
    if (top % width + kCornerDistance >= width || bottom >= intensities.size()) continue;
    beam_intensity =
        std::max(beam_intensity, std::min({intensities[top], intensities[top + kCornerDistance],
                                           intensities[bottom], intensities[bottom + kCornerDistance]}));
  }
  return {std::max(smallest_intensity, kUnitIntensityFraction * beam_intensity),
          std::max(smallest_intensity, kBrightUnitIntensityFraction * beam_intensity)};
}

}  // namespace

void BeamProfile::add_frame(std::span<const NonzeroPixel> pixels) {
  const auto [unit_intensity, bright_unit_intensity] =
      find_unit_intensities(pixels, rows.size(), columns.size());
  for (LineSums& row : rows) row.pixel_count += columns.size();
  for (LineSums& column : columns) column.pixel_count += rows.size();
  for (const auto [index, intensity] : pixels) {
    for (LineSums* line : {&rows[index / columns.size()], &columns[index % columns.size()]}) {
      if (!is_valid_intensity(intensity)) {
        --line->pixel_count;
      } else {
        line->weight += compute_weight(intensity, unit_intensity, kUnitIntensityFraction);
        line->bright_weight += compute_weight(intensity, bright_unit_intensity, kBrightUnitIntensityFraction);
      }
    }
  }
}

void BeamProfile::add_profile(const BeamProfile& other) {
  LOCKSTEP_CHECK(other.rows.size() == rows.size() && other.columns.size() == columns.size());
  const auto add_sums = [](LineSums left, LineSums right) {
    return LineSums{left.weight + right.weight, left.pixel_count + right.pixel_count,
                    left.bright_weight + right.bright_weight};
  };
  std::ranges::transform(rows, other.rows, rows.begin(), add_sums);
  std::ranges::transform(columns, other.columns, columns.begin(), add_sums);
}

bool is_beam_sample(uint64_t frame_index) {
  return frame_index % std::max<uint64_t>(1, std::bit_floor(frame_index) / kSamplesPerOctave) == 0;
}

std::optional<Position> find_beam_center(const BeamProfile& profile, Position default_center) {
  const std::optional<Peak> row = find_beam_peak(profile.rows);
  const std::optional<Peak> column = find_beam_peak(profile.columns);
  if (!row || !column) return std::nullopt;
  if (row->is_near(default_center.row) && column->is_near(default_center.column)) return default_center;
  return Position{std::round(row->get_center()), std::round(column->get_center())};
}

}  // namespace lockstep::ptycho
