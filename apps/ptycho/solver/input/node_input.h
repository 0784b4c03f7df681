// Reads a node's part of the solver's input while the scan is written.
#pragma once

#include "lockstep/gang.h"
#include "ptycho/solver/input/frame_accumulator.h"
#include "ptycho/solver/input/node_share.h"
#include "ptycho/solver/input/share_layout.h"
#include "ptycho/solver/input/slowness_meter.h"

namespace lockstep::ptycho {

struct NodeInput {
  // Only the first rank has these: the node's own frames with their sums, and its other records.
  RankInput rank_input;
  PixelSums sums;
  size_t thread_count = 1;  ///< The node's cores.
  SlownessMeter slowness;

  // Equal on the ranks of the node, and empty unless the layout is planned.
  std::vector<ByteSpan> records;  ///< Of the held frames, by their slot in `decoded`.
  SharedBuffer record_buffer;
  DecodedFrames decoded;
};

/// Collective over the node, and returns when the input is sealed and the gang has its slots. The first rank
/// reads each batch as it arrives, while the others sleep.
///
/// If the layout is planned, the node reads the frames that it holds, and node 0 the other records. Otherwise
/// each partition has one reader, whose own frames are all those in it.
Result<NodeInput> read_node_input(Gang& gang, const ShareLayout& layout);

}  // namespace lockstep::ptycho
