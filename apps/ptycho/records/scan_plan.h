// What the solver knows about a scan before its first frame (docs/formats/solver-records.md).
#pragma once

#include <string>
#include <vector>

#include "lockstep/records.h"
#include "ptycho/records/tile_grid.h"

namespace lockstep::ptycho {

inline constexpr size_t kFrameInputIndex = 0;
inline constexpr size_t kProbeInputIndex = 1;
inline constexpr size_t kPlanInputIndex = 2;
/// With ScanPlan::has_late_positions: another plan, of which only the positions count.
inline constexpr size_t kLatePlanInputIndex = 3;

struct ScanPlan {
  FrameShape frame_shape;
  TileGrid grid;
  /// Whether the probe's input may stay open until the frames' input is sealed, or longer.
  bool is_probe_deferred = false;
  /// By frame index; NaN for a frame without one. Empty if they are known only after the scan.
  std::vector<Position> positions;
  /// Whether the frames' records lack their positions. They are then in any partitions, if copies share one.
  bool has_late_positions = false;

  /// Of the frames' input. A frame is in the partition that `grid` gives for its position in `positions`.
  uint32_t get_partition_count() const { return grid.get_partition_count() + 1; }
  /// Holds the records that are not frames.
  uint32_t get_last_partition_index() const { return grid.get_partition_count(); }
};

std::string encode_scan_plan(const ScanPlan& plan);
/// Reads the one record of `reader`.
Result<ScanPlan> read_scan_plan(RecordReader& reader);

}  // namespace lockstep::ptycho
