#include "ptycho/solver/model/geometry_confirmation.h"

#include <algorithm>

#include "ptycho/solver/model/propagation.h"

namespace lockstep::ptycho {
namespace {

// journal/bugs/solver/correct-scan-is-changed.md has the measurements behind these values.

constexpr uint32_t kRoundCount = 300;
/// Noise can explain a ratio of two errors up to this one.
constexpr double kErrorTolerance = 1.03;
/// The noise that a right model has fitted raises its held-out error up to this multiple of the noise floor.
constexpr double kMaximumOverfittingRatio = 1.25;

Result<TrialResult> run_long_trials(Gang& gang, const TrialSample& sample, uint32_t mode_count,
                                    const GeometryCandidate& candidate) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<TrialResult> trials,
      run_trials(gang, sample, {candidate.placement, mode_count, kRoundCount, /*returns_object=*/true},
                 candidate.probes.size(), [&](size_t index) { return candidate.probes[index]; }));
  return *std::ranges::min_element(trials, {}, &TrialResult::error);
}

/// Returns whether `proposed` has at most half of the fitted error of `stated` beyond the noise floor.
bool halves_excess_error(const TrialSample& sample, const TrialResult& stated, const TrialResult& proposed) {
  return 2 * proposed.fitted_error <= stated.fitted_error + sample.error_scale.noise_floor;
}

/// Repeats the comparison of two scales with refined positions. Random position errors otherwise add to the
/// errors of both.
Result<GeometryEvidence> compare_refined_scales(Gang& gang, const TrialSample& sample, uint32_t mode_count,
                                                GeometryCandidate stated, GeometryCandidate proposed) {
  stated.placement.position_mode = proposed.placement.position_mode = PositionMode::kRefined;
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialResult stated_trial,
                            run_long_trials(gang, sample, mode_count, stated));
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialResult proposed_trial,
                            run_long_trials(gang, sample, mode_count, proposed));
  const bool is_confirmed = halves_excess_error(sample, stated_trial, proposed_trial) &&
                            kErrorTolerance * proposed_trial.fitted_error < stated_trial.fitted_error;
  return is_confirmed ? GeometryEvidence::kConfirmed : GeometryEvidence::kUndecided;
}

}  // namespace

Result<GeometryEvidence> confirm_geometry(Gang& gang, const TrialSample& sample, uint32_t mode_count,
                                          const GeometryCandidate& stated,
                                          const GeometryCandidate& proposed) {
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialResult stated_trial,
                            run_long_trials(gang, sample, mode_count, stated));
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialResult proposed_trial,
                            run_long_trials(gang, sample, mode_count, proposed));
  const bool changes_scale = proposed.placement.position_scale != stated.placement.position_scale;
  // If no scale fits, the cause is another, such as a wrong probe, for which a wrong scale can partly
  // compensate.
  if (changes_scale && !sample.error_scale.is_good_fit(proposed_trial.error) &&
      proposed_trial.error > kMaximumOverfittingRatio * sample.error_scale.noise_floor)
    return GeometryEvidence::kNone;
  double halfway_error = stated_trial.halfway_error;
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span(&halfway_error, 1), 0));
  // With more rounds, the error may fall by as much as it changed in the second half of the trial, and at
  // most by half.
  const double attainable_error = std::max(stated_trial.error - std::abs(halfway_error - stated_trial.error),
                                           std::min(stated_trial.error, halfway_error) / 2);
  // A smaller object fits less noise, which lowers the held-out error but raises the fitted error. The right
  // scale lowers both.
  const bool is_overfitting_difference =
      changes_scale && proposed_trial.fitted_error >= stated_trial.fitted_error;
  if (kErrorTolerance * proposed_trial.error < attainable_error && !is_overfitting_difference) {
    // A scale that leaves most of the error beyond the noise may only compensate for a wrong probe.
    if (!changes_scale || halves_excess_error(sample, stated_trial, proposed_trial))
      return GeometryEvidence::kConfirmed;
    return compare_refined_scales(gang, sample, mode_count, stated, proposed);
  }
  if (proposed.placement.axes == negate_both_axes(stated.placement.axes)) {
    uint32_t is_twin = gang.rank() == 0 && has_reversed_curvature(stated_trial.probe, proposed_trial.probe) &&
                       proposed_trial.error <= kErrorTolerance * stated_trial.error;
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span(&is_twin, 1), 0));
    return is_twin != 0 ? GeometryEvidence::kUndecided : GeometryEvidence::kNone;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus, find_trial_focus(gang, stated_trial));
  const bool is_undecided =
      proposed_trial.error <= kErrorTolerance * stated_trial.error && focus.is_out_of_focus() &&
      is_within_ratio(focus.position_scale / proposed.placement.position_scale, kScaleTolerance);
  return is_undecided ? GeometryEvidence::kUndecided : GeometryEvidence::kNone;
}

}  // namespace lockstep::ptycho
