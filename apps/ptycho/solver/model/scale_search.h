// Finds a common factor that the positions lack, as after a wrong detector distance (docs/solver.md).
#pragma once

#include <optional>

#include "ptycho/solver/model/geometry_confirmation.h"

namespace lockstep::ptycho {

struct ScaleEstimate {
  double position_scale = 1;
  TrialResult trial;  ///< With that scale.
  GeometryEvidence evidence = GeometryEvidence::kNone;
};

/// Collective. Starts from rank 0's `probe`, which was fitted with `options`. Returns nothing unless another
/// scale than 1 predicts the held-out frames clearly better or brings the object into focus in a short trial.
/// A scale that the frames cannot tell from 1 is returned as kUndecided.
Result<std::optional<ScaleEstimate>> search_position_scale(Gang& gang, const TrialSample& sample,
                                                           TrialOptions options, const Probe& probe);

}  // namespace lockstep::ptycho
