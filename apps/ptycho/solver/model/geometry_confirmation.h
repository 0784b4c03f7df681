// Decides whether other axes or another scale may replace the stated ones (docs/solver.md).
#pragma once

#include "ptycho/solver/model/trial_runner.h"

namespace lockstep::ptycho {

struct GeometryCandidate {
  FramePlacement placement;
  std::vector<Probe> probes;  ///< Each starts a trial. All ranks have their count, and rank 0 their values.
};

enum class GeometryEvidence : uint8_t {
  kNone,
  /// Both fit equally well: two scales, or two opposite pairs of axes with twin probes.
  kUndecided,
  /// The proposal predicts the held-out frames better, by more than noise or a slower convergence can
  /// explain.
  kConfirmed,
};

/// Collective. Compares both candidates by long trials. A short trial favours whichever converges sooner.
Result<GeometryEvidence> confirm_geometry(Gang& gang, const TrialSample& sample, uint32_t mode_count,
                                          const GeometryCandidate& stated, const GeometryCandidate& proposed);

}  // namespace lockstep::ptycho
