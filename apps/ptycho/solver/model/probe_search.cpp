#include "ptycho/solver/model/probe_search.h"

#include "ptycho/solver/model/initial_probe.h"

namespace lockstep::ptycho {
namespace {

// journal/decisions/solver-model-selection.md has the measurements behind this search.

/// The range of the trials' RMS beam radii, as fractions of the frame's side.
constexpr double kMinimumTrialRadius = 0.015;
constexpr double kMaximumTrialRadius = 0.4;
/// The ratio of consecutive trials. The error is low only within about 20% of the true defocus.
constexpr double kTrialRatio = 1.25;
/// The defocus of a nearly focused candidate, times the square of the far field's RMS frequency.
constexpr double kNearFocusFactor = 0.2;

struct DefocusCandidate {
  double error = 0;
  double defocus = 0;
};

/// Returns the defocus values that deserve a longer trial, the most promising first.
///
/// A defocused frame is a shadow image, and one round shows at which magnification neighbouring shadows
/// agree. Near the focus there is no shadow, and one round prefers a defocus that is too large, often with
/// the wrong sign. Both signs and both kinds of beam are therefore candidates.
Result<std::vector<double>> list_defocus_candidates(Gang& gang, const TrialSample& sample,
                                                    const FramePlacement& placement,
                                                    std::span<const float> amplitudes) {
  const FrameShape shape = sample.frames.scan.frame_shape;
  const auto scan_series = [&](double first, double ratio, size_t count) -> Result<DefocusCandidate> {
    const auto get_defocus = [&](size_t index) { return first * std::pow(ratio, index); };
    const auto make_probe = [&](size_t index) {
      return estimate_probe(amplitudes, shape, get_defocus(index));
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<TrialResult> trials,
                              run_trials(gang, sample, {placement}, count, make_probe));
    const auto best = std::ranges::min_element(trials, {}, &TrialResult::error);
    return DefocusCandidate{best->error, get_defocus(best - trials.begin())};
  };
  const double side = std::min(shape.height, shape.width);
  const double frequency = compute_rms_frequency(amplitudes, shape);
  const size_t count =
      1 + std::lround(std::log(kMaximumTrialRadius / kMinimumTrialRadius) / std::log(kTrialRatio));
  std::vector<DefocusCandidate> minima;
  for (const double sign : {1, -1}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const DefocusCandidate coarse,
                              scan_series(sign * kMinimumTrialRadius * side / frequency, kTrialRatio, count));
    LOCKSTEP_ASSIGN_OR_RETURN(minima.emplace_back(), scan_series(coarse.defocus / std::sqrt(kTrialRatio),
                                                                 std::pow(kTrialRatio, 0.25), 5));
  }
  std::ranges::stable_sort(minima, {}, &DefocusCandidate::error);
  const double near_focus = kNearFocusFactor / (frequency * frequency);
  return std::vector{minima[0].defocus, near_focus, -near_focus, minima[1].defocus};
}

}  // namespace

Result<ProbeEstimate> search_probe(Gang& gang, const TrialSample& sample, const FramePlacement& placement,
                                   std::span<const float> mean_amplitudes,
                                   std::optional<double> normalized_defocus) {
  std::vector<double> candidates{normalized_defocus.value_or(0)};
  if (!normalized_defocus) {
    LOCKSTEP_ASSIGN_OR_RETURN(candidates, list_defocus_candidates(gang, sample, placement, mean_amplitudes));
  }
  ProbeEstimate best;
  const auto try_estimate = [&](std::span<const float> amplitudes, double defocus) -> Status {
    const auto make_probe = [&](size_t) {
      return estimate_probe(amplitudes, sample.frames.scan.frame_shape, defocus);
    };
    LOCKSTEP_ASSIGN_OR_RETURN(
        std::vector<TrialResult> trials,
        run_trials(gang, sample, {placement, kSearchModeCount, kShortTrialRoundCount}, 1, make_probe));
    if (trials[0].error < best.trial.error) best = {defocus, std::move(trials[0])};
    return {};
  };
  const std::vector<float> bright_field = remove_dark_field(mean_amplitudes);
  for (const double defocus : candidates) {
    LOCKSTEP_RETURN_IF_ERROR(try_estimate(bright_field, defocus));
    if (sample.error_scale.is_good_fit(best.trial.error)) break;
  }
  // The faint part of the mean frame can also belong to the beam, like the rings of a pinhole.
  LOCKSTEP_RETURN_IF_ERROR(try_estimate(mean_amplitudes, best.normalized_defocus));
  return best;
}

}  // namespace lockstep::ptycho
