// Judges a finished reconstruction and names the likely cause of a poor one (docs/solver.md).
#pragma once

#include "ptycho/solver/model/frame_statistics.h"
#include "ptycho/solver/model/scan_model.h"

namespace lockstep::ptycho {

/// The frames whose intensity differs from the model's by more than the tolerance of frame_exposure.h.
struct ExposureSummary {
  uint64_t frame_count = 0;
  double minimum = 1;  ///< Relative to the model, like `maximum`.
  double maximum = 1;
  double error = 0;  ///< Of all frames, with these exposures.
};

/// What is known about a reconstruction without a trial. Equal on all ranks.
struct FitQuality {
  double error = 0;
  ErrorScale error_scale;
  double coverage = 0;  ///< From compute_coverage, for the final probe.
  /// The same for the given probe. Wrong positions shrink the final one.
  std::optional<double> given_coverage;
  /// Whether the rounds reversed the curvature of the given probe, which compensates for a negated axis.
  bool is_curvature_reversed = false;
  std::optional<double> round_error;  ///< Of one of the last rounds, which includes the exposures.
  std::optional<ExposureSummary> exposures;

  /// Returns the error by which the image is judged.
  double get_fitted_error() const { return exposures ? exposures->error : error; }

  /// Whether noise does not explain the error, a small probe lets the frames fit independently, or the probe
  /// has another size or curvature than the given one. At a low dose, a low error proves nothing.
  bool needs_validation(uint32_t round_count) const;
};

/// Returns the effective area of a probe, in pixels.
double compute_beam_area(std::span<const float> probe_intensity);
/// Returns the mean number of frames that illuminate a point between the scan's positions.
double compute_coverage(const ScanSummary& scan, double beam_area);

/// Returns the warnings about a reconstruction. A good one with the input's axes has none.
std::vector<std::string> diagnose_fit(const FitQuality& fit, const ScanModel& model,
                                      const SolverParameters& parameters);

}  // namespace lockstep::ptycho
