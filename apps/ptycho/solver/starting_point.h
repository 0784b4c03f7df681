// Selects the state with which an attempt starts: a checkpoint, a given probe or an estimated one.
#pragma once

#include "ptycho/solver/reconstruction.h"

namespace lockstep::ptycho {

struct GivenProbe {
  uint32_t mode_count = 0;  ///< Equal on all ranks; 0 if no probe is given.
  Probe probe;              ///< Only on rank 0.
};

/// Collective. Reads the optional input 1. Returns kInvalidArgument if its shape is not `frame_shape`.
Result<GivenProbe> read_given_probe(Gang& gang, FrameShape frame_shape);

/// Collective. Without a checkpoint, a probe and a defocus, it runs short trials to find the defocus.
Status initialize_reconstruction(Gang& gang, const NodeState& state, const GivenProbe& given,
                                 Reconstruction& reconstruction);

}  // namespace lockstep::ptycho
