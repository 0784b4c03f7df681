// Moves the state between a window and what outlasts it. Only each node's first rank calls these functions,
// which are collective over `nodes`, the communicator of those ranks.
#pragma once

#include "ptycho/solver/live/live_state.h"
#include "ptycho/solver/live/object_canvas.h"
#include "ptycho/solver/live/window.h"

namespace lockstep::ptycho {

/// Gives a new `window` the object, the probe, their priors and the positions with which its rounds start.
/// `state.corrections` begin at `first_frame_index`.
Status load_window_state(const LiveState& state, uint64_t first_frame_index, ObjectCanvas& canvas,
                         const Window& window);

/// Follows the rounds of `window`. Takes its state, adds the frames of `retiring_block` to the priors and the
/// totals, and lists them in the output.
Status retire_block(Gang& gang, Communicator& nodes, const Window& window, FrameBlock retiring_block,
                    const ErrorScale& error_scale, ObjectCanvas& canvas, LiveState& state);

}  // namespace lockstep::ptycho
