// Judges a finished reconstruction, and tests its model by trials if the fit calls for them.
#pragma once

#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/model/starting_point.h"
#include "ptycho/solver/rounds/reconstruction.h"

namespace lockstep::ptycho {

/// What the rounds started with.
struct ReviewedInput {
  const SolverParameters& parameters;
  const NodeFrames& frames;  ///< Not placed.
  const FrameStatistics& statistics;
  const GivenProbe& given;
};

/// Equal on all ranks, except for the probe of `restart`.
struct ModelReview {
  FitQuality fit;
  ScanModel model;  ///< That of the rounds, with the results of the trials.
  /// Set if the rounds had the wrong axes, scale or curvature.
  std::optional<StartingPoint> restart;
};

/// Collective. Follows the rounds of `reconstruction`, which ran on `state`.
Result<ModelReview> review_reconstruction(Gang& gang, const ReviewedInput& input, const NodeState& state,
                                          const Reconstruction& reconstruction);

}  // namespace lockstep::ptycho
