// Reads a node's part of the solver's input while the scan is written.
#pragma once

#include "lockstep/gang.h"
#include "ptycho/solver/input/frame_accumulator.h"
#include "ptycho/solver/input/node_share.h"
#include "ptycho/solver/input/share_layout.h"

namespace lockstep::ptycho {

struct NodeInput {
  /// This rank's part of the node's own frames. The first rank also has the node's other records.
  RankInput rank_input;
  PixelSums sums;  ///< Those of the node's ranks together contain each of its own frames.

  /// The own and then the borrowed frames, in the order of their arrival. Equal on the ranks of the node.
  std::vector<ByteSpan> records;
  SharedBuffer record_buffer;
  DecodedFrames decoded;  ///< The first of `records`.
};

/// Collective over the node, and returns when the input is sealed and the gang has its slots. The first rank
/// reads each batch as it arrives, while the others sleep.
///
/// If the layout is planned, the node reads the frames that it holds, and node 0 the other records. Otherwise
/// each partition has one reader, whose own frames are all those in it.
Result<NodeInput> read_node_input(Gang& gang, const ShareLayout& layout);

}  // namespace lockstep::ptycho
