#include "ptycho/solver/model/fit_diagnosis.h"

#include <cmath>

#include "ptycho/solver/model/object_focus.h"

namespace lockstep::ptycho {
namespace {

// journal/decisions/solver-fit-diagnosis.md has the measurements behind these values.

constexpr double kMinimumCoverage = 3;
/// Between the final probe and the given one. A wrong scale of the positions magnifies a defocused probe.
constexpr double kCoverageTolerance = 1.08;
/// The unexplained fraction up to which a reconstruction needs no trial.
constexpr double kMaximumTrustedFraction = 0.1;
/// An error above this multiple of the noise floor can be that of a wrong scale.
constexpr double kMaximumNoiseRatio = 1.25;

std::string describe_twin(AxisMapping axes) {
  return fmt::format(
      "the image is probably rotated by 180 degrees and its phase negated: the phase increases where the "
      "sample absorbs, and for X-rays it normally decreases. The axes {0} and {1} fit the frames equally "
      "well. Give --position-axes={1} to correct the image, or --position-axes={0} if it is right, as it can "
      "be at an absorption edge or between two materials",
      format_axis_mapping(axes), format_axis_mapping(negate_both_axes(axes)));
}

std::string describe_reversed_curvature(AxisMapping axes) {
  return fmt::format(
      "the image uses the position axes {0} and the opposite curvature of --probe. The axes {1} fit equally "
      "well with the given curvature, and the absorption does not decide between them. If --probe is right, "
      "give --position-axes={1}, which rotates the image by 180 degrees and negates its phase",
      format_axis_mapping(axes), format_axis_mapping(negate_both_axes(axes)));
}

std::string describe_scale(double scale) {
  return fmt::format(
      "the positions fit the frames only if they are multiplied by {:.3f}, and the image uses that scale. If "
      "the "
      "positions are right, the image's pixel size is {:.3f} times the stated one; check the detector "
      "distance, "
      "the energy and the detector's pixel size",
      scale, 1 / scale);
}

std::string describe_axes(const ScanModel& model, const AxisConvention& convention) {
  const AxisMapping axes = convention.convert_to_position_axes(*model.validation->better_axes);
  std::string text = fmt::format(
      "the position axes {} fit the frames much better than {}; {}", format_axis_mapping(axes),
      format_axis_mapping(convention.convert_to_position_axes({})),
      model.placement.axes == AxisMapping{} ? "correct --position-axes"
                                            : "the image uses them, and --position-axes avoids their search");
  if (classify_phase_sign(model.absorption_correlation) == PhaseSign::kConfirmed) return text;
  const std::string opposite = format_axis_mapping(negate_both_axes(axes));
  return text +
         fmt::format(
             ". If the probe really has the opposite curvature, the axes are {} instead, which rotates "
             "the image by 180 degrees and negates its phase",
             opposite);
}

std::string describe_cause(const FitQuality& fit, const ScanModel& model,
                           const SolverParameters& parameters) {
  if (!model.validation) return "The scan has too few distinct positions to find the cause";
  if (model.validation->better_axes && model.placement.axes == AxisMapping{})
    return "The likely cause is --position-axes";
  const bool is_probe_estimated = model.normalized_defocus.has_value();
  if (model.validation->unexplained_fraction <= kMaximumHeldOutFraction) {
    return fmt::format(
        "Neighbouring frames partly predict each other, so the likely causes are too few --rounds ({}), too "
        "few "
        "--probe-modes ({}), inexact positions (--position-mode is {}), or an inexact energy or distance",
        parameters.round_count, model.mode_count, get_position_mode_name(model.placement.position_mode));
  }
  if (fit.given_coverage && *fit.given_coverage < kMinimumCoverage) {
    return fmt::format(
        "The likely cause is too little overlap: the beam covers a point in only {:.2g} frames; check the "
        "step size "
        "and the units of the positions",
        *fit.given_coverage);
  }
  return fmt::format(
      "Neighbouring frames do not predict each other, so the likely causes are positions of another scan or "
      "in "
      "another order, a wrong unit, energy or distance, or {}",
      !is_probe_estimated             ? "a wrong --probe"
      : parameters.normalized_defocus ? "a wrong --defocus"
                                      : "too little overlap");
}

}  // namespace

bool FitQuality::needs_validation(uint32_t round_count) const {
  return error_scale.get_unexplained_fraction(get_fitted_error()) > kMaximumTrustedFraction ||
         coverage < kMinimumCoverage ||
         (round_count >= kMinimumScaleCheckRoundCount &&
          (is_curvature_reversed || error_scale.is_dominated_by_noise() ||
           get_fitted_error() > kMaximumNoiseRatio * error_scale.noise_floor ||
           !is_within_ratio(coverage / given_coverage.value_or(coverage), kCoverageTolerance)));
}

double compute_beam_area(std::span<const float> probe_intensity) {
  double sum = 0;
  double square_sum = 0;
  for (const double intensity : probe_intensity) {
    sum += intensity;
    square_sum += intensity * intensity;
  }
  return sum * sum / square_sum;
}

double compute_coverage(const ScanSummary& scan, double beam_area) {
  const double beam_side = std::sqrt(beam_area);
  return static_cast<double>(scan.frame_count) * beam_area /
         ((scan.position_extent.row + beam_side) * (scan.position_extent.column + beam_side));
}

std::vector<std::string> diagnose_fit(const FitQuality& fit, const ScanModel& model,
                                      const SolverParameters& parameters) {
  std::vector<std::string> warnings;
  const Validation validation = model.validation.value_or(Validation{});
  std::string symptom;
  if (!fit.error_scale.is_good_fit(fit.get_fitted_error())) {
    symptom =
        fmt::format("its error is {:.3g}, where noise alone gives {:.3g} and a featureless object {:.3g}",
                    fit.get_fitted_error(), fit.error_scale.noise_floor, fit.error_scale.featureless_error);
  } else if (validation.unexplained_fraction > kMaximumHeldOutFraction) {
    symptom = fmt::format("its error is {:.3g}, but {:.3g} for frames that a trial held out",
                          fit.get_fitted_error(), validation.held_out_error);
  }
  if (!symptom.empty()) {
    warnings.push_back(fmt::format("the fit is poor, so the image is unreliable: {}. {}", symptom,
                                   describe_cause(fit, model, parameters)));
  }
  if (const std::optional<ExposureSummary> exposures = fit.exposures) {
    warnings.push_back(fmt::format(
        "the exposure varies: {} frames have from {:.3g} to {:.3g} times the intensity that their neighbours "
        "predict. The image allows for that, with an error of {:.3g}; the reported error does not. A slow "
        "change of the beam looks like absorption, and can remain in the image's amplitude",
        exposures->frame_count, exposures->minimum, exposures->maximum, exposures->error));
  }
  if (validation.better_axes) warnings.push_back(describe_axes(model, parameters.axis_convention));
  if (model.placement.position_scale != 1) warnings.push_back(describe_scale(model.placement.position_scale));
  if (validation.better_scale) {
    warnings.push_back(fmt::format(
        "the scale of the image is uncertain: the frames fit about as well, or better, if the positions "
        "are multiplied by {:.3f}. The image uses the stated scale; check the positions, the "
        "detector distance and the energy",
        *validation.better_scale));
  }
  if (symptom.empty() && !parameters.axis_convention.position_axes &&
      classify_phase_sign(model.absorption_correlation) == PhaseSign::kContradicted)
    warnings.push_back(
        describe_twin(parameters.axis_convention.convert_to_position_axes(model.placement.axes)));
  if (symptom.empty() && !parameters.axis_convention.position_axes && fit.is_curvature_reversed &&
      !validation.better_axes &&
      classify_phase_sign(model.absorption_correlation) == PhaseSign::kUndetermined)
    warnings.push_back(describe_reversed_curvature(
        parameters.axis_convention.convert_to_position_axes(model.placement.axes)));
  return warnings;
}

}  // namespace lockstep::ptycho
