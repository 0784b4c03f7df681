// Brings the probe of the solver's input to every node.
#pragma once

#include "lockstep/gang.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

struct GivenProbe {
  uint32_t mode_count = 0;         ///< Equal on all ranks; 0 if no probe is given.
  std::optional<double> coverage;  ///< From compute_coverage, once the scan is known. Equal on all ranks.
  Probe probe;                     ///< Only on each node's first rank.
  bool resembles_twin = false;     ///< From resembles_twin_probe. Equal on all ranks.
  double beam_area = 0;            ///< From compute_beam_area. Equal on all ranks.
};

/// Collective. Waits for the end of the probe's input, whose last record counts. Returns kInvalidArgument if
/// the probe does not have `frame_shape`.
Result<GivenProbe> load_given_probe(Gang& gang, FrameShape frame_shape);

}  // namespace lockstep::ptycho
