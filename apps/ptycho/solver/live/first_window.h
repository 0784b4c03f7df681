// Finds the first window with a sample, and takes the model and the probe from it.
#pragma once

#include "ptycho/solver/live/live_scan_plan.h"
#include "ptycho/solver/live/live_state.h"
#include "ptycho/solver/live/window.h"

namespace lockstep::ptycho {

/// What all steps of the live schedule use.
struct LiveContext {
  Gang& gang;
  const SolverParameters& parameters;
  const LiveScanPlan& plan;
  BlockReader& reader;
  PhaseTimer& timer;

  /// Collective. Waits for the block of `frame_count` frames from `begin`, and loads it.
  Result<LoadedBlock> load_block(uint64_t begin, uint64_t frame_count) const;
};

/// The older and the newer block of a window.
using BlockPair = std::array<LoadedBlock, 2>;

/// Collective. Sends copies of the used frames of `blocks`, which has some, to their holders.
Result<NodeFrames> distribute_blocks(Communicator& communicator, const BlockPair& blocks);

/// Collective. Runs the rounds of a started `window`, whose previews and progress follow those of `state`.
Status run_window_rounds(const LiveContext& context, Window& window, LiveState& state);

/// A reconstruction of one window by itself, as the batch schedule would compute it.
struct FirstWindow {
  BlockPair blocks;
  std::unique_ptr<Window> window;
  ErrorScale error_scale;
};

/// Why the window cannot give a right image.
struct BatchReason {
  std::string text;
};

/// Collective. Sets the model, the probe and the block size of `state`. It writes no
/// output and releases no frame, so the batch schedule can follow.
Result<std::variant<FirstWindow, BatchReason>> reconstruct_first_window(const LiveContext& context,
                                                                        LiveState& state);

}  // namespace lockstep::ptycho
