// Sends each compressed frame from the node that read it to the nodes that will hold it.
#pragma once

#include "ptycho/solver/input/cell_grid.h"
#include "ptycho/solver/input/frame_holders.h"
#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

struct ExchangeOptions {
  CellGrid grid;
  FrameShape frame_shape;
  uint32_t holder_count = 1;  ///< The most nodes that hold one frame.
  NodeCapacity capacity;      ///< Only this field may differ between nodes.
};

/// Collective. Gives each node a compact share of all ranks' `frames`, and copies of its neighbours'.
Result<NodeShare> exchange_frames(Communicator& communicator, std::vector<OwnedInputRecord> frames,
                                  const ExchangeOptions& options);

}  // namespace lockstep::ptycho
