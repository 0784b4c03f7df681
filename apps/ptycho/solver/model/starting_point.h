// Selects the state with which an attempt starts: a checkpoint, a given probe or an estimated one.
#pragma once

#include "ptycho/solver/model/frame_statistics.h"
#include "ptycho/solver/model/scan_model.h"

namespace lockstep::ptycho {

struct GivenProbe {
  uint32_t mode_count = 0;         ///< Equal on all ranks; 0 if no probe is given.
  std::optional<double> coverage;  ///< From compute_coverage. Equal on all ranks.
  Probe probe;                     ///< Only on each node's first rank.
  bool resembles_twin = false;     ///< From resembles_twin_probe. Equal on all ranks.
};

struct LoadedScan {
  NodeFrames frames;
  GivenProbe given;
};

/// Collective. Calls load_node_frames, and reads the optional input 1. Returns kInvalidArgument if the
/// probe's shape is not the frames'.
Result<LoadedScan> load_scan(Gang& gang, bool shares_frames);

struct StartingPoint {
  ScanModel model;
  Probe probe;  ///< At least on rank 0, but only without a checkpoint.
  /// Set if the rounds resume from a checkpoint. Only local rank 0 has the bytes.
  std::optional<std::string> shared_state;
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
