// What the live schedule derives from the planned positions, which only rank 0 holds.
#pragma once

#include "ptycho/records/scan_plan.h"
#include "ptycho/solver/input/frame_placement.h"
#include "ptycho/solver/live/block_size.h"
#include "ptycho/solver/live/object_canvas.h"

namespace lockstep::ptycho {

class LiveScanPlan {
 public:
  /// Collective. Reads the solver's plan input.
  static Result<LiveScanPlan> read_input(Gang& gang);

  /// Has the frame shape, and the origin and extent of all planned positions. Its `frame_count` is 0 if they
  /// are unknown.
  const ScanSummary& get_scan() const { return scan_; }

  /// Returns the input's plan without its positions, which lets the batch schedule read any partitions.
  const ScanPlan& get_batch_plan() const { return batch_plan_; }

  /// Collective. For rank 0's `probe_width`, in object pixels of a scan with `position_scale`.
  Result<BlockSizes> select_block_sizes(Communicator& communicator, double probe_width,
                                        double position_scale) const;
  /// Collective over `nodes`, the communicator of the nodes' first ranks.
  Result<ObjectCanvas> create_canvas(Communicator& nodes, const FramePlacement& placement) const;

 private:
  ScanPlan batch_plan_;  ///< Only on rank 0, like `positions_`.
  ScanSummary scan_;
  std::vector<Position> positions_;  ///< Relative to the origin.
};

}  // namespace lockstep::ptycho
