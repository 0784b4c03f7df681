// Selects the state with which an attempt starts: a checkpoint, a given probe or an estimated one.
#pragma once

#include "ptycho/solver/input/scan_loader.h"
#include "ptycho/solver/model/frame_statistics.h"
#include "ptycho/solver/model/scan_model.h"

namespace lockstep::ptycho {

struct StartingPoint {
  ScanModel model;
  Probe probe;               ///< At least on rank 0, but only without a checkpoint.
  bool is_restored = false;  ///< Whether the rounds resume from a checkpoint.
};

/// Collective. Ignores checkpoints. Without a given probe, it runs trials to select the model.
Result<StartingPoint> select_initial_point(Gang& gang, const SolverParameters& parameters,
                                           const NodeFrames& frames, const FrameStatistics& statistics,
                                           const GivenProbe& given);

/// Collective. Reads the checkpoint's model if there is one, and otherwise calls select_initial_point.
Result<StartingPoint> select_starting_point(Gang& gang, const SolverParameters& parameters,
                                            const NodeFrames& frames, const FrameStatistics& statistics,
                                            const GivenProbe& given);

}  // namespace lockstep::ptycho
