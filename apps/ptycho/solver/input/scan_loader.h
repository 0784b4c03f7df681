// The solver's input, from the first batch to the decoded frames. See journal/decisions/warm-start.md.
#pragma once

#include "ptycho/records/scan_plan.h"
#include "ptycho/solver/input/given_probe.h"
#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

struct LoadedScan {
  NodeFrames frames;
  GivenProbe given;
};

/// Collective. Loads the frames while they arrive, and returns once the gang has its slots. Each node gets a
/// compact share in proportion to its cores. With `shares_frames`, nodes on separate machines also borrow
/// their neighbours' frames.
///
/// Writes the rejections, duplicates, excluded pixels and the beam centre to the output, so that every
/// checkpoint has them. Returns kInvalidArgument if there is no frame, if a frame or the probe does not have
/// the plan's shape, or if the scan exceeds a limit.
Result<LoadedScan> load_scan(Gang& gang, bool shares_frames);
/// The same with rank 0's `plan` in place of that of the input. Without positions in it, the frames may be in
/// any partitions, if copies of a frame share one. With `has_restored_output`, it writes nothing.
Result<LoadedScan> load_scan(Gang& gang, const ScanPlan& plan, bool shares_frames,
                             bool has_restored_output = false);

/// Collective. Divides the frames of the screened `input` like load_scan, wherever they are. It writes no
/// output.
Result<NodeFrames> distribute_frames(Communicator& communicator, RankInput input, bool shares_frames);

}  // namespace lockstep::ptycho
