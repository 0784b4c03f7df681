// Tells blank and outlier frames from the distribution of all frames
// (journal/decisions/outlier-screening.md).
#pragma once

#include <array>
#include <cmath>

#include "ptycho/solver/screening/intensity_levels.h"

namespace lockstep::ptycho {

/// The standard deviations from which a difference is not photon noise.
inline constexpr double kSignificance = 6;
/// The smallest gap above the median, as a ratio of totals.
inline constexpr double kUpperGapRatio = 2.5;
/// A frame with less than this fraction of another's intensity is clearly attenuated.
inline constexpr double kAttenuatedFraction = 0.7;

inline bool exceeds_photon_noise(double difference, double photon_count) {
  return difference > kSignificance * (std::sqrt(photon_count) + 1);
}

struct FrameMeasurement {
  double total = 0;                ///< An invalid pixel counts with its typical intensity.
  double valid_total = 0;          ///< Of the pixels that the solver uses.
  double signal = 0;               ///< The intensity in the beam's area beyond a uniform background.
  double background_variance = 0;  ///< The variance that the photons of the background add to `signal`.
  /// The standard deviations by which the pairs of photons that share a pixel exceed those of a uniform
  /// background. Infinite if the intensities are not photon counts.
  double pair_excess = HUGE_VAL;
  double saturated_fraction = 0;
  /// Whether `signal` is within the measured noise and drift of the background, whatever the pixels' unit.
  bool is_flat = false;
};

/// Consists of int32_t fields, whose sums over the ranks describe the scan.
struct FrameDistribution {
  /// The number of frames at each level of convert_to_level.
  using Histogram = std::array<int32_t, kLevelCount>;
  struct Population {
    Histogram totals{};
    Histogram signals{};
  };

  void add_frame(const FrameMeasurement& frame);
  /// Adds `factor` times each count of `other`, rounded towards zero.
  void add_frames(const FrameDistribution& other, double factor);
  int32_t count_frames() const;

  Population patterned;
  Population flat;                      ///< The frames with `is_flat` that are not featureless.
  Population featureless;               ///< The frames that, taken alone, could be a uniform background.
  int32_t featureless_pair_excess = 0;  ///< Their sum, in fixed point.
};

/// Returns the level below which the fraction `quantile` of the frames lies, or 0 without frames.
uint32_t find_quantile_level(const FrameDistribution::Histogram& histogram, double quantile);

enum class FrameClass : uint32_t {
  kRegular,
  kBlank,   ///< Shows no beam, although the scan's dose would show one.
  kDim,     ///< A wide gap separates its signal from that of most frames.
  kBright,  ///< A wide gap separates its total from that of most frames.
};

class FrameClassifier {
 public:
  /// `scan_has_pattern` describes the sum of all frames, which shows a beam of a few photons per frame.
  FrameClassifier(const FrameDistribution& distribution, bool scan_has_pattern);

  FrameClass classify_frame(const FrameMeasurement& frame) const;
  /// Returns whether the intensities vary enough for a sample with a hole or an opaque area.
  bool has_strong_contrast() const { return has_bright_frames() || has_attenuated_frames_; }
  bool has_bright_frames() const { return std::isfinite(maximum_total_); }
  bool has_dim_frames() const { return std::isfinite(minimum_signal_); }

 private:
  bool is_blank(const FrameMeasurement& frame) const;
  bool is_dim(const FrameMeasurement& frame) const;

  bool scan_has_pattern_;
  bool has_attenuated_frames_ = false;
  /// A flat frame below both limits has only the background of an integrating detector.
  double background_total_limit_ = -HUGE_VAL;
  double background_signal_limit_ = -HUGE_VAL;
  bool is_low_dose_ = false;  ///< Whether the featureless frames have a pattern when taken together.
  double maximum_total_ = HUGE_VAL;
  double minimum_signal_ = -HUGE_VAL;
  double median_total_ = 0;
  double median_signal_ = 0;
  double beam_signal_ = 0;  ///< Of a frame with the beam, even if most frames are blank.
};

}  // namespace lockstep::ptycho
