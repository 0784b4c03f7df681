// Finds an initial probe for a scan that has none (docs/solver.md).
#pragma once

#include "ptycho/solver/model/trial_runner.h"

namespace lockstep::ptycho {

/// The fewest modes with which a partially coherent beam gives an image at all.
inline constexpr uint32_t kSearchModeCount = 2;

struct ProbeEstimate {
  double normalized_defocus = 0;
  TrialResult trial;  ///< From that defocus, with kSearchModeCount modes and kShortTrialRoundCount rounds.
};

/// Collective. Returns the estimate from `mean_amplitudes` that best predicts the held-out frames. With a
/// `normalized_defocus`, it tries no other.
Result<ProbeEstimate> search_probe(Gang& gang, const TrialSample& sample, const FramePlacement& placement,
                                   std::span<const float> mean_amplitudes,
                                   std::optional<double> normalized_defocus);

}  // namespace lockstep::ptycho
