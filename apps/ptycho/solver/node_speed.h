// Estimates how fast a node processes frames. See journal/frame-shares.md.
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/solver/records/image.h"

namespace lockstep::ptycho {

/// Collective over the node. Returns a speed that is comparable between the gang's nodes, or 0 if it is
/// unknown. A node that has its machine to itself runs the frame kernel on all its cores for 30 ms. All nodes
/// should call it at once, because virtual machines slow each other down.
Result<float> estimate_node_speed(Communicator& communicator, FrameShape shape);

}  // namespace lockstep::ptycho
