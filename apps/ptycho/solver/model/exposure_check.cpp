#include "ptycho/solver/model/exposure_check.h"

#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/rounds/frame_processor.h"

namespace lockstep::ptycho {
namespace {

struct ExposureSums {
  int64_t frame_count = 0;
  int64_t error = 0;
};

struct ExposureMaxima {
  double exposure = 1;
  double inverse_exposure = 1;
};

}  // namespace

Result<std::optional<ExposureSummary>> summarize_exposures(Communicator& communicator, const NodeState& state,
                                                           std::span<const uint32_t> frame_indices,
                                                           const FitQuality& fit) {
  const UpdateRule& rule = state.rule;
  if (rule.round_count <= rule.first_exposure_round ||
      fit.error <= kMinimumExposureErrorRatio * fit.round_error.value_or(fit.error))
    return std::optional<ExposureSummary>();
  const ScanSummary& scan = state.frames.scan;
  FrameProcessor processor(state);
  processor.begin_pass({.computes_object_gradient = false,
                        .computes_probe_gradient = false,
                        .fits_exposures = true,
                        .shifts_probe = rule.shifts_probe(rule.round_count)});
  ExposureSums sums;
  ExposureMaxima maxima;
  for (const uint32_t index : frame_indices) {
    sums.error += quantize_error(processor.process_frame(index, {}, {}) / scan.mean_frame_intensity);
    const double exposure = processor.get_exposure();
    sums.frame_count += exposure != 1;
    maxima = {std::max(maxima.exposure, exposure), std::max(maxima.inverse_exposure, 1 / exposure)};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(sums, reduce_fields<int64_t>(communicator, sums, Reduction::kSum));
  LOCKSTEP_ASSIGN_OR_RETURN(maxima, reduce_fields<double>(communicator, maxima, Reduction::kMaximum));
  const double fitted_error = compute_mean_error(sums.error, scan.frame_count);
  if (fit.error <= kMinimumExposureErrorRatio * fitted_error) return std::optional<ExposureSummary>();
  return std::optional(ExposureSummary{static_cast<uint64_t>(sums.frame_count), 1 / maxima.inverse_exposure,
                                       maxima.exposure, fitted_error});
}

}  // namespace lockstep::ptycho
