#include "ptycho/solver/screening/frame_classifier.h"

#include <numeric>
#include <span>

namespace lockstep::ptycho {
namespace {

using Histogram = FrameDistribution::Histogram;

constexpr double kPairExcessScale = 64;
/// The smallest gap below the median, as a fraction of the median signal.
constexpr double kLowerGapFraction = 0.6;
/// A larger group of bright frames may be the only part of the scan that had a beam.
constexpr double kMaximumBrightFraction = 0.25;
constexpr double kBeamSignalQuantile = 0.9;
/// Fewer frames with a beam among flat ones may be faults of the detector.
constexpr int32_t kMinimumBeamFrameCount = 4;

bool is_featureless(const FrameMeasurement& frame) { return frame.pair_excess <= kSignificance; }

int32_t count_frames(std::span<const int32_t> histogram) {
  return std::reduce(histogram.begin(), histogram.end());
}

double find_median(const Histogram& histogram) {
  return convert_to_intensity(find_quantile_level(histogram, 0.5));
}

/// Adds all but the lowest `omitted_count` frames of `histogram` to `sum`.
void add_histogram(const Histogram& histogram, int32_t omitted_count, Histogram& sum) {
  for (uint32_t level = 0; level < kLevelCount; ++level) {
    sum[level] += std::max(histogram[level] - omitted_count, 0);
    omitted_count = std::max(omitted_count - histogram[level], 0);
  }
}

/// Returns the first level beyond a gap above the median, or kLevelCount.
uint32_t find_upper_gap(const Histogram& totals) {
  uint32_t previous = find_quantile_level(totals, 0.5);
  for (uint32_t level = previous + 1; level < kLevelCount; ++level) {
    if (totals[level] == 0) continue;
    const double lower = convert_to_intensity(previous + 1);
    const double upper = convert_to_intensity(level);
    if (upper > kUpperGapRatio * lower && exceeds_photon_noise(upper - lower, lower) &&
        count_frames(std::span(totals).subspan(level)) <= kMaximumBrightFraction * count_frames(totals)) {
      return level;
    }
    previous = level;
  }
  return kLevelCount;
}

/// Returns a signal within the first gap below the median, or minus infinity.
double find_lower_gap(const Histogram& signals) {
  const uint32_t median_level = find_quantile_level(signals, 0.5);
  const double median = convert_to_intensity(median_level);
  double upper = median;
  for (uint32_t level = median_level; level-- > 0;) {
    if (signals[level] == 0) continue;
    const double gap = upper - convert_to_intensity(level + 1);
    if (gap > kLowerGapFraction * median && exceeds_photon_noise(gap, median)) return upper - gap / 2;
    upper = convert_to_intensity(level);
  }
  return -HUGE_VAL;
}

}  // namespace

void FrameDistribution::add_frame(const FrameMeasurement& frame) {
  Population& population = is_featureless(frame) ? featureless : frame.is_flat ? flat : patterned;
  ++population.totals[convert_to_level(static_cast<float>(frame.total))];
  ++population.signals[convert_to_level(static_cast<float>(frame.signal))];
  if (!is_featureless(frame)) return;
  featureless_pair_excess +=
      static_cast<int32_t>(std::lround(kPairExcessScale * std::max(frame.pair_excess, -kSignificance)));
}

void FrameDistribution::add_frames(const FrameDistribution& other, double factor) {
  const auto add_count = [&](int32_t sum, int32_t count) {
    return sum + static_cast<int32_t>(factor * count);
  };
  for (const auto population :
       {&FrameDistribution::patterned, &FrameDistribution::flat, &FrameDistribution::featureless}) {
    for (const auto histogram : {&Population::totals, &Population::signals}) {
      Histogram& sums = this->*population.*histogram;
      std::ranges::transform(sums, other.*population.*histogram, sums.begin(), add_count);
    }
  }
  featureless_pair_excess = add_count(featureless_pair_excess, other.featureless_pair_excess);
}

int32_t FrameDistribution::count_frames() const {
  return ptycho::count_frames(patterned.totals) + ptycho::count_frames(flat.totals) +
         ptycho::count_frames(featureless.totals);
}

uint32_t find_quantile_level(const Histogram& histogram, double quantile) {
  auto remaining_count = static_cast<int32_t>(quantile * count_frames(histogram));
  for (uint32_t level = 0; level < kLevelCount; ++level) {
    remaining_count -= histogram[level];
    if (remaining_count < 0) return level;
  }
  return 0;
}

FrameClassifier::FrameClassifier(const FrameDistribution& distribution, bool scan_has_pattern)
    : scan_has_pattern_(scan_has_pattern),
      is_low_dose_(distribution.featureless_pair_excess / kPairExcessScale >
                   kSignificance * std::sqrt(count_frames(distribution.featureless.totals))) {
  auto [totals, signals] = distribution.patterned;
  // The frames without a beam must not set the medians, because they can be the majority.
  int32_t background_count = 0;
  if (const double signal = find_median(signals); count_frames(signals) >= kMinimumBeamFrameCount &&
                                                  find_median(distribution.flat.signals) < signal / 10) {
    const uint32_t level = convert_to_level(static_cast<float>(find_median(totals) - signal / 2)) + 1;
    background_total_limit_ = convert_to_intensity(level);
    background_signal_limit_ = signal / 4;
    background_count = count_frames(std::span(distribution.flat.totals).first(level));
  }
  add_histogram(distribution.flat.totals, background_count, totals);
  add_histogram(distribution.flat.signals, background_count, signals);
  if (is_low_dose_) {
    add_histogram(distribution.featureless.totals, 0, totals);
    add_histogram(distribution.featureless.signals, 0, signals);
  }
  double regular_fraction = 1;
  if (const uint32_t level = find_upper_gap(totals); level < kLevelCount) {
    maximum_total_ = convert_to_intensity(level - 1);
    regular_fraction =
        static_cast<double>(count_frames(std::span(totals).first(level))) / count_frames(totals);
  }
  minimum_signal_ = find_lower_gap(signals);
  median_total_ = find_median(totals);
  median_signal_ = find_median(signals);
  beam_signal_ = convert_to_intensity(find_quantile_level(signals, kBeamSignalQuantile * regular_fraction));
  has_attenuated_frames_ =
      convert_to_intensity(find_quantile_level(signals, 0)) < kAttenuatedFraction * beam_signal_;
}

FrameClass FrameClassifier::classify_frame(const FrameMeasurement& frame) const {
  if (is_blank(frame)) return FrameClass::kBlank;
  if (frame.total > maximum_total_) return FrameClass::kBright;
  return is_dim(frame) ? FrameClass::kDim : FrameClass::kRegular;
}

bool FrameClassifier::is_blank(const FrameMeasurement& frame) const {
  if (!is_featureless(frame)) {
    if (frame.is_flat && frame.total < background_total_limit_ && frame.signal < background_signal_limit_)
      return true;
    // Only a gap identifies a blank frame whose background is not uniform.
    return is_dim(frame) && frame.signal < median_signal_ / 100 && frame.total < median_total_ / 2;
  }
  if (beam_signal_ == 0) return !is_low_dose_ && !scan_has_pattern_;
  return frame.signal < beam_signal_ / 4 &&
         exceeds_photon_noise(beam_signal_ - frame.signal, beam_signal_ + frame.background_variance);
}

bool FrameClassifier::is_dim(const FrameMeasurement& frame) const {
  // The signal says little about a beam that covers the whole frame.
  const bool is_signal_reliable = median_signal_ > median_total_ / 4 || frame.total < median_total_ / 2;
  return is_signal_reliable && frame.signal < minimum_signal_;
}

}  // namespace lockstep::ptycho
