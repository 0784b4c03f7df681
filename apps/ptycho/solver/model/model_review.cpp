#include "ptycho/solver/model/model_review.h"

#include "ptycho/solver/model/exposure_check.h"
#include "ptycho/solver/model/model_selection.h"
#include "ptycho/solver/model/propagation.h"

namespace lockstep::ptycho {
namespace {

/// Adds the results of the trials that `fit` and the given probe call for to `model`.
Result<ProbeChoice> review_model(Gang& gang, const ReviewedInput& input, const Probe& final_probe,
                                 const FitQuality& fit, ScanModel& model) {
  const bool needs_validation = !model.validation && fit.needs_validation(input.parameters.round_count);
  if (!needs_validation && !input.given.resembles_twin) return ProbeChoice::kGiven;
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialSample sample,
                            select_trial_sample(gang.communicator(), input.frames, input.statistics));
  if (!sample.supports_trials()) return ProbeChoice::kGiven;
  if (input.given.resembles_twin) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ObjectFocus focus,
                              measure_object_focus(gang, sample, model, final_probe));
    model.absorption_correlation = focus.absorption_correlation;
  }
  Result<ProbeChoice> choice = ProbeChoice::kGiven;
  if (needs_validation)
    choice = validate_model(gang, sample, input.parameters, input.given.probe, final_probe, fit, model);
  gang.end_phase("validation trials");
  return choice;
}

}  // namespace

Result<ModelReview> review_reconstruction(Gang& gang, const ReviewedInput& input, const NodeState& state,
                                          const Reconstruction& reconstruction) {
  const Probe final_probe =
      gang.rank() == 0 ? convert_to_probe(state.probe, input.frames.scan.frame_shape) : Probe();
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_curvature_reversed,
                            detect_reversed_curvature(gang, input.given.probe, final_probe));
  FitQuality fit{reconstruction.get_final_error(),
                 input.statistics.error_scale,
                 compute_coverage(input.frames.scan, compute_beam_area(state.probe_intensity)),
                 input.given.coverage,
                 is_curvature_reversed,
                 state.scalars->latest_error};
  if (reconstruction.has_detached_nodes())
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::as_writable_bytes(std::span(&fit, 1)), 0));
  LOCKSTEP_ASSIGN_OR_RETURN(fit.exposures, summarize_exposures(gang.communicator(), state,
                                                               reconstruction.get_result_frames(), fit));
  ScanModel model = state.model;
  LOCKSTEP_ASSIGN_OR_RETURN(const ProbeChoice probe_choice,
                            review_model(gang, input, final_probe, fit, model));
  const bool uses_twin = probe_choice == ProbeChoice::kTwin;
  if (!uses_twin && model.placement == state.model.placement) return ModelReview{fit, model};
  return ModelReview{
      fit, model, StartingPoint{model, uses_twin ? make_twin_probe(input.given.probe) : input.given.probe}};
}

}  // namespace lockstep::ptycho
