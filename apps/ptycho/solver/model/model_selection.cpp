#include "ptycho/solver/model/model_selection.h"

#include "ptycho/solver/model/geometry_confirmation.h"
#include "ptycho/solver/model/probe_search.h"
#include "ptycho/solver/model/propagation.h"
#include "ptycho/solver/model/scale_search.h"

namespace lockstep::ptycho {
namespace {

// journal/decisions/solver-model-selection.md has the measurements behind these values.

/// Long enough for the positions, which move from round 20, and for an added mode.
constexpr uint32_t kModelTrialRoundCount = 60;
/// A more expensive position mode, and each added probe mode, must reduce the held-out error to this
/// fraction.
constexpr double kRequiredErrorRatio = 0.94;
/// Other axes must reduce the unexplained fraction to this multiple.
constexpr double kRequiredAxesRatio = 0.7;
/// The unexplained fraction up to which no other axes are tried. It is far below that of a poor fit, because
/// an astigmatic probe can compensate for most of a mirrored axis.
constexpr double kConclusiveFraction = 0.05;
/// Other axes get a whole trial of a given probe only if this many rounds leave less than kScreeningRatio
/// times the unexplained fraction of the input's axes.
constexpr uint32_t kScreeningRoundCount = 10;
constexpr double kScreeningRatio = 1.1;
constexpr uint32_t kModeCounts[] = {1, 2, 3, 5};

Validation make_validation(const TrialSample& sample, double error, std::optional<AxisMapping> better_axes) {
  return {error, sample.error_scale.get_unexplained_fraction(error), better_axes};
}

/// Returns the validation of the input's axes, whose held-out error is `input_error`, or of much better ones.
///
/// Negating both axes is equivalent to conjugating the far field of the probe. Unless the user has determined
/// the probe's curvature, only one mapping of each such pair needs a trial.
Result<Validation> compare_axes(const TrialSample& sample, double input_error, bool is_curvature_known,
                                double conclusive_fraction,
                                const std::function<Result<double>(AxisMapping)>& compute_error) {
  Validation best = make_validation(sample, input_error, {});
  if (best.unexplained_fraction <= conclusive_fraction) return best;
  // Above 1, a lower fraction shows less overfitting but no better prediction.
  double limit = kRequiredAxesRatio * std::min(best.unexplained_fraction, 1.0);
  for (uint8_t index = 1; index < kAxisMappingCount; ++index) {
    const AxisMapping axes = unpack_axis_mapping(index);
    if (axes.negates_y && !is_curvature_known) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const double error, compute_error(axes));
    const Validation candidate = make_validation(sample, error, axes);
    if (candidate.unexplained_fraction >= limit) continue;
    best = candidate;
    limit = candidate.unexplained_fraction;
  }
  return best;
}

/// Compares the axes of `best` with the input's by long trials. `get_probe` returns the probe with which the
/// short trial of some axes ended.
Result<GeometryEvidence> confirm_axes(Gang& gang, const TrialSample& sample, const TrialOptions& options,
                                      const Validation& best, bool is_curvature_known,
                                      const std::function<Probe(AxisMapping)>& get_probe) {
  if (!best.better_axes) return GeometryEvidence::kNone;
  GeometryCandidate proposed{options.placement, {get_probe(*best.better_axes)}};
  proposed.placement.axes = *best.better_axes;
  // The other axes may only have led to a better probe, or to the twin of one.
  const Probe twin = gang.rank() == 0 ? make_twin_probe(proposed.probes[0]) : Probe();
  GeometryCandidate stated{options.placement, {get_probe({})}};
  if (!is_curvature_known) stated.probes.insert(stated.probes.end(), {proposed.probes[0], twin});
  return confirm_geometry(gang, sample, options.mode_count, stated, proposed);
}

void set_validation(const SolverParameters& parameters, const TrialSample& sample, double input_error,
                    const Validation& best, ScanModel& model) {
  const bool changes_axes = best.better_axes && !parameters.axis_convention.position_axes;
  model.validation = changes_axes ? best : make_validation(sample, input_error, best.better_axes);
  if (changes_axes) model.placement.axes = *best.better_axes;
}

/// Sets the axes and the defocus of `model`, and returns the probe that their trial ended with.
Result<Probe> select_probe_and_axes(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                                    std::span<const float> mean_amplitudes, ScanModel& model) {
  std::vector<ProbeEstimate> estimates(kAxisMappingCount);
  const auto compute_error = [&](AxisMapping axes) -> Result<double> {
    ProbeEstimate& estimate = estimates[pack_axis_mapping(axes)];
    const FramePlacement placement{PositionMode::kWhole, axes, model.placement.pixel_aspect_ratio};
    LOCKSTEP_ASSIGN_OR_RETURN(
        estimate, search_probe(gang, sample, placement, mean_amplitudes, parameters.normalized_defocus));
    return estimate.trial.error;
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const double input_error, compute_error({}));
  LOCKSTEP_ASSIGN_OR_RETURN(Validation best,
                            compare_axes(sample, input_error, parameters.normalized_defocus.has_value(),
                                         kConclusiveFraction, compute_error));
  const TrialOptions options{{PositionMode::kWhole, {}, model.placement.pixel_aspect_ratio},
                             kSearchModeCount};
  const auto get_probe = [&](AxisMapping axes) { return estimates[pack_axis_mapping(axes)].trial.probe; };
  LOCKSTEP_ASSIGN_OR_RETURN(
      const GeometryEvidence evidence,
      confirm_axes(gang, sample, options, best, parameters.normalized_defocus.has_value(), get_probe));
  if (evidence != GeometryEvidence::kConfirmed) best = make_validation(sample, input_error, {});
  set_validation(parameters, sample, input_error, best, model);
  ProbeEstimate& estimate = estimates[pack_axis_mapping(model.placement.axes)];
  model.normalized_defocus = estimate.normalized_defocus;
  return std::move(estimate.trial.probe);
}

/// Sets the position scale of `model`. Returns `probe`, or the probe that fits another scale.
Result<Probe> select_position_scale(Gang& gang, const TrialSample& sample, uint32_t mode_count, Probe probe,
                                    ScanModel& model) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      std::optional<ScaleEstimate> estimate,
      search_position_scale(gang, sample, {model.placement, mode_count, kShortTrialRoundCount}, probe));
  if (estimate && estimate->evidence == GeometryEvidence::kUndecided)
    model.validation->better_scale = estimate->position_scale;
  if (!estimate || estimate->evidence != GeometryEvidence::kConfirmed) return probe;
  model.placement.position_scale = estimate->position_scale;
  model.validation = make_validation(sample, estimate->trial.error, model.validation->better_axes);
  return std::move(estimate->trial.probe);
}

/// Sets the absorption correlation of `model`, and returns the probe of `trial` or its twin.
///
/// The twin fits exactly as well, and a sample can have a negative correlation. The absorption therefore
/// decides only between axes that have replaced those of the input.
Result<Probe> select_phase_sign(Gang& gang, const TrialResult& trial, ScanModel& model) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus, find_trial_focus(gang, trial));
  model.absorption_correlation = focus.absorption_correlation;
  if (model.placement.axes == AxisMapping{} ||
      classify_phase_sign(model.absorption_correlation) != PhaseSign::kContradicted)
    return trial.probe;
  model.validation->better_axes = model.placement.axes = negate_both_axes(model.placement.axes);
  model.normalized_defocus = -*model.normalized_defocus;
  model.absorption_correlation = -focus.absorption_correlation;
  return make_twin_probe(trial.probe);
}

struct ModelCandidate {
  PositionMode position_mode = PositionMode::kWhole;
  uint32_t mode_count = 1;

  friend auto operator<=>(const ModelCandidate&, const ModelCandidate&) = default;
};

/// Compares models by trials that all start from one probe, and runs each trial once.
class ModelComparison {
 public:
  ModelComparison(Gang& gang, const TrialSample& sample, const FramePlacement& placement, Probe probe)
      : gang_(&gang), sample_(&sample), placement_(placement), probe_(std::move(probe)) {}

  /// `candidates` are in the order of their cost. Returns the last one that clearly beat the cheaper ones.
  Result<ModelCandidate> select_candidate(std::span<const ModelCandidate> candidates) {
    size_t best_index = 0;
    // A beam that is incoherent along both axes may gain little from its second mode until it has the third.
    for (size_t index = 0; index < candidates.size() && index <= best_index + 2; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(run_candidate(candidates[index]));
      const uint32_t step_count =
          std::max(1u, candidates[index].mode_count - candidates[best_index].mode_count);
      const double limit =
          std::pow(kRequiredErrorRatio, step_count) * get_trial(candidates[best_index]).error;
      if (get_trial(candidates[index]).error < limit) best_index = index;
    }
    return candidates[best_index];
  }

  const TrialResult& get_trial(ModelCandidate candidate) const { return trials_.at(candidate); }

 private:
  Status run_candidate(ModelCandidate candidate) {
    if (trials_.contains(candidate)) return {};
    TrialOptions options{placement_, candidate.mode_count, kModelTrialRoundCount, /*returns_object=*/true};
    options.placement.position_mode = candidate.position_mode;
    LOCKSTEP_ASSIGN_OR_RETURN(trials_[candidate], run_trial(*gang_, *sample_, options, probe_));
    return {};
  }

  Gang* gang_;
  const TrialSample* sample_;
  FramePlacement placement_;
  Probe probe_;
  std::map<ModelCandidate, TrialResult> trials_;
};

}  // namespace

Result<Probe> select_model(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                           std::span<const float> mean_amplitudes, ScanModel& model) {
  LOCKSTEP_ASSIGN_OR_RETURN(Probe probe,
                            select_probe_and_axes(gang, sample, parameters, mean_amplitudes, model));
  LOCKSTEP_ASSIGN_OR_RETURN(probe,
                            select_position_scale(gang, sample, kSearchModeCount, std::move(probe), model));
  ModelComparison comparison(gang, sample, model.placement, std::move(probe));
  ModelCandidate best{parameters.position_mode,
                      parameters.probe_mode_count > 0 ? parameters.probe_mode_count : kSearchModeCount};
  std::vector<ModelCandidate> candidates{best};
  if (parameters.position_mode == PositionMode::kAutomatic) {
    candidates = {{PositionMode::kWhole, best.mode_count},
                  {PositionMode::kSubpixel, best.mode_count},
                  {PositionMode::kRefined, best.mode_count}};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(best, comparison.select_candidate(candidates));
  if (parameters.probe_mode_count == 0) {
    candidates.clear();
    for (const uint32_t mode_count : kModeCounts) candidates.push_back({best.position_mode, mode_count});
    LOCKSTEP_ASSIGN_OR_RETURN(best, comparison.select_candidate(candidates));
  }
  const TrialResult& trial = comparison.get_trial(best);
  model.placement.position_mode = best.position_mode;
  model.mode_count = best.mode_count;
  const Validation earlier = *model.validation;
  model.validation = make_validation(sample, trial.error, earlier.better_axes);
  model.validation->better_scale = earlier.better_scale;
  if (parameters.normalized_defocus.value_or(0) != 0) return trial.probe;
  return select_phase_sign(gang, trial, model);
}

Result<ObjectFocus> measure_object_focus(Gang& gang, const TrialSample& sample, const ScanModel& model,
                                         const Probe& probe) {
  const TrialOptions options{model.placement, model.mode_count, kShortTrialRoundCount,
                             /*returns_object=*/true};
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialResult trial, run_trial(gang, sample, options, probe));
  return find_trial_focus(gang, trial);
}

Result<bool> detect_reversed_curvature(Gang& gang, const Probe& given_probe, const Probe& final_probe) {
  uint32_t is_reversed = gang.rank() == 0 && !given_probe.values.empty() &&
                         !resembles_twin_probe(given_probe) &&
                         has_reversed_curvature(final_probe, given_probe);
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span(&is_reversed, 1), 0));
  return is_reversed != 0;
}

Result<ProbeChoice> validate_model(Gang& gang, const TrialSample& sample, const SolverParameters& parameters,
                                   const Probe& initial_probe, const Probe& final_probe,
                                   const FitQuality& fit, ScanModel& model) {
  std::vector<Probe> probes(kAxisMappingCount);
  std::vector<double> errors(kAxisMappingCount, HUGE_VAL);
  const auto screen_axes = [&](AxisMapping axes) -> Result<double> {
    TrialOptions options{model.placement, model.mode_count, kScreeningRoundCount};
    options.placement.axes = axes;
    LOCKSTEP_ASSIGN_OR_RETURN(const TrialResult trial, run_trial(gang, sample, options, initial_probe));
    return sample.error_scale.get_unexplained_fraction(trial.error);
  };
  std::optional<double> input_fraction;
  const auto compute_error = [&](AxisMapping axes) -> Result<double> {
    if (axes != AxisMapping{}) {
      if (!input_fraction) {
        LOCKSTEP_ASSIGN_OR_RETURN(input_fraction, screen_axes({}));
      }
      LOCKSTEP_ASSIGN_OR_RETURN(const double fraction, screen_axes(axes));
      if (fraction > kScreeningRatio * *input_fraction) return HUGE_VAL;
    }
    TrialOptions options{model.placement, model.mode_count, kShortTrialRoundCount};
    options.placement.axes = axes;
    const auto get_probe = [&](size_t index) { return index == 0 ? initial_probe : final_probe; };
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<TrialResult> trials,
                              run_trials(gang, sample, options, axes == AxisMapping{} ? 2 : 1, get_probe));
    const auto best = std::ranges::min_element(trials, {}, &TrialResult::error);
    probes[pack_axis_mapping(axes)] = best->probe;
    return errors[pack_axis_mapping(axes)] = best->error;
  };
  LOCKSTEP_ASSIGN_OR_RETURN(double input_error, compute_error({}));
  LOCKSTEP_ASSIGN_OR_RETURN(Validation best,
                            compare_axes(sample, input_error, /*is_curvature_known=*/true,
                                         fit.is_curvature_reversed ? 0 : kConclusiveFraction, compute_error));
  const auto get_probe = [&](AxisMapping axes) { return probes[pack_axis_mapping(axes)]; };
  const auto measure_phase_sign = [&](AxisMapping axes) -> Result<PhaseSign> {
    ScanModel candidate = model;
    candidate.placement.axes = axes;
    LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus,
                              measure_object_focus(gang, sample, candidate, get_probe(axes)));
    return classify_phase_sign(focus.absorption_correlation);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const GeometryEvidence evidence,
                            confirm_axes(gang, sample, {model.placement, model.mode_count}, best,
                                         /*is_curvature_known=*/true, get_probe));
  bool is_accepted = evidence == GeometryEvidence::kConfirmed;
  // The trial of two negated axes is equivalent to one of the input's axes with the twin of the given probe.
  // Other axes can fit equally well, as a single negated axis does for a grating.
  const uint8_t negated_index = pack_axis_mapping(negate_both_axes({}));
  const bool is_twin_equivalent = sample.error_scale.get_unexplained_fraction(errors[negated_index]) <=
                                  best.unexplained_fraction + kConclusiveFraction;
  ProbeChoice probe_choice = ProbeChoice::kGiven;
  if (evidence != GeometryEvidence::kNone && is_twin_equivalent && !model.absorption_correlation) {
    // Either the axes or the probe are wrong, and only the absorption is evidence against the axes.
    LOCKSTEP_ASSIGN_OR_RETURN(const PhaseSign sign, measure_phase_sign(*best.better_axes));
    const bool is_negated = best.better_axes == negate_both_axes({});
    const bool needs_restart =
        is_accepted || (is_negated && !fit.error_scale.is_good_fit(fit.get_fitted_error()));
    is_accepted = sign == PhaseSign::kConfirmed && (is_accepted || is_negated);
    if (needs_restart && !is_accepted) {
      probe_choice = ProbeChoice::kTwin;
      input_error = errors[negated_index];
      probes[0] = make_twin_probe(probes[negated_index]);
    }
  }
  if (!is_accepted) best = make_validation(sample, input_error, {});
  if (best.better_axes && model.absorption_correlation) {
    // The given probe is nearly its own twin, so the opposite axes fit as well, and the absorption decides.
    LOCKSTEP_ASSIGN_OR_RETURN(const PhaseSign sign, measure_phase_sign(*best.better_axes));
    if (sign == PhaseSign::kContradicted) best.better_axes = negate_both_axes(*best.better_axes);
  }
  const bool uses_twin = probe_choice == ProbeChoice::kTwin;
  if (uses_twin || (!best.better_axes && fit.is_curvature_reversed)) {
    // The given curvature has not determined the sign of the phase.
    LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus,
                              measure_object_focus(gang, sample, model, uses_twin ? probes[0] : final_probe));
    model.absorption_correlation = focus.absorption_correlation;
  }
  set_validation(parameters, sample, input_error, best, model);
  if (parameters.round_count < kMinimumScaleCheckRoundCount) return probe_choice;
  LOCKSTEP_RETURN_IF_ERROR(
      select_position_scale(gang, sample, model.mode_count, get_probe(model.placement.axes), model).status());
  return probe_choice;
}

}  // namespace lockstep::ptycho
