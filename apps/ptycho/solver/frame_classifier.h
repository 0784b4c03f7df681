// Tells blank and outlier frames from the distribution of all frames (journal/outlier-screening.md).
#pragma once

#include <array>
#include <cmath>

#include "ptycho/solver/intensity_levels.h"

namespace lockstep::ptycho {

/// The standard deviations from which a difference is not photon noise.
inline constexpr double kSignificance = 6;

struct FrameMeasurement {
  double total = 0;                ///< An invalid pixel counts with its typical intensity.
  double valid_total = 0;          ///< Of the pixels that the solver uses.
  double signal = 0;               ///< The intensity in the beam's area beyond a uniform background.
  double background_variance = 0;  ///< The variance that the photons of the background add to `signal`.
  /// The standard deviations by which the pairs of photons that share a pixel exceed those of a uniform
  /// background. Infinite if the intensities are not photon counts.
  double pair_excess = HUGE_VAL;
  double saturated_fraction = 0;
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

  Population patterned;
  Population featureless;               ///< The frames that, taken alone, could be a uniform background.
  int32_t featureless_pair_excess = 0;  ///< Their sum, in fixed point.
};

/// Returns the level below which the fraction `quantile` of the frames lies, or 0 without frames.
uint32_t find_quantile_level(const FrameDistribution::Histogram& histogram, double quantile);

class FrameClassifier {
 public:
  /// `scan_has_pattern` describes the sum of all frames, which shows a beam of a few photons per frame.
  FrameClassifier(const FrameDistribution& distribution, bool scan_has_pattern);

  /// Returns whether `frame` shows no beam, although the scan's dose would show one.
  bool is_blank(const FrameMeasurement& frame) const;
  /// Returns whether a wide gap separates `frame` from most frames. Overlapping frames of any sample leave
  /// none.
  bool is_outlier(const FrameMeasurement& frame) const;

 private:
  bool scan_has_pattern_;
  bool is_low_dose_ = false;  ///< Whether the featureless frames have a pattern when taken together.
  double maximum_total_ = HUGE_VAL;
  double minimum_signal_ = -HUGE_VAL;
  double median_total_ = 0;
  double median_signal_ = 0;
  double beam_signal_ = 0;  ///< Of a frame with the beam, even if most frames are blank.
};

}  // namespace lockstep::ptycho
