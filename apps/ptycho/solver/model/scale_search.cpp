#include "ptycho/solver/model/scale_search.h"

#include <cmath>

#include "ptycho/solver/model/propagation.h"
#include "ptycho/solver/model/scan_model.h"

namespace lockstep::ptycho {
namespace {

// journal/decisions/solver-fit-diagnosis.md has the measurements behind these values.

/// The held-out error refutes the scale of an object's focus if it grows by more than this factor.
constexpr double kMaximumErrorRatio = 1.1;
constexpr int kMaximumFocusStepCount = 3;
/// A smaller correction of the scale ends the focusing.
constexpr double kMinimumFocusStepRatio = 1.004;
constexpr double kDescentStepRatios[] = {1.12, 1.04, 1.013};
/// The minimum of the error is less sharp than a focus. It counts only beyond this scale and below this
/// ratio.
constexpr double kDescentTolerance = 1.05;
constexpr double kRequiredErrorRatio = 0.9;
/// The frames determine the stated scale if the first step in each direction raises the error by this ratio.
/// For a quadratic error, it corresponds to kMinimumErrorIncrease at kAlternativeScaleRatio.
constexpr double kMinimumStatedErrorIncrease = 1.005;
/// Above this multiple of the noise floor, a trial's model causes most of its error, so a small relative
/// increase can still be significant. Another scale must then lower the error to the second ratio.
constexpr double kMaximumNoiseFloorRatio = 2;
constexpr double kMaximumModelErrorRatio = 0.97;

// journal/bugs/solver/uncorrected-geometry.md has the measurements behind these values, which apply at a low
// dose.

constexpr double kRequiredLowDoseErrorRatio = 0.97;
/// The frames determine another scale if a change by this ratio in each direction raises the error by the
/// second one.
constexpr double kAlternativeScaleRatio = 1.25;
constexpr double kMinimumErrorIncrease = 1.02;

Probe multiply_defocus(const Gang& gang, const Probe& probe, double factor) {
  return gang.rank() == 0 ? propagate_probe(probe, (factor - 1) * measure_defocus(probe)) : probe;
}

class ScaleSearch {
 public:
  ScaleSearch(Gang& gang, const TrialSample& sample, const TrialOptions& options)
      : gang_(&gang), sample_(&sample), options_(options) {}

  /// Returns the scale at which the object is in focus, or `estimate` if the object gives no evidence.
  Result<ScaleEstimate> focus_object(ScaleEstimate estimate) const {
    const double error_limit = kMaximumErrorRatio * estimate.trial.error;
    for (int step = 0; step < kMaximumFocusStepCount; ++step) {
      LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus, find_trial_focus(*gang_, estimate.trial));
      if (step == 0 ? !focus.is_out_of_focus()
                    : is_within_ratio(focus.position_scale, kMinimumFocusStepRatio))
        break;
      LOCKSTEP_ASSIGN_OR_RETURN(ScaleEstimate candidate, multiply_scale(estimate, focus.position_scale));
      if (candidate.trial.error > error_limit) break;
      estimate = std::move(candidate);
    }
    return estimate;
  }

  /// Returns the nearest minimum of the held-out error.
  Result<ScaleEstimate> minimize_error(ScaleEstimate estimate) const {
    for (const double step_ratio : kDescentStepRatios) {
      for (const double factor : {step_ratio, 1 / step_ratio}) {
        const double initial_scale = estimate.position_scale;
        while (true) {
          LOCKSTEP_ASSIGN_OR_RETURN(ScaleEstimate candidate, multiply_scale(estimate, factor));
          if (!(candidate.trial.error < estimate.trial.error)) break;
          estimate = std::move(candidate);
        }
        if (estimate.position_scale != initial_scale) break;
      }
      if (estimate.position_scale == 1) break;
    }
    return estimate;
  }

  /// Returns a scale that differs from that of `estimate` by `ratio`, if one has less than `error_ratio`
  /// times its error.
  Result<std::optional<ScaleEstimate>> find_alternative_scale(const ScaleEstimate& estimate, double ratio,
                                                              double error_ratio) const {
    LOCKSTEP_ASSIGN_OR_RETURN(const ScaleEstimate control, multiply_scale(estimate, 1));
    LOCKSTEP_ASSIGN_OR_RETURN(ScaleEstimate larger, multiply_scale(estimate, ratio));
    LOCKSTEP_ASSIGN_OR_RETURN(ScaleEstimate smaller, multiply_scale(estimate, 1 / ratio));
    ScaleEstimate& best = larger.trial.error < smaller.trial.error ? larger : smaller;
    if (best.trial.error >= error_ratio * control.trial.error) return std::optional<ScaleEstimate>();
    best.evidence = GeometryEvidence::kUndecided;
    return std::optional(std::move(best));
  }

  /// Runs a trial whose scale and defocus are `factor` times those of `estimate`. The error of a scale
  /// outside the range is infinite.
  Result<ScaleEstimate> multiply_scale(const ScaleEstimate& estimate, double factor) const {
    ScaleEstimate result{estimate.position_scale * factor};
    if (!is_within_ratio(result.position_scale, kMaximumPositionScale)) return result;
    // The error identifies the trial whose probe this one starts with, and is equal on all ranks.
    const std::tuple key(estimate.position_scale, estimate.trial.error, factor);
    if (const auto entry = results_.find(key); entry != results_.end()) return entry->second;
    TrialOptions options = options_;
    options.placement.position_scale = result.position_scale;
    const Probe probe = multiply_defocus(*gang_, estimate.trial.probe, factor);
    LOCKSTEP_ASSIGN_OR_RETURN(result.trial, run_trial(*gang_, *sample_, options, probe));
    return results_[key] = std::move(result);
  }

 private:
  Gang* gang_;
  const TrialSample* sample_;
  TrialOptions options_;
  mutable std::map<std::tuple<double, double, double>, ScaleEstimate> results_;
};

/// Returns a scale that short trials prefer.
Result<std::optional<ScaleEstimate>> propose_scale(const TrialSample& sample, const ScaleSearch& search,
                                                   const ScaleEstimate& input) {
  LOCKSTEP_ASSIGN_OR_RETURN(ScaleEstimate best, search.focus_object(input));
  if (!is_within_ratio(best.position_scale, kScaleTolerance)) return std::optional(std::move(best));

  LOCKSTEP_ASSIGN_OR_RETURN(best, search.minimize_error(input));
  if (is_within_ratio(best.position_scale, kDescentTolerance)) return std::optional<ScaleEstimate>();
  // Each step has also improved the probe, which by itself may explain the lower error.
  LOCKSTEP_ASSIGN_OR_RETURN(const ScaleEstimate control,
                            search.multiply_scale(best, 1 / best.position_scale));
  const double required_ratio =
      sample.error_scale.is_dominated_by_noise() ? kRequiredLowDoseErrorRatio : kRequiredErrorRatio;
  if (best.trial.error > required_ratio * std::min(input.trial.error, control.trial.error) ||
      sample.error_scale.get_unexplained_fraction(best.trial.error) > kMaximumHeldOutFraction)
    return std::optional<ScaleEstimate>();
  return std::optional(std::move(best));
}

/// `probe` has been fitted with the stated scale.
Result<GeometryEvidence> confirm_scale(Gang& gang, const TrialSample& sample, const TrialOptions& options,
                                       const Probe& probe, const ScaleEstimate& estimate) {
  if (sample.error_scale.is_dominated_by_noise()) {
    // A smaller object fits less noise, so the error of a correct scan can decrease down to the smallest
    // scale.
    if (!is_within_ratio(estimate.position_scale, kMaximumPositionScale / kAlternativeScaleRatio))
      return GeometryEvidence::kNone;
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto alternative,
        ScaleSearch(gang, sample, options)
            .find_alternative_scale(estimate, kAlternativeScaleRatio, kMinimumErrorIncrease));
    if (alternative) return GeometryEvidence::kNone;
  }
  GeometryCandidate proposed{options.placement, {estimate.trial.probe}};
  proposed.placement.position_scale = estimate.position_scale;
  // The search has also improved the probe, and the stated scale gets the same benefit, with the
  // defocus that corresponds to its scale and with the fitted one.
  const GeometryCandidate stated{options.placement,
                                 {probe, estimate.trial.probe,
                                  multiply_defocus(gang, estimate.trial.probe, 1 / estimate.position_scale)}};
  return confirm_geometry(gang, sample, options.mode_count, stated, proposed);
}

}  // namespace

Result<std::optional<ScaleEstimate>> search_position_scale(Gang& gang, const TrialSample& sample,
                                                           TrialOptions options, const Probe& probe) {
  // Rounding would favour the scales at which a raster's step is a whole number of pixels.
  options.placement.position_mode = PositionMode::kSubpixel;
  options.returns_object = true;
  const ScaleSearch search(gang, sample, options);
  ScaleEstimate input;
  LOCKSTEP_ASSIGN_OR_RETURN(input.trial, run_trial(gang, sample, options, probe));
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<ScaleEstimate> estimate, propose_scale(sample, search, input));
  if (estimate) {
    LOCKSTEP_ASSIGN_OR_RETURN(estimate->evidence, confirm_scale(gang, sample, options, probe, *estimate));
    if (estimate->evidence != GeometryEvidence::kNone) return estimate;
  }
  // Noise or a smooth beam can hide a wrong scale, so the stated one needs evidence too.
  LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus, find_trial_focus(gang, input.trial));
  if (focus.confirms_scale) return estimate;
  const bool is_model_limited = !sample.error_scale.is_dominated_by_noise() &&
                                input.trial.error > kMaximumNoiseFloorRatio * sample.error_scale.noise_floor;
  return search.find_alternative_scale(
      input, kDescentStepRatios[0], is_model_limited ? kMaximumModelErrorRatio : kMinimumStatedErrorIncrease);
}

}  // namespace lockstep::ptycho
